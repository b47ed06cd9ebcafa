"""The dashboard in Chromium."""

from decimal import Decimal

from tests.gateway.support import TOKEN, open_page

MARKUP = '<img src=x onerror="document.title=1">'


def get_background(page):
    return page.evaluate("getComputedStyle(document.body).backgroundColor")


def test_dashboard_shows_the_ledgers_values(site_api):
    plan, site = site_api.get_json("v1/plan"), site_api.get_json("v1/site")
    solve = site_api.get_json("v1/solves")["solves"][0]
    totals = [item["markets"]["electricity"] for item in plan["intervals"]]
    with open_page(viewport={"width": 1440, "height": 1000}, color_scheme="light") as page:
        page.goto(f"{site_api.url}#token={TOKEN}")
        page.wait_for_selector("#electricity circle")
        assert page.url == site_api.url and page.inner_text("#connection") == "Recorded run"
        assert page.locator("#electricity circle").count() == sum(
            item["metered_kw"] is not None for item in totals
        )
        assert page.inner_text("#solve .badge") == f"Solve {solve['solve']}: published"
        assert len(page.get_attribute("#solve .accent polyline", "points").split()) == len(solve["rounds"])
        assert page.inner_text("#site tbody tr:last-child").split("\t") == [
            "To pay",
            f"{Decimal(site['total']):,.2f}",
        ]
        assert "rejected: out_of_bounds" in page.inner_text("#flags")

        page.locator("#electricity circle").first.hover()
        assert f"Metered {round(totals[0]['metered_kw'], 1):g} kW" in page.inner_text("#electricity .tooltip")
        page.click("text=±3 h")
        page.wait_for_selector("#electricity text:text-is('01:00')")

        assert get_background(page) == "rgb(243, 245, 249)"
        page.click("#theme")
        assert get_background(page) == "rgb(11, 15, 23)"
        page.set_viewport_size({"width": 360, "height": 800})
        page.wait_for_selector("#electricity svg[width='298']")
        assert page.evaluate("document.documentElement.scrollWidth") == 360


def test_sign_in_refuses_a_wrong_token_and_an_outage_is_shown(auditor_api):
    with open_page() as page:
        page.goto(auditor_api.url)
        page.fill("#token", "wrong")
        page.press("#token", "Enter")
        page.wait_for_selector("text=The gateway refused this token.")
        assert page.is_hidden("main")
        page.fill("#token", TOKEN)
        page.press("#token", "Enter")
        page.wait_for_selector("#electricity circle")
        assert page.is_hidden("#site") and page.is_hidden("#sign-in")
        page.route("**/v1/*", lambda route: route.abort())
        page.wait_for_selector("main.stale")
        assert page.inner_text("#connection") == "Gateway unreachable"


def test_district_without_heat_shows_no_heat_price(site_api):
    plan = site_api.get_json("v1/plan")
    for interval in plan["intervals"]:
        interval["markets"]["heat"] |= {"scheduled_kw": 0, "metered_kw": None}
    with open_page() as page:
        page.route("**/v1/plan", lambda route: route.fulfill(json=plan))
        page.goto(f"{site_api.url}#token={TOKEN}")
        page.wait_for_selector("#electricity circle")
        assert page.inner_text("#heat .empty") == "No site draws heat."
        page.unroute_all(behavior="ignoreErrors")


def test_members_text_stays_text(site_api):
    def replace_names(route):
        text = (
            route.fetch()
            .text()
            .replace('"is_live":false', '"is_live":true')
            .replace('"unknown"', '"lagging"')
        )
        for key in ("name", "site_id"):
            text = text.replace(f'"{key}":"', f'"{key}":"' + MARKUP.replace('"', '\\"'))
        route.fulfill(body=text, content_type="application/json")

    with open_page() as page:
        page.route("**/v1/*", replace_names)
        page.goto(f"{site_api.url}#token={TOKEN}")
        page.wait_for_selector("#flags article")
        for selector in ("#name", "#site h2", "#flags", "#validators"):
            assert MARKUP in page.inner_text(selector)
        assert page.locator("img").count() == 1 and page.title().startswith(MARKUP)
        page.unroute_all(behavior="ignoreErrors")

"""The dashboard in Chromium, on simulations with real validator processes."""

import datetime
import re
import subprocess
from time import monotonic

import pytest
from playwright.sync_api import expect

from gridquorum.health.ledger import MAX_STALL_MS
from gridquorum.meter.policy import READING_PERIOD_MS
from gridquorum.simulation.events import DeviceOutage, ValidatorFault
from tests.district.support import COMMAND, FULL, TIMEOUT_S, District, Size, wait_until
from tests.gateway.support import (
    DESKTOP,
    list_overflowing_texts,
    load_dashboard,
    open_page,
    read_table,
    run_serve_command,
    serve_simulation,
)

pytestmark = pytest.mark.district

SIZE = Size(12, 4)
# The API merges the statuses of validators that it has polled at different times.
STATUS_SKEW_S = 5
READ_STATE_SCRIPT = """() => {
    const find = (selector) => document.querySelector(selector);
    return {
        clock: find("#clock").innerText,
        label: find("#connection").innerText,
        notices: find("#notices").innerText,
        summary: find("#validators-figure strong").innerText,
        opacity: getComputedStyle(find("#electricity")).opacity,
        rule: find("#electricity .rule text").textContent,
        heading: find("#electricity-figure h2").innerText,
    };
}"""


def read_halted_state(page, api, labels):
    """Return the page's texts and the API's values of one time."""

    def read_values():
        answer, validators = api.get_json("v1/district"), api.get_json("v1/validators")["validators"]
        is_answered = [item["reported_height"] is not None for item in validators]
        stall_time = (answer["stalled_since"] or "")[11:16]
        return answer, (answer["height"], answer["time"][11:16], stall_time, is_answered)

    for _ in range(100):
        expect(page.locator("#connection")).to_have_text(re.compile(labels))
        values = height, time, stall_time, is_answered = read_values()[1]
        page.evaluate("0")  # Dispatches the events of earlier requests.
        # The page has rendered the answer to the first request when it sends the second.
        for _ in range(2):
            page.wait_for_event("request", lambda request: "v1/district" in request.url)
        state = page.evaluate(READ_STATE_SCRIPT)
        answer, later_values = read_values()
        # The gateway polls each validator separately, and a slow machine lets any poll time out.
        is_stable = later_values == values and is_answered == [is_answered[0]] * 2 + [True] * 2
        if is_stable and re.match(labels, state["label"]) and f"Block {height:,} " in state["clock"]:
            return state, answer, time, stall_time, is_answered[0]
    pytest.fail(f"the page shows {state}, and the API has {values}")


def check_stall_start(answer, elapsed_s):
    """The halt begins at the last block or at the next reading, and no time is skipped from then on.

    `elapsed_s` is the wall time since before the fault.
    """
    block_s, stall_s, now_s = (
        datetime.datetime.fromisoformat(answer[key]).timestamp()
        for key in ("time", "stalled_since", "ledger_time")
    )
    is_halted = any(problem["code"] == "halted" for problem in answer["problems"])
    assert is_halted * MAX_STALL_MS / 1000 <= now_s - stall_s <= elapsed_s
    wall_time_before_stall_s = elapsed_s - (now_s - stall_s)
    assert (
        -STATUS_SKEW_S
        <= stall_s - block_s
        <= READING_PERIOD_MS / 1000 + wall_time_before_stall_s + STATUS_SKEW_S
    )


@pytest.mark.parametrize("mode", ["crash", "split", "withhold"])
def test_halt_is_shown_with_its_time_also_after_a_reload(tmp_path, mode):
    district = District(tmp_path, SIZE)
    # Withheld readings make no block due, but a roll does.
    minute = 15 if mode == "withhold" else 6
    faults = [ValidatorFault(at_minute=minute, duration_seconds=200, mode=mode, validators=(0, 1))]
    if mode == "withhold":
        # Both still vote with validator 2, so only its isolation makes the halt certain.
        faults.insert(
            0, ValidatorFault(at_minute=minute, duration_seconds=200, mode="split", validators=(2,))
        )
    district.add_events(*faults)
    # Validators that withhold ignore half of all clients, by their random keys. Such a gateway
    # cannot tell a halt from a fault of its own network, unless both other validators report one.
    labels = "Halted since|No quorum, last block" if mode == "withhold" else "Halted since"
    start_s = monotonic()
    with open_page() as page, serve_simulation(district, 60, f"started: {mode}") as (api, _):
        load_dashboard(page, api)
        for _ in range(2):
            state, answer, time, stall_time, is_answered = read_halted_state(page, api, labels)
            if stall_time:
                check_stall_start(answer, monotonic() - start_s)
            expected_labels = {f"Halted since {stall_time}"}
            if mode != "withhold":
                assert stall_time == "00:06", "the fault begins in minute 6"
                assert is_answered == (mode == "split")
            else:
                assert stall_time in ("", "00:15"), "the fault begins in minute 15"
                if not is_answered:
                    expected_labels.add(f"No quorum, last block {time}")
            assert state["label"] in expected_labels
            assert f"are from Tue 12 Jan {time}, and are not being updated" in state["notices"]
            assert state["summary"] == ("Too few vote" if is_answered else "2 of 4 are down")
            assert (state["opacity"], state["rule"], state["heading"]) == ("0.55", time, "Electricity price")
            page.reload()
            page.wait_for_selector("#figures .figure")


def test_outage_of_the_grid_and_the_generators_is_explained_with_a_next_step(tmp_path):
    district = District(tmp_path, SIZE)
    # The launcher is paused at the last outage's message, since all three must have begun by then.
    for device_type in ("generator", "chp", "grid"):
        site_ids = tuple(
            site.id
            for site in district.scenario.sites
            if any(device.__struct_config__.tag == device_type for device in site.devices)
        )
        if site_ids:
            district.add_events(DeviceOutage(at_minute=6, sites=site_ids, device_type=device_type))
    with open_page() as page, serve_simulation(district, 1400, "started: device_outage at grid") as (api, _):
        load_dashboard(page, api)
        notice = page.locator("#notices [data-key=failure]")
        expect(notice).to_contain_text(re.compile(r"shortage of [\d.,]+ [kM]W of electricity on \w+ \d+ Jan"))
        expect(notice).to_contain_text("The schedule of solve 2, published Tue 12 Jan 00:00, stays in force.")
        expect(notice).to_contain_text("Next step: For an imbalance")
        expect(page.locator("#notices [data-key=schedule_stale]")).to_contain_text(
            "No schedule has been published since Tue 12 Jan 00:00."
        )


def test_run_that_ends_becomes_a_recording(tmp_path):
    with open_page() as page, serve_simulation(District(tmp_path, SIZE), 60, "minute 15.") as (api, launcher):
        load_dashboard(page, api)
        assert launcher.wait(TIMEOUT_S) == 0
        page.wait_for_selector("#replay")
        expect(page.locator("#clock")).to_contain_text("01:00")
        assert page.inner_text("#connection") == "Recorded run" and page.inner_text("#notices") == ""
        assert [row[-1] for row in read_table(page, "#validators tbody")] == ["No fault"] * 4


def test_terminated_run_is_not_taken_for_a_network_fault(tmp_path):
    with (
        open_page() as page,
        serve_simulation(District(tmp_path, SIZE), 1400, "minute 15.") as (api, launcher),
    ):
        load_dashboard(page, api)
        launcher.terminate()
        expect(page.locator("#connection")).to_have_text("Simulation stopped", timeout=TIMEOUT_S * 1000)
        assert "--resume" in page.inner_text("#notices") and "firewall" not in page.inner_text("#notices")


def test_resumed_run_is_followed_and_its_halt_is_recorded(tmp_path):
    district = District(tmp_path, SIZE)
    district.add_events(ValidatorFault(at_minute=35, mode="crash", validators=(0, 1)))
    assert district.run("--minutes", "20").returncode == 0
    savings = district.read_json("report.json")["savings"]
    with run_serve_command(district.output_directory) as api:

        def get_recording():
            wait_until(lambda: api.get_json("v1/district")["recording"])
            return api.get_json("v1/district")["recording"]

        height = get_recording()["last_height"]
        with district.start("--minutes", "60", "--resume") as launcher:
            wait_until(
                lambda: (answer := api.get_json("v1/district"))["is_live"] and answer["height"] > height
            )
            launcher.communicate(timeout=TIMEOUT_S)
        recording = get_recording()
        assert recording["halt"].startswith(f"the ledger is halted at height {recording['last_height']}:")
    # The report covers the interval in which the run was resumed, and keeps the day's first plan.
    report = district.read_json("report.json")
    assert [item["interval_start"][14:16] for item in report["intervals"][:2]] == ["00", "15"]
    assert savings is not None
    assert report["savings"] == savings


def test_recorded_demo_replays_its_load_step_and_its_crash(tmp_path):
    options = ("--sites", "12", "--validators", "4", "--output-directory", tmp_path)
    subprocess.run([*COMMAND, "demo", *options], check=True, capture_output=True, timeout=TIMEOUT_S)
    with open_page() as page, run_serve_command(tmp_path) as api:
        load_dashboard(page, api)
        events = api.get_json("v1/district")["recording"]["events"]
        crash, load_step = sorted(events, key=lambda event: event["description"])
        assert page.locator(".seat.simulated_fault").count() == 0

        page.click("#events >> text=Crash of validator")
        expect(page.locator("#validators-figure strong")).to_have_text("1 of 4 has a fault")
        assert crash["description"].endswith(page.inner_text(".seat.simulated_fault"))

        page.click("#events >> text=00:01 Load step of")
        expect(page.locator("#solve tbody tr").first).to_contain_text(re.compile(r"Drift\s*00:0[12]"))
        page.click("#play")
        page.fill("#position", str(load_step["end_height"]))
        expect(page.locator("#clock")).to_contain_text(f"Block {load_step['end_height']} ")
        scheduled_cut = next(row[1] for row in read_table(page, "#response tbody") if row[0] == "Scheduled")
        assert re.fullmatch(r"[1-9][\d.]+ kWh", scheduled_cut)
        page.press("#position", "End")
        expect(page.locator("#clock")).to_contain_text("01:00")


@pytest.mark.many_cores
def test_full_district_fits_every_width_and_no_answer_lists_all_sites(tmp_path):
    district, sizes = District(tmp_path, FULL), {}
    with open_page(**DESKTOP) as page, serve_simulation(district, 1400, "minute 15.") as (api, _):
        page.on("response", lambda response: sizes.update({response.url: response.headers["content-length"]}))
        load_dashboard(page, api)
        expect(page.locator("#validators-figure strong")).to_have_text("10 more may fail")
        page.wait_for_selector("#bill .interval")
        assert page.inner_text("#subtitle").startswith("400 sites · 31 validators")
        assert page.locator(".seat").count() == 31
        for width in (1440, 1000, 768, 360):
            page.set_viewport_size({"width": width, "height": 900})
            page.wait_for_function(
                "() => new Promise((resolve) => requestAnimationFrame(() => setTimeout(resolve, 0, true)))"
            )
            assert list_overflowing_texts(page) == []
        # All rows would be 560 kB.
        assert max(map(int, sizes.values())) < 150_000

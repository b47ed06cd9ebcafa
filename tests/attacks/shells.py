"""Sites with a large connection and no equipment."""

from msgspec.structs import replace

from gridquorum.site.specification import ConnectionLimits, FixedLoad, SiteSpecification

SHELL_IDS = ("shell-seller", "shell-buyer")


def add_shells(scenario):
    """Each can trade as much as all other sites can supply, so the buyer can exhaust their supply."""
    limit_kw = sum(site.electricity.max_supply_kw for site in scenario.sites)
    devices = (FixedLoad(market="electricity", profile=0.0, scale_kw=1.0),)
    limits = (ConnectionLimits(1.0, limit_kw), ConnectionLimits(limit_kw, 0.0))
    shells = [
        SiteSpecification(site_id, feeder=scenario.sites[0].feeder, electricity=electricity, devices=devices)
        for site_id, electricity in zip(SHELL_IDS, limits, strict=True)
    ]
    return replace(scenario, sites=(*scenario.sites, *shells))

"""What a request tells a site with switchable devices. docs/commitment.md has the rules.

A device is *relaxed* while its on/off decisions may be fractional, and *committed* once it has a *pattern*:
one on/off value per interval. A bid is relaxed if any device of its site is.

A request without a stage asks the site to keep the patterns of its last published bid. A device that cannot
keep one may be relaxed, and the stages then commit it.
"""

from enum import IntEnum

from gridquorum.protocol.encoding import Counter, Record, Vector64


class StageKind(IntEnum):
    # Relax every device.
    RELAX = 0
    # Commit the relaxed devices whose rounding distance reaches the threshold.
    WAVE = 1
    # Commit every relaxed device. A relaxed bid is then a violation.
    FIRM = 2


class RoundingCosts(Record, frozen=True):
    """By market and interval, in price units: what it costs the district if a commitment changes the bid.

    Both are 0 or more. They follow from the prices of the solve's earlier firm stages that were scarce.
    """

    # For each kWh that the committed site draws more, or supplies less, than in its relaxed bid.
    shortage_prices: Vector64
    # For each kWh that it supplies more, or draws less.
    surplus_prices: Vector64


class CommitmentStage(Record, frozen=True):
    """It changes only with `Request.terms_round`. A site may miss any stage, so each is complete."""

    # Counts the solve's stages. Another revision repeats the number, and changes no device's commitment.
    number: Counter
    kind: StageKind
    # How many scarce firm stages the solve has had. When it changes, all earlier commitments are void.
    repair_count: Counter = 0
    # Of a WAVE. A device's *rounding distance* is the mean over the intervals of the power between its
    # relaxed output and the nearest feasible one, summed over the markets. Only the site knows it.
    threshold_w: Counter = 0
    # None until a repair.
    rounding_costs: RoundingCosts | None = None

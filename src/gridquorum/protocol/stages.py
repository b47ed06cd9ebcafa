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


class RepairTerms(Record, frozen=True):
    """Asks a site to choose its patterns again. Each pair is for its draw, and then for its supply.

    The prices of a request with these terms are the highest at which its devices count as flexible.
    """

    # The lowest relaxed prices on the site's path to the district.
    prices: Vector64
    # The most that the other sites can balance. A negative limit calls for the opposite flow.
    limits_w: tuple[Vector64, Vector64]
    # What each kWh beyond those limits costs.
    excess_prices: tuple[Vector64, Vector64]


class CommitmentStage(Record, frozen=True):
    """It applies from `Request.terms_round`. A site may miss any stage, so each is complete."""

    # Counts the solve's stages. Another revision repeats the number, and changes no device's commitment.
    number: Counter
    kind: StageKind
    # Of a WAVE. A device's *rounding distance* is the mean over the intervals of the power between its
    # relaxed output and the nearest feasible one, summed over the markets. Only the site knows it.
    threshold_w: Counter = 0
    # Only in a FIRM stage, if it is the site's turn in a repair.
    repair: RepairTerms | None = None

"""Counts the glitches that admission flags, and the rollbacks that it misses.

Run `python -m tests.market.rollback_study [COUNT]`.
"""

import random
import sys
from collections import Counter

from tests.market.test_honest_meters import SingleMeter, draw_registers

# In minutes at the rating. The load is up to half of that rating, and changes about every 20 minutes.
SIZES = (0.25, 1, 4, 60)
FIRST_SEED = 1_000


def run_trial(seed, size, is_lasting):
    """Return whether the meter is flagged, and how many readings are rejected."""
    generator, district = random.Random(seed), SingleMeter()
    samples = draw_registers(generator, district, 240)
    start, error_wh = generator.randrange(5, 100), int(size * district.rating_w / 60)
    end, sign = (None, -1) if is_lasting else (start + generator.randrange(1, 85), generator.choice([-1, 1]))
    for sample in samples[start:end]:
        sample[1] += sign * error_wh
    rejected_count = len(district.submit(samples))
    return bool(district.list_rules()), rejected_count


def main(count):
    for SingleMeter.has_offsets in (False, True):
        for size in SIZES:
            counts = Counter()
            for seed in range(FIRST_SEED, FIRST_SEED + count):
                is_flagged, rejected_count = run_trial(seed, size, False)
                counts.update(flagged_glitches=is_flagged, rejected_readings=rejected_count)
                counts.update(flagged_rollbacks=run_trial(seed, size, True)[0])
            print(
                f"offsets={SingleMeter.has_offsets} size={size}:", {key: int(n) for key, n in counts.items()}
            )


if __name__ == "__main__":
    main(int(sys.argv[1]) if len(sys.argv) > 1 else 300)

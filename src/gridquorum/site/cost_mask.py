"""A private factor on a site's curtailment and comfort costs, which its bids otherwise reveal exactly.

See docs/privacy.md for what it hides, and journal/privacy.md for the alternatives.
"""

from typing import Final

from gridquorum.protocol.encoding import hash_record
from gridquorum.protocol.keys import SigningKey
from gridquorum.site.specification import SiteSpecification

# At 10% the added cost gap passes 0.02%.
DEFAULT_MASK_FRACTION: Final = 0.05
# In a smaller district the mask is off by default, since one site's wrong cost can move the total by over
# 0.1%. A site that accepts this sets `cost_mask_fraction`.
MIN_MASKING_SITE_COUNT: Final = 100


def derive_cost_factor(specification: SiteSpecification, site_count: int, key: SigningKey) -> float:
    """The factor depends only on the key, since an observer could average out one that changes."""
    fraction = specification.cost_mask_fraction
    if fraction is None:
        fraction = DEFAULT_MASK_FRACTION if site_count >= MIN_MASKING_SITE_COUNT else 0.0
    uniform = int.from_bytes(hash_record(b"cost mask", key.seed)) / (1 << 256)
    return 1 + fraction * (2 * uniform - 1)

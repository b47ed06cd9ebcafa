"""Markets, intervals and the fixed-point scales that every party shares."""

from typing import Final

import numpy as np
from numpy.typing import NDArray

MARKETS: Final = ("electricity", "heat")
MARKET_COUNT: Final = len(MARKETS)
ELECTRICITY: Final = 0
HEAT: Final = 1

MINUTE_MS: Final = 60_000
HOUR_MS: Final = 60 * MINUTE_MS
DAY_MS: Final = 24 * HOUR_MS

# An interval number is Unix time divided by INTERVAL_MS, so clock changes never affect a plan.
INTERVAL_MS: Final = 15 * MINUTE_MS
INTERVAL_SECONDS: Final = INTERVAL_MS // 1000
INTERVAL_HOURS: Final = INTERVAL_MS / HOUR_MS
# The largest step of a wall clock that a service follows at once. A false one starts one interval early, and
# the readings correct that interval's bill.
MAX_CLOCK_STEP_MS: Final = INTERVAL_MS + MINUTE_MS
HORIZON: Final = 96
VECTOR_SHAPE: Final = (MARKET_COUNT, HORIZON)

# The largest magnitude of a site's power, 34 GW. A difference of two, times 2 * PRICE_SCALE, fits int64.
MAX_POWER_W: Final = (1 << 35) - 1

# A quarter Wh is the energy of 1 W in one interval, so a schedule's W are also its qwh.
QWH_PER_WH: Final = 4
QWH_PER_KWH: Final = 1000 * QWH_PER_WH

# Outside solves, blocks come at this interval on average, which bounds the ledger's growth.
IDLE_BLOCK_INTERVAL_MS: Final = 2000

# Prices are integers in 2^-24 currency/kWh. On the ledger, the currency is the unit of account in money.py.
PRICE_BITS: Final = 24
PRICE_SCALE: Final = 1 << PRICE_BITS

Int64Array = NDArray[np.int64]
FloatArray = NDArray[np.float64]

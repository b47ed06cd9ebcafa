"""Loads scipy ahead of its first use, which would otherwise delay an answer by about 0.4 s of CPU time.

It takes 45 MB. A site without on/off plant or a fleet needs it only if its program is infeasible, or the
fast solvers fail. So the modules that use it are imported where they are needed.
"""

import importlib
from typing import Final

from gridquorum.site.devices import create_model
from gridquorum.site.devices.switchable import SwitchableModel
from gridquorum.site.specification import EvFleet, SiteSpecification

_MODULE_NAMES: Final = (
    "gridquorum.site.solver.mixed_integer",
    "gridquorum.site.solver.reference",
    "scipy.sparse.csgraph",
)


def load_scipy() -> None:
    for name in _MODULE_NAMES:
        importlib.import_module(name)


def uses_scipy_regularly(site: SiteSpecification) -> bool:
    return any(
        isinstance(device, EvFleet) or isinstance(create_model(device, 0), SwitchableModel)
        for device in site.devices
    )

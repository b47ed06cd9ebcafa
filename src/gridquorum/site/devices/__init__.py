"""The constraints, costs and state of each device type."""

from typing import Any

from gridquorum.site import specification
from gridquorum.site.devices import stateless
from gridquorum.site.devices.batch_load import BatchLoadModel
from gridquorum.site.devices.ev_charger import EvChargerModel
from gridquorum.site.devices.ev_fleet import EvFleetModel
from gridquorum.site.devices.generator import GeneratorModel
from gridquorum.site.devices.grid import GridModel
from gridquorum.site.devices.model import DeviceModel
from gridquorum.site.devices.shiftable_load import ShiftableLoadModel
from gridquorum.site.devices.storage import StorageModel
from gridquorum.site.devices.thermal_zone import ThermalZoneModel
from gridquorum.site.devices.unit import Unit, UnitModel
from gridquorum.site.specification import Device

_MODEL_CLASSES: dict[type[Device], type[DeviceModel[Any]]] = {
    specification.FixedLoad: stateless.FixedLoadModel,
    specification.CurtailableLoad: stateless.CurtailableLoadModel,
    specification.ShiftableLoad: ShiftableLoadModel,
    specification.BatchLoad: BatchLoadModel,
    specification.EvCharger: EvChargerModel,
    specification.EvFleet: EvFleetModel,
    specification.Pv: stateless.PvModel,
    specification.Storage: StorageModel,
    specification.Generator: GeneratorModel,
    specification.Chp: GeneratorModel,
    specification.HeatPump: stateless.HeatPumpModel,
    specification.ThermalZone: ThermalZoneModel,
    specification.HeatDump: stateless.HeatDumpModel,
    specification.Grid: GridModel,
}


def create_model(device: Device, start_interval: int) -> DeviceModel[Device]:
    model = _MODEL_CLASSES[type(device)](device, start_interval)
    if isinstance(device, Unit) and (switching := device.switching) is not None:
        return UnitModel(model, switching)
    return model

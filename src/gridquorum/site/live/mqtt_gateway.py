"""Exchanges a site's inputs and outputs through its MQTT broker."""

import asyncio
from functools import partial
from typing import Final

from gridquorum.config.times import convert_to_ms
from gridquorum.local_io.config import MqttConfig
from gridquorum.local_io.delivery_log import DeliveryLog
from gridquorum.local_io.messages import decode_message
from gridquorum.local_io.mqtt import MqttInput, MqttSession
from gridquorum.local_io.mqtt_outbox import NULL
from gridquorum.protocol.errors import InputError
from gridquorum.site.control.messages import Override
from gridquorum.site.control.records import TimedControls
from gridquorum.site.live.home_assistant import create_discovery_messages
from gridquorum.site.live.messages import InputKind
from gridquorum.site.live.site import LiveSite

DELIVERY_FILE_NAME: Final = "mqtt-deliveries"


class MqttGateway:
    def __init__(self, site: LiveSite, config: MqttConfig) -> None:
        self._site, self._changed, setup = site, site.subscribe(), site.setup
        inputs = {
            kind.value: MqttInput(
                partial(site.save_input, kind),
                partial(site.accepts_old_input, kind),
                kind is not InputKind.OVERRIDE,
                has_time=kind in (InputKind.HISTORY, InputKind.READING, InputKind.STATE),
                handle_repetition=partial(site.save_input, kind, is_old=True),
            )
            for kind in InputKind
        }
        inputs[InputKind.OVERRIDE] = inputs[InputKind.OVERRIDE]._replace(
            accepts_duplicate=self._accepts_duplicate_override
        )
        # By device, the override that a duplicate has ended.
        self._ended_overrides: dict[str, TimedControls] = {}
        deliveries = DeliveryLog(setup.state_directory / DELIVERY_FILE_NAME)
        self._session = MqttSession(
            config,
            setup.config_path,
            site.ensure_session_key(),
            inputs,
            is_persistent=True,
            deliveries=deliveries,
        )
        self._session.on_refusal_change = self._changed.set
        site.problem_sources.append(self._session.list_problems)
        site.warning_sources.append(self._session.list_warnings)

    async def run(self) -> None:
        async with asyncio.TaskGroup() as tasks:
            tasks.create_task(self._session.run())
            while await self._changed.wait():
                self._changed.clear()
                self._session.set_outputs(self._collect_outputs())

    def _accepts_duplicate_override(self, data: bytes) -> bool:
        """Ends without `id` are equal and a restored broker reuses identifiers, so a duplicate may be new.

        If the override that it ends is delivered again after it, both were repetitions.
        """
        try:
            override = decode_message("override", data, Override)
        except InputError:
            return False
        if override.controls_kw is None:
            current = self._site.get_override(override.device)
            if current is not None and override.replaces(current.id):
                self._ended_overrides[override.device] = current
            return True
        ended = self._ended_overrides.get(override.device)
        if ended is None or override.until is None or ended.expiry_ms != convert_to_ms(override.until):
            return False
        if is_equal := override.controls_kw.items() <= ended.controls_kw.items():
            del self._ended_overrides[override.device]
        return is_equal

    def _collect_outputs(self) -> dict[str, object]:
        set_points = self._site.saved_set_points
        # The broker would otherwise retain the set-points of a removed device.
        outputs: dict[str, object] = {f"set-points/{name}": [] for name in self._site.removed_device_names}
        outputs |= {f"set-points/{name}": item for name, item in set_points.devices.items()}
        outputs |= {f"chargers/{name}": item for name, item in set_points.chargers.items()}
        outputs |= {f"present-kw/{name}": NULL for name in self._site.removed_device_names}
        outputs |= {
            f"present-kw/{name}": set_points.present_kw.get(name, NULL) for name in set_points.devices
        }
        setup = self._site.setup
        if (config := setup.config.mqtt) and (prefix := config.discovery_prefix):
            outputs |= create_discovery_messages(setup, config, prefix, self._site.removed_device_names)
        return outputs | {"schedule": set_points.schedule, "status": self._site.get_status()}

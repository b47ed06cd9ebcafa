"""SunSpec discovery."""

import pytest

from gridquorum.equipment.driver import DeviceError
from tests.equipment.devices import (
    ModbusServer,
    create_common_model,
    create_meter_model,
    create_model,
    create_sunspec_image,
    encode_words,
)
from tests.equipment.support import create_driver, read_snapshot, run_with_driver

FLOAT_WORDS = {28: encode_words("f", -15_000), 60: encode_words("f", 700), 68: encode_words("f", 1200)}
DER_WORDS = {10: [1500], 19: encode_words("QQ", 7, 12), 116: [1], 120: [2]}


@pytest.mark.parametrize("base_address", [0, 40_000, 50_000])
@pytest.mark.parametrize(
    "model",
    [create_meter_model(12, 7, 2), create_model(213, 124, FLOAT_WORDS), create_model(701, 153, DER_WORDS)],
)
def test_meter_is_found_after_unknown_models(base_address, model):
    models = create_common_model(), create_model(64_000, 300, {}), model
    with ModbusServer(holding=create_sunspec_image(*models, base_address=base_address)) as server:
        snapshot = read_snapshot(server, "sunspec")
    assert snapshot.values == {"drawn_wh": 1200, "supplied_wh": 700, "power_w": -15_000}
    assert (snapshot.identity["manufacturer"], snapshot.identity["serial_number"]) == ("Maker", "S1")


@pytest.mark.parametrize("end", ["zero", "exception", "silence"])
def test_list_without_the_end_model_keeps_its_models(end):
    image = create_sunspec_image(create_common_model(), create_meter_model(12, 7))
    image[max(image)] = 0 if end == "zero" else None
    with ModbusServer(holding=image) as server:
        server.alter_response = lambda pdu: None if end == "silence" and pdu[0] == 0x83 else pdu
        assert (
            read_snapshot(server, "sunspec", timeout_s=2 if end == "silence" else 30).values["drawn_wh"] == 12
        )


def test_one_failed_response_hides_no_second_meter():
    image = create_sunspec_image(create_meter_model(1, 1), create_meter_model(2, 2))
    with ModbusServer(holding=image) as server, pytest.raises(DeviceError, match="`model_address`"):
        server.alter_response = lambda pdu: b"\x83\x06" if len(server.requests) == 4 else pdu
        read_snapshot(server, "sunspec")


def test_one_of_two_meters_must_be_selected():
    first = create_common_model(), create_meter_model(1, 1)
    image = create_sunspec_image(*first, create_common_model(serial_number=b"S2"), create_meter_model(2, 2))
    with ModbusServer("serial", image) as server:
        with pytest.raises(DeviceError, match=r"`model_address`.* 203 at 40069, 1 at 40176, 203 at 40243"):
            read_snapshot(server, "sunspec")
        snapshot = read_snapshot(server, "sunspec", model_address=40_243)
    assert (snapshot.values["drawn_wh"], snapshot.identity["serial_number"]) == (2, "S2")


@pytest.mark.parametrize(
    ("image", "expected"),
    [
        ({}, "no SunSpec marker"),
        (create_sunspec_image(create_common_model()), "no meter model; its models are 1 at 40002"),
        (create_sunspec_image(create_model(203, 20, {})), "only 20 registers"),
        (create_sunspec_image([5, 0xFFFF]), "no end after 1 models"),
        (create_sunspec_image([5, 0] * 500), "no end after 128 models"),
    ],
)
def test_unusable_image_names_its_cause(image, expected):
    with ModbusServer(holding=image) as server, pytest.raises(DeviceError, match=expected):
        read_snapshot(server, "sunspec")


def test_zero_is_a_value_only_for_an_accumulator_that_has_not_started_beside_one_that_has():
    cases = [((0, 0), (None, None)), ((5, 0), (5, 0)), ((5, 1), (5, 1)), ((6, 0), (6, None))]

    async def check_cases():
        for registers, expected in cases:
            server.holding |= create_sunspec_image(create_meter_model(*registers))
            values = (await driver.read_snapshot()).values
            assert (values["drawn_wh"], values["supplied_wh"]) == expected

    with ModbusServer() as server:
        run_with_driver(driver := create_driver(server, "sunspec"), check_cases)


def test_model_that_has_moved_is_not_misread_but_found_again():
    async def move_model():
        await driver.read_snapshot()
        server.holding |= create_sunspec_image(create_common_model(), create_meter_model(8, 9))
        with pytest.raises(DeviceError, match="replaced by model 1 "):
            await driver.read_snapshot()
        assert (await driver.read_snapshot()).values["drawn_wh"] == 8

    with ModbusServer(holding=create_sunspec_image(create_meter_model(5, 6))) as server:
        run_with_driver(driver := create_driver(server, "sunspec"), move_model)

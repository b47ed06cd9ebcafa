"""P1 telegrams, and their driver over TCP and a serial line."""

import pytest

from gridquorum.equipment.driver import DeviceError, UnreachableError
from gridquorum.equipment.p1_telegram import compute_crc, decode_telegram
from tests.equipment.devices import P1Server, create_telegram
from tests.equipment.support import read_snapshot

TARIFF_LINES = ["1-0:1.8.1(000010.001*kWh)", "1-0:1.8.2(000020.002*kWh)"]
TELEGRAM = create_telegram(
    *TARIFF_LINES,
    "1-0:2.8.1(000000.000*kWh)",
    "1-0:2.8.2(000000.007*kWh)",
    "1-0:1.7.0(00.000*kW)",
    "1-0:2.7.0(01.250*kW)",
    "0-0:96.13.0(a/b)",
    "0-1:24.2.1(270110030000W)(00012.345*m3)",
)
VALUES = {"drawn_wh": 30_003, "supplied_wh": 7, "power_w": -1250}


def test_crc_has_the_check_value_of_crc16_arc():
    assert compute_crc(b"123456789") == 0xBB3D


@pytest.mark.parametrize(
    ("lines", "expected_wh"),
    [
        (["1-0:1.8.0(30004*Wh)", *TARIFF_LINES], 30_004),
        (["1-1:1.8.1(1.5*kWh)"], 1500),
        ([*TARIFF_LINES, "1-0:1.8.3()"], None),
        ([*TARIFF_LINES, "1-0:1.8.3(1.0*kW)"], None),
        ([*TARIFF_LINES, "1-1:1.8.1(1.0*kWh)"], None),
        ([], None),
    ],
)
def test_register_is_the_total_or_the_sum_of_all_tariffs(lines, expected_wh):
    assert decode_telegram(create_telegram(*lines)).values["drawn_wh"] == expected_wh


def test_no_flipped_bit_changes_a_value():
    error_count = 0
    for index in range(8 * len(TELEGRAM)):
        data = bytearray(TELEGRAM)
        data[index // 8] ^= 1 << index % 8
        try:
            assert decode_telegram(bytes(data)).values == VALUES
        except DeviceError:
            error_count += 1
    assert error_count >= 8 * (len(TELEGRAM) - len("FFFF\r\n"))


def test_telegram_after_any_part_of_another_is_decoded():
    for length in range(len(TELEGRAM)):
        assert decode_telegram(TELEGRAM[:length] + TELEGRAM).values == VALUES


@pytest.mark.parametrize("is_serial", [False, True])
def test_valid_telegram_is_found_among_invalid_ones(is_serial):
    with P1Server(is_serial) as server:
        server.data = TELEGRAM[50:] + TELEGRAM.replace(b"10.001", b"90.001") + b"\xff\0" + TELEGRAM
        assert read_snapshot(server, "p1") == (VALUES, {"model": "XYZ5 test"}, {})


@pytest.mark.parametrize(
    ("data", "expected"),
    [(TELEGRAM[:-6] + b"\r\n", "no CRC"), (TELEGRAM.replace(b"10.", b"90."), "wrong CRC")],
)
def test_telegram_without_its_crc_is_refused(data, expected):
    with pytest.raises(DeviceError, match=expected):
        decode_telegram(data)


@pytest.mark.parametrize("is_serial", [False, True])
def test_silence_and_endless_noise_end_the_read(is_serial):
    with P1Server(is_serial) as server:
        with pytest.raises(UnreachableError, match=r"within 0\.1 s"):
            read_snapshot(server, "p1", timeout_s=0.1)
        server.data = b"\xfe" * 2000
        with pytest.raises(DeviceError, match="check the baud rate"):
            read_snapshot(server, "p1")

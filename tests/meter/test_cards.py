"""A meter's card states its registers' resolutions and ages, and its gateway finds that card."""

import base64

import pytest

from gridquorum.config.cards import read_meter_card
from gridquorum.config.client_config import Credentials
from gridquorum.config.key_files import KeyRole, read_key_file
from gridquorum.meter.card_check import CardCheck
from gridquorum.meter.config import MeterConfig
from gridquorum.protocol.encoding import decode, encode
from gridquorum.protocol.entries import parse_entry
from gridquorum.protocol.errors import DecodeError, InputError
from gridquorum.protocol.genesis import MeterCard
from gridquorum.protocol.payloads import get_offsets_wh
from gridquorum.protocol.units import MAX_POWER_W
from tests.deployment import founders
from tests.deployment.founders import run_command
from tests.market.district import District, create_key


def create_card(directory, *options):
    run_command("card", "meter", directory, "--serial", "M", *options)
    return read_meter_card(directory / "M.meter.card")


@pytest.mark.parametrize(
    ("options", "resolutions_wh", "ages_s"),
    [
        ("--electricity-kw 5", (1, 1, 1, 1), (1, 1, 0, 0)),
        ("--electricity-kw 5 --heat-kw 9", (1, 1, 1000, 1000), (1, 1, 3600, 3600)),
        ("--heat-kw 9 --heat-resolution-wh 278 --heat-update-s 300", (1, 1, 278, 278), (0, 0, 300, 300)),
        (
            "--electricity-kw 5 --electricity-resolution-wh 63 --electricity-resolution-wh 2",
            (63, 2, 1, 1),
            (1, 1, 0, 0),
        ),
    ],
)
def test_card_states_each_register(options, resolutions_wh, ages_s, tmp_path):
    card = create_card(tmp_path, *options.split())
    assert (card.resolutions_wh, card.max_sample_ages_ms) == (
        resolutions_wh,
        tuple(1000 * age for age in ages_s),
    )


@pytest.mark.parametrize(
    "options", ["--heat-update-s 3601", "--heat-resolution-wh 0", "--heat-update-s 1 " * 3]
)
def test_impossible_option_is_refused_before_a_key_is_made(options, tmp_path):
    run_command("card", "meter", tmp_path, "--serial", "M", "--heat-kw", 9, *options.split(), exit_code=2)
    assert list(tmp_path.iterdir()) == []


def test_card_of_an_earlier_release_keeps_its_encoding():
    data = encode(("M", bytes(32), (5_000, 0)))
    card = decode(data, MeterCard)
    assert (encode(card), card.rating_w, card.resolutions_wh) == (data, (5_000, 0), (1, 1, 1, 1))
    assert encode(card.replace_rating((5_000, 0))) == data


@pytest.mark.parametrize("facts", [(1,), (0,) * 8, (1,) * 4 + (3_600_001,) * 4, (1_000_001,) * 4 + (0,) * 4])
def test_card_with_impossible_facts_does_not_decode(facts):
    with pytest.raises(DecodeError):
        decode(encode(("M", bytes(32), (5_000, 0, *facts))), MeterCard)


def test_gateway_takes_its_card_from_its_config_its_directory_or_the_genesis(tmp_path):
    genesis, path = District(2).genesis, tmp_path / "meter.toml"
    card, config = create_card(tmp_path, "--heat-kw", 9), MeterConfig(genesis="genesis.json", key="meter.key")
    own, founder, stranger = (
        Credentials(genesis, key)
        for key in (
            read_key_file(tmp_path / "meter.key", KeyRole.METER),
            create_key("meter", 1),
            create_key("meter", 9),
        )
    )
    assert config.load_card(path, own) == card
    assert config.load_card(path, founder).rating_w == genesis.sites[1].meter.rating_w
    assert config.load_card(path, stranger).rating_w == (MAX_POWER_W, MAX_POWER_W)
    (tmp_path / "M.meter.card").rename(tmp_path / "moved")
    config = MeterConfig(genesis="genesis.json", key="meter.key", meter_card="moved", resolution_wh=10)
    assert config.load_card(path, own).resolutions_wh == (10, 10, 1000, 1000)
    with pytest.raises(InputError, match="another key"):
        config.load_card(path, founder)


@pytest.mark.parametrize(
    ("resolution_wh", "period_s", "card_facts", "warning_count"),
    [
        (63, 1, (1, 1000), 1),
        (63, 1, (63, 1000), 0),
        (1, 10, (1, 1000), 1),
        (1, 10, (1, 10_000), 0),
        (1, 1, (1, 1000), 0),
    ],
)
def test_gateway_warns_once_of_a_register_that_its_card_does_not_describe(
    resolution_wh, period_s, card_facts, warning_count, caplog
):
    """The load is 60 kW for five minutes, and then off for as long."""
    check, energy_wh = (
        CardCheck(MeterCard.create("M", bytes(32), (10**6, 0), *([value] * 4 for value in card_facts))),
        0,
    )
    for second in range(7200):
        energy_wh += 60_000 / 3600 * (second % 600 < 300)
        if second % period_s == 0:
            value_wh = int(energy_wh // resolution_wh) * resolution_wh
        check.add_sample(1000 * second, (value_wh, 0, 0, 0))
    assert len(caplog.records) == warning_count


def test_sign_command_continues_its_offsets_and_warns_of_a_jump(tmp_path):
    founders.create_cards(tmp_path)
    founders.create_genesis(tmp_path)
    outputs = [founders.sign_reading(tmp_path, "M-grid", drawn_wh) for drawn_wh in (900_000, 1_000, 1_001)]
    lines = [next(line for line in output.splitlines() if " " not in line) for output in outputs]
    readings = [parse_entry(base64.b64decode(line)).payload for line in lines]
    assert [get_offsets_wh(reading)[0] for reading in readings] == [0, -899_000, -899_000]
    assert ["went from 900,000 to 1,000" in output for output in outputs] == [False, True, False]

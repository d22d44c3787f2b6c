"""Columns in the wrong unit, and numbers that could be read two ways."""

import csv
import io

import numpy as np
import pytest
from rigs.grids.scenario_folders import FILES, load, problems_of, with_toml

from fairvolt.grid.network import build_network
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.plausibility import doubts
from fairvolt.scenario.starter import write_starter
from fairvolt.scenario.tree import sums_along, sums_below


@pytest.fixture
def scaled(tmp_path):
    """The starter's files, with some columns multiplied."""
    write_starter(tmp_path / "starter")

    def scale(columns, factor, only=lambda row: True):
        files = {path.name: path.read_text() for path in (tmp_path / "starter").iterdir()}
        for name in ("buses.csv", "devices.csv"):
            rows = list(csv.DictReader(io.StringIO(files[name])))
            for row in filter(only, rows):
                row.update({column: float(row[column]) * factor for column in columns.split() if column in row})
            files[name] = "\n".join(",".join(map(str, cells)) for cells in [rows[0], *(row.values() for row in rows)])
        return files

    return scale


@pytest.mark.parametrize(
    ("columns", "factor", "unit"),
    [
        ("r_ohm x_ohm", 1000, "not milliohms"),
        ("x_ohm", 1000, "not milliohms"),
        ("load_kw load_kvar", 1000, "not watts"),
        ("load_kvar", 1000, "kvar and kVA"),
        ("kw", 1000, "not watts"),
        ("kw kva kwh ramp_kw_s", 1000, "not watts"),
        ("kva", 1000, "kVA"),
        ("kva", 0.001, "not MVA"),
        ("kv", 1000, "not volts"),
    ],
)
def test_a_unit_that_cannot_be_meant_is_named(tmp_path, scaled, columns, factor, unit):
    assert unit in problems_of(tmp_path, scaled(columns, factor))[0]


def test_volts_at_the_homes_alone_and_ohms_referred_to_the_primary(tmp_path, scaled):
    assert "for 240 V write 0.24" in problems_of(tmp_path, scaled("kv", 1000, lambda row: row.get("kv") == "0.24"))[0]
    referred = scaled("r_ohm x_ohm", (12.47 / 0.24) ** 2, lambda row: row.get("bus") == "F01h4")
    assert "the branch to 'F01h4'" in problems_of(tmp_path, referred)[0]
    assert len(load_scenario(tmp_path, any_units=True).devices) == 35


@pytest.mark.parametrize(
    ("columns", "factor", "unit"),
    [
        ("kwh", 1000, "not Wh"),
        ("ramp_kw_s", 1000, "not W"),
        ("kw", 0.001, "MW"),
        ("load_kw", 0.001, "not MW"),
        ("kw kva kwh ramp_kw_s", 0.001, "not MVA"),
        ("r_ohm x_ohm", 1e-4, "not per unit"),
        ("", 1, None),
    ],
)
def test_a_unit_that_is_seldom_meant_is_doubted(tmp_path, scaled, columns, factor, unit):
    found = [why for _, why in doubts(load(tmp_path, scaled(columns, factor)))]
    assert len(found) == bool(unit) and all(unit in why for why in found)


@pytest.mark.parametrize("keys", ["[inverters]\nnoise_pu = 0.1", "[inverters]\nlag_s = 200", "[radio]\ndelay_ms = 0.4"])
def test_a_setting_in_another_unit_is_doubted(tmp_path, keys):
    assert [about for about, _ in doubts(load(tmp_path, with_toml(keys)))] == [keys.split()[1]]


def test_loads_in_watts_with_a_multiplier_to_match_are_fine(tmp_path, scaled):
    assert load(tmp_path, scaled("load_kw load_kvar", 1000) | with_toml("load = 0.001")).load == 0.001


@pytest.mark.parametrize("delimiter", ";\t|")
@pytest.mark.parametrize("mark", ".,")
def test_thousands_or_decimals_are_refused_until_another_cell_tells(tmp_path, delimiter, mark):
    def devices(ramp):
        text = f"device;bus;kind;kva;kw;ramp_kw_s\nfarm;a1;solar;1.200;1.000;{ramp}\n"
        return {"devices.csv": text.replace(";", delimiter).replace(".", mark)}

    assert f"row 2, kva: '1{mark}200' could be decimals or thousands" in problems_of(tmp_path, devices("100"))[0]
    assert load(tmp_path, devices("0.5")).devices.kva.tolist() == [1.2]


def test_three_decimals_between_commas_are_decimals(tmp_path):
    text = "device,bus,kind,kva,kw,ramp_kw_s\nfarm,a1,solar,1.200,1.000,100\n"
    assert load(tmp_path, FILES | {"devices.csv": text}).devices.kva.tolist() == [1.2]


def test_the_sums_along_the_tree_give_the_grids_voltages():
    world = load_scenario("small")
    buses, nothing, ones = world.buses, np.zeros(len(world.devices)), np.ones(len(world.buses))
    drop = buses.r_ohm * sums_below(buses.parent, buses.load_kw) + buses.x_ohm * sums_below(
        buses.parent, buses.load_kvar
    )
    v_pu = 1 - sums_along(buses.parent, drop / (1000 * buses.kv**2))
    assert v_pu == pytest.approx(build_network(world).voltages(nothing, nothing, ones, ones), abs=1e-6)

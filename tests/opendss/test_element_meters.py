"""Meters on lines and transformers: where `import` puts them, what they read, and what a table may say of them."""

from dataclasses import replace

import numpy as np
import pandas as pd
import pytest
from rigs.runs.village import CAN, village_script

import fairvolt
from fairvolt.cli import main
from fairvolt.errors import InputError
from fairvolt.grid.network import build_network
from fairvolt.opendss.twin import Twin

MILL = """
new transformer.mill buses=[sourcebus mill] conns=[delta wye] kvs=[12.47 .48] kvas=[90 90] normhkva=90
new load.mill bus1=mill kv=.48 kw=30
new pvsystem.east bus1=mill.1 phases=1 kv=.277 kva=25 pmpp=24
new pvsystem.west bus1=mill.2 phases=1 kv=.277 kva=12 pmpp=10
new transformer.shop phases=1 buses=[corner.1 shop.1] kvs=[7.2 0.24] kvas=[10 10]
new load.shop bus1=shop.1 phases=1 kv=0.24 kw=3
"""


def imported(tmp_path, *options):
    assert main(["import", str(village_script(tmp_path, more=MILL)), "--out", str(tmp_path / "out"), *options]) == 0
    return tmp_path / "out"


def test_each_zone_with_boxes_behind_a_named_element_gets_a_meter_with_links(tmp_path):
    world = fairvolt.load(imported(tmp_path, "--meters", "Transformer.*") / "noon")
    devices, rows = world.devices, np.flatnonzero(world.devices.meters != "")
    assert devices.meters[rows].tolist() == [CAN, "transformer.mill", "transformer.mill"]
    assert world.buses.name[devices.bus[rows]].tolist() == ["court.1", "mill.1", "mill.2"]
    assert np.isin(rows, world.links).all()


def test_a_meter_reads_its_own_phases_flow_and_the_loading_of_opendss(tmp_path):
    world = fairvolt.load(imported(tmp_path, "--meters", "transformer.*"))
    network, every_bus, devices = build_network(world), np.ones(len(world.buses)), world.devices
    case = devices.kw, -0.25 * devices.kva, every_bus, world.source_pu * every_bus
    v_pu, meters = network.at_devices(network.voltages(*case)), network.element_meters
    kw, kvar = (each[meters.rows] for each in network.with_metered(*case[:2]))
    assert kw[:2] == pytest.approx([25.5 - 6, 24 - 10], abs=0.7)
    assert kvar[:2] == pytest.approx([-7.1 - 2, -6.25 - 5.4], abs=0.9)
    (twin := Twin(world)).voltages(*case, network.steppers)
    shown = np.hypot(kw, kvar) / v_pu[meters.rows] / meters.rated_kva
    assert [shown[0], shown[1:].max()] == pytest.approx([twin.loading(CAN), twin.loading("transformer.mill")], rel=1e-3)


def test_a_pattern_that_names_nothing_is_refused(tmp_path, capsys):
    assert main(["import", str(village_script(tmp_path)), "--out", str(tmp_path / "out"), "--meters", "can"]) == 2
    assert "matches no rated line or transformer" in capsys.readouterr().err


@pytest.mark.parametrize(
    ("device", "meters", "message"),
    [
        ("meter.transformer.can", "can", "no rated element of the feeder; write `transformer.NAME`"),
        ("meter.transformer.can", "Transformer.Shop", "which does not feed its bus"),
        ("pvsystem.barn", CAN, "is for a sensor"),
        ("second", CAN, "in the same zone"),
    ],
)
def test_a_meter_that_cannot_be_is_named(tmp_path, device, meters, message):
    path = imported(tmp_path, "--meters", CAN) / "devices.csv"
    table = pd.read_csv(path, index_col="device")
    table.loc[device] = table.loc[device if device in table.index else f"meter.{CAN}"]
    table.loc[device, "meters"] = meters
    table.to_csv(path)
    with pytest.raises(InputError, match=message):
        fairvolt.load(path.parent)


def test_meters_are_on_time_so_a_real_run_with_them_has_a_verdict(tmp_path):
    world = fairvolt.load(imported(tmp_path, "--meters", "transformer.*") / "noon")
    run = fairvolt.simulate(replace(world, duration_s=15, events=(), solar=1.0), jobs=1)
    assert run.summary["late_share"] < 0.01  # the meters are three of eight
    assert run.devices().query("t_s == 14").epoch.min() > 0

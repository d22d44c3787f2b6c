"""The default rule on imported feeders: customers on one leg, and switches that a zone can wind up."""

from dataclasses import replace

import pytest
from known_faults import assert_kept
from member_feeders import run

from fairvolt.opendss.importer import FleetOrder, import_feeder

UNEQUAL_LEGS = """
new circuit.legs basekv=12.47 pu=1.0 bus1=head
new line.trunk bus1=head bus2=pole length=2 units=km r1=4 x1=6 r0=4 x0=6 c1=0 c0=0
new transformer.pole phases=1 windings=3 buses=[pole.1 drop.1.0 drop.0.2] kvs=[7.2 0.12 0.12] kvas=[25 25 25]
~ %rs=[0.6 1.2 1.2] xhl=2.04 xht=2.04 xlt=1.36
new linecode.triplex nphases=2 units=kft rmatrix=[0.41 0.118|0.118 0.41] xmatrix=[0.167 0.128|0.128 0.167]
new line.service phases=2 bus1=drop.1.2 bus2=home.1.2 linecode=triplex length=100 units=ft
new load.heavy phases=1 bus1=home.{heavy} kv=0.12 kw=12 pf=0.97 vminpu=0.7
new load.light phases=1 bus1=home.{light} kv=0.12 kw=0.5 pf=0.97 vminpu=0.7
set voltagebases=[12.47 0.208]
calcvoltagebases
"""


@pytest.fixture(autouse=True)
def opendss():
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")


@pytest.mark.parametrize("heavy", [1, 2])
def test_a_device_across_two_legs_minds_the_one_with_more_load(tmp_path, heavy):
    (master := tmp_path / "master.dss").write_text(UNEQUAL_LEGS.format(heavy=heavy, light=3 - heavy))
    world = replace(import_feeder(master, FleetOrder(solar=1, solar_kw=25)).scenario, solar=0.0, load=1.0)
    idle, found = run(world, 5, rule="none"), run(world, 40)
    assert idle.v_pu.min() > 0.965 and idle.summary["v_min_pu"] < 0.95
    assert found.summary["recovery_s"] < 10
    assert_kept(found.summary)


def excess_over_no_control_pu(world, seconds, events):
    """How much further out of band the default rule takes the highest or the lowest customer."""
    ours, none = (run(world, seconds, events, rule).summary for rule in ("corridor", "none"))
    return max(ours["v_max_pu"] - max(none["v_max_pu"], 1.05), min(none["v_min_pu"], 0.95) - ours["v_min_pu"])


def test_where_vars_backfire_a_crash_is_no_worse_than_no_control(shared):
    world = import_feeder(shared / "feeders/ieee8500/Run.dss", FleetOrder(solar=2400, batteries=600)).scenario
    events = [{"at_s": 2, "kind": "solar", "to": 1.0}, {"at_s": 35, "kind": "crash", "down_s": 5}]
    assert excess_over_no_control_pu(replace(world, solar=0.4, load=0.25), 40, events) < 0.01

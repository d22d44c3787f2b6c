"""A bus that its source holds out of band."""

from dataclasses import replace

import pytest

import fairvolt

FEEDER = """
new circuit.test basekv=12.47 pu=1.056 mvasc3=2000 mvasc1=2100
new line.far phases=1 bus1=sourcebus.1 bus2=far.1 r1=1 x1=1 r0=1 x0=1 length=0.2
new load.home bus1=far.1 phases=1 kv=7.2 kw=100 pf=.95
set voltagebases=[12.47]
calcvoltagebases
"""


def test_the_zone_spends_nothing_on_it(tmp_path):
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    from fairvolt.opendss.importer import FleetOrder, import_feeder

    (tmp_path / "master.dss").write_text(FEEDER)
    scenario = import_feeder(tmp_path / "master.dss", FleetOrder(solar=4, batteries=1, solar_kw=50)).scenario
    run = fairvolt.simulate(replace(scenario, events=(), duration_s=40, solar=1.0), jobs=1)
    assert run.kept
    assert {verdict["verdict"] for verdict in run.summary["verdicts"]} == {"held upstream"}
    assert run.summary["curtailed_kwh"] == run.summary["battery_kwh"] == run.summary["kvarh"] == 0


def test_a_bus_that_vars_can_move_is_not_written_off(tmp_path):
    """Behind a transformer, power hardly moves a bus. At night the vars are all that there is."""
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")
    from fairvolt.opendss.importer import FleetOrder, import_feeder

    (tmp_path / "master.dss").write_text(FEEDER.replace("mvasc3=2000 mvasc1=2100", "r1=0.2 x1=15 r0=0.2 x0=15"))
    scenario = import_feeder(tmp_path / "master.dss", FleetOrder(solar=4, batteries=1, solar_kw=50)).scenario
    night = replace(scenario, events=(), duration_s=40, solar=0.0, load=0.1)
    assert fairvolt.simulate(night, control="none", jobs=1).summary["recovery_s"] == 40
    run = fairvolt.simulate(night, jobs=1)
    assert run.kept
    assert run.summary["recovery_s"] < 10

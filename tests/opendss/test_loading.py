"""Losses and loading, against OpenDSS's own."""

from dataclasses import replace
from pathlib import Path

import numpy as np
import pytest

import fairvolt
from fairvolt.audit.results.table import lines
from fairvolt.grid.network import build_network
from fairvolt.launch.hosting.run import hosting
from fairvolt.launch.hosting.table import table_rows, table_text
from fairvolt.opendss.twin import Twin

FEEDER = """
new transformer.reg phases=1 buses=[end.1 out.1] kvs=[7.2 7.2] kvas=[500 500] xhl=0.1
new regcontrol.reg transformer=reg winding=2 vreg=124 band=2 ptratio=60
new transformer.pole phases=1 windings=3 buses=[out.1 home.1.0 home.0.2] kvs=[7.2 .12 .12] kvas=[10 10 10]
~ %noloadloss=.3
new line.drop phases=2 bus1=home.1.2 bus2=meter.1.2 r1=.01 x1=.003 r0=.02 x0=.005 normamps=200
new line.unrated phases=1 bus1=out.1 bus2=barn.1 normamps=0
new load.home bus1=meter.1 phases=1 kv=.12 kw=2
new transformer.mill buses=[mid mill] conns=[delta wye] kvs=[12.47 .48] kvas=[500 500]
new load.mill bus1=mill kv=.48 kw=300
new capacitor.bank bus1=end kv=12.47 kvar=300
new pvsystem.roof bus1=meter.1.2 phases=1 kv=.24 kva=25 pmpp=24
"""


@pytest.fixture
def scenario(imported):
    return replace(imported(FEEDER).scenario, duration_s=5)


@pytest.mark.parametrize(("tap", "sun", "load"), [(0, 0, 1), (9, 1, 0.3), (-7, 0.5, 1.4)])
def test_losses_and_loading_are_those_of_opendss(scenario, tap, sun, load):
    network, twin, every_bus = build_network(scenario), Twin(scenario), np.ones(len(scenario.buses))
    case = sun * scenario.devices.kw, np.array([-4.0]), load * every_bus, scenario.source_pu * every_bus
    network.steppers = np.array([tap], np.int16)
    losses_kw, source_kvar, loading = network.stress(*case)
    twin.voltages(*case, network.steppers)
    elements = twin.feeder.dss.PDElements
    theirs = dict(zip(map(str.lower, elements.AllNames()), elements.AllPctNorm(), strict=True))
    assert len(loading) == 6
    assert loading == pytest.approx([twin.loading(name) for name in network.equipment.name], rel=1e-3)
    for name, ours in zip(network.equipment.name, 100 * loading, strict=True):
        # OpenDSS's own figure is of the first terminal, and a tap raises the current of the regulator's second.
        turns = min(1 + 0.00625 * tap, 1) if name == "transformer.reg" else 1
        assert ours == pytest.approx(theirs[name] / turns, rel=1e-3)
    assert losses_kw == pytest.approx(twin.feeder.dss.Circuit.Losses()[0] / 1000, rel=1e-3)
    assert source_kvar == pytest.approx(-twin.feeder.dss.Circuit.TotalPower()[1], rel=1e-3)


def test_the_summary_names_an_overloaded_transformer(scenario):
    summary = fairvolt.simulate(scenario, control="none", jobs=1).summary
    transformers = summary["loading"]["transformers"]
    assert (transformers["count"], transformers["overloaded"], summary["loading"]["lines"]["overloaded"]) == (3, 1, 0)
    (worst,) = transformers["worst"]
    assert (worst["element"], worst["overloaded_s"]) == ("transformer.pole", 5)
    assert worst["peak"] == pytest.approx(22 / 11, rel=0.06)
    every_bus = np.ones(len(scenario.buses))
    losses_kw = build_network(scenario).stress(scenario.devices.kw, np.zeros(1), every_bus, 1.02 * every_bus).losses_kw
    assert summary["losses_kwh"] == pytest.approx(losses_kw * 5 / 3600, rel=1e-3)
    assert "1 of 3 transformers over their rating; the highest, transformer.pole" in "\n".join(lines(summary))


def test_an_import_without_ratings_runs_and_says_so(scenario):
    older = {name: array for name, array in scenario.circuit.items() if not name.startswith("equipment_")}
    summary = fairvolt.simulate(replace(scenario, circuit=older), control="none", jobs=1).summary
    assert summary["losses_kwh"] is summary["loading"] is None
    assert "import it again" in "\n".join(lines(summary))


@pytest.fixture
def soon_settled(monkeypatch):
    monkeypatch.setattr("fairvolt.launch.hosting.settling.QUIET_S", 10)


def test_hosting_with_loading_ends_at_the_transformer_and_opendss_agrees(scenario, soon_settled):
    """The pole's normal rating is 11 kVA, and its home takes 2 kW."""
    rows = table_rows(hosting(replace(scenario, duration_s=12), ["none"], regulators="own", jobs=2, cases=1))
    with_loading, by_voltage = rows
    assert (with_loading["binds"], with_loading["overloaded"]) == ("loading", 0)
    assert "'transformer.pole'" in with_loading["where"]
    assert 11.5 < with_loading["hosting_kw"] < 13.6
    assert by_voltage["binds"] == "voltage" and by_voltage["hosting_kw"] >= with_loading["hosting_kw"]
    assert all(row["opendss_error_pu"] < 1e-4 and row["opendss_loading_error"] < 1e-3 for row in rows)


def test_hosting_goes_on_without_the_feeders_files(scenario, soon_settled):
    Path(str(scenario.circuit["master"])).unlink()
    assert "Not confirmed in OpenDSS: " in table_text(
        hosting(replace(scenario, duration_s=12), ["none"], regulators="own", jobs=2, cases=1)
    )

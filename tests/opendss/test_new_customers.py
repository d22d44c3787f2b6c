"""An inverter that is installed during a run, where an imported feeder has no load, is a customer from then on."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.runs.zone_runs import play

from fairvolt.audit.check import check
from fairvolt.opendss.replay import replay
from fairvolt.scenario.events import with_events
from fairvolt.scenario.join import Join, with_device
from fairvolt.scenario.tables import DEVICE_NUMBERS
from fairvolt.simulation.simulate import simulate
from fairvolt.units import SOLAR

INSTALLED_S, END_S = 15, 30


@pytest.fixture
def feeder(imported):
    """Its only customers are at `mid`, in band. A capacitor holds `end` above the band."""
    body = "new load.a bus1=mid kv=12.47 kw=100\nnew capacitor.c bus1=end kv=12.47 kvar=1200\n"
    return replace(imported(body, solar=1).scenario, events=(), duration_s=END_S)


def with_farm(feeder, *enrollment):
    ratings = {name: getattr(feeder.devices, name)[0] for name in DEVICE_NUMBERS}
    grown = with_device(feeder, Join(1, "farm", "end.1", SOLAR, ratings, [0], [0]))
    return replace(grown, events=with_events(grown, enrollment).events)


def test_its_bus_is_judged_from_the_installation_on(feeder):
    grown = with_farm(feeder, {"at_s": INSTALLED_S, "kind": "enroll", "devices": ["farm"]})
    run = play(grown, rule="none", hosts=1)
    assert run.v_pu[:, 0].max() < 1.05 < run.v_pu[:, 1].min()
    assert run[:INSTALLED_S].in_band
    assert run[INSTALLED_S + 2 :].buses_out.all()
    assert run.summary["out_of_band_bus_s"] == pytest.approx(END_S - INSTALLED_S, abs=1.5)
    assert run.summary["v_max_pu"] == pytest.approx(run.v_pu[:, 1].max(), abs=1e-3)
    assert run.summary["promises"]["voltage"]["exercised"]
    assert np.array_equal(grown.buses.watched, feeder.buses.watched)


def test_the_least_effort_counts_its_need(feeder):
    grown = with_farm(feeder, {"at_s": INSTALLED_S, "kind": "enroll", "devices": ["farm"]})
    assert play(feeder, rule="none", hosts=1).summary["least"]["kvarh"] == 0
    assert play(grown, rule="none", hosts=1).summary["least"]["kvarh"] > 0


def test_a_replay_counts_it_as_the_audit_does(feeder, tmp_path):
    simulate(with_farm(feeder, {"at_s": INSTALLED_S, "kind": "enroll", "devices": ["farm"]}), tmp_path / "run", "none")
    audited = check(tmp_path / "run", 1)["out_of_band_bus_s"]
    assert audited > 10
    for bus_s in replay(tmp_path / "run")["out_of_band_bus_s"].values():
        assert bus_s == pytest.approx(audited, abs=1)

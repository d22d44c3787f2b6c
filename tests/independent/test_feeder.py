"""The independent checker on an imported feeder: it agrees with an honest record, and catches doctored switches."""

import numpy as np
import pytest

from independent.cluster import fairvolt
from independent.fairness import shocks
from independent.history import History
from independent.judge import judge, judge_region
from independent.recording import read_stretches, region_files
from independent.scenarios import HILL, MEMBERS, write_scenario
from independent.verdicts import Verdicts
from independent.world import World

pytest.importorskip("opendssdirect")

REGULATOR_A, REGULATOR_C, CAPACITOR = 0, 2, 3
LIGHT_LOAD = {"duration_s": 50, "solar": 0.4, "load": 0.25}


def simulated(folder, settings, events, *options):
    write_scenario(folder / "scenario", HILL, LIGHT_LOAD | settings, events)
    fairvolt("simulate", folder / "scenario", "--out", folder / "record", "--jobs", 1, *options, check=False)
    return folder / "record"


@pytest.fixture(scope="module")
def record(tmp_path_factory):
    """Phase C's regulator falls silent away from its standby setting, and so has to tap toward it."""
    events = [{"at_s": 12, "kind": "silence", "devices": ["transformer.regc"]}]
    return simulated(tmp_path_factory.mktemp("members"), MEMBERS, events)


def breaches_after(doctor, record):
    (files,), verdicts = region_files(record), Verdicts()
    stretches = read_stretches(record, files)
    doctor(stretches[0])
    judge_region(stretches, History.read(record, World.read(record)), verdicts)
    return verdicts.breaches


def test_opendss_agrees_with_an_honest_record_and_its_switches(record):
    verdicts = judge(record)
    assert [verdicts.state(promise) for promise in ("physics", "safety", "fallback")] == ["kept"] * 3
    assert verdicts.cases["fallback", "a member on its own steps by its own settings"] > 0


def moved(column, *steps):
    def doctor(s):
        for row, by in steps:
            s.switches[row:, column] += by

    return doctor


def stuck(s):
    s.switches[:, REGULATOR_C] = s.switches[:, REGULATOR_C].max() + 2


DOCTORED = [
    ("physics", "voltage follows the wires", moved(REGULATOR_A, (300, 1))),
    ("safety", "a tap stays in its range", moved(REGULATOR_A, (0, 30))),
    ("safety", "one step at a time", moved(REGULATOR_A, (450, 2))),
    ("safety", "one step at a time", moved(REGULATOR_A, (450, 1), (469, -1))),
    ("safety", "a capacitor discharges before it closes", moved(CAPACITOR, (0, 1), (100, -1), (490, 1))),
    ("fallback", "a member on its own steps by its own settings", moved(REGULATOR_C, (495, -1))),
    ("fallback", "a member on its own acts", stuck),
]


@pytest.mark.parametrize(("promise", "rule", "doctor"), DOCTORED, ids=[rule for _, rule, _ in DOCTORED])
def test_a_doctored_switch_is_caught(record, promise, rule, doctor):
    assert (promise, rule) in breaches_after(doctor, record)


def test_a_bus_that_its_regulator_holds_is_excused_unless_reserve_is_spent_on_it(tmp_path):
    record = simulated(tmp_path, {"solar": 0.05, "load": 0.6}, [])
    assert list(judge(record).excused) == ["held upstream"]

    def curtail(s):
        phase = (s.world.devices.zone == "C").to_numpy()
        s.q_kvar[:, phase] = -0.44 * s.kva[:, phase]
        s.p_kw[:, phase] = np.where(s.solar, 0.5 * s.sun_kw, -s.kw)[:, phase]
        s.switches[:, REGULATOR_C] = s.switches[0, REGULATOR_C] + 3  # as it would tap to give that back

    assert ("voltage", "held upstream, with no reserve spent on it") in breaches_after(curtail, record)


def test_a_step_is_a_shock_only_if_the_weather_asks_for_it(tmp_path):
    record = simulated(tmp_path, {}, [{"at_s": 1, "kind": "source", "to": 0.97}], "--control", "none")
    (honest,), (doctored,) = (read_stretches(record, region_files(record)[0]) for _ in range(2))
    assert np.ptp(honest.switches, axis=0).any() and np.allclose(
        honest.unprovoked_pu, honest.uncontrolled_pu, atol=1e-4
    )
    moved(REGULATOR_A, (130, -3))(doctored)
    assert shocks(doctored.uncontrolled_pu)[130] and not shocks(doctored.unprovoked_pu)[130]

"""The audit works the table and the allowance out for itself. Here they meet the promises' numbers, and control's."""

import hashlib
import subprocess
import sys

import numpy as np
import pytest
from rigs.grids.tiny_grids import random_forest, tiny

from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.voltage.allowance import Allowance
from fairvolt.grid.distance import allowance_pu
from fairvolt.record.first_placement import place
from fairvolt.table import reach


def test_the_audit_imports_nothing_of_the_controllers():
    foreign = ("control", "table", "host", "commissioning")
    code = f"import sys, fairvolt.audit.check; print([n for n in {foreign} if 'fairvolt.' + n in sys.modules])"
    assert subprocess.run([sys.executable, "-c", code], capture_output=True, text=True, check=True).stdout == "[]\n"


@pytest.mark.parametrize(
    ("u", "kw", "kvar"),
    [(0.5, [0.75, 0], 2.2), (-1, [-2.5, 0], -4.4), (1.5, [5.24, 0], 4.4), (-1.25, [-4.12, -1.5], -4.4)],
)
def test_the_table_by_hand(u, kw, kvar):
    plant = Plant(tiny([-1, 0], [{"bus": 1}, {"bus": 1, "kind": "solar"}]))
    given_kw, given_kvar = plant.table(np.ones(2), np.full(2, 0.4), np.array([0, 6])).power(u)
    assert [*given_kw, *given_kvar] == pytest.approx([*kw, kvar, kvar], abs=1e-3)


def test_control_has_the_same_table():
    rng, plant = np.random.default_rng(1), Plant(random_forest(1))
    soc, scale, u = rng.uniform(0, 1, (50, 25)), rng.uniform(0, 2, 25), rng.uniform(-2, 2, (50, 25))
    room_kwh = (soc - plant.soc_min) * plant.kwh, (plant.soc_max - soc) * plant.kwh
    theirs = reach(plant.kind, plant.kva * scale, plant.kw * scale, *room_kwh, np.zeros(25))
    np.testing.assert_allclose(plant.table(scale, soc, np.zeros(25)).power(u), theirs.power(u), atol=1e-9)


def test_the_allowance_by_hand():
    devices = [{"bus": 1}, {"bus": 2, "kva": 5, "kw": 4}]
    allowance = Allowance(tiny([-1, 0, 1], devices, links=[(0, 1)], load_kw=[0, 0, 3]))
    assert allowance.of(0) == allowance.of(1) == pytest.approx(0.001 * 9 + 0.002 * 2.2)


@pytest.mark.parametrize("seed", range(3))
def test_control_has_the_same_allowance(seed):
    scenario = random_forest(seed)
    assert [*map(Allowance(scenario).of, range(25))] == pytest.approx(allowance_pu(scenario))


def test_the_placement_of_records_that_name_no_hosts_is_that_of_870f34c():
    hosts = np.concatenate([place(random_forest(seed, 200, 150), count) for seed, count in enumerate((2, 3, 7, 30))])
    assert hashlib.sha256(hosts.astype("<i4").tobytes()).hexdigest()[:16] == "f48d1665375a9f4d"

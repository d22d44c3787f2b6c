"""A battery with a job ramps from its output after a restart, whatever its hardware and its time down."""

from dataclasses import replace

import numpy as np
import pandas as pd
import pytest
from rigs.grids.owned_fleets import with_programs
from rigs.grids.tiny_grids import event, fitted

from fairvolt.scenario.generate import Feeder, lay_out
from fairvolt.simulation.simulate import simulate


def restarts(seed):
    """A zone works against its source. Each battery is of its own make, and crashes at its own time."""
    rng = np.random.default_rng(seed)
    world = with_programs(replace(lay_out([Feeder(100, 100, 14, 2)], rng), seed=seed))
    rows, count = np.flatnonzero(world.has_job), len(world.devices)
    events = [event(0, "program", devices=[row], to=rng.uniform(-1, 1)) for row in rows[::2]]
    for row, at_s in zip(rows, np.sort(rng.uniform(5, 25, len(rows))).round(1), strict=True):
        events.append(event(at_s, "crash", devices=[row], down_s=0.1 * 100 ** rng.random(), disk="kept"))
    weather = {"source_pu": rng.choice([0.94, 0.97, 1.04, 1.06]), "solar": rng.random(), "load": rng.uniform(0.2, 1.5)}
    makes = {
        "poll_s": rng.choice([0.1, 0.2, 0.5, 1, 2, 3], count),
        "dead_s": rng.choice([0, 0.1, 0.3, 0.5, 1, 2], count),
        "lag_s": 0.1 * 60 ** rng.random(count),
        "ramp_kw_s": 0.3 * 20 ** rng.random(count),
        "takes_curve": 1.0 * (rng.random(count) < 0.7),
    }
    return fitted(replace(world, duration_s=70.0, events=tuple(events), **weather), makes)


def restarts_as_jobs_move(seed):
    """Each job steps or slides within seconds of its battery's return."""
    world, rng, moves = restarts(seed), np.random.default_rng([seed, 1]), []
    for crash in (each for each in world.events if each.kind == "crash"):
        at_s, over_s = round(crash.at_s + crash.fields["down_s"] + rng.uniform(-1, 5), 1), rng.choice([0, 1, 5, 20])
        moves.append(event(at_s, "program", devices=crash.devices, to=rng.uniform(-1, 1), over_s=over_s))
    return replace(world, events=tuple(sorted([*world.events, *moves], key=lambda each: each.at_s)))


@pytest.mark.parametrize("seed", [3, 4, 47, 57])
@pytest.mark.parametrize("draw", [restarts, restarts_as_jobs_move])
def test_restarts_of_any_make_are_safe(tmp_path, draw, seed):
    safety = simulate(world := draw(seed), tmp_path, jobs=1)["promises"]["safety"]
    assert safety["kept"], safety["breaches"]
    epochs = pd.read_parquet(tmp_path / "devices.parquet", columns=["device", "epoch"]).query("epoch > 1")
    assert set(epochs.device) == set(world.devices.name[world.has_job])


@pytest.mark.parametrize("seed", [122, 178, 180])
def test_a_restart_beside_a_job_that_has_reached_the_rating_ramps_from_the_output(tmp_path, seed):
    safety = simulate(restarts_as_jobs_move(seed), tmp_path, jobs=1)["promises"]["safety"]
    assert safety["kept"], safety["breaches"]

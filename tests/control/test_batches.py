"""A controller's answers do not depend on which others share its batch."""

from dataclasses import replace

import numpy as np
import pytest
from rigs.runs import lockstep
from rigs.runs.lockstep import Lockstep, sunny_feeder

from fairvolt.commissioning.commission import commission
from fairvolt.units import BATTERY, TICKS_PER_S

DEVICES = 24


def mixed_fleet(world):
    """Each trait for which a batch may skip work is had by some rows only."""
    fleet = commission(world)
    settings, row = fleet.settings.copy(), np.arange(len(fleet))
    settings["regulated"], settings["behind_regulator"] = row % 4 == 0, row % 8 == 0
    settings["has_members"] = row % 3 == 0
    batteries = np.flatnonzero(settings["kind"] == BATTERY)
    settings["dead_s"][batteries[0]], settings["has_job"][batteries[1]] = 0.5, True
    settings["lag_s"][row % 5 == 0] = 2.0
    return replace(fleet, settings=settings)


def limits(run):
    saved = [controllers._rule._regulators._limits for _, controllers, _ in run.hosts]
    names = "doubts_ward", "spill_swings", "unspilled_pu", "spill_aim_pu", "aim_pu", "most"
    return {name: np.concatenate([getattr(each, name)[:] for each in saved]).tolist() for name in names}


@pytest.mark.parametrize("source_pu", [1.049, 0.945])
def test_a_mixed_fleet_answers_the_same_in_one_batch_and_lane_by_lane(monkeypatch, source_pu):
    monkeypatch.setattr(lockstep, "commission", mixed_fleet)
    world = sunny_feeder(DEVICES, source_pu=source_pu, solar=float(source_pu > 1))
    soc = np.where(world.devices.kind == BATTERY, world.devices.soc_min + 0.001, world.devices.soc)
    world = replace(world, devices=replace(world.devices, soc=soc))
    together, apart = Lockstep(world, "corridor"), Lockstep(world, "corridor", list(np.arange(DEVICES)[:, None]))
    ward, covered = together.fleet.settings["ward"], False
    for tick in range(45 * TICKS_PER_S):
        for run in (together, apart):
            run.running = ~np.isin(together.fleet.settings["id"], ward[1::4]) | (tick < 2 * TICKS_PER_S)
            run.step()
        assert together.commands.tobytes() == apart.commands.tobytes(), tick
        assert sorted(map(bytes, together.frames)) == sorted(map(bytes, apart.frames)), tick
        covered |= together.hosts[0][1]._rule._sense._sensed.covering[:].any()
    assert limits(together) == limits(apart)
    assert covered
    assert together.commands["kvar"].any()

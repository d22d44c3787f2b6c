"""What a start of the grid process, or a restart beside a job, excuses; and what it does not."""

from contextlib import closing
from dataclasses import replace

import numpy as np
import pytest
from rigs.audits.runs import audit, broken, doctored, feeder, load, play, steps
from rigs.grids.tiny_grids import event

from fairvolt.audit.auditor import Auditor
from fairvolt.audit.check import check
from fairvolt.audit.costs.purchases import Purchases
from fairvolt.audit.stream.stretch import cut
from fairvolt.record.strikes import note_late_strike
from fairvolt.record.write import Recorder, start_record
from fairvolt.scenario.model import SELF_CONSUMPTION
from fairvolt.units import BATTERY


def with_starts(world, block, *ticks):
    auditor = Auditor(world)
    auditor.note_grid_starts(ticks)
    auditor.feed(block)
    return auditor.findings()


@pytest.mark.parametrize(
    ("starts", "restarts", "unfair_s", "is_fair"),
    [([400], 1, 15, True), ([400], 1, 35, False), ([400], 0, 15, False), ([], 1, 15, False)],
)
def test_controllers_that_were_down_with_the_grid_process_are_a_new_group(starts, restarts, unfair_s, is_fair):
    world, ratio = feeder(duration_s=80), steps((0, 0.5), (40, [0.5, 0.5, 0.5, 0.2]), (40 + unfair_s, 0.5))
    found = with_starts(world, play(world, ratio=ratio, epoch=steps((40, restarts))), *starts)
    assert (not found.promises["fairness"].counts) == is_fair


@pytest.mark.parametrize(("starts", "is_late"), [([100], False), ([], True)])
def test_a_host_that_is_dead_at_a_start_is_not_late_when_it_returns(starts, is_late):
    world = feeder(duration_s=40)
    block = doctored(play(world, down=steps((5, 1), (30, 0)), epoch=steps((30, 1))), "running", 10, 10.5, ..., True)
    assert bool(with_starts(world, block, *starts).real_time.counts) == is_late


@pytest.mark.parametrize(("starts", "rules"), [([200], set()), ([], {"ramp", "output past ramp"})])
def test_own_curves_begin_anew_in_a_grid_process_that_has_lost_its_disk(starts, rules):
    world = feeder(duration_s=40, load_kw=0.0, ramp_kw_s=0.5)
    world = replace(world, solar=1.0, source_pu=1.1, inverters=replace(world.inverters, own_curve="ieee1547"))
    life = cut(play(world, down=steps((0, 1))), 0, 200)
    (auditor := Auditor(world)).note_grid_starts(starts)
    for first_tick in (0, 200):
        auditor.feed(replace(life, first_tick=first_tick))
    assert set(auditor.findings().promises["safety"].counts) == rules


@pytest.mark.parametrize(("crash_s", "breaches"), [(40, set()), (5, {"unfair"})])
def test_a_lapse_beside_a_job_is_excused_only_by_a_restart(crash_s, breaches):
    world = feeder(event(crash_s, "crash", devices=[0], down_s=0.2), duration_s=43, load_kw=0)
    world = replace(world, devices=replace(world.devices, program=SELF_CONSUMPTION * (world.devices.kind == BATTERY)))
    block = doctored(play(world, ratio=steps((0, 0.5)), down=steps((40, [1, 0, 0, 0]))), "running", 40, 43, 0, True)
    assert set(with_starts(world, block).promises["fairness"].counts) == breaches


def test_charge_that_control_gave_a_job_earlier_excuses_no_push_now(monkeypatch):
    def feed(self, *_):
        self.undone_job_kw = np.array([-8.0, 0, -8, 0])
        return 0.0

    monkeypatch.setattr(Purchases, "feed", feed)
    summary = audit(feeder(load(0, 2), duration_s=5), ratio=steps((0, -0.65)))
    assert broken(summary, "harm") == {"pushed out of band", "more time out of band"}


def test_a_kill_that_came_after_its_time_asks_no_new_epoch_of_a_host_that_had_only_stalled(tmp_path):
    world = feeder(event(3, "kill", hosts=[0], down_s=2.0), duration_s=12)
    start_record(tmp_path, world, placement=np.zeros(4, int), mode="run").close()
    with closing(Recorder(tmp_path, world)) as recorder:
        recorder(play(world, down=steps((3, 1), (5, 0), (7, 1), (9, 0)), epoch=steps((9, 1))))
    assert broken(check(tmp_path, 1), "durability") == {"epoch reused"}
    note_late_strike(tmp_path, world.events[0], 7.0)
    assert not broken(check(tmp_path, 1), "durability")

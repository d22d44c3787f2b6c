"""Grid process 0 gives the orders of a scenario to the zones of all."""

import os
import signal
from functools import partial
from pathlib import Path

import pytest
from rigs.audits.rolling_runs import RollingRun, endless, two_towns
from rigs.processes.changing_fleet import Hosts
from rigs.processes.real_cluster import logged, until

from fairvolt.audit.check import check
from fairvolt.cluster.grid_process.operator_watch import OperatorWatch
from fairvolt.cluster.grid_process.record import note_restart
from fairvolt.operator.scripted_orders import VirtualOrders
from fairvolt.record.operator_absences import note_operator, note_unreached, operator_absences
from fairvolt.record.read import Record
from fairvolt.record.write import finish_record

PAUSE = {"at_s": 3, "kind": "order", "order": "pause", "zone": "B", "id": "crew"}
RESUME = {"at_s": 16, "kind": "order", "order": "resume", "zone": "B", "ends": ["crew"]}
BAND = PAUSE | {"order": "band", "band_pu": [0.96, 1.04]}
SUN = {"at_s": 0, "kind": "solar", "to": 1.0}
NEVER = 10**6


@pytest.fixture
def breaches(tmp_path, monkeypatch):
    def of(orders, down, ungiven, until_s=30, shares_the_record=True):
        """In those ticks grid process 0 is down, and no order is given."""
        towns, out = endless(orders, two_towns(tmp_path / "tables")), tmp_path / "out"
        step, lost = VirtualOrders.step, down
        monkeypatch.setattr(VirtualOrders, "step", lambda self, tick: tick in ungiven or step(self, tick))
        run = RollingRun(out, towns, doctor=lambda block: None if block.first_tick in lost else block)
        run.run(until_s, [0])
        if is_back := down.stop < NEVER:
            note_restart(out, 0, down.stop)
        if shares_the_record:
            note_operator(out, 0, down if is_back else range(0))
        else:
            note = partial(note_unreached, out, 1)
            watch = OperatorWatch([30], 0, lambda: None if tick in down else tick / 10, note)
            for tick in range(0, 10 * until_s, 10):
                watch.tend(tick)
        lost = ()
        run.run(until_s, [1]).stop()
        return {rule for promise in check(out, 1)["promises"].values() for rule in promise["counts"]}

    return of


@pytest.mark.parametrize(
    ("orders", "down", "ungiven"),
    [
        pytest.param([PAUSE], range(200), range(200), id="given late"),
        pytest.param([PAUSE], range(NEVER), range(NEVER), id="still down"),
        pytest.param([PAUSE], range(200), (), id="given before it died"),
        pytest.param([PAUSE, RESUME], range(100, 400), range(100, 400), id="resumed late"),
        pytest.param([BAND], range(500), range(500), id="a band"),
    ],
)
def test_an_order_that_nobody_could_give_is_not_disobeyed(breaches, orders, down, ungiven):
    assert not breaches([SUN, *orders], down, ungiven, until_s=70)


def test_an_order_binds_once_grid_process_0_is_back(breaches):
    assert breaches([PAUSE], range(200), range(NEVER), until_s=45) == {"order not obeyed"}


@pytest.mark.parametrize(
    ("down", "ungiven", "found"),
    [
        pytest.param(range(200), range(200), set(), id="given late"),
        pytest.param(range(NEVER), range(NEVER), set(), id="still down"),
        pytest.param(range(200), range(NEVER), {"order not obeyed"}, id="back"),
    ],
)
def test_so_it_is_in_the_record_of_another_machine(breaches, down, ungiven, found):
    assert breaches([PAUSE], down, ungiven, until_s=45, shares_the_record=False) == found


@pytest.mark.parametrize("shares_the_record", [True, False])
@pytest.mark.real_time
def test_a_real_grid_process_0_is_killed_before_an_order_and_gives_it_late(tmp_path, monkeypatch, shares_the_record):
    def tick(name):
        return max((line["tick"] for line in logged(fleet.log(name), "progress")), default=0)

    def run_on_a_record_of_its_own(self, name):
        self.record = tmp_path / ("record-0" if name == "grid-0" else "record")
        run(self, name)

    if not shares_the_record:
        run = Hosts.run
        monkeypatch.setattr(Hosts, "run", run_on_a_record_of_its_own)
    towns = endless([SUN, PAUSE | {"at_s": 6}], two_towns(tmp_path / "towns"))
    with Hosts(tmp_path, towns, hosts=1, grids=2) as fleet:
        until(lambda: tick("grid-0") >= 20)
        fleet.stop("grid-0", kills=True)
        until(lambda: tick("grid-1") >= 180)
        fleet.run("grid-0")
        until(lambda: len(fleet.paused()) == 12)
        last_tick = tick("grid-1") + 30
        until(lambda: tick("grid-0") >= last_tick)
        fleet.stop_together(*fleet.names)
        fleet.assert_sound()
    promises = check(tmp_path / "record", 1)["promises"]
    assert not promises["durability"]["counts"] and not promises["safety"]["counts"]


def test_a_restarted_grid_process_0_gives_an_order_while_its_recorder_still_loads(tmp_path):
    def recorders():
        tasks = Path(f"/proc/{fleet._running['grid-0'].pid}/task")
        return [int(pid) for children in tasks.glob("*/children") for pid in children.read_text().split()]

    towns = endless([SUN, PAUSE | {"at_s": 6}], two_towns(tmp_path / "towns"))
    with Hosts(tmp_path, towns, hosts=1) as fleet:
        until(lambda: any(line["tick"] >= 10 for line in logged(fleet.log("grid-0"), "progress")))
        fleet.stop("grid-0")
        fleet.run("grid-0")
        os.kill(recorder := until(recorders)[0], signal.SIGSTOP)
        try:
            until(lambda: len(fleet.paused()) == 12)
        finally:
            os.kill(recorder, signal.SIGKILL)


def test_an_earlier_releases_record_keeps_the_ticks_in_which_its_operator_was_starting(tmp_path):
    RollingRun(tmp_path, endless()).run(1)
    finish_record(tmp_path, complete=False, operator_starting=[[200, 264]])
    assert range(200, 264) in operator_absences(Record(tmp_path))

"""How hosts and grid processes share out a tick, on a clock that the test moves."""

from types import SimpleNamespace

import pytest

from fairvolt.cluster.grid_process import main
from fairvolt.cluster.grid_process.pace import Pace
from fairvolt.cluster.grid_process.timing import LATE_S
from fairvolt.host.leeway import Leeway
from fairvolt.units import TICK_S


def next_step_s(monkeypatch, stepped_s, answered_s):
    """Tick 0 was due at 0."""
    clock, grid = SimpleNamespace(s=stepped_s), object.__new__(main.GridProcess)
    monkeypatch.setattr(main, "time", SimpleNamespace(monotonic=lambda: clock.s))

    def receive(until_s):
        clock.s = max(clock.s, min(until_s, answered_s) if grid._awaited else until_s)
        grid._awaited = grid._awaited if clock.s < answered_s else set()

    grid._pace, grid._state, grid._awaited, grid._receive = Pace([]), SimpleNamespace(tick=1), {0}, receive
    grid._pace.begin(0, 0.0)
    grid._listen(stepped_s)
    return clock.s


def test_a_grid_process_that_began_behind_its_time_still_gives_hosts_a_whole_tick(monkeypatch):
    assert next_step_s(monkeypatch, stepped_s=0.03, answered_s=0.12) == pytest.approx(0.12)
    assert next_step_s(monkeypatch, stepped_s=0.03, answered_s=0.05) == pytest.approx(TICK_S)


def test_it_gives_them_no_more_than_that_and_makes_no_tick_late(monkeypatch):
    assert next_step_s(monkeypatch, stepped_s=0.0, answered_s=9) == pytest.approx(TICK_S)
    assert next_step_s(monkeypatch, stepped_s=0.03, answered_s=9) == pytest.approx(0.13)
    assert next_step_s(monkeypatch, stepped_s=0.07, answered_s=9) < TICK_S + LATE_S


@pytest.mark.parametrize("wait_s", [0, 0.03])
def test_orders_are_handed_out_only_until_a_little_after_half_of_the_tick(wait_s):
    """A wait for the measurements counts too."""
    leeway = Leeway()
    leeway.note_step(0, 0, 0.01)
    leeway.note_step(1, TICK_S + wait_s, TICK_S + wait_s + 0.01)
    assert leeway.has_time(1.5 * TICK_S) and not leeway.has_time(1.6 * TICK_S)

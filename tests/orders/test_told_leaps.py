"""A host that was down during a leap, and hears no peer, goes by its grid process's word on that."""

from unittest.mock import MagicMock

import numpy as np
import pytest
from keys.test_false_statements import TIMED, Cell
from known_faults import assert_mended, still_broken

from fairvolt.cluster.grid_process.inverter_state import InverterState
from fairvolt.cluster.grid_process.main import GridProcess
from fairvolt.control.node import Inputs
from fairvolt.control.orders.leaps import LEAP, MOST_LEAPS, Leap, state_leap
from fairvolt.signals import MEASUREMENT
from fairvolt.wire.datagram import Kind

TOLD = np.array([(50, 400), (500, 90)], LEAP)


def test_it_does_so_until_its_store_has_caught_up():
    cell = Cell()
    state_leap(cell.store(1), 0, Leap(50, 400))
    (node := cell.hosts[0][0]).hear_grids_leaps(TOLD.tobytes())
    node.step(Inputs(600, 60.0, np.zeros(1, MEASUREMENT)))
    assert node.orders.leaps.ticks_since(TIMED) == 490
    cell.tick = 600
    assert cell.leapt() == [400] * 2
    node.hear_grids_leaps(TOLD.tobytes())
    assert node.orders.leaps.ticks_since(TIMED) == 400


def test_a_grid_process_tells_silent_hosts_in_each_tick_and_the_others_once_a_second():
    process = MagicMock(_awaited={0})
    process._part.host_rows, process._state.leaps = {0: [], 1: []}, TOLD[:0]
    for tick in range(40):
        process._tick, process._state.leaps = tick, TOLD[: 2 * (tick >= 20)]
        GridProcess._tell_leaps(process)
    told = [call.args[:2] for call in process._endpoint.send.call_args_list]
    assert (told.count((0, Kind.LEAPS)), told.count((1, Kind.LEAPS))) == (2, 20)


def test_it_keeps_the_latest(tmp_path):
    state = InverterState(tmp_path)
    for number in range(20):
        state.note_leap(1000 * number, 400)
    assert len(state.leaps) == MOST_LEAPS and state.leaps[-1].tolist() == (19_000, 400)


@pytest.mark.parametrize(
    "is_alone",
    [True, pytest.param(False, marks=still_broken("a grid process that shares its cell tells no host of a leap"))],
    ids=["one grid process", "several"],
)
def test_a_host_that_hears_no_peer_takes_no_leap_off_a_timed_order(tmp_path, is_alone):
    process, state = MagicMock(_tick=51, _awaited=set(), _is_alone_in_its_cell=is_alone), InverterState(tmp_path)
    process._state, process._part.host_rows = state, {0: []}
    state.catch_up, state.skip_to = MagicMock(), lambda tick: setattr(process, "_tick", tick)
    process._beat_tick.return_value, process._pace.take_gain_s.return_value = 451, 40.0
    GridProcess._catch_up(process)
    GridProcess._tell_leaps(process)
    process._feed.put.assert_called_once_with("leap", 50, 400, 451)
    node = Cell().hosts[0][0]
    for call in process._endpoint.send.call_args_list:
        node.hear_grids_leaps(call.args[-1].tobytes())
    node.step(Inputs(451, 45.1, np.zeros(1, MEASUREMENT)))
    lost_ticks = 400 - node.orders.leaps.ticks_since(TIMED)
    assert_mended(lost_ticks == 0, lost_ticks)

"""A box takes changes while its neighbors restart again and again, on a lossy radio."""

import random

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import settled
from known_faults import assert_mended, still_broken

from fairvolt.control.registry.floor import Rank
from fairvolt.control.registry.transport import Message, MessageType, Transport


def release_amid_restarts(count, gap_s):
    street, chance = settled(count, engage=True), random.Random(0)
    street.loss = 0.4

    def restart_one():
        street.kill(chance.randrange(1, count), down_ticks=chance.randrange(1, 10))
        street.after(round(10 * gap_s), restart_one)

    restart_one()
    street.run(40)
    street.order(0, "release")
    return street


@pytest.mark.parametrize(("count", "gap_s"), [(3, 2), (5, 1.5)])
def test_a_release_is_acknowledged(count, gap_s):
    street = release_amid_restarts(count, gap_s)
    street.run_until(lambda: not street.errands[0], 20)


@still_broken("so many witnesses start that admitting them takes more than its radio may send")
def test_so_it_is_within_seconds_among_nine():
    (street := release_amid_restarts(9, 1.5)).run(5)
    assert_mended(not street.errands[0], "it waits")


def test_polls_and_briefings_without_end_leave_room_for_a_change():
    transport, room = Transport(480), []
    for _ in range(600):
        transport.begin_tick(None)
        room.append(not transport.ticks_until_room_for_change(0))
        transport.send(0, Message(MessageType.CONFIRM, 0))
        transport.send(0, Message(MessageType.CONFIRM, 0), Rank.BRIEFING)
    assert any(room[-20:])

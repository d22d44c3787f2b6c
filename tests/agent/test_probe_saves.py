"""On a shared channel, a probe's save may have to wait until every box in range has had its turn."""

import threading
from types import SimpleNamespace

import pytest

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")

from fairvolt.agent import state as states
from fairvolt.agent.probing import Cancelled, Probing
from fairvolt.control.registry.records import Answer


def saving(monkeypatch, call_gap_s, stored_at_look, released_at_look=None):
    """Its neighbors store it, or it is released, after so many of a save's usual waits."""
    state, looks, wait = states.ReplicatedState(0), [], states.wait
    asker = SimpleNamespace(allowed=None, release_wanted=False, registers=SimpleNamespace(asked_s=0))

    def look(saves, _):
        looks.append(saves)
        asker.release_wanted = len(looks) == released_at_look
        for request in state.requests() if len(looks) == stored_at_look else ():
            state.hear(Answer(request, "acknowledged"))
        return wait(saves, 0)

    monkeypatch.setattr(states, "wait", look)
    settings = SimpleNamespace(controller=[{"radios_in_range": 32, "call_gap_s": call_gap_s}])
    Probing(settings, state, SimpleNamespace(closed=threading.Event()), asker, None, None)._save(habits=[])
    return len(looks)


def test_it_waits_for_its_turn(monkeypatch):
    assert saving(monkeypatch, 0.2, stored_at_look=4) == 4


def test_a_release_ends_the_wait(monkeypatch):
    with pytest.raises(Cancelled):
        saving(monkeypatch, 0.2, stored_at_look=4, released_at_look=2)


def test_without_a_shared_channel_it_gives_up(monkeypatch):
    with pytest.raises(TimeoutError):
        saving(monkeypatch, 0, stored_at_look=2)

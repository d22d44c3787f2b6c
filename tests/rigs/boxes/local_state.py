"""For a driver that is tested without its controller and its neighbors."""

from concurrent.futures import Future
from contextlib import suppress
from dataclasses import replace

from fairvolt.agent.state import State
from fairvolt.control.registry.records import NOTE_LIMIT_BYTES, Engagement


class LocalState:
    may_write = True

    def __init__(self):
        self.now = State()

    def save(self, waits_on=None, /, **changes):
        """Through the record's own encoding."""
        state = replace(self.now, **changes)
        assert len(state.note()) <= NOTE_LIMIT_BYTES
        self.now = State.of(Engagement(b"", state.engaged, state.note()))

    def save_in_background(self, **changes):
        saved = Future()
        with suppress(TimeoutError):
            self.save(**changes)
            saved.set_result(None)
        return saved

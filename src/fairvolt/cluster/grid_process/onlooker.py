"""A grid process goes on through the handover of other cells, unless it shares a record or plays the operator.

A record is of one placement of the whole fleet, and a scenario's requests must find the devices that have moved.
"""

import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fairvolt.cluster.grid_process.shelving import stage_in, stage_of
from fairvolt.host.changeover import Changeover
from fairvolt.record.writers import listen_for_a_knock
from fairvolt.wire.folder import ClusterFolder

_LOOK_S = 0.05
_PATIENCE_S = 5.0  # for the process that has knocked to begin the next record


class Onlooker:
    def __init__(self, changeover: Changeover, out: Path) -> None:
        self._changeover, self._out = changeover, out
        self._has_heard_of_it = False
        self._knocked_in: tuple[int, int] | None = None  # the stage of the record that another is to shelve

    def folder_for(self, placed: ClusterFolder) -> ClusterFolder:
        """The folder from before the other cells' handover or from after it, whichever the record is of."""
        if not (later := placed.after_other_cells()):
            return placed
        plan, until_s = later.plan(), time.monotonic() + _PATIENCE_S * bool(self._knocked_in)
        while (stage := stage_in(self._out, plan["cluster"])) in (None, self._knocked_in):
            if time.monotonic() >= until_s:
                break
            time.sleep(_LOOK_S)
        is_after = stage == stage_of(plan) or (self._has_heard_of_it and not self._knocked_in)
        self._has_heard_of_it, self._knocked_in = False, None
        return later if is_after else placed

    @contextmanager
    def watching(self, placed: ClusterFolder, plays_operator: bool) -> Iterator[None]:
        closed = threading.Event()
        if later := placed.after_other_cells():
            stages = stage_of(placed.plan()), stage_of(later.plan())
            threading.Thread(target=self._watch, args=[*stages, plays_operator, closed], daemon=True).start()
        try:
            yield
        finally:
            closed.set()

    def _watch(
        self, own: tuple[int, int], later: tuple[int, int], plays_operator: bool, closed: threading.Event
    ) -> None:
        has_knocked, generations = listen_for_a_knock(self._out), self._changeover.generations
        while not closed.wait(_LOOK_S):
            self._has_heard_of_it = plays_operator and own != later and generations.latest_elsewhere == later[1]
            self._knocked_in = own if has_knocked() else None
            if self._has_heard_of_it or self._knocked_in:
                self._changeover.begin_again()
                return

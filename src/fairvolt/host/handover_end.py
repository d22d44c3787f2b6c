"""Only the machines know that a handover is over. So a machine on old or empty data asks the others again."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress

from fairvolt.errors import InputError
from fairvolt.host.changeover import Changeover
from fairvolt.host.placements import placements_of
from fairvolt.wire.folder import ClusterFolder

_MOST_ASKED = 5
_GAP_S = 1.0


@contextmanager
def recalling_the_end(changeover: Changeover, placed: ClusterFolder) -> Iterator[None]:
    closed = threading.Event()
    if changeover.taken_up.moved_untold:
        threading.Thread(target=_ask, args=[changeover, placed, closed], daemon=True).start()
    try:
        yield
    finally:
        closed.set()


def _ask(changeover: Changeover, placed: ClusterFolder, closed: threading.Event) -> None:
    placement = changeover.taken_up.placement
    while changeover.taken_up.finished < placement and not closed.is_set():
        with suppress(InputError, OSError):
            if not placed.moves():  # a later edition needs no such word
                return
            hosts, grids = placed.in_own_cell()
            machines = dict([min(grids.items())]) | hosts
            others = dict([each for each in machines.items() if each[0] != changeover.number][:_MOST_ASKED])
            words = placements_of(others, changeover.access(), placed.plan())
            # A few machines may be left from before a restore, so it takes a majority.
            if 2 * sum(word.finished == placement for _, word in words) > len(others) and not closed.is_set():
                changeover.note(finished=placement)
        closed.wait(_GAP_S)

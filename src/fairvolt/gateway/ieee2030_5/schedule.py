"""From a server's programs to the limits that each zone should hold. Times are on the server's clock."""

from bisect import bisect_left
from collections import defaultdict
from collections.abc import Iterable, Sequence
from enum import Enum, auto
from functools import cache, lru_cache
from itertools import pairwise
from typing import NamedTuple

MOST_AHEAD = 12  # limits in a zone, each of which all of its boxes must hear and keep

_LONGEST_AHEAD_S = 7 * 86_400
_RENEWED_S = 180 * 86_400  # no order lasts over a year, so a longer control is ordered anew so often

Shares = tuple[tuple[str, float], ...]  # by mode


class Standing(Enum):
    SCHEDULED = auto()
    CANCELLED = auto()
    SUPERSEDED = auto()
    FOR_OTHERS = auto()  # it names other kinds of device


class Control(NamedTuple):
    mrid: str
    shares: Shares  # of the modes that can be followed
    is_supported: bool  # in whole
    start_s: float
    end_s: float
    created_s: float
    standing: Standing = Standing.SCHEDULED


class Program(NamedTuple):
    zones: tuple[str, ...]  # none if the settings do not name it
    primacy: int  # the lowest goes first
    controls: tuple[Control, ...]
    default_shares: Shares = ()


class Piece(NamedTuple):
    """A time in which each mode of a zone has the same control, or its default."""

    share: float
    start_s: float
    end_s: float
    since_s: float  # when the last of its controls began, or was made if that was later
    mrids: tuple[str, ...]


class Wanted(NamedTuple):
    """The limits that a zone should hold for now."""

    pieces: tuple[Piece, ...]
    default_share: float | None


class Schedule:
    """What one poll has found."""

    def __init__(self, programs: Sequence[Program], asked_s: float, lead_s: float = 0, is_whole: bool = True) -> None:
        """The poll began at `asked_s`, on the monotonic clock. The server's clock is `lead_s` ahead of this one."""
        self.programs, self.asked_s, self.lead_s, self.is_whole = programs, asked_s, lead_s, is_whole
        self._places = defaultdict[str, tuple[int, ...]](tuple)  # of each zone's programs
        for at, program in enumerate(programs):
            for zone in program.zones:
                self._places[zone] += (at,)
        # Many zones have the same programs, and all times are whole seconds.
        self._all_pieces = cache(lambda places: _pieces_of([programs[at] for at in places]))
        self._outlook = lru_cache(2 * len(self._places))(self._outlook_at)

    def pieces(self, zone: str, now_s: float) -> tuple[Piece, ...]:
        """Those that have not ended, in order of time."""
        return self._outlook(self._places[zone], int(now_s))[0]

    def wanted(self, zone: str, now_s: float) -> Wanted:
        """Pieces are ordered ahead, so that they begin and end on time whatever becomes of the gateway."""
        return self._outlook(self._places[zone], int(now_s))[1]

    def winners(self, now_s: float) -> set[str]:
        """The controls that have a piece left in any zone."""
        outlooks = (self._outlook(places, int(now_s)) for places in {*self._places.values()})
        return {mrid for pieces, _ in outlooks for piece in pieces for mrid in piece.mrids}

    def _outlook_at(self, places: tuple[int, ...], now_s: int) -> tuple[tuple[Piece, ...], Wanted]:
        latest_s = (now_s // _RENEWED_S + 2) * _RENEWED_S
        pieces = tuple(
            piece._replace(end_s=latest_s) if piece.start_s < latest_s < piece.end_s else piece
            for piece in self._all_pieces(places)
            if piece.end_s > now_s
        )
        due = tuple(piece for piece in pieces[:MOST_AHEAD] if piece.start_s < now_s + _LONGEST_AHEAD_S)
        return pieces, Wanted(due, min(_defaults_of(self.programs[at] for at in places).values(), default=None))


def _pieces_of(programs: Sequence[Program]) -> list[Piece]:
    """Modes are independent. Each has its own winner, and the lowest of their limits holds."""
    ranked = sorted(
        (program.primacy, -control.created_s, share, mode, control.mrid, control)
        for program in programs
        for control in program.controls
        if control.standing == Standing.SCHEDULED
        for mode, share in control.shares
    )
    edges = sorted({at_s for *_, control in ranked for at_s in (control.start_s, control.end_s)})
    winners: list[dict[str, tuple[float, Control]]] = [{} for _ in edges[1:]]
    for _, _, share, mode, _, control in ranked:
        for own in winners[bisect_left(edges, control.start_s) : bisect_left(edges, control.end_s)]:
            own.setdefault(mode, (share, control))
    pieces, defaults, before = list[Piece](), _defaults_of(programs), None
    for (start_s, end_s), own in zip(pairwise(edges), winners, strict=True):
        if own:
            share = min((defaults | {mode: share for mode, (share, _) in own.items()}).values())
            since_s = max(max(control.start_s, control.created_s) for _, control in own.values())
            mrids = tuple(sorted({control.mrid for _, control in own.values()}))
            pieces.append(Piece(share, pieces.pop().start_s if own == before else start_s, end_s, since_s, mrids))
        before = own
    return pieces


def _defaults_of(programs: Iterable[Program]) -> dict[str, float]:
    ranked = sorted((program.primacy, share, mode) for program in programs for mode, share in program.default_shares)
    return {mode: share for _, share, mode in reversed(ranked)}

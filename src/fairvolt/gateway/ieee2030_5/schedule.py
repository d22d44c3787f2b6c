"""From a server's programs to the limits that each zone should hold. Times are on the server's clock."""

from bisect import bisect_left
from collections.abc import Iterable, Sequence
from enum import Enum, auto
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
        self._pieces: dict[tuple[int, ...], list[Piece]] = {}  # by the places of a zone's programs

    def pieces(self, zone: str, now_s: float) -> list[Piece]:
        """Those that have not ended, in order of time."""
        places = tuple(at for at, program in enumerate(self.programs) if zone in program.zones)
        if places not in self._pieces:
            self._pieces[places] = _pieces_of([self.programs[at] for at in places])
        latest_s = (now_s // _RENEWED_S + 2) * _RENEWED_S
        return [
            piece._replace(end_s=latest_s) if piece.start_s < latest_s < piece.end_s else piece
            for piece in self._pieces[places]
            if piece.end_s > now_s
        ]

    def wanted(self, zone: str, now_s: float) -> Wanted:
        """Pieces are ordered ahead, so that they begin and end on time whatever becomes of the gateway."""
        due = (piece for piece in self.pieces(zone, now_s)[:MOST_AHEAD] if piece.start_s < now_s + _LONGEST_AHEAD_S)
        defaults = _defaults_of(program for program in self.programs if zone in program.zones)
        return Wanted(tuple(due), min(defaults.values(), default=None))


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

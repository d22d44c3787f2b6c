"""From a server's programs to the limits that each zone should hold. Times are on this machine's wall clock."""

from collections.abc import Iterable, Sequence
from enum import Enum, auto
from itertools import pairwise
from typing import NamedTuple

MOST_AHEAD = 12  # limits in a zone, each of which all of its boxes must hear and keep

_LONGEST_AHEAD_S = 7 * 86_400
_RENEWED_S = 180 * 86_400  # no order lasts over a year, so a longer control is ordered anew so often


class Standing(Enum):
    SCHEDULED = auto()
    CANCELLED = auto()
    SUPERSEDED = auto()


class Control(NamedTuple):
    mrid: str
    share: float | None  # None if it sets no limit that can be followed
    is_supported: bool  # in whole
    start_s: float
    end_s: float
    created_s: float
    standing: Standing = Standing.SCHEDULED


class Program(NamedTuple):
    zones: tuple[str, ...]  # none if the settings do not name it
    primacy: int  # the lowest goes first
    controls: tuple[Control, ...]
    default_share: float | None


class Piece(NamedTuple):
    """A time in which one control outranks all others of a zone."""

    control: Control
    start_s: float
    end_s: float


def pieces_of(programs: Iterable[Program], zone: str, now_s: float) -> list[Piece]:
    """Those that have not ended, in order of time."""
    ranked = sorted(
        (
            ((program.primacy, -control.created_s, control.mrid), control)
            for program in programs
            for control in program.controls * (zone in program.zones)
            if control.share is not None and control.standing == Standing.SCHEDULED and control.end_s > now_s
        ),
        key=lambda each: each[0],
    )
    pieces: list[Piece] = []
    for start_s, end_s in pairwise(sorted({at_s for _, each in ranked for at_s in (each.start_s, each.end_s)})):
        if winner := next((each for _, each in ranked if each.start_s <= start_s < each.end_s), None):
            if pieces and pieces[-1].control == winner:
                start_s = pieces.pop().start_s
            pieces.append(Piece(winner, start_s, end_s))
    latest_s = (now_s // _RENEWED_S + 2) * _RENEWED_S
    return [
        piece._replace(end_s=latest_s) if piece.start_s < latest_s < piece.end_s else piece
        for piece in pieces
        if piece.end_s > now_s
    ]


def due_among(pieces: Sequence[Piece], now_s: float) -> list[Piece]:
    """These are ordered ahead, so that they begin and end on time whatever becomes of the gateway."""
    return [piece for piece in pieces[:MOST_AHEAD] if piece.start_s < now_s + _LONGEST_AHEAD_S]


def default_of(programs: Iterable[Program], zone: str) -> float | None:
    own = [(each.primacy, each.default_share) for each in programs if zone in each.zones]
    return min(((primacy, share) for primacy, share in own if share is not None), default=(0, None))[1]

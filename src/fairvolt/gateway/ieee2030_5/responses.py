"""What can truly be said of each control, by what its zones have acknowledged."""

from collections.abc import Mapping, Sequence
from enum import IntEnum

from fairvolt.gateway.ieee2030_5.following import Agreement
from fairvolt.gateway.ieee2030_5.schedule import Control, Piece, Standing


class Response(IntEnum):
    RECEIVED = 1
    STARTED = 2
    COMPLETED = 3
    CANCELLED = 6
    SUPERSEDED = 7
    OVERRIDDEN = 13  # "superseded by another server"
    NOT_SUPPORTED = 251
    NOT_APPLICABLE = 252


def responses_to(
    control: Control,
    pieces: Mapping[str, Sequence[Piece]],
    agreements: Mapping[str, Agreement],
    has_started: bool,
    now_s: float,
) -> list[Response]:
    """`pieces` has those of each of its zones, and `agreements` only what is about the present schedule."""
    if control.end_s <= now_s:
        return [Response.COMPLETED] * has_started
    if not pieces:
        return [Response.NOT_APPLICABLE]
    if not control.is_supported:
        return [Response.NOT_SUPPORTED]
    if not all(zone in agreements for zone in pieces):
        return []
    own = [(agreements[zone], piece) for zone in pieces for piece in pieces[zone] if piece.control == control]
    if not own:
        is_over = all(agreements[zone].is_whole for zone in pieces)
        return [Response.CANCELLED if control.standing == Standing.CANCELLED else Response.SUPERSEDED] * is_over
    if any(piece in agreement.overridden for agreement, piece in own):
        return [Response.OVERRIDDEN]
    due = [piece in agreement.pieces for agreement, piece in own if piece in agreement.wanted.pieces]
    if not (due and all(due)):
        return []
    return [Response.RECEIVED] + [Response.STARTED] * any(piece.start_s <= now_s for _, piece in own)

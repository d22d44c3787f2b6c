"""What can truly be said of each control, by what its zones have acknowledged."""

from collections import defaultdict, deque
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from enum import IntEnum

from fairvolt.gateway.ieee2030_5.comparing import SAME_S
from fairvolt.gateway.ieee2030_5.following import Agreement
from fairvolt.gateway.ieee2030_5.schedule import Control, Piece, Schedule, Standing

_REMEMBERED_S = 3600.0  # after its end, for a response that has not got through


class Response(IntEnum):
    RECEIVED = 1
    STARTED = 2
    COMPLETED = 3
    CANCELLED = 6
    SUPERSEDED = 7
    OVERRIDDEN = 13  # "superseded by another server"
    NOT_SUPPORTED = 251
    NOT_APPLICABLE = 252


@dataclass
class Account:
    """Of one control."""

    control: Control
    zones: set[str]
    is_running: bool = False  # it was seen in force, and not since to have given way
    is_running_out: bool = False  # it has left its list so near its end that the server may take it for over
    said: set[Response] = field(default_factory=set)
    unsent: deque[tuple[Response, float]] = field(default_factory=deque)  # each with when it became true


class Accounts:
    """Times are on the server's clock."""

    def __init__(self) -> None:
        self.by_mrid: dict[str, Account] = {}

    def take(self, schedule: Schedule, zones: set[str], now_s: float) -> None:
        """With the zones in which controls are followed."""
        listed: dict[str, Account] = {}
        for program in schedule.programs:
            for control in program.controls:
                own = listed.setdefault(control.mrid, Account(control, set()))
                own.zones.update(zone for zone in program.zones if zone in zones)
                if program.zones and not own.control.is_supported:  # what is supported depends on the settings
                    own.control = control
        for mrid, account in [*self.by_mrid.items()]:
            control = account.control
            if mrid in listed:
                account.control, account.zones, account.is_running_out = listed[mrid].control, listed[mrid].zones, False
            elif now_s > control.end_s + _REMEMBERED_S:
                del self.by_mrid[mrid]
            elif control.standing == Standing.SCHEDULED and now_s < control.end_s - SAME_S:
                account.control = control._replace(standing=Standing.CANCELLED)  # by taking it off the list
            elif control.standing == Standing.SCHEDULED:
                account.is_running_out = True
        self.by_mrid = listed | self.by_mrid

    def update(self, schedule: Schedule, agreements: Mapping[str, Agreement], now_s: float) -> None:
        current = {zone: each for zone, each in agreements.items() if each.wanted == schedule.wanted(zone, now_s)}
        pieces, winners = defaultdict[str, list[tuple[str, Piece]]](list), schedule.winners(now_s)
        for zone, agreement in current.items():
            for piece in agreement.wanted.pieces:
                for mrid in piece.mrids:
                    pieces[mrid].append((zone, piece))
        for mrid, account in self.by_mrid.items():
            for response in _responses_to(account, pieces[mrid] if mrid in winners else None, current, now_s):
                if response != Response.RECEIVED:
                    account.is_running = response == Response.STARTED
                if response not in account.said:
                    account.said.add(response)
                    account.unsent.append((response, now_s))


def _responses_to(
    account: Account, pieces: Sequence[tuple[str, Piece]] | None, agreements: Mapping[str, Agreement], now_s: float
) -> list[Response]:
    """With its `pieces` that are due to be ordered, and their zones. None if it has none left at all."""
    control, is_cancelled = account.control, account.control.standing == Standing.CANCELLED
    if control.end_s <= now_s:
        return [Response.CANCELLED if is_cancelled else Response.COMPLETED] * account.is_running
    if not account.zones or control.standing == Standing.FOR_OTHERS:
        return [Response.NOT_APPLICABLE]
    if not control.is_supported:
        return [Response.NOT_SUPPORTED]
    if account.is_running_out or not account.zones <= agreements.keys():
        return []
    if pieces is None:
        is_over = all(agreements[zone].is_clean for zone in account.zones)
        account.is_running &= is_cancelled
        return [Response.CANCELLED if is_cancelled else Response.SUPERSEDED] * is_over
    due = [(agreements[zone], piece) for zone, piece in pieces]
    if any(piece in agreement.overridden for agreement, piece in due):
        return [Response.OVERRIDDEN]
    running = [piece in agreement.in_force for agreement, piece in due if piece.start_s <= now_s]
    if running and all(running):
        return [Response.RECEIVED, Response.STARTED]
    return [Response.RECEIVED] * bool(due and all(piece in agreement.pieces for agreement, piece in due))

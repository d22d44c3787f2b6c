"""The requests that are no events of the scenario, each of which excuses its device for a while."""

from collections.abc import Iterable, Mapping
from typing import Any

from fairvolt.audit.durability.requests import parse
from fairvolt.units import TICKS_PER_S

_ASKED_BEFORE_S = 30
Asked = tuple[str, int, int]  # device, tick of the request, and tick of its commit or 0


def asked_by_hand(requests: Iterable[Mapping[str, Any]]) -> list[Asked]:
    """The scenario's own operator is known from its events."""
    by_hand = (request for request in parse(requests) if not request.is_scripted and not request.refused)
    return [(request.device, round(request.sent_s * TICKS_PER_S), 0) for request in by_hand]


def asked_unlogged(changes: Iterable[Mapping[str, Any]]) -> list[Asked]:
    """A device ramps before its change is committed, and only the commit shows that another client had asked."""
    commits = [(change["device"], round(change["t_s"] * TICKS_PER_S)) for change in changes]
    return [(device, tick - _ASKED_BEFORE_S * TICKS_PER_S, tick) for device, tick in commits]

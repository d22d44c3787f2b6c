"""Whether a request lies within what a personal key allows."""

from collections.abc import Callable
from typing import Any

from fairvolt.errors import InputError
from fairvolt.host.api_messages import (
    ENGAGE_PATH,
    INSTALL_PATH,
    ORDERS_PATH,
    RELEASE_PATH,
    REQUESTS_PATH,
    SWITCHES_PATH,
)
from fairvolt.keys.scope import ALL, Scope
from fairvolt.serving import HttpRequest

_BY_PATH = {ENGAGE_PATH: "engage", RELEASE_PATH: "release", SWITCHES_PATH: "switch", INSTALL_PATH: "enroll"}
_BY_KIND = {"enroll": "enroll", "retire": "retire", "capacity": "set-capacity"}
_OF_ONE_DEVICE = REQUESTS_PATH, ENGAGE_PATH, RELEASE_PATH


def why_out_of_scope(request: HttpRequest, scope: Scope, zone_of: Callable[[str], int | None] | None) -> str:
    """Empty if it is in scope. A request that has no verb of its own takes a key for all verbs and all zones.

    `zone_of` goes by the name in a request: a device's at a host or a box, and a zone's at a grid process.
    """
    try:
        message = request.json_object()
    except InputError:
        message = {}
    if (path := request.path) == ORDERS_PATH:
        if ("signed" in message or "zones" in message) and not message.keys() & {"kind", "events"}:
            return ""  # each is judged by its own signature
        notes = message["events"] if isinstance(message.get("events"), list) else [message]  # for the audit
        return next(
            filter(None, (_why_not_noted(scope, each, zone_of) for each in notes if isinstance(each, dict))), ""
        )
    listed = message.get("requests") if path == REQUESTS_PATH else None
    for each in listed if isinstance(listed, list) else [message]:
        fields: dict[str, Any] = each if isinstance(each, dict) else {}
        verb = _BY_KIND.get(str(fields.get("kind")), ALL) if path == REQUESTS_PATH else _BY_PATH.get(path, ALL)
        if why := _why_not(scope, verb):
            return why
        if scope.zones and path not in _OF_ONE_DEVICE:
            return "is for some zones only, and this may concern any"
        if zone_of and (zone := zone_of(str(fields.get("device")))) is not None and not scope.reaches(zone):
            return "is not for the zone of that device"
    return ""


def _why_not_noted(scope: Scope, note: dict[str, Any], zone_of: Callable[[str], int | None] | None) -> str:
    """The audit believes a note, so one for another zone could excuse a breach there, or make one up."""
    is_switch = note.get("kind") == "told"
    zone = zone_of(str(note.get("zone")).strip()) if zone_of and not is_switch else None
    why = _why_not(scope, "switch" if is_switch else str(note.get("order", ALL)))
    return why or "is not for that zone" * (not scope.reaches(zone))


def _why_not(scope: Scope, verb: str) -> str:
    verb = verb.replace("_", "-")
    return "" if scope.may(verb) else "does not allow " + ("that" if verb == ALL else f"`{verb[:40]}`")

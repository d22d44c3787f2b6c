"""Who may ask a machine for what, and the keys that an operator hands it."""

import ipaddress
from collections.abc import Callable
from contextlib import suppress
from http import HTTPStatus
from typing import Any, NamedTuple

from fairvolt.control.facts.fact import Fact
from fairvolt.errors import InputError
from fairvolt.host.api_messages import (
    DEVICES_PATH,
    FOCUS_FIELDS,
    HANDOVER_PATH,
    KEYS_PATH,
    MESH_PATH,
    ORDERS_PATH,
    RELEASE_PATH,
    SWITCHES_PATH,
    list_field,
    refuse_unknown_fields,
)
from fairvolt.host.api_verbs import why_out_of_scope
from fairvolt.host.order_desk import OrderRequest, is_pause, parse_orders, parse_zones
from fairvolt.keys.badge import Badge, Right, bearer_of
from fairvolt.keys.credential import credential_in
from fairvolt.keys.first_start import signed_first_start
from fairvolt.keys.frame_key import signed_frame_key
from fairvolt.keys.keyring import Keyring
from fairvolt.keys.lineage import lineage_in
from fairvolt.keys.revocations import LAST_SERIAL, signed_list
from fairvolt.keys.signer import author_of, is_authorized
from fairvolt.keys.waking import wait_for
from fairvolt.serving import HttpRequest

_NO_TOKEN = "send the cluster's token as `Authorization: Bearer TOKEN`"
_NOT_CAUGHT_UP = "since it started, too few of its peers have told it which tokens are revoked"
_HAS_STOOD_STILL = "it has stood still, and too few of its peers have since told it which tokens are revoked"
# These need no current revocations. The operator has signed keys and orders, and has put a handover into the
# folder. A release is always safe.
_NEVER_HELD_UP = KEYS_PATH, ORDERS_PATH, HANDOVER_PATH, RELEASE_PATH


class Entry(NamedTuple):
    who: str | None  # None if it has no genuine token
    code: int = HTTPStatus.OK
    reason: str = ""


def is_local(request: HttpRequest) -> bool:
    return ipaddress.ip_address(request.source).is_loopback


def judge(
    request: HttpRequest, keys: Keyring, zone_of: Callable[[str], int | None] | None = None, bearer: Badge | None = None
) -> Entry:
    """`zone_of` knows the devices of a host or a box. A `bearer` has signed the request, in place of a token."""
    if not (request.is_secure or is_local(request)):
        return Entry(None, HTTPStatus.FORBIDDEN, "use https, and change any token that you sent without it")
    own, has_caught_up, is_awake = keys.credential, keys.has_caught_up, keys.waking.is_sure
    try:
        badge = bearer or bearer_of(
            request.token, own.trusted, own.name, keys.serials | {keys.revocations.least(own.number)}
        )
    except ValueError:
        return Entry(None, HTTPStatus.UNAUTHORIZED, _NO_TOKEN)
    if keys.revocations.voids(badge):
        return Entry(badge.name, HTTPStatus.UNAUTHORIZED, f"the token of {badge.name} was revoked or rotated out")
    only_reads = request.body is None or request.path in (DEVICES_PATH, MESH_PATH) or _asks_for_orders(request)
    needed, verb = (Right.READ, "read") if only_reads else (Right.CHANGE, "change")
    if badge.right < needed:
        return Entry(badge.name, HTTPStatus.FORBIDDEN, f"the token of {badge.name} may {verb} nothing")
    if badge.scope and not only_reads and (why := why_out_of_scope(request, badge.scope, zone_of)):
        return Entry(badge.name, HTTPStatus.FORBIDDEN, f"the key of {badge.name} {why}")
    # Authors are checked only here. An order that a machine has taken stays in force, whatever becomes of its author.
    # So whoever holds operator-key may bring a new box all that its zone holds.
    asked = [] if badge.serial == LAST_SERIAL else _orders_in(request)
    if any(each.is_passed_on for each in asked):
        return Entry(badge.name, HTTPStatus.FORBIDDEN, "only the holder of operator-key may pass orders on")
    orders = [fact for each in asked for fact in each.facts]
    authors = [*filter(None, map(author_of, orders))]
    if own.lineage and not all(is_authorized(order, own.trusted) for order in orders):
        return Entry(badge.name, HTTPStatus.FORBIDDEN, "the order is not signed under the present operator-key")
    if void := next(filter(keys.revocations.voids, authors), None):
        return Entry(badge.name, HTTPStatus.FORBIDDEN, f"the key of {void.name} was revoked or rotated out")
    # A machine commands before it has caught up, so a crew must be able to stop it. Its peers get only a moment.
    needs_revocations = any(author_of(order) and not is_pause(order) for order in orders)
    if authors and not (needs_revocations or (has_caught_up and is_awake)) and (most_s := keys.waking.patience_s()):
        if bearer:
            return Entry(
                badge.name, HTTPStatus.SERVICE_UNAVAILABLE, _HAS_STOOD_STILL if has_caught_up else _NOT_CAUGHT_UP
            )
        wait_for(lambda: keys.has_caught_up and keys.waking.is_sure, most_s)
        return judge(request, keys, zone_of)
    briefs = request.path == SWITCHES_PATH and badge.serial == LAST_SERIAL  # no list can revoke operator-key
    if only_reads or briefs or (request.path in _NEVER_HELD_UP and not needs_revocations):
        return Entry(badge.name)
    if not has_caught_up:
        return Entry(badge.name, HTTPStatus.SERVICE_UNAVAILABLE, _NOT_CAUGHT_UP)
    if not is_awake:
        if not bearer and wait_for(lambda: keys.waking.is_sure):
            return judge(request, keys, zone_of)
        return Entry(badge.name, HTTPStatus.SERVICE_UNAVAILABLE, _HAS_STOOD_STILL)
    return Entry(badge.name)


def answer_keys(keyring: Keyring, message: dict[str, Any] | None) -> dict[str, Any]:
    """It never waits: the operator asks again until `saved_revocations` and `saved_serial` will do."""
    own, message = keyring.credential, message or {}
    refuse_unknown_fields(message, {"credential", "revocations", "frame_key", "lineage", "first_start"})
    try:
        offered = credential_in(message["credential"]) if "credential" in message else own
        if "revocations" in message:
            offered = offered._replace(revocations=signed_list(bytes.fromhex(message["revocations"]), own.trusted))
        if "frame_key" in message:
            offered = offered._replace(frame_key=signed_frame_key(bytes.fromhex(message["frame_key"]), own.trusted))
        if "lineage" in message:
            offered = offered._replace(lineage=lineage_in(message["lineage"]))
        keyring.take(offered)
        if "first_start" in message:
            word = signed_first_start(bytes.fromhex(message["first_start"]), own.trusted)
            keyring.first_start = word if word[:2] == (own.number, keyring.boot) else keyring.first_start
    except (ValueError, TypeError, AttributeError):
        raise InputError("these keys are damaged, or for another machine") from None
    saved = keyring.saved
    return {
        "status": "heard",
        "revocations_before": own.revocations.encode().hex(),
        "rivals_before": [each.encode().hex() for each in own.rivals],
        "saved_revocations": saved.revocations.version,
        "boot": keyring.boot,
        "saved_serial": saved.serial,
        "saved_lineage": saved.lineage.stage if saved.lineage else 0,
        "peers": [*keyring.peers],
        **keyring.installation,
    }


def revocations_told(answer: dict[str, Any], authority: bytes) -> list[Fact]:
    """The lists in an answer of `answer_keys`. Raises ValueError if it is no such answer."""
    try:
        texts = *answer.get("rivals_before", ()), answer["revocations_before"]
        return [signed_list(bytes.fromhex(text), authority) for text in texts]
    except (KeyError, TypeError, AttributeError) as error:
        raise ValueError from error


def _orders_in(request: HttpRequest) -> list[OrderRequest]:
    with suppress(InputError):
        if request.path == ORDERS_PATH and request.body:
            return parse_zones(message) if "zones" in (message := request.json_object()) else [parse_orders(message)]
    return []


def _asks_for_orders(request: HttpRequest) -> bool:
    with suppress(InputError):
        if request.path == ORDERS_PATH:
            is_list = (message := request.json_object()).keys() == {"zones"}
            asked = list_field(message, "zones", dict) if is_list else [message]
            return all(each.keys() - {*FOCUS_FIELDS} == {"zone"} for each in asked)
    return False

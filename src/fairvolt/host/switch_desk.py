"""Takes the state of a line switch, and says which of this host's controllers hold it."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from fairvolt.control.facts.as_items import Kept
from fairvolt.control.facts.fact import Fact, FactKind, decoded
from fairvolt.control.facts.switch_words import bare
from fairvolt.control.node import Node
from fairvolt.errors import InputError
from fairvolt.host.api_messages import name_field, refuse_unknown_fields

# A caller's version is bounded, so that there is always a later one.
_MOST_CHOSEN_VERSION, _MOST_LEAD = 2**63 + 2**32, 2**20


class SwitchRequest(NamedTuple):
    switch: str
    closed: bool | None  # None only asks
    version: int | None  # None dates it on arrival
    via: str | None  # the only controller to be told; the others hear it by radio
    awaited: Fact | None = None  # as an answer has given it, or signed: a host says whether it has synced that
    passed_on: tuple[Fact, ...] | None = None  # in place of all that: states that another box holds, if any
    teller: int | None = None  # that box


def parse_switch(message: Mapping[str, Any]) -> SwitchRequest:
    if "held" in message:
        return _passed_on(message)
    refuse_unknown_fields(message, {"switch", "state", "version", "device", "stored"})
    if message.get("state", "open") not in ("open", "closed"):
        raise InputError("`state` must be open or closed")
    if not isinstance(name := message.get("switch"), str):
        raise InputError("`switch` must be the name of a switch")
    if type(version := message.get("version", 0)) is not int or not 0 <= version < 2**64:
        raise InputError("`version` must be a whole number, as in an answer")
    closed = message["state"] == "closed" if "state" in message else None
    try:
        (awaited,) = decoded(bytes.fromhex(message["stored"])) if "stored" in message else [None]
    except (TypeError, ValueError):
        raise InputError("`stored` must be as in an answer") from None
    via = name_field(message) if "device" in message else None
    return SwitchRequest(name, closed, message.get("version"), via, awaited)


def _passed_on(message: Mapping[str, Any]) -> SwitchRequest:
    refuse_unknown_fields(message, {"held", "teller"})
    try:
        facts = tuple(fact for text in message["held"] for fact in decoded(bytes.fromhex(text)))
    except (TypeError, ValueError):
        raise InputError("`held` must be as in an answer") from None
    if any(fact.kind != FactKind.SWITCH or fact.version > _MOST_CHOSEN_VERSION + _MOST_LEAD for fact in facts):
        raise InputError("`held` must be as in an answer")
    if type(teller := message.get("teller", None if facts else 0)) is not int or not 0 <= teller < 2**32:
        raise InputError("`teller` must be the id of the box that holds those states")
    return SwitchRequest("", None, None, None, passed_on=facts, teller=teller)


def _answer_held(node: Node, passed_on: Sequence[Fact], teller: int | None) -> dict[str, Any]:
    """A box takes them as if it had heard them from the `teller`, so they end with that one's revocation."""
    if node.keeping.stores:
        return {"status": "refused", "reason": "a host has all switch states from its cell's store"}
    if not node.running.all():
        return {"status": "retry", "reason": "the controller is not running"}
    facts, wires = node.facts, node.following.map_of(device := node.ids.item(0))
    if not wires:
        return {"status": "heard", "held": [], "saved": True}
    usual = wires.usual_states()
    for fact in (due := [fact for fact in passed_on if fact.key in usual]):
        facts.give([device], fact, teller)
    held = facts.held_by(device)
    return {
        "status": "heard",
        "held": [held[key].encode().hex() for key in usual if key in held],
        "saved": all(facts.is_saved(device, fact) for fact in due if fact.key in held),
        "zone": wires.zone_of(wires.moved(held), device),
        "zones": wires.all_zones.tolist(),
    }


def _signed(node: Node, state: Fact, offered: Fact | None) -> Fact:
    """By the caller if it has, and otherwise by this machine."""
    if not (vouched := node.facts.vouched):
        return state
    by_caller = vouched(offered, None, True) if offered and bare(offered) == state else None
    return by_caller or vouched(state, None, True) or state


def answer_switch(
    node: Node, version_now: int, request: SwitchRequest, ids: Mapping[str, int], hosts: Sequence[int] = ()
) -> dict[str, Any]:
    """As for an order, it never waits, and acknowledges nothing."""
    if request.passed_on is not None:
        return _answer_held(node, request.passed_on, request.teller)
    facts, names = node.facts, {device: name for name, device in ids.items()}
    reports = {wires: wires.report(request.switch, bool(request.closed), version_now) for wires in node.fleet.maps}
    concerned = [device for device in node.ids.tolist() if (wires := node.following.map_of(device)) and reports[wires]]
    if (via := ids.get(request.via or "")) not in (None, *concerned):
        return {"status": "refused", "reason": f"no switch {request.switch[:80]!r} concerns this device"}
    if not concerned:
        return {"status": "heard", "devices": []}
    running = sorted({*concerned} & {*node.ids[node.running].tolist()})
    if via not in (None, *running):
        return {"status": "retry", "reason": "the controller is not running"}
    fact = next(filter(None, reports.values()))
    fact = max((facts.outranking(device, fact) for device in running), default=fact)
    stores = {host: node.keeping.stores[host] for host in hosts}
    kept = [each for store in stores.values() if (each := store.latest(fact))]
    fact = fact._replace(version=max([fact.version, *(each.version + 1 for each in kept)]))
    if request.version is not None:
        if request.version > max(_MOST_CHOSEN_VERSION, fact.version + _MOST_LEAD):
            return {"status": "refused", "reason": "`version` is far above both the clock and the version held"}
        fact = fact._replace(version=request.version)
    if request.closed is not None:
        told = [device for device in running if request.via in (None, names[device])]
        # A box that has heard it by radio is given it too, and so has it at first hand.
        held = {device: facts.held_by(device).get(fact.key) for device in running if node.poll}
        confirmed = [device for device, own in held.items() if own and bare(own) == fact]
        filing = [*stores.values()] if not request.via or (told and not node.has_frames) else []
        signed = _signed(node, fact, request.awaited) if told or confirmed or filing else fact
        if not stores or request.via:
            facts.give(told or confirmed, signed)
        for store in filing:
            store.file(Kept(signed, is_for_radio=False))
            store.announce([signed] * store.switch_filter.is_displaced(signed))
    unsynced = {host for host, store in node.keeping.stores.items() if not store.has_synced(fact)}
    latest = max([fact, *kept, *(facts.held_by(device).get(fact.key, fact) for device in running)])
    devices = [
        {
            "device": names[device],
            "host": (host := int(node.placement.hosts[(row := node.row(device))])),
            "running": bool(node.running[row]),
            "saved": host not in unsynced and facts.is_saved(device, fact),
        }
        | _as_guest(node, device)
        for device in concerned
    ]
    about: dict[str, Any] = {"version": fact.version, "zones": fact.zones, "overruled": latest.value[-1:] != fact.value}
    about |= {"subject": fact.subject} if facts.vouched else {}  # so that a caller can sign it
    about |= {"stored": fact.encode().hex()} if stores and request.closed is not None else {}
    return {"status": "heard", **about, "devices": devices}


def _as_guest(node: Node, device: int) -> dict[str, Any]:
    """Of a box that the states which it holds put in another zone. A host has all zones' orders in its store."""
    if node.keeping.stores or not (wires := node.following.map_of(device)):
        return {}
    zone = wires.zone_of(wires.moved(node.facts.held_by(device)), device)
    return {} if zone == node.following.commissioned.settings["zone"][node.row(device)] else {"guest_of": zone}

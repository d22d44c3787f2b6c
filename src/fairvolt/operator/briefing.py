"""A new box may have no radio neighbor yet, so the office hands it the revocations, switch states and orders."""

import json
from collections import defaultdict
from collections.abc import Collection, Mapping
from contextlib import suppress

from fairvolt.commissioning.area_map import switch_key
from fairvolt.control.facts.fact import Fact, decoded
from fairvolt.control.orders.order import order_in
from fairvolt.host.api_server import BODY_LIMIT_BYTES
from fairvolt.keys.machine import Machine
from fairvolt.operator.counting import MACHINE
from fairvolt.operator.guest_orders import to_pass_on
from fairvolt.operator.keeping_keys import KeyKeeper
from fairvolt.operator.log import Json
from fairvolt.operator.spreading import in_parts
from fairvolt.operator.zone_view import ZoneView
from fairvolt.store.quorums import may_hide_copies
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.zones import Zone

_UNSAVED = "it has yet to save {}"
_PARTIAL = "too few boxes have told its zone's orders ({}). If they stay down, see --without-silent"
_TOO_OLD = "it runs 0.4.0, which cannot be told that switches have moved ({}). Upgrade it first"
_UNTOLD = "only boxes of 0.4.0 know that switches have moved ({}). Upgrade them first"
_UNSURE_IN_0_4 = "since it started, too few of its peers have told it which tokens are revoked"


class Briefing:
    def __init__(self, folder: ClusterFolder, keeper: KeyKeeper, without_silent: bool) -> None:
        self._folder, self._keeper, self._without_silent = folder, keeper, without_silent
        self._keys = lineage.keys if (lineage := folder.keys.lineage()) else [folder.public_key()]
        self._handed = defaultdict[Machine, set[Fact]](set)

    def why_unbriefed(self, boxes: Collection[Machine], new: Collection[Machine]) -> dict[Machine, str]:
        """One round, for boxes that are listed. Each gets what is known, and has no reason once that is all there is.

        That the `new` boxes hold no order proves nothing.
        """
        keeper = self._keeper
        told, whys = keeper.tell_revocations(boxes), dict[Machine, str]()
        zones = {zone.number: zone for zone in self._folder.zones().values()} if self._keys[0] else {}
        for home in zones.values():
            if own := {keeper.machines[at] for at in home.hosts}.intersection(boxes):
                replies = self._ask_states(own)
                # A box of any zone on their map may alone hold a switch's state, or an order that it got as a guest.
                mapped = {number for reply in replies.values() for number in reply.get("zones", ()) if number in zones}
                others = {box for number in mapped for box in self._places(zones[number], ())} - own
                replies |= self._ask_states(others)
                answers = self._hand_switches(replies, own, new)
                whys |= self._hand_orders(home, self._with_guests(home, replies, own), own, new)
                for box, answer in answers.items():
                    whys[box] = whys[box] or answer.get("reason", "")
                    if (fed_by := zones.get(answer.get("zone", -1), home)) != home:
                        theirs = self._with_guests(fed_by, replies, ()) | {box: keeper.machines.index(box)}
                        whys[box] = self._hand_orders(fed_by, theirs, [box], {*new, box})[box] or whys[box]
        return {box: whys.get(box, "") if box in told else _UNSAVED.format("the revocations") for box in boxes}

    def _ask_states(self, boxes: Collection[Machine]) -> dict[Machine, Json]:
        """A box of 0.4.0 refuses the question, and has its states only by radio.

        Until it has heard its peers, which a new box may never do, it says "try again" instead.
        """
        replies = self._keeper.ask_switches([*boxes], {"held": []})
        unsure = (box for box, reply in replies.items() if reply.get("reason") == _UNSURE_IN_0_4)
        return replies | {box: {"status": "refused"} for box in unsure}

    def _places(self, zone: Zone, own: Collection[Machine]) -> dict[Machine, int]:
        keeper = self._keeper
        return {box: at for at in zone.hosts if (box := keeper.machines[at]) in own or not keeper.is_revoked(box)}

    def _with_guests(self, zone: Zone, replies: Mapping[Machine, Json], own: Collection[Machine]) -> dict[Machine, int]:
        guests = (box for box, reply in replies.items() if reply.get("zone") == zone.number)
        return {box: self._keeper.machines.index(box) for box in guests} | self._places(zone, own)

    def _hand_switches(
        self, replies: Mapping[Machine, Json], boxes: Collection[Machine], new: Collection[Machine]
    ) -> dict[Machine, Json]:
        """For each, the `zone` that those states put it in, and a `reason` if it may lack one."""
        held = sorted((fact, box.number) for box, reply in replies.items() for fact in _facts_in(reply))
        posts = {fact.key: {"held": [fact.encode().hex()], "teller": teller} for fact, teller in held}.values()
        silent = [box for box, reply in replies.items() if reply["status"] == "retry" and box not in new]
        answers = dict[Machine, Json]()
        for box in boxes:
            said = [replies[box], *(self._keeper.ask_switches([box], post)[box] for post in posts)]
            answers[box] = {"zone": said[-1].get("zone")}
            if said[0]["status"] == "retry" or not all(each.get("saved") for each in said[1:]):
                answers[box]["reason"] = _UNSAVED.format("the states of the switches")
            elif may_hide_copies(len(silent)) and not self._without_silent:
                answers[box]["reason"] = _PARTIAL.format("no answer about the switches")
            elif box in new:
                answers[box]["reason"] = self._why_unhanded(said[-1], replies)
        return answers

    def _why_unhanded(self, own: Json, replies: Mapping[Machine, Json]) -> str:
        """A box of 0.4.0 neither gives nor takes states, and does not say whose map it shares."""
        keeper = self._keeper
        if own["status"] == "refused":
            moved = keeper.moved_switches([box for box, state in keeper.states.items() if state["status"] == "heard"])
            return _TOO_OLD.format(", ".join(sorted(moved))) if moved else ""
        moved = keeper.moved_switches([box for box, reply in replies.items() if reply["status"] == "refused"])
        held = {fact.key for fact in _facts_in(own)}
        lacking = sorted(name for name in moved if switch_key(name) not in held)
        return _UNTOLD.format(", ".join(lacking)) if lacking else ""

    def _hand_orders(
        self, zone: Zone, places: Mapping[Machine, int], boxes: Collection[Machine], new: Collection[Machine]
    ) -> dict[Machine, str]:
        replies = self._keeper.ask_orders([*places], {"zone": zone.number})

        def view_of(some: Collection[Machine]) -> ZoneView:
            placed = [_placed(replies[box], places[box]) for box in some]
            return ZoneView(zone._replace(hosts=sorted(places[box] for box in some)), placed, self._keys)

        silent = {box for box in places if replies[box]["status"] == "retry"}
        keepers = {*places}.difference(new) - silent if self._without_silent else {*places}.difference(new) | silent
        why_partial = view_of(keepers).why_partial
        held = to_pass_on(view_of(places))
        why = why_partial and _PARTIAL.format(why_partial)
        return {box: self._why_unsaved(box, zone, held, replies[box]) or why for box in boxes}

    def _why_unsaved(self, box: Machine, zone: Zone, held: set[Fact], reply: Json) -> str:
        if reply["status"] != "heard":
            return str(reply.get("reason", "no answer"))
        self._handed[box] |= {fact for fact in held if fact.encode().hex() not in reply["signed"]}
        due = sorted(self._handed[box] & held)
        texts, why = [fact.encode().hex() for fact in due], ""
        # A box judges a limit's shift by those that it holds. One of 0.4.0 knows neither shifts nor that field.
        message = {"zone": zone.number}
        if any(order and order.shift_s > 0 for order in map(order_in, due)):
            message["passed_on"] = True
        for part in filter(
            None, in_parts(texts, lambda text: len(text) + len('""'), BODY_LIMIT_BYTES - len(json.dumps(message)))
        ):
            answer = self._keeper.ask_orders([box], message | {"signed": part})[box]
            if not any(state["saved"] for state in answer.get("devices", ())):
                why = answer.get("reason") or _UNSAVED.format("its zone's orders")
        return why


def _facts_in(reply: Json) -> list[Fact]:
    with suppress(TypeError, ValueError):
        return [fact for text in reply.get("held", ()) for fact in decoded(bytes.fromhex(text))]
    return []


def _placed(reply: Json, at: int) -> Json:
    """A box knows itself by its device's id, and the folder by its place among the boxes."""
    devices = {"devices": [state | {"host": at} for state in reply["devices"]]} if "devices" in reply else {}
    return reply | devices | {MACHINE: at}

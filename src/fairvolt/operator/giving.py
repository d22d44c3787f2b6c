"""One order on its way to a zone: what to send to its hosts next, and what their replies add up to. It does no I/O."""

import time
from collections.abc import Iterable, Mapping, Sequence, Set
from itertools import accumulate, compress
from typing import Any

from fairvolt.control.facts.fact import Fact, FactKind, Key
from fairvolt.control.orders.byline import Origin, parts_of
from fairvolt.control.orders.order import (
    CLOCK_ERROR_S,
    Order,
    OrderKind,
    is_an_end,
    limits_in,
    order_in,
    orders_in,
    sweep_of,
)
from fairvolt.control.orders.signatures import signed
from fairvolt.control.orders.superseding import MOST_AHEAD_S, superseded
from fairvolt.host.api_messages import ORDERS_PATH
from fairvolt.host.api_server import BODY_LIMIT_BYTES
from fairvolt.host.order_desk import ENDED, TAKEN, fact_from_text
from fairvolt.keys.signer import Signer, name_of, origin_of
from fairvolt.operator.counting import MACHINE, UNASKED, StoreVotes, counted_with_relays, counted_with_stores
from fairvolt.operator.drafting import Draft, NoneFound, NotFound, Refused, has_enough_clocks
from fairvolt.operator.limit_drafts import Period, is_repeat
from fairvolt.operator.log import Json
from fairvolt.operator.roster import Roster
from fairvolt.operator.zone_clock import ZoneClock, clock_of
from fairvolt.operator.zone_view import Standing, ZoneView, listed_ids
from fairvolt.scenario.order_events import MOST_RESUMED, order_id
from fairvolt.store.quorums import OTHER_COPIES, may_hide_copies
from fairvolt.wire.zones import Zone

_ROOM_FOR_ORDERS = BODY_LIMIT_BYTES - 500  # in one request, beside the name of a device
_READING = {"status": "retry", "reason": "the zone's other orders are being read"}
_NOBODY = "no controller of the zone answers"
SUPERSEDED = "a later limit has taken its place"
_OBEYED_BY_0_3 = ("pause", "band", "reserve", "opt_out")
_UNSIGNED_TO_0_3 = "the order is not signed with this cluster's operator-key"
_TOO_OLD: Json = {"status": "refused", "reason": "its release would not obey that order: upgrade it"}


class Giving:
    """`fields` are those of an `order` event. A resume that `ends` nothing names each pause that it finds."""

    path = ORDERS_PATH

    def __init__(
        self,
        fields: Mapping[str, Any],
        zone: Zone,
        signer: Signer | bytes,
        begins_s: float | None = None,
        period: Period | None = None,
    ) -> None:
        """Its `for_s` counts from `begins_s`, or else from when it is signed.

        A limit keeps to its `period` on the wall clock, however long the zone takes to answer.
        The operator's key as mere bytes signs without a byline, so that a scenario's letters are the same on any day.
        """
        self._begins_s, self._period, self._has_doubted = begins_s, period, False
        self.is_urgent = fields["order"] in ("pause", "limit") or bool(fields.get("ends"))
        self.fields, self.zone, self._signer = fields, zone, signer
        self.orders: list[Order] = []  # as signed, once a host has said what the zone holds
        self.clock = ZoneClock(0.0, 0.0)  # by the last round
        self.is_elsewhere = False  # the zone has none of the orders that a resume names
        self.answer: Json = {"status": "retry", "reason": _NOBODY}
        self._is_focused = not isinstance(signer, bytes)  # machines leave out the orders that it does not need
        self._signed: list[str] = []
        self._unsent: list[str] = []  # they wait until those before them are acknowledged
        self._machines = 0  # that may have part of the zone; a silent one of another zone is not asked again
        self._view = ZoneView(zone, [])  # by the last round
        self.votes, self.roster = StoreVotes(), Roster()

    @property
    def now_s(self) -> float:
        return self.clock.now_s

    @property
    def hosts(self) -> list[int]:
        return sorted({*self.zone.hosts, *self.votes.hosts})

    @property
    def is_drafted(self) -> bool:
        return bool(self.orders)

    @property
    def message(self) -> Json:
        via = {"device": self.fields["via"]} if "via" in self.fields else {}
        relays = {"relays": True} if len(self.zone.hosts) <= OTHER_COPIES and not via else {}
        return {"zone": self.zone.number, "signed": self._signed, **via, **self._focus, **relays}

    @property
    def _focus(self) -> Json:
        if not self._is_focused:
            return {}
        if self._signed:
            return {"about": [order.id for order in self.orders if order.kind == OrderKind.LIMIT]}
        names = self.fields["ends"] if "ends" in self.fields else [self.fields["id"]]
        return {"about": [*map(order_id, names)]} | ({"ahead": True} if self.fields["order"] == "limit" else {})

    def take(self, replies: Sequence[Json], wall_clock_s: float | None = None) -> None:
        """Of one round. Agents go by the operator's wall clock, and hosts by their grid's."""
        kinds = {order.kind.name.lower() for order in self.orders if not order.is_crc_keyed} or {self.fields["order"]}
        replies = [_too_old(reply) if self._is_too_old(reply, kinds) else reply for reply in replies]
        self._view = view = ZoneView(self.zone, replies)
        has_asked_to_draft, is_abridged = not self._signed, view.left_out("spent") or view.left_out("ahead")
        self.votes.take(replies, self.zone.hosts)
        self._machines = max(self._machines, sum(reply.get("devices") != [] for reply in replies))
        self.clock = clock_of(view, wall_clock_s, self.now_s)
        try:
            if view.refusal and not view.running:
                raise Refused(view.refusal)
            if self._is_superseded() and self._has_twin():
                self.orders, self._signed, self._unsent = [], [], []
            if self._is_superseded():
                if self.answer["status"] != "acknowledged":
                    raise Refused(SUPERSEDED)
                self.answer = self.answer | {"not_yet": []}
                return
            if self.orders and self._is_swept():
                self.orders, self._signed, self._unsent = [], [], []
            if self.orders:
                self._require_unbeaten()
                self.answer = self._counted() | ({"problem": view.objection} if view.objection else {})
            elif is_abridged and not has_asked_to_draft:
                self.answer = _READING
            elif view.timed or (self.needs_no_word and (view.has_stores or any(UNASKED in each for each in replies))):
                self._unsent = [self._sign(fact).encode().hex() for fact in self._drafted(wall_clock_s)]
            elif view.replies and view.why_partial:
                self.answer = {"status": "retry", "reason": f"{_NOBODY}: {view.why_partial}"}
            if self._unsent and (not self._signed or self.answer["status"] == "acknowledged"):
                sizes = accumulate(len(text) + len('"", ') for text in self._unsent[:MOST_RESUMED])
                count = sum(size <= _ROOM_FOR_ORDERS for size in sizes) or 1
                self._signed, self._unsent = self._unsent[:count], self._unsent[count:]
                self.votes.begin_again()
                self.answer = {"status": "retry", "reason": "it is on its way"}
        except Refused as reason:
            if is_abridged and not self.orders:  # one machine may show an order whose end the others have left out
                self._is_focused, self.answer = False, _READING
                return
            is_open = isinstance(reason, NotFound) and view.may_hide_orders
            self.answer = {"status": "retry" if is_open else "refused", "reason": str(reason)}
            self.is_elsewhere = isinstance(reason, NoneFound) and not is_open

    @property
    def _held(self) -> dict[Key, Fact]:
        return self._view.held

    @property
    def needs_no_word(self) -> bool:
        """It can be signed with no clock and no list of orders, so hosts with no measurements can store it too."""
        return self.fields["order"] == "pause" and not self.fields.keys() & {"for_s", "via"}

    def _sign(self, fact: Fact) -> Fact:
        signer, fields = self._signer, self.fields
        if isinstance(signer, bytes):
            return signed(fact, signer)
        if not signer.badge and self._may_meet_0_3():
            return signed(fact, signer.private_key)  # a pause must work halfway through an upgrade too
        if fact.kind != FactKind.ORDER:
            return signer.signed(fact)
        origin: Origin | None = None
        if is_an_end(fact):
            ended = self._held[fact.key]
            name, origin = name_of(ended), origin_of(ended)
        else:
            name = "" if fields.get("id", "") in ("", f"{self.orders[0].id:08x}") else fields["id"]
        return signer.signed(fact, name, fields.get("reason", ""), origin, after=self._held.get(fact.key))

    def _may_meet_0_3(self) -> bool:
        """A box of that release drops an order that has a byline, even if it hears of it from a neighbor."""
        view, kinds = self._view, {order.kind.name.lower() for order in self.orders}
        if not all(reply.get("reads_bylines") for reply in view.running):
            return True
        if not (self.roster.may_run_0_3 and kinds <= {*_OBEYED_BY_0_3}):
            return False
        return not {*map(view.standings.get, self.zone.hosts)} <= {Standing.HEARD}

    def _may(self, *verbs: str) -> bool:
        return isinstance(self._signer, bytes) or self._signer.scope.may(*verbs)

    def _is_too_old(self, reply: Json, kinds: set[str]) -> bool:
        """0.3.0 does not say what it obeys. 0.2.0, which tells of no doubts, obeys no order that is signed today."""
        if not reply.get("devices"):  # 0.3.0 takes a byline for a wrong signature
            bylines = (parts_of(fact_from_text(text)).byline for text in self._signed[:1])
            return reply.get("reason") == _UNSIGNED_TO_0_3 and any(bylines)
        if isinstance(self._signer, Signer) and self._signer.badge and not reply.get("reads_bylines"):
            return True
        return not kinds <= {"resume", *reply.get("obeys", _OBEYED_BY_0_3 * ("in_doubt" in reply["devices"][0]))}

    def _is_swept(self) -> bool:
        """Those that answered first may have missed a sweep, which then voids what they dated."""
        return any(map(sweep_of(self.zone.number, self._held).voids, self.orders))

    def _is_superseded(self) -> bool:
        if not self.orders or self.fields["order"] != "limit" or self._is_swept():
            return False
        own = self.orders[0]
        limits = [own, *(limit for limit in limits_in(self._held.values()) if limit.fact().key != own.fact().key)]
        return own in superseded(limits) or own not in self.clock.current(limits)

    def _has_twin(self) -> bool:
        """Whether another giver has signed the same limit at the same moment, as two gateways do."""
        own, limits = self.orders[0], self.clock.current([*limits_in(self._held.values())])
        twins = (limit for limit in limits if limit != own and limit[:4] == own[:4] and self.clock.stands(limit))
        return any(is_repeat(own, limit, self.clock) for limit in twins)

    def _require_unbeaten(self) -> None:
        """Those that answered first may have missed an earlier use of its id."""
        own = self.orders[0]
        held = None if own.ended or not (fact := self._held.get(own.fact().key)) else order_in(fact)
        if held and (held.ended or held[:4] != own[:4]) and held in orders_in(self._held):
            raise Refused(ENDED if held[:4] == own[:4] else TAKEN)

    def _drafted(self, wall_clock_s: float | None) -> list[Fact]:
        draft, clock = Draft(self.fields, self._view, self.clock, self._may), self.clock
        if self.fields["order"] == "resume":
            ends = draft.ends()
            if any(end.kind == OrderKind.LIMIT for end in ends) and self._awaits_clocks():
                return []
            self.orders = ends
            return [end.fact() for end in ends]
        if self.fields["order"] == "limit":
            ahead_s = clock.now_s - clock.machines_s
            if self._awaits_clocks() or (ahead_s > MOST_AHEAD_S and not has_enough_clocks(self._view)):
                reason = f"the few clocks that it has heard differ from this machine's by {abs(ahead_s):,.0f} s"
                self.answer = {"status": "retry", "reason": reason}
                return []
        period = self._period and self._period.later_by(clock.now_s - (wall_clock_s or time.time()))
        self.orders = [draft.order(self._begins_s, period)]
        return [self.orders[0].fact(), *(draft.tidying() if self._has_seen_all() else ())]

    def _awaits_clocks(self) -> bool:
        """If the first to answer disagree with this machine's clock, the others are asked, once."""
        differs = abs(self.clock.now_s - self.clock.machines_s) > CLOCK_ERROR_S and not has_enough_clocks(self._view)
        awaits, self._has_doubted = differs and not self._has_doubted, self._has_doubted or differs
        return awaits

    def _has_seen_all(self) -> bool:
        """Too few machines are silent to hide an order, or have another clock."""
        on_time = filter(self._is_on_time, self._view.running)
        hosts = {each["host"] for reply in on_time for each in reply["devices"] if each["running"]}
        if self.votes.cell:
            return bool(hosts) and self._view.is_whole
        silent = max(self._machines, len(self.zone.hosts)) - len(hosts)
        return not may_hide_copies(silent) and silent < len(hosts)

    def _counted(self) -> Json:
        told, replies = self._view.states, self._view.replies
        live, binding = [each for each in told if each["running"]], [self._binds(each["id"], each) for each in told]
        running = named = _named_by(live)
        if len(live) < len(told):
            named = _named_by(told)
        is_bound = named if all(binding) else _named_by(compress(told, binding))
        if unheard := self.zone.ids.keys() - named:
            is_bound = is_bound | {name for name in unheard if self._binds(self.zone.ids[name], {"in_zone": True})}
        bound = [*filter(is_bound.__contains__, self.zone.ids)]
        if len(bound) < len(is_bound):  # some were installed, or switched into the zone
            others = (name for each in told for name in _names_in(each) if name not in self.zone.ids)
            bound += dict.fromkeys(filter(is_bound.__contains__, others))
        having = [each for each, own in zip(told, binding, strict=True) if each["running"] and self._has_it(each, own)]
        has_it = running if len(having) == len(live) else _named_by(having)

        def among(names: Set[str]) -> list[str]:
            return [*filter(names.__contains__, bound)] if names else []

        def flagged(key: str) -> list[str]:
            return among(_named_by(each for each in live if each.get(key)))

        disks = counted_with_stores(told, self.zone.hosts, self.votes, "via" in self.fields)
        answer: Json = {
            **counted_with_relays(disks, replies),
            "orders": [
                order.described() | {"until_s": order.until_s} | self.clock.described(order) for order in self.orders
            ],
            "in_force": among(has_it),
            "not_yet": among(running - has_it),
            "no_answer": among(is_bound - running),
            "silent_machines": self._machines - sum(bool(reply.get("devices")) for reply in replies),
        }
        if answer["no_answer"]:
            refusing = {machine for machine, own in self._view.standings.items() if own == Standing.REFUSING}
            if unreached := self.roster.unreached(answer["no_answer"], running, refusing):
                answer["unreached"] = unreached
        if self.fields["order"] in ("pause", "opt_out"):
            holding = _named_by(each for each in having if each["may_hold_curve"])
            answer["may_hold_curve"] = among(is_bound - has_it | holding)
            answer |= {key: flagged(key) for key in ("ramping_down", "winding_down")}
        if self.fields["order"] == "limit":
            answer["cannot_limit"] = flagged("cannot_limit")
            answer |= {key: names for key in ("not_stored", "held_lower") if (names := flagged(key))}
            answer |= {"only_watch": watching} if (watching := flagged("only_watches")) else {}
        if not (self.orders[0].ended or self.clock.stands(self.orders[0])):
            answer |= {key: [] for key in ("not_yet", "may_hold_curve") if key in answer} | {"has_run_out": True}
        if "for_s" in self.fields or "in_s" in self.fields:
            wrong = (reply for reply in replies if reply.get("devices") and not self._is_on_time(reply))
            answer["wrong_clock"] = [name for reply in wrong for each in reply["devices"] for name in _names_in(each)]
        return answer

    def _binds(self, device: int, state: Json) -> list[Order]:
        def binds(order: Order) -> bool:
            if order.kind == OrderKind.OPT_OUT:
                return order.terms == device
            obeys = f"{order.id:08x}" in state.get("in_force", ()) and state.get("has_left") and not order.ended
            return bool(state["in_zone"] or obeys or (order.kind == OrderKind.PAUSE and state.get("regulates")))

        return [*filter(binds, self.orders)]

    def _has_it(self, state: Json, orders: Iterable[Order]) -> bool:
        if state.get("in_doubt") and self.orders[0].ended:
            return False
        return state["saved"] and all(
            listed_ids(order).isdisjoint(state["in_force"]) == order.ended for order in orders
        )

    def _is_on_time(self, reply: Json) -> bool:
        return bool(abs(reply["clock_s"] - self.now_s) < CLOCK_ERROR_S)


def _too_old(reply: Json) -> Json:
    return _TOO_OLD | ({MACHINE: reply[MACHINE]} if MACHINE in reply else {})


def _names_in(state: Json) -> list[str]:
    return [state["device"], *state.get("alike", ())]


def _named_by(states: Iterable[Json]) -> set[str]:
    return set().union(*map(_names_in, states))

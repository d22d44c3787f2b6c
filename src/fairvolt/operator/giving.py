"""One order on its way to a zone: what to send to its hosts next, and what their replies add up to. It does no I/O."""

import statistics
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import accumulate
from operator import itemgetter
from typing import Any

from fairvolt.control.facts.fact import Fact, FactKind, Key
from fairvolt.control.orders.bounds import why_out_of_range
from fairvolt.control.orders.byline import Origin, parts_of
from fairvolt.control.orders.order import (
    CLOCK_ERROR_S,
    Order,
    OrderKind,
    Sweep,
    is_swept,
    order_in,
    orders_in,
    packed,
    sweep_of,
)
from fairvolt.control.orders.signatures import signed
from fairvolt.host.api_messages import ORDERS_PATH
from fairvolt.host.api_server import BODY_LIMIT_BYTES
from fairvolt.host.order_desk import ENDED, TAKEN, fact_from_text
from fairvolt.keys.scope import ALL, RESUME, verb_of
from fairvolt.keys.signer import Signer, name_of, origin_of
from fairvolt.operator.counting import MACHINE, StoreVotes, counted_with_stores
from fairvolt.operator.limit_drafts import MOST_AHEAD_S, after_all_limits_s, is_repeat, new_limit
from fairvolt.operator.log import Json
from fairvolt.operator.roster import Roster
from fairvolt.operator.zone_view import Standing, ZoneView
from fairvolt.scenario.order_events import MOST_RESUMED, order_id
from fairvolt.store.quorums import may_hide_copies
from fairvolt.units import TICKS_PER_S
from fairvolt.wire.zones import Zone

KEPT_S = 7 * 86_400  # what has ended is swept after this, by when any order has spread
MOST_STANDING = 400  # in one zone, so that a sweep can name them
_ROOM_FOR_PAUSES = 20
_LAST_DATE_S = 2**32 - 1
_SPREADING_TICKS = 5 * TICKS_PER_S  # leaves the other half of promise 2's time to act
_ROOM_FOR_ORDERS = BODY_LIMIT_BYTES - 500  # in one request, beside the name of a device
SUPERSEDED = "a later limit has taken its place"
_OBEYED_BY_0_3 = ("pause", "band", "reserve", "opt_out")
_UNSIGNED_TO_0_3 = "the order is not signed with this cluster's operator-key"
_TOO_OLD: Json = {"status": "refused", "reason": "its release would not obey that order: upgrade it"}


class _Refused(Exception):
    pass


class _NotFound(_Refused):
    """Machines that do not answer may have it."""


class _NoneFound(_NotFound):
    """Not one of the orders that a resume means."""


class Giving:
    """`fields` are those of an `order` event. A resume that `ends` nothing names each pause that it finds."""

    path = ORDERS_PATH

    def __init__(
        self, fields: Mapping[str, Any], zone: Zone, signer: Signer | bytes, begins_s: float | None = None
    ) -> None:
        """Its `for_s` counts from `begins_s`, or else from when it is signed.

        The operator's key as mere bytes signs without a byline, so that a scenario's letters are the same on any day.
        """
        self._begins_s = begins_s
        self.is_urgent = fields["order"] in ("pause", "limit") or bool(fields.get("ends"))
        self.fields, self.zone, self._signer = fields, zone, signer
        self.orders: list[Order] = []  # as signed, once a host has said what the zone holds
        self.now_s = 0.0
        self.is_elsewhere = False  # the zone has none of the orders that a resume names
        self.answer: Json = {"status": "retry", "reason": "no controller of the zone answers"}
        self._signed: list[str] = []
        self._unsent: list[str] = []  # they wait until those before them are acknowledged
        self._machines = 0  # that may have part of the zone; a silent one of another zone is not asked again
        self._view = ZoneView(zone, [])  # by the last round
        self.votes, self.roster = StoreVotes(), Roster()

    @property
    def hosts(self) -> list[int]:
        return sorted({*self.zone.hosts, *self.votes.hosts})

    @property
    def is_drafted(self) -> bool:
        return bool(self.orders)

    @property
    def message(self) -> Json:
        via = {"device": self.fields["via"]} if "via" in self.fields else {}
        return {"zone": self.zone.number, "signed": self._signed, **via}

    def take(self, replies: Sequence[Json], wall_clock_s: float | None = None) -> None:
        """Of one round. Agents go by the operator's wall clock, and hosts by their grid's."""
        replies = [_too_old(reply) if self._is_too_old(reply) else reply for reply in replies]
        self._view = view = ZoneView(self.zone, replies)
        self.votes.take(replies, self.zone.hosts)
        self._machines = max(self._machines, sum(reply.get("devices") != [] for reply in replies))
        if (clock_s := view.clock_s) is not None:
            self.now_s = clock_s if wall_clock_s is None else wall_clock_s
        else:
            self.now_s = max(self.now_s, view.last_clock_s)
        try:
            if view.refusal and not view.running:
                raise _Refused(view.refusal)
            if self._is_superseded():
                if self.answer["status"] != "acknowledged":
                    raise _Refused(SUPERSEDED)
                self.answer = self.answer | {"not_yet": []}
                return
            if self.orders and self._is_swept():
                self.orders, self._signed = [], []
            if self.orders:
                self._require_unbeaten()
                self.answer = self._counted() | ({"problem": view.objection} if view.objection else {})
            elif view.timed or (view.has_stores and self._needs_no_clock):
                self._unsent = [self._sign(fact).encode().hex() for fact in self._drafted()]
            if self._unsent and (not self._signed or self.answer["status"] == "acknowledged"):
                sizes = accumulate(len(text) + len('"", ') for text in self._unsent[:MOST_RESUMED])
                count = sum(size <= _ROOM_FOR_ORDERS for size in sizes) or 1
                self._signed, self._unsent = self._unsent[:count], self._unsent[count:]
                self.votes.begin_again()
                self.answer = {"status": "retry", "reason": "it is on its way"}
        except _Refused as reason:
            is_open = isinstance(reason, _NotFound) and view.may_hide_orders
            self.answer = {"status": "retry" if is_open else "refused", "reason": str(reason)}
            self.is_elsewhere = isinstance(reason, _NoneFound) and not is_open

    @property
    def _held(self) -> dict[Key, Fact]:
        return self._view.held

    @property
    def _needs_no_clock(self) -> bool:
        """So hosts that have no measurements can store it, and obey it before they command again."""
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
        if fields["order"] == "resume":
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

    def _is_too_old(self, reply: Json) -> bool:
        """0.3.0 does not say what it obeys. 0.2.0, which tells of no doubts, obeys no order that is signed today."""
        if not reply.get("devices"):  # 0.3.0 takes a byline for a wrong signature
            has_byline = any(parts_of(fact_from_text(text)).byline for text in self._signed[:1])
            return reply.get("reason") == _UNSIGNED_TO_0_3 and has_byline
        if isinstance(self._signer, Signer) and self._signer.badge and not reply.get("reads_bylines"):
            return True
        kinds = {order.kind.name.lower() for order in self.orders if not order.is_crc_keyed} or {self.fields["order"]}
        return not kinds <= {"resume", *reply.get("obeys", _OBEYED_BY_0_3 * ("in_doubt" in reply["devices"][0]))}

    def _is_swept(self) -> bool:
        """Those that answered first may have missed a sweep, which then voids what they dated."""
        return any(map(sweep_of(self.zone.number, self._held).voids, self.orders))

    def _is_superseded(self) -> bool:
        is_limit = self.orders and self.fields["order"] == "limit"
        return bool(is_limit and not self._is_swept() and is_swept(self._held, self.orders[0].fact()))

    def _require_unbeaten(self) -> None:
        """Those that answered first may have missed an earlier use of its id."""
        own = self.orders[0]
        for held in () if own.ended else orders_in(self._held):
            if held.fact().key == own.fact().key and (held.ended or held[:4] != own[:4]):
                raise _Refused(ENDED if held[:4] == own[:4] else TAKEN)

    def _drafted(self) -> list[Fact]:
        view, held, heard = self._view, self._held, self._view.timed
        known, sweep = orders_in(held), sweep_of(self.zone.number, held)
        given_s = max(int(self.now_s), sweep.before_s)
        if (
            heard and "for_s" not in self.fields
        ):  # its date only ranks it, and the operator's clock may be behind a sweep's
            theirs_s = statistics.median_low(reply["clock_s"] for reply in heard) - CLOCK_ERROR_S
            given_s = max(given_s, int(min(theirs_s, _LAST_DATE_S)))
        if self.fields["order"] == "resume":
            spreading_ticks = _SPREADING_TICKS * ("via" in self.fields)
            named = self._named(known)
            if barred := next((order for order in named if not self._may(RESUME, verb_of(order.kind))), None):
                raise _Refused(f"to end that order, a key must also allow `{verb_of(barred.kind)}`")
            self.orders = [order if order.ended else order.end(given_s, spreading_ticks) for order in named]
            return [order.fact() for order in self.orders]
        standing = frozenset(order.id for order in known if order.stands(self.now_s))
        if self.fields["order"] == "limit":
            self.orders = [self._unless_given(self._limit(known, sweep, heard), known, len(standing))]
            return [self.orders[0].fact()]
        self.orders = [self._new(known, len(standing), given_s)]
        sweep = Sweep(self.zone.number, int(self.now_s) - KEPT_S, standing)
        # It voids any old order that it has not seen, so too few may be silent to hide one, or have another clock.
        hosts = {
            each["host"]
            for reply in view.running
            if self._is_on_time(reply)
            for each in reply["devices"]
            if each["running"]
        }
        silent = max(self._machines, len(self.zone.hosts)) - len(hosts)
        has_seen_all = not may_hide_copies(silent) and silent < len(hosts)
        if self.votes.cell:
            has_seen_all = bool(hosts) and view.is_whole
        sweeps = has_seen_all and len(standing) <= MOST_STANDING and self._may(ALL)
        return [self.orders[0].fact(), *([sweep.fact()] if sweeps and any(map(sweep.voids, known)) else [])]

    def _new(self, known: Sequence[Order], standing: int, given_s: int) -> Order:
        fields, kind = self.fields, OrderKind[self.fields["order"].upper()]
        terms = packed(*fields.get("band_pu", [fields.get("soc", 0)]))
        terms = self.zone.ids[fields["member"]] if kind == OrderKind.OPT_OUT else terms
        begins_s = self.now_s if self._begins_s is None else self._begins_s
        length_s = max(fields["for_s"] + begins_s - int(self.now_s), 1) if "for_s" in fields else 0
        length_ticks = round(length_s * TICKS_PER_S)
        order = Order(self.zone.number, order_id(fields["id"]), kind, terms, given_s, length_ticks)
        return self._unless_given(order, known, standing)

    def _limit(self, known: Sequence[Order], sweep: Sweep, heard: Sequence[Json]) -> Order:
        if self._begins_s is not None:  # a scenario's has its own date, so that a repeat displaces no later one
            return new_limit(self.fields, self.zone.number, self._begins_s)
        if (ahead_s := self.now_s - statistics.median_high(reply["clock_s"] for reply in heard)) > MOST_AHEAD_S:
            raise _Refused(
                f"this machine's clock is {ahead_s:,.0f} s ahead of most of the zone's: set those that are wrong"
            )
        return new_limit(self.fields, self.zone.number, self.now_s, max(after_all_limits_s(known), sweep.before_s))

    def _unless_given(self, order: Order, known: Sequence[Order], standing: int) -> Order:
        """Or else the one that it repeats."""
        if why := why_out_of_range(order):
            raise _Refused(why)
        key, kind = order.fact().key, order.kind
        namesakes = sorted((each for each in known if each.id == order.id), key=lambda each: each.fact().key == key)
        if not namesakes:
            if any(each.fact().key == key for each in known):
                raise _Refused(TAKEN)
            if standing >= MOST_STANDING - _ROOM_FOR_PAUSES * (kind != OrderKind.PAUSE):
                raise _Refused(f"the zone has {standing} orders in force, which is the limit")
            return order
        if not (earlier := namesakes[-1]).stands(self.now_s):
            raise _Refused(ENDED)
        is_as_long = self._begins_s is not None or abs(earlier.length_ticks - order.length_ticks) <= TICKS_PER_S
        if earlier[:4] != order[:4] or not (is_repeat(order, earlier) if kind == OrderKind.LIMIT else is_as_long):
            raise _Refused(TAKEN)
        return earlier

    def _named(self, known: Sequence[Order]) -> list[Order]:
        standing = [order for order in known if order.stands(self.now_s)]
        listed = ", ".join("{order} {id}".format(**order.described()) for order in standing[:MOST_RESUMED]) or "nothing"
        ids = {name: order_id(name) for name in self.fields["ends"]}
        if unknown := [name for name, id_ in ids.items() if all(order.id != id_ for order in known)]:
            why = f"no controller that answers has an order {unknown[0]!r}. In force: {listed}"
            raise _NoneFound(why) if len(unknown) == len(ids) else _NotFound(why)
        named = [order for id_ in ids.values() for order in known if order.id == id_] or self._pauses(known)
        if not named:
            raise _NoneFound(f"it finds no pause. In force: {listed}")
        return named

    def _pauses(self, known: Sequence[Order]) -> list[Order]:
        """Those that stand on any machine. With none, those that were ended last: it may be a repeat of that."""
        standing = {fact.key for fact in self._view.signed if (order := order_in(fact)) and order.stands(self.now_s)}
        obeyed = {int(id_, 16) for state in self._view.states for id_ in state["in_force"]}
        pauses = [order for order in known if order.kind == OrderKind.PAUSE]
        last_end_s = max((order.given_s for order in pauses if order.ended), default=None)
        in_force = [order for order in pauses if order.fact().key in standing or order.id in obeyed]
        return in_force or [order for order in pauses if order.ended and order.given_s == last_end_s]

    def _counted(self) -> Json:
        told, replies = self._view.states, self._view.replies
        states = {name: each for each in told for name in _names_in(each)}
        unheard = {name: id_ for name, id_ in self.zone.ids.items() if name not in states}
        is_bound = {name for name, id_ in unheard.items() if self._binds(id_, {"in_zone": True})}
        is_bound |= _named_where(told, lambda each: self._binds(each["id"], each))
        bound = [name for name in self.zone.ids | states if name in is_bound]
        running = _named_where(told, itemgetter("running"))
        has_it = _named_where(told, lambda each: each["running"] and self._has_it(each))

        def flagged(key: str) -> list[str]:
            names = _named_where(told, lambda each: each["running"] and each.get(key))
            return [name for name in bound if name in names] if names else []

        answer: Json = {
            **counted_with_stores(told, self.zone.hosts, self.votes, "via" in self.fields),
            "orders": [order.described() | {"until_s": order.until_s} for order in self.orders],
            "in_force": [name for name in bound if name in has_it],
            "not_yet": [name for name in bound if name in running and name not in has_it],
            "no_answer": [name for name in bound if name not in running],
            "silent_machines": self._machines - sum(bool(reply.get("devices")) for reply in replies),
        }
        refusing = {machine for machine, own in self._view.standings.items() if own == Standing.REFUSING}
        if answer["no_answer"] and (unreached := self.roster.unreached(answer["no_answer"], running, refusing)):
            answer["unreached"] = unreached
        if self.fields["order"] in ("pause", "opt_out"):
            answer["may_hold_curve"] = [name for name in bound if name not in has_it or states[name]["may_hold_curve"]]
            answer |= {key: flagged(key) for key in ("ramping_down", "winding_down")}
        if self.fields["order"] == "limit":
            answer["cannot_limit"] = flagged("cannot_limit")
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

    def _has_it(self, state: Json) -> bool:
        orders = self._binds(state["id"], state)
        if state.get("in_doubt") and self.orders[0].ended:
            return False
        return state["saved"] and all((f"{order.id:08x}" in state["in_force"]) != order.ended for order in orders)

    def _is_on_time(self, reply: Json) -> bool:
        return bool(abs(reply["clock_s"] - self.now_s) < CLOCK_ERROR_S)


def _too_old(reply: Json) -> Json:
    return _TOO_OLD | ({MACHINE: reply[MACHINE]} if MACHINE in reply else {})


def _names_in(state: Json) -> list[str]:
    return [state["device"], *state.get("alike", ())]


def _named_where(states: Iterable[Json], holds: Callable[[Json], object]) -> set[str]:
    return {name for state in states if holds(state) for name in _names_in(state)}


def held_in(heard: Sequence[Json]) -> dict[Key, Fact]:
    texts = {text for reply in heard for text in reply["signed"]}
    return {fact.key: fact for fact in sorted(map(fact_from_text, texts))}

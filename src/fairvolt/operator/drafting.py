"""What to sign for an order, from what one round of replies has shown of its zone."""

import statistics
from collections.abc import Callable, Mapping
from typing import Any

from fairvolt.control.facts.fact import Fact
from fairvolt.control.orders.bounds import why_out_of_range
from fairvolt.control.orders.focus import KEPT_S as KEPT_S
from fairvolt.control.orders.order import CLOCK_ERROR_S, Order, OrderKind, Sweep, order_in, orders_in, packed, sweep_of
from fairvolt.control.orders.superseding import MOST_AHEAD_S, precedence, superseded
from fairvolt.host.order_desk import ENDED, TAKEN
from fairvolt.keys.scope import ALL, RESUME, verb_of
from fairvolt.operator.limit_drafts import Delay, Period, end_of, ends_of_replaced, is_repeat, new_limit, next_limit
from fairvolt.operator.zone_clock import ZoneClock
from fairvolt.operator.zone_view import ZoneView
from fairvolt.scenario.order_events import MOST_RESUMED, order_id
from fairvolt.units import TICKS_PER_S

MOST_STANDING = 400  # in one zone, so that a sweep can name them
_ROOM_FOR_PAUSES = 20
_LAST_DATE_S = 2**32 - 1
_SPREADING_TICKS = 5 * TICKS_PER_S  # leaves the other half of promise 2's time to act
_OUTVOTING = 3  # clocks, of which one may be wrong
_WRONG_CLOCK = "this machine's clock is {:,.0f} s {} most of the zone's: set those that are wrong"


class Refused(Exception):
    pass


class NotFound(Refused):
    """Machines that do not answer may have it."""


class NoneFound(NotFound):
    """Not one of the orders that a resume means."""


def has_enough_clocks(view: ZoneView) -> bool:
    """To tell the operator's clock wrong. Over a mesh, the first round has only the entry box's."""
    return view.has_stores or len(view.timed) >= min(len(view.zone.hosts), _OUTVOTING)


class Draft:
    def __init__(self, fields: Mapping[str, Any], view: ZoneView, clock: ZoneClock, may: Callable[..., bool]) -> None:
        """`fields` are those of an `order` event. `may` says whether the key allows some verbs."""
        self._fields, self._view, self._clock, self._may, self._zone = fields, view, clock, may, view.zone
        self._known, self._sweep = orders_in(view.held), sweep_of(view.zone.number, view.held)

    def ends(self) -> list[Order]:
        """Of a resume."""
        named, spreading_ticks = self._named(), _SPREADING_TICKS * ("via" in self._fields)
        if barred := next((order for order in named if not self._may(RESUME, verb_of(order.kind))), None):
            raise Refused(f"to end that order, a key must also allow `{verb_of(barred.kind)}`")

        def end(order: Order) -> Order:
            if order.kind == OrderKind.LIMIT:
                return end_of(order, self._sweep, self._clock)
            return order.end(self._given_s(), spreading_ticks)

        return [order if order.ended else end(order) for order in named]

    def order(self, begins_s: float | None, period: Period | None) -> Order:
        """A new one, or else the one that it repeats. A scenario's has `begins_s`, and a limit may have a `period`."""
        new = self._limit(begins_s, period) if self._fields["order"] == "limit" else self._other(begins_s)
        if why := why_out_of_range(new):
            raise Refused(why)
        if not (earlier := self._namesake(new)):
            self._require_room(new)
            return new
        if not self._clock.stands(earlier):
            raise Refused(ENDED)
        is_fixed = period is not None and not isinstance(period, Delay)
        is_as_long = begins_s is not None or abs(earlier.length_ticks - new.length_ticks) <= TICKS_PER_S
        is_alike = is_repeat(new, earlier, self._clock, is_fixed) if new.kind == OrderKind.LIMIT else is_as_long
        if earlier[:4] != new[:4] or not is_alike:
            raise Refused(TAKEN)
        return earlier

    def tidying(self) -> list[Fact]:
        """What lets holders forget old orders. Only a view that has every order may sign that."""
        clock, known, facts = self._clock, self._known, []
        if self._fields["order"] == "limit" and self._may(RESUME):
            facts = [end.fact() for end in ends_of_replaced(known, self._sweep, clock)]
        old = [order for order in known if order.given_s < int(clock.now_s) - KEPT_S]
        kept = frozenset(id_ for order in old if order.stands(clock.now_for(order) - KEPT_S) for id_ in order.ids)
        sweep = Sweep(self._zone.number, int(clock.now_s) - KEPT_S, kept)
        sweeps = len(kept) <= MOST_STANDING and self._may(ALL) and any(map(sweep.voids, old))
        sweeps &= not self._view.left_out("ahead")  # a machine whose clock is behind may have left out an old one
        return [*facts, sweep.fact()] if sweeps else facts

    def _given_s(self) -> int:
        given_s = max(int(self._clock.now_s), self._sweep.before_s)
        if not self._view.timed or "for_s" in self._fields:
            return given_s
        # Its date only ranks it, and the operator's clock may be behind a sweep's.
        theirs_s = statistics.median_low(reply["clock_s"] for reply in self._view.timed) - CLOCK_ERROR_S
        return max(given_s, int(min(theirs_s, _LAST_DATE_S)))

    def _other(self, begins_s: float | None) -> Order:
        fields, kind, now_s = self._fields, OrderKind[self._fields["order"].upper()], self._clock.now_s
        terms = packed(*fields.get("band_pu", [fields.get("soc", 0)]))
        terms = self._zone.ids[fields["member"]] if kind == OrderKind.OPT_OUT else terms
        begins_s = now_s if begins_s is None else begins_s
        length_s = max(fields["for_s"] + begins_s - int(now_s), 1) if "for_s" in fields else 0
        length_ticks = round(length_s * TICKS_PER_S)
        return Order(self._zone.number, order_id(fields["id"]), kind, terms, self._given_s(), length_ticks)

    def _limit(self, begins_s: float | None, period: Period | None) -> Order:
        clock = self._clock
        if begins_s is not None:  # a scenario's has its own date, so that a repeat displaces no later one
            return new_limit(self._fields, self._zone.number, begins_s)
        clocks_s = [reply["clock_s"] for reply in self._view.timed]
        if (ahead_s := clock.now_s - clock.machines_s) > MOST_AHEAD_S:
            raise Refused(_WRONG_CLOCK.format(ahead_s, "ahead of"))
        if (behind_s := statistics.median_low(clocks_s) - clock.now_s) > MOST_AHEAD_S and has_enough_clocks(self._view):
            if period or self._fields.keys() & {"for_s", "in_s"}:
                raise Refused(_WRONG_CLOCK.format(behind_s, "behind"))
            clock = clock._replace(now_s=clock.now_s + behind_s)  # its date only ranks it
        if period and (period.until_s or float("inf")) <= clock.now_s:
            raise Refused("its time was over before the zone answered")
        return next_limit(self._fields, self._sweep, self._known, clock, period)

    def _namesake(self, new: Order) -> Order | None:
        """The one with its terms if there is any, and of limits the latest. A replaced limit has freed its id."""
        namesakes = [order for order in self._clock.current(self._known) if order.id == new.id]
        key = new.fact().key
        if new.kind == OrderKind.LIMIT and (limits := [order for order in namesakes if order[:4] == new[:4]]):
            return max(limits, key=precedence)
        if not namesakes and (held := self._view.held.get(key)) and order_in(held) in set(self._known) - {new}:
            raise Refused(TAKEN)
        return max(namesakes, key=lambda order: order.fact().key == key, default=None)

    def _require_room(self, new: Order) -> None:
        """A limit makes room by those that it replaces."""
        replaced = superseded([new, *(order for order in self._known if order.kind == new.kind == OrderKind.LIMIT)])
        standing = len({order.id for order in self._standing() if order not in replaced}) + self._view.left_out("ahead")
        if standing >= (most := MOST_STANDING - _ROOM_FOR_PAUSES * (new.kind != OrderKind.PAUSE)):
            rest = f", and room for {_ROOM_FOR_PAUSES} pauses" * (most < MOST_STANDING)
            raise Refused(f"the zone has {standing} orders in force, which is the limit{rest}")

    def _standing(self) -> list[Order]:
        return [*filter(self._clock.stands, self._clock.current(self._known))]

    def _named(self) -> list[Order]:
        known, standing = self._known, self._standing()[:MOST_RESUMED]
        listed = ", ".join("{order} {id}".format(**order.described()) for order in standing) or "nothing"
        ids = {name: order_id(name) for name in self._fields["ends"]}
        if unknown := [name for name, id_ in ids.items() if all(id_ not in order.ids for order in known)]:
            why = f"no controller that answers has an order {unknown[0]!r}. In force: {listed}"
            raise NoneFound(why) if len(unknown) == len(ids) else NotFound(why)
        if not (named := [order for id_ in ids.values() for order in known if id_ in order.ids] or self._pauses()):
            raise NoneFound(f"it finds no pause. In force: {listed}")
        return named

    def _pauses(self) -> list[Order]:
        """Those that stand on any machine. With none, those that were ended last: it may be a repeat of that."""
        standing = {fact.key for fact in self._view.signed if (order := order_in(fact)) and self._clock.stands(order)}
        obeyed = {int(id_, 16) for state in self._view.states for id_ in state["in_force"]}
        pauses = [order for order in self._known if order.kind == OrderKind.PAUSE]
        last_end_s = max((order.given_s for order in pauses if order.ended), default=None)
        in_force = [order for order in pauses if order.fact().key in standing or order.id in obeyed]
        return in_force or [order for order in pauses if order.ended and order.given_s == last_end_s]

"""What one round of replies shows of a zone's orders. Every list, count and exit code about orders comes from this.

A machine counts toward a whole view only if all that it said was used. journal/decisions/one-view-of-a-zone.md
"""

import statistics
from collections.abc import Collection, Iterable, Sequence
from enum import StrEnum
from functools import cached_property, lru_cache

from fairvolt.control.facts.fact import Fact, Key
from fairvolt.control.orders.order import Order
from fairvolt.host.order_desk import fact_from_text
from fairvolt.keys.signer import is_authorized
from fairvolt.operator.counting import AS_RELAY, MACHINE, cells_concerned, counted_disks
from fairvolt.operator.log import Json
from fairvolt.store.quorums import may_hide_copies, most_silent
from fairvolt.wire.zones import Zone

_UNVERIFIABLE = (
    "it holds an order that no key in this folder has signed. "
    "If operator-key was ever replaced, copy operator-keys.pub from the folder that did it"
)


class Standing(StrEnum):
    HEARD = "heard"
    STORE_ONLY = "store only"  # a host with no measurements, which knows neither its controllers nor the time
    REFUSING = "refusing"
    UNVERIFIABLE = "unverifiable"
    SILENT = "silent"  # also a box whose controller is not running, since that holds its orders


class ZoneView:
    def __init__(self, zone: Zone, replies: Sequence[Json], operator_keys: Sequence[bytes] | None = None) -> None:
        """Each reply may name its `MACHINE`. Without `operator_keys`, signatures are taken on trust."""
        self.zone, self.replies = zone, replies
        self._facts = _facts_among({text for reply in replies for text in reply.get("signed", ())}, operator_keys)
        self._standings = [*map(self._standing, replies)]
        self.signed = sorted(self._facts.values())  # also those that another machine's have replaced
        self.held: dict[Key, Fact] = {fact.key: fact for fact in self.signed}
        self.states = [state for reply in replies for state in reply.get("devices", ())]
        self.running = [reply for reply in replies if any(each["running"] for each in reply.get("devices", ()))]
        # The clocks of those that run the zone are the ones that time its orders.
        self.timed = self.running or [reply for reply in replies if "clock_s" in reply and "stores" in reply]

    @property
    def standings(self) -> dict[int, Standing]:
        """By machine. One of the zone's that was not asked is silent."""
        asked = (reply.get(MACHINE, place) for place, reply in enumerate(self.replies))
        return dict.fromkeys(self.zone.hosts, Standing.SILENT) | dict(zip(asked, self._standings, strict=True))

    @property
    def clock_s(self) -> float | None:
        return statistics.median_high(reply["clock_s"] for reply in self.timed) if self.timed else None

    @property
    def last_clock_s(self) -> float:
        """It is at least so late, by hosts that have no time just now."""
        return max((reply.get("last_clock_s", 0.0) for reply in self.replies), default=0.0)

    @property
    def has_stores(self) -> bool:
        return any("stores" in reply for reply in self.replies)

    def left_out(self, sort: str) -> int:
        """The most orders that any machine has not told, since they are `spent` or `ahead`, and out of focus."""
        return max((reply.get(sort, 0) for reply in self.replies), default=0)

    @cached_property
    def may_hide_orders(self) -> bool:
        """Whether the machines that have not told their orders could alone have acknowledged one."""
        told = self._replies_of(Standing.HEARD, Standing.STORE_ONLY)
        cells, lacks_a_cell = cells_concerned(self.replies, self.zone.hosts)
        if cells:
            stores = {store["host"] for reply in told for store in reply.get("stores", ()) if store["counts"]}
            return lacks_a_cell or any(len({*cell} - stores) > most_silent(len(cell)) for cell in cells)
        states = [state for reply in told for state in reply.get("devices", ()) if state["running"]]
        if not (states or self.zone.hosts):  # any machine may have been switched into it
            if any(AS_RELAY in reply for reply in self.replies):  # or one dead box would make all unbuilt zones unsure
                return may_hide_copies(len(self.replies) - len(told))
            return len(told) < len(self.replies)
        silent = len({*self.zone.hosts} - {state["host"] for state in states})
        return may_hide_copies(silent) or counted_disks(states, self.zone.hosts)["status"] == "retry"

    @property
    def is_whole(self) -> bool:
        """It has every acknowledged order, and the time by which to tell those in force. Only then can it say none."""
        return not self.may_hide_orders and bool(self.timed or not (self.held or self.has_stores))

    @property
    def why_partial(self) -> str:
        if self.is_whole:
            return ""
        if Standing.UNVERIFIABLE in self._standings:
            return _UNVERIFIABLE
        reasons = (
            reply["reason"] for reply in (*self._replies_of(Standing.REFUSING), *self.replies) if "reason" in reply
        )
        is_sample = not {*self.zone.hosts} <= {reply.get(MACHINE) for reply in self.replies}
        return next(reasons, "only some of its machines were asked" if is_sample else "its controllers are not running")

    @property
    def refusal(self) -> str:
        """Of a machine that will refuse again."""
        return next((reply["reason"] for reply in self.replies if reply["status"] == "refused"), "")

    @property
    def objection(self) -> str:
        """Any machine's reason to refuse."""
        return self.refusal or next((reply["reason"] for reply in self._replies_of(Standing.REFUSING)), "")

    @property
    def heard_share(self) -> float:
        """Of its machines, those that told their orders. It is 0 unless one also told the time."""
        heard = self._replies_of(Standing.HEARD, Standing.STORE_ONLY)
        told = sum("signed" in reply for reply in filter(self._is_own, heard))
        return told / max(sum(map(self._is_own, self.replies)), len(self.zone.hosts), 1) if self.timed else 0

    def _is_own(self, reply: Json) -> bool:
        """A zone with no box yet has only its guests."""
        return AS_RELAY not in reply or bool(reply.get("devices") and not self.zone.hosts)

    def _replies_of(self, *standings: Standing) -> list[Json]:
        return [reply for reply, own in zip(self.replies, self._standings, strict=True) if own in standings]

    def _standing(self, reply: Json) -> Standing:
        if reply["status"] == "refused" or reply.get("objects"):
            return Standing.REFUSING
        if not all(text in self._facts for text in reply.get("signed", ())):
            return Standing.UNVERIFIABLE
        if "stores" in reply and "signed" in reply:
            return Standing.HEARD if "devices" in reply else Standing.STORE_ONLY
        states = reply.get("devices")
        return Standing.HEARD if states == [] or any(each["running"] for each in states or ()) else Standing.SILENT


@lru_cache(maxsize=2**15)
def listed_ids(order: Order) -> frozenset[str]:
    """Under which a device's state may list it."""
    return frozenset([f"{order.id:08x}", f"{order.id_on_0_4:08x}"])


def _facts_among(texts: Collection[str], operator_keys: Iterable[bytes] | None) -> dict[str, Fact]:
    """By their texts. A stolen machine must not put words into anybody's mouth."""
    facts, keys = {}, b"".join(operator_keys or ())
    for text in texts:
        try:
            fact = fact_from_text(text)
        except (TypeError, ValueError):
            continue
        if operator_keys is None or is_authorized(fact, keys):
            facts[text] = fact
    return facts

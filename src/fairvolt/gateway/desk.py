"""Gives a gateway's orders. Their ids follow from what the fleet holds, so two gateways give one and the same order."""

import time
import zlib
from collections.abc import Callable, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from enum import StrEnum
from pathlib import Path
from typing import Any

from fairvolt.errors import InputError
from fairvolt.keys.signer import Signer
from fairvolt.logs import log
from fairvolt.operator.client import Client
from fairvolt.operator.giving import Giving
from fairvolt.operator.log import Json
from fairvolt.operator.order_list import IN_FORCE, list_orders
from fairvolt.operator.ordering import give_by_hand
from fairvolt.operator.signing import signer_for
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.zones import Zone, read_zones

_ZONES_AT_ONCE = 32
_LOOK_S = 0.02


class Outcome(StrEnum):
    ACKNOWLEDGED = "acknowledged"
    UNCONFIRMED = "unconfirmed"  # it may be in force all the same
    REFUSED = "refused"
    FORBIDDEN = "forbidden"  # to this key


Plan = Callable[[list[Json]], Json | None]
"""From the orders that a zone holds to the fields of the one to give, or None if there is nothing to do."""


class _Timely(Giving):
    """A limit may have a `span_s` on the wall clock. That becomes its times only when the fleet first answers."""

    def __init__(self, fields: Json, zone: Zone, signer: Signer) -> None:
        self._span_s = fields.pop("span_s", None)
        super().__init__(fields, zone, signer)

    def take(self, replies: Sequence[Json], wall_clock_s: float | None = None) -> None:
        if self._span_s and not self.is_drafted:
            start_s = max(self._span_s[0], now_s := time.time())
            self.fields = {**self.fields, "in_s": start_s - now_s, "for_s": max(self._span_s[1] - start_s, 1)}
        super().take(replies, wall_clock_s)


class Desk:
    def __init__(self, folder: ClusterFolder, key: Path) -> None:
        self._folder, self._key = folder, key
        self._signer, token = signer_for(folder, key)
        self._client, self._pool = Client(folder, token), ThreadPoolExecutor(_ZONES_AT_ONCE, "orders")
        self._unsettled: dict[str, Future[Json]] = {}  # by zone

    def allows(self, verb: str, zone: Zone) -> bool:
        return self._signer.scope.may(verb) and self._signer.scope.reaches(zone.number)

    def held(self, zone: str) -> list[Json] | None:
        """As `fairvolt orders` lists them. None if silent machines may have more."""
        orders, unsure = list_orders(self._client, {zone: self._zone(zone)}, deadline_s=0)
        return None if unsure else orders

    def carry_out(self, plans: Sequence[tuple[str, Plan]], timeout_s: float) -> list[Outcome]:
        """Zones go side by side, and the plans of one zone in turn."""
        deadline_s, outcomes = time.monotonic() + timeout_s, dict[int, Outcome]()

        def in_turn(zone: str) -> None:
            for at in (at for at, (name, _) in enumerate(plans) if name == zone):
                outcomes[at] = self._attempt(zone, plans[at][1], deadline_s)

        pool = ThreadPoolExecutor(_ZONES_AT_ONCE, "plans")
        turns = [pool.submit(in_turn, zone) for zone in dict(plans)]
        pool.shutdown(wait=False)
        while not all(turn.done() for turn in turns) and time.monotonic() < deadline_s:
            time.sleep(_LOOK_S)
        return [outcomes.get(at, Outcome.UNCONFIRMED) for at in range(len(plans))]

    def _attempt(self, zone: str, plan: Plan, deadline_s: float) -> Outcome:
        try:
            outcome, detail = self._settle(zone, plan, deadline_s)
        except (InputError, OSError) as error:
            outcome, detail = Outcome.UNCONFIRMED, {"problem": str(error)}
        if detail:
            level = "info" if outcome == Outcome.ACKNOWLEDGED else "warning"
            log("order", level=level, zone=zone, outcome=outcome, **detail)
        return outcome

    def _settle(self, name: str, plan: Plan, deadline_s: float) -> tuple[Outcome, Json]:
        # An earlier order that is still on its way could land after this one, and undo it.
        while (earlier := self._unsettled.get(name)) and not earlier.done() and time.monotonic() < deadline_s:
            time.sleep(_LOOK_S)
        orders, unsure = list_orders(self._client, {name: (zone := self._zone(name))}, deadline_s=0)
        fields = plan(orders)
        if time.monotonic() >= deadline_s or (unsure and not fields):
            return Outcome.UNCONFIRMED, {"problem": unsure.get(name, "the zone has not answered in time")}
        if not fields:
            return Outcome.ACKNOWLEDGED, {}
        if not self.allows(fields["order"], zone):
            return Outcome.FORBIDDEN, fields | {"problem": f"{self._key} does not allow that"}
        giving = _Timely(fields | {"zone": name}, zone, self._signer)
        given = self._unsettled[name] = self._pool.submit(
            give_by_hand, self._client, giving, deadline_s - time.monotonic()
        )
        # It goes on until all of the zone has the order, which the control room need not wait for.
        while giving.answer["status"] == "retry" and not given.done():
            time.sleep(_LOOK_S)
        answer = giving.answer if giving.answer["status"] != "retry" else given.result()
        if answer["status"] == "retry":
            return Outcome.UNCONFIRMED, fields | {"problem": answer["reason"]}
        self._unsettled.pop(name, None)
        if answer["status"] == "refused":
            return Outcome.REFUSED, fields | {"problem": answer["reason"]}
        is_hidden = unsure and fields["order"] == "resume"  # another of its pauses may be on a silent machine
        named = {key: answer[key] for key in ["cannot_limit"] if answer.get(key)}
        return Outcome.UNCONFIRMED if is_hidden else Outcome.ACKNOWLEDGED, fields | named

    def _zone(self, name: str) -> Zone:
        if name not in (zones := read_zones(self._folder.path)):
            raise InputError(f"the fleet's tables no longer have a zone {name!r}")
        return zones[name]


def standing_among(orders: Sequence[Json], kind: str, source: str) -> list[Json]:
    """Those that gateways have given for that source. A crew's pause is never theirs to end."""
    return [order for order in named_for(orders, kind, source) if order["state"] == IN_FORCE]


def named_for(orders: Sequence[Json], kind: str, source: str) -> list[Json]:
    return [order for order in orders if order["order"] == kind and order.get("name", "").startswith(f"{source}-")]


def name_for(source: str, *grounds: Any) -> str:
    return f"{source}-{zlib.crc32(repr(grounds).encode()):08x}"

"""Gives a gateway's orders. Their ids follow from what the fleet holds, so two gateways give one and the same order."""

import threading
import time
import zlib
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from contextlib import suppress
from enum import StrEnum
from pathlib import Path
from typing import Any

from fairvolt.errors import CutShort, InputError
from fairvolt.host.order_desk import ENDED
from fairvolt.keys.signer import Signer
from fairvolt.logs import log
from fairvolt.operator.client import PAUSE_S, Client
from fairvolt.operator.giving import Giving
from fairvolt.operator.log import Json
from fairvolt.operator.order_commands import add_installed, zone_names
from fairvolt.operator.order_list import IN_FORCE, OrderList, list_orders
from fairvolt.operator.ordering import give_all_by_hand
from fairvolt.operator.signing import signer_for
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.zones import Zone, read_zones

_GIVEN_AT_ONCE = 64
_NAMED = ("cannot_limit",)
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

    def __init__(self, fields: Json, zone: Zone, signer: Signer, deadline_s: float) -> None:
        self._span_s, self._deadline_s = fields.pop("span_s", None), deadline_s
        super().__init__(fields, zone, signer)

    def take(self, replies: Sequence[Json], wall_clock_s: float | None = None) -> None:
        # By then the control room has been told of a failure. With a later date, this would undo its next control.
        if not self.is_drafted and time.monotonic() >= self._deadline_s:
            return
        if self._span_s and not self.is_drafted:
            start_s = max(self._span_s[0], now_s := time.time())
            self.fields = {**self.fields, "in_s": start_s - now_s, "for_s": max(self._span_s[1] - start_s, 1)}
        super().take(replies, wall_clock_s)


class Desk:
    def __init__(self, folder: ClusterFolder, key: Path) -> None:
        self._folder, self._key = folder, key
        self._written_ns, self._pool = (0, 0), ThreadPoolExecutor(_GIVEN_AT_ONCE, "orders")
        self._follow_files()
        self._installed: dict[str, Zone] = {}  # the zones of devices that are in no table
        self._last: dict[str, tuple[Giving, Future[list[Json]]]] = {}  # by zone

    @property
    def client(self) -> Client:
        self._follow_files()
        return self._client

    def allows(self, verb: str, zone: Zone) -> bool:
        return self._signer.scope.may(verb.replace("_", "-")) and self._signer.scope.reaches(zone.number)

    def zone_of(self, device: str) -> str | None:
        """None if it is in no table, and no machine has said so."""
        zones = read_zones(self._folder.path) | self._installed
        if not any(device in zone.ids for zone in zones.values()):
            with suppress(InputError, CutShort):
                add_installed(zones, device, self.client, 0)
                self._installed |= {name: zone for name, zone in zones.items() if device in zone.ids}
        return next((name for name, zone in zones.items() if device in zone.ids), None)

    def held(self, zone: str) -> list[Json] | None:
        """As `fairvolt orders` lists them. None if too few answer."""
        self._follow_files()
        listed = self._listed(self._zones([zone]))
        return None if listed.unsure else listed.orders

    def carry_out(self, plans: Sequence[tuple[str, Plan]], timeout_s: float) -> list[Outcome]:
        """Zones go together, and the plans of one zone in turn. It returns in time, even if a machine hangs."""
        deadline_s, outcomes = time.monotonic() + timeout_s, dict[int, Outcome]()
        turns, counts = defaultdict[int, dict[str, int]](dict), Counter[str]()
        for at, (zone, _) in enumerate(plans):
            turns[counts[zone]][zone] = at
            counts[zone] += 1

        def work() -> None:
            try:
                self._follow_files()
                for turn in turns.values():
                    for zone, outcome, detail in self._settle(
                        {zone: plans[at][1] for zone, at in turn.items()}, deadline_s
                    ):
                        outcomes[turn[zone]] = outcome
                        if detail:
                            level = "info" if outcome == Outcome.ACKNOWLEDGED else "warning"
                            log("order", level=level, zone=zone, outcome=outcome, **detail)
            except (InputError, OSError) as error:
                log("order", level="warning", outcome=Outcome.UNCONFIRMED, problem=str(error))

        (worker := threading.Thread(target=work, name="plans", daemon=True)).start()
        worker.join(timeout_s)
        return [outcomes.get(at, Outcome.UNCONFIRMED) for at in range(len(plans))]

    def _settle(self, plans: Mapping[str, Plan], deadline_s: float) -> Iterator[tuple[str, Outcome, Json]]:
        # An earlier order that is still on its way could land after this one, and undo it.
        while any(self._is_unsettled(name) for name in plans) and time.monotonic() < deadline_s:
            time.sleep(_LOOK_S)
        while plans:
            zones = self._zones(plans)
            planned, listed = self._planned(plans, zones, is_urgent=True)
            # A new order shows in its own answer whether it holds. That all have ended takes the whole zone's word.
            is_blind = not all(listed.heard_share.values())
            is_ending = any(not fields or "ends" in fields for fields in planned.values())
            if self._client.mesh_rounds() and (is_blind or is_ending):
                planned, listed = self._planned(plans, zones, is_urgent=False)
            # With no machine's word, a plan would come to the id of an order that the zone has had before.
            unheard = {name for name in plans if not listed.heard_share[name]}
            for name in unheard & listed.refused.keys():
                yield name, Outcome.REFUSED, {"problem": listed.refused[name]}
            waiting = unheard - listed.refused.keys()
            ready = {name: planned[name] for name in plans if name not in unheard}
            yield from self._decided(ready, zones, listed.unsure, deadline_s)
            if time.monotonic() + PAUSE_S >= deadline_s:
                yield from ((name, Outcome.UNCONFIRMED, {"problem": listed.unsure.get(name)}) for name in waiting)
                return
            if plans := {name: plans[name] for name in waiting}:
                time.sleep(PAUSE_S)

    def _decided(
        self,
        planned: Mapping[str, Json | None],
        zones: Mapping[str, Zone],
        unsure: Mapping[str, str],
        deadline_s: float,
    ) -> Iterator[tuple[str, Outcome, Json]]:
        givings = dict[str, Giving]()
        for name, fields in planned.items():
            if time.monotonic() >= deadline_s or (name in unsure and not fields):
                yield name, Outcome.UNCONFIRMED, {"problem": unsure.get(name, "the zone has not answered in time")}
            elif not fields:
                yield name, Outcome.ACKNOWLEDGED, {}
            elif not self.allows(fields["order"], zones[name]):
                yield name, Outcome.FORBIDDEN, fields | {"problem": f"{self._key} does not allow that"}
            else:
                givings[name] = _Timely(fields | {"zone": name}, zones[name], self._signer, deadline_s)
        for name, giving in self._give(givings, deadline_s):
            answer, detail = giving.answer, {key: value for key, value in giving.fields.items() if key != "zone"}
            if answer["status"] != "acknowledged":
                is_outdated = name in unsure and answer["reason"] == ENDED  # a repeat may find a better id
                outcome = Outcome.REFUSED if answer["status"] == "refused" and not is_outdated else Outcome.UNCONFIRMED
                yield name, outcome, detail | {"problem": answer["reason"]}
            elif name in unsure and "ends" in detail:  # another of its pauses may be on a silent machine
                yield name, Outcome.UNCONFIRMED, detail | {"problem": unsure[name]}
            else:
                yield name, Outcome.ACKNOWLEDGED, detail | {key: answer[key] for key in _NAMED if answer.get(key)}

    def _planned(
        self, plans: Mapping[str, Plan], zones: Mapping[str, Zone], is_urgent: bool
    ) -> tuple[dict[str, Json | None], OrderList]:
        listed = self._listed(zones, is_urgent)
        held = {name: [each for each in listed.orders if each["zone"] == name] for name in plans}
        return {name: plan(held[name]) for name, plan in plans.items()}, listed

    def _listed(self, zones: Mapping[str, Zone], is_urgent: bool = False) -> OrderList:
        """A large zone always has dead boxes, so it is sure enough of what most of them hold.

        An order `may_be_undone` already, by an end or a later limit that only a silent machine has.
        """
        listed = list_orders(self._client, zones, 0, is_urgent)
        sure = {name for name, share in listed.heard_share.items() if share > 0.5 and self._client.has_agents}
        return listed._replace(
            orders=[order | {"may_be_undone": listed.heard_share[order["zone"]] < 1} for order in listed.orders],
            unsure={name: why for name, why in listed.unsure.items() if name not in sure},
        )

    def _give(self, givings: dict[str, Giving], deadline_s: float) -> Iterator[tuple[str, Giving]]:
        """Each as soon as it is decided. They go on until all of a zone has them, which nobody need wait for."""
        if not givings:
            return
        answers = give_all_by_hand(self._client, [*givings.values()], deadline_s - time.monotonic())
        given = self._pool.submit(list, answers)
        self._last |= {name: (giving, given) for name, giving in givings.items()}
        while givings:
            time.sleep(_LOOK_S)
            for name in [name for name, each in givings.items() if given.done() or each.answer["status"] != "retry"]:
                yield name, givings.pop(name)
        if given.done():
            given.result()

    def _follow_files(self) -> None:
        """A handover brings other hosts, and a rotation another key."""
        if (written_ns := (self._folder.placement_written_ns(), self._key.stat().st_mtime_ns)) != self._written_ns:
            signer, token = signer_for(self._folder, self._key)
            client = Client(self._folder, token, is_hurried=True)  # a master waits only seconds
            self._signer, self._client, self._written_ns = signer, client, written_ns

    def _is_unsettled(self, zone: str) -> bool:
        last = self._last.get(zone)
        return bool(last and last[0].answer["status"] == "retry" and not last[1].done())

    def _zones(self, names: Iterable[str]) -> dict[str, Zone]:
        """A handover may have given them other hosts."""
        zones = read_zones(self._folder.path)
        for name in zones.keys() & self._installed.keys():
            zones[name].ids.update(self._installed[name].ids | zones[name].ids)
        return {name: zones[name] for name in zone_names([*names], zones)}


def standing_among(orders: Sequence[Json], kind: str, source: str) -> list[Json]:
    """Those that gateways have given for that source. A crew's pause is never theirs to end."""
    return [order for order in named_for(orders, kind, source) if order["state"] == IN_FORCE]


def named_for(orders: Sequence[Json], kind: str, source: str) -> list[Json]:
    return [order for order in orders if order["order"] == kind and order.get("name", "").startswith(f"{source}-")]


def name_for(source: str, *grounds: Any) -> str:
    return f"{source}-{zlib.crc32(repr(grounds).encode()):08x}"

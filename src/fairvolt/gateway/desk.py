"""Gives a gateway's orders. Their ids follow from what the fleet holds, so two gateways give one and the same order."""

import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from concurrent.futures import Future, ThreadPoolExecutor
from enum import StrEnum
from functools import partial
from pathlib import Path

from fairvolt.control.orders.order import order_in
from fairvolt.errors import InputError
from fairvolt.gateway.gathering import Gathering
from fairvolt.gateway.listing import Listing, listing_of
from fairvolt.gateway.ownership import Owner, Source
from fairvolt.host.order_desk import ENDED
from fairvolt.keys.signer import Signer
from fairvolt.logs import log
from fairvolt.operator.client import PAUSE_S, Client
from fairvolt.operator.giving import SUPERSEDED, Giving
from fairvolt.operator.log import Json
from fairvolt.operator.order_commands import leaves_some_out
from fairvolt.operator.order_list import view_zones
from fairvolt.operator.ordering import give_all_by_hand
from fairvolt.operator.signing import signer_for
from fairvolt.operator.zone_clock import clock_of
from fairvolt.operator.zone_view import ZoneView
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.zones import Zone

_MOST_THREADS = 1024  # each ends with its deadline, and none must wait for another
_NAMED = ("cannot_limit", "unreached", "not_stored", "held_lower")
_LOOK_S, _CHECK_S, _MESH_CHECK_S = 0.02, 10.0, 60.0
_TIMEOUT_S, _MESH_TIMEOUT_S = 10.0, 120.0  # through one box, a zone of 300 takes up to 74 s to confirm


class Outcome(StrEnum):
    ACKNOWLEDGED = "acknowledged"
    NOT_EVERYWHERE = "acknowledged, but not followed"  # by some device, for as long as it says
    UNCONFIRMED = "unconfirmed"  # it may be in force all the same
    OVERTAKEN = "overtaken"  # the zone has changed since it was planned, so it was not given
    REFUSED = "refused"
    FORBIDDEN = "forbidden"  # to this key


class Blocked(Exception):
    """A plan cannot reach what was asked for."""


HAS_MORE = "has_more"  # among a plan's fields: once that order is acknowledged, it is to be asked again

Plan = Callable[[Owner, Listing], Json | None]
"""From the orders that a zone holds to the fields of the one to give, or None if there is nothing to do."""

_Result = tuple[str, Outcome, Json]  # of a zone, with what to log
_Gift = tuple[Json, Listing | None]  # an order's fields, and its basis


class _Timely(Giving):
    """It is signed only while its plan still holds."""

    def __init__(
        self, fields: Json, zone: Zone, signer: Signer, deadline_s: float, has_news: Callable[[Sequence[Json]], bool]
    ) -> None:
        self._deadline_s, self._has_news, self.is_overtaken = deadline_s, has_news, False
        self.is_followed = False  # a PV system has said so of this limit
        super().__init__(fields, zone, signer, period=fields.pop("period", None))

    def take(self, replies: Sequence[Json], wall_clock_s: float | None = None) -> None:
        if not self.is_drafted:
            # By then the control room has been told of a failure. With a later date, this would undo its next control.
            if time.monotonic() >= self._deadline_s:
                return
            if self._has_news(replies):
                self.is_overtaken = True
                self.answer = {"status": "refused", "reason": "the zone's limits have just changed"}
                return
        self.is_followed |= self.is_drafted and any(
            state.get("cannot_limit") is False for reply in replies for state in reply.get("devices", ())
        )
        super().take(replies, wall_clock_s)


class Desk:
    def __init__(self, folder: ClusterFolder, key: Path) -> None:
        self._folder, self._key = folder, key
        self._edition: object = None  # of the files
        self._pool = ThreadPoolExecutor(_MOST_THREADS, "orders")
        self._follow_files()
        self._last: dict[tuple[Source, str], tuple[Giving, Future[list[Json]]]] = {}  # by zone too
        self._looks: dict[Hashable, Gathering[None, Listing]] = {}  # by cell
        self._gifts: dict[tuple[Hashable, Source], Gathering[_Gift, Outcome]] = {}
        self.troubles: dict[str, str] = {}  # why a zone takes no orders at present
        self._check_s, self._checking = 0.0, self._pool.submit(self._follow_files)

    @property
    def client(self) -> Client:
        self._follow_files()
        return self._client

    def owner(self, source: Source) -> Owner:
        return Owner(source, self._signer.name)

    def allows(self, verb: str, zone: Zone) -> bool:
        return self._signer.scope.may(verb.replace("_", "-")) and self._signer.scope.reaches(zone.number)

    def cell_of(self, zone: str) -> Hashable:
        """Zones of one cell go dark together."""
        return self._cells.get(zone)

    def has_devices(self, zone: str) -> bool:
        """A pilot's boxes are installed one by one."""
        return zone not in self._all_zones or bool(self._all_zones[zone].hosts)

    def look(self, zone: str) -> Listing:
        looks = self._looks.setdefault(self.cell_of(zone), Gathering(lambda names: self._listed(names).items()))
        return looks.call(zone, None)

    def check(self, zones: Sequence[str], doubtful: Iterable[str]) -> None:
        """Keeps `troubles` up to date while no orders are given. One sound zone shows whether its key is still good."""

        def work(names: set[str]) -> None:
            if any(each.refusal and each.is_blind for each in self._listed(names).values()):
                self._listed({*zones} - names)

        if time.monotonic() >= self._check_s and self._checking.done():
            self._check_s = time.monotonic() + (_MESH_CHECK_S if self.is_through_a_box else _CHECK_S)
            unasked = () if self.is_through_a_box else (*doubtful, *[*filter(self.has_devices, zones)][:1])
            self._checking = self._pool.submit(work, {*self.troubles, *filter(self.has_devices, unasked)})

    def give(self, source: Source, zone: str, fields: Json, basis: Listing | None) -> Outcome:
        """With a `basis`, only if the zone still has the limits of that listing."""
        gifts = self._gifts.setdefault((self.cell_of(zone), source), Gathering(partial(self._give_together, source)))
        return gifts.call(zone, (fields, basis))

    def carry_out(self, source: Source, plans: Sequence[tuple[str, Plan]], timeout_s: float) -> list[Outcome]:
        """A cell's zones go together, and one zone's plans in turn. It returns in time, even if a machine hangs."""
        deadline_s, outcomes = time.monotonic() + timeout_s, dict[int, Outcome]()
        turns, counts = (
            defaultdict[Hashable, defaultdict[int, dict[str, int]]](partial(defaultdict, dict)),
            Counter[str](),
        )
        for at, (zone, _) in enumerate(plans):
            turns[self.cell_of(zone)][counts[zone]][zone] = at
            counts[zone] += 1

        def work(own: Iterable[dict[str, int]]) -> None:
            for turn in own:
                settling = self._settle(source, {zone: plans[at][1] for zone, at in turn.items()}, deadline_s)
                try:
                    for zone, outcome, _ in self._noted(settling):
                        outcomes[turn[zone]] = outcome
                except Exception as error:  # nobody may be waiting for this thread any more
                    for zone in (zone for zone, at in turn.items() if at not in outcomes):
                        self._note_trouble(zone, repr(error))

        workers = [threading.Thread(target=work, args=[own.values()], daemon=True) for own in turns.values()]
        for worker in workers:
            worker.start()
        for worker in workers:
            worker.join(max(deadline_s - time.monotonic(), 0))
        return [outcomes.get(at, Outcome.UNCONFIRMED) for at in range(len(plans))]

    def _give_together(self, source: Source, gifts: Mapping[str, _Gift]) -> Iterator[tuple[str, Outcome]]:
        deadline_s = time.monotonic() + (_MESH_TIMEOUT_S if self.is_through_a_box else _TIMEOUT_S)
        planned = {name: fields for name, (fields, _) in gifts.items()}
        bases = {name: basis for name, (_, basis) in gifts.items() if basis}
        return ((name, outcome) for name, outcome, _ in self._noted(self._give(source, planned, deadline_s, bases)))

    def _settle(self, source: Source, plans: Mapping[str, Plan], deadline_s: float) -> Iterator[_Result]:
        # An earlier order that is still on its way could land after this one, and undo it.
        while any(self._is_unsettled(source, name) for name in plans) and time.monotonic() < deadline_s:
            time.sleep(_LOOK_S)
        outrun = set[str]()  # by a later limit, which is no failure if another gateway has had the same control
        stepped = set[str]()  # their first ends are acknowledged, whichever machine still lacks them

        def listed(is_urgent: bool) -> dict[str, Listing]:
            found = self._listed(plans, is_urgent)
            return found | {name: found[name]._replace(unended=frozenset()) for name in stepped & found.keys()}

        while plans:
            listings = listed(is_urgent=True)
            planned, blocked = _planned(self.owner(source), plans, listings)
            # A new order shows in its own answer whether it holds. That all have ended takes the whole zone's word.
            is_ending = {name: not fields or "ends" in fields for name, fields in planned.items()}
            if self.is_through_a_box and any(is_ending[name] or listings[name].is_blind for name in plans):
                listings = listed(is_urgent=False)
                planned, blocked = _planned(self.owner(source), plans, listings)
            ready, waiting = dict[str, Json](), dict[str, Plan]()
            for name, fields in planned.items():
                listing = listings[name]
                if listing.is_blind and listing.refusal:
                    yield name, Outcome.REFUSED, {"problem": listing.refusal}
                elif listing.is_blind or (listing.why_partial and not fields):
                    waiting[name] = plans[name]  # with no machine's word, a plan would come to an id that was used
                elif name in blocked:
                    yield name, Outcome.REFUSED, {"problem": blocked[name]}
                elif fields and name in outrun and all(fields["id"] != each.name for each in listing.orders):
                    yield name, Outcome.REFUSED, fields | {"problem": SUPERSEDED}
                elif fields:
                    ready[name] = {key: value for key, value in fields.items() if key != HAS_MORE}
                else:
                    yield name, Outcome.ACKNOWLEDGED, {}
            for name, outcome, detail in self._give(source, ready, deadline_s):
                is_outdated = outcome == Outcome.REFUSED and detail["problem"] == ENDED  # a repeat may find a better id
                may_have_more = outcome == Outcome.ACKNOWLEDGED and "ends" in detail  # pauses, on a silent machine
                if detail.get("problem") == SUPERSEDED:
                    outrun.add(name)
                    waiting[name] = plans[name]
                elif outcome == Outcome.ACKNOWLEDGED and HAS_MORE in (planned[name] or ()):
                    stepped.add(name)
                    waiting[name] = plans[name]
                elif listings[name].why_partial and (is_outdated or may_have_more):
                    waiting[name] = plans[name]
                else:
                    yield name, outcome, detail
            if time.monotonic() + PAUSE_S >= deadline_s:
                for name in waiting:
                    why = SUPERSEDED if name in outrun else "there was no time to end all of its pauses"
                    yield name, Outcome.UNCONFIRMED, {"problem": listings[name].why_partial or why}
                return
            if plans := waiting:
                time.sleep(PAUSE_S)

    def _give(
        self, source: Source, planned: Mapping[str, Json], deadline_s: float, bases: Mapping[str, Listing] = {}
    ) -> Iterator[_Result]:
        """Each as soon as it is decided. They go on until all of a zone has them, which nobody need wait for."""
        givings, signer = dict[str, _Timely](), self._signer
        for name, zone in self._zones(planned).items():
            if time.monotonic() >= deadline_s:
                yield name, Outcome.UNCONFIRMED, {"problem": "the zone has not answered in time"}
            elif self.allows(planned[name]["order"], zone):
                fields = self.owner(source).sealed(planned[name]) | {"zone": name}
                givings[name] = _Timely(
                    fields, zone, signer, deadline_s, partial(self._has_news, bases.get(name), zone)
                )
            else:
                yield name, Outcome.FORBIDDEN, planned[name] | {"problem": f"{self._key} does not allow that"}
        if not givings:
            return
        given = self._pool.submit(
            list, give_all_by_hand(self._client, [*givings.values()], deadline_s - time.monotonic())
        )
        self._last |= {(source, name): (giving, given) for name, giving in givings.items()}
        while givings:
            time.sleep(_LOOK_S)
            if is_over := given.done():
                given.result()
            for name in [name for name, each in givings.items() if is_over or each.answer["status"] != "retry"]:
                yield name, *_outcome_of(givings.pop(name))

    def _has_news(self, basis: Listing | None, zone: Zone, replies: Sequence[Json]) -> bool:
        if not basis:
            return False
        view = ZoneView(zone, replies, self._client.operator_keys)
        return view.clock_s is not None and _listing_in(view, self._client.has_agents, time.time()).has_news_for(basis)

    def _noted(self, results: Iterable[_Result]) -> Iterator[_Result]:
        for zone, outcome, detail in results:
            if detail:
                is_well = outcome in (Outcome.ACKNOWLEDGED, Outcome.OVERTAKEN)
                log("order", level="info" if is_well else "warning", zone=zone, outcome=outcome, **detail)
            if outcome in (Outcome.UNCONFIRMED, Outcome.REFUSED, Outcome.ACKNOWLEDGED):
                self._note_trouble(zone, detail.get("problem", ""))
            yield zone, outcome, detail

    def _note_trouble(self, zone: str, problem: str) -> None:
        if bool(problem) != (zone in self.troubles):
            log("cannot_order" if problem else "can_order", level="warning", zone=zone, problem=problem)
        if problem:
            self.troubles[zone] = problem
        else:
            self.troubles.pop(zone, None)

    def _listed(self, names: Iterable[str], is_urgent: bool = False) -> dict[str, Listing]:
        if not (names := [*names]):
            return {}
        try:
            listings = self._ask(names, is_urgent)
            if any(each.refusal and each.why_partial for each in listings.values()):
                self._edition = None  # a rotation writes several files, so they may have been read too early
                listings = self._ask(names, is_urgent)
        except Exception as error:  # whatever it is, the control room must see that no orders get through
            why = str(error) or repr(error)
            listings = dict.fromkeys(names, Listing((), time.time(), why_partial=why, is_blind=True))
        for name, listing in listings.items():
            if not (is_urgent and self.is_through_a_box):
                self._note_trouble(name, listing.why_partial)
        return listings

    def _ask(self, names: Iterable[str], is_urgent: bool) -> dict[str, Listing]:
        client, zones, began_s = self.client, self._zones(names), time.time()
        views = view_zones(client, zones, 0, is_urgent)
        return {name: _listing_in(view, client.has_agents, began_s) for name, view in views.items()}

    def _follow_files(self) -> None:
        if (edition := self._folder.edition_of_files(self._key)) != self._edition:
            signer, token = signer_for(self._folder, self._key)
            client = Client(self._folder, token, is_hurried=True)  # a master waits only seconds
            zones = self._folder.zones()
            self._cells = {
                name: name if client.has_agents else (*client.hosts_around(zone.hosts),) for name, zone in zones.items()
            }
            self.is_through_a_box = bool(client.mesh_rounds())
            self._signer, self._client, self._all_zones, self._edition = signer, client, zones, edition

    def _is_unsettled(self, source: Source, zone: str) -> bool:
        last = self._last.get((source, zone))
        return bool(last and last[0].answer["status"] == "retry" and not last[1].done())

    def _zones(self, names: Iterable[str]) -> dict[str, Zone]:
        zones = self._all_zones
        if gone := [name for name in names if name not in zones]:
            raise InputError(f"there is no zone {gone[0]!r} any more: restart the gateway")
        return {name: zones[name] for name in names}


def _planned(
    owner: Owner, plans: Mapping[str, Plan], listings: Mapping[str, Listing]
) -> tuple[dict[str, Json | None], dict[str, str]]:
    """Each zone's fields, and why any is blocked."""
    planned, blocked = dict[str, Json | None].fromkeys(plans), {}
    for name, plan in plans.items():
        try:
            planned[name] = plan(owner, listings[name])
        except Blocked as why:
            blocked[name] = str(why)
    return planned, blocked


def _listing_in(view: ZoneView, has_agents: bool, began_s: float) -> Listing:
    """A large zone always has dead boxes, so it is sure enough of what most of them hold."""
    error_s = 0 if has_agents else (time.time() - began_s) / 2
    now_s = time.time() - error_s
    clock = clock_of(view, now_s if has_agents else None)
    return listing_of(view.held, clock, now_s)._replace(
        error_s=error_s,
        why_partial="" if has_agents and view.heard_share > 0.5 else view.why_partial,
        is_blind=not view.heard_share,
        refusal=view.refusal,
        may_be_undone=view.heard_share < 1,
        unended=frozenset(f"{order.id:08x}" for order in map(order_in, view.signed) if order and not order.ended),
    )


def _outcome_of(giving: _Timely) -> tuple[Outcome, Json]:
    answer, detail = (
        giving.answer,
        {key: value for key, value in giving.fields.items() if key not in ("zone", "reason")},
    )
    if answer["status"] == "acknowledged":
        detail |= {key: answer[key] for key in _NAMED if answer.get(key)}
        is_idle = leaves_some_out(answer) or ("cannot_limit" in detail and not giving.is_followed)
        return Outcome.NOT_EVERYWHERE if is_idle else Outcome.ACKNOWLEDGED, detail
    if answer["status"] == "refused":
        return Outcome.OVERTAKEN if giving.is_overtaken else Outcome.REFUSED, detail | {"problem": answer["reason"]}
    return Outcome.UNCONFIRMED, detail | {"problem": answer["reason"]}

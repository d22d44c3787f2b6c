"""New tables for a running cluster. Records go by a device's id and orders by a zone's number, so those stay."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fairvolt.cluster.order_ids import with_earlier_order_ids
from fairvolt.cluster.zone_changes import with_zones_of
from fairvolt.errors import InputError
from fairvolt.grid.distance import nearest_device
from fairvolt.scenario.forks import cut_as_before
from fairvolt.scenario.join import Join, with_device
from fairvolt.scenario.limits import NEVER_S
from fairvolt.scenario.model import Event, Scenario
from fairvolt.scenario.regions import take
from fairvolt.scenario.tables import rows_by_name

_BASIS = ("kind", "kva", "kw", "kwh", "soc", "efficiency")  # a record's rating and charge are relative to these
_REQUESTS = ("enroll", "retire", "capacity")


def continued(
    new: Scenario, earlier: Scenario, joins: Sequence[Join], tick: int = -1, earlier_orders: Sequence[Sequence] = ()
) -> Scenario:
    """`new`, with every installed device as a row of its tables. `earlier` has these `joins`, and has run to `tick`."""
    known = rows_by_name(earlier.devices.name)
    name_of = dict(zip(earlier.devices.id.tolist(), earlier.devices.name.tolist(), strict=True))
    installed = {join.name for join in joins}
    if missing := sorted(known.keys() - installed - set(new.devices.name.tolist())):
        raise InputError(
            f"devices.csv lacks {len(missing):,} of this cluster's devices, such as {missing[0]!r}. Keep the row of a "
            "device that has gone, and `retire` it. For another cluster, choose another --out"
        )
    if new.regulators.control != earlier.regulators.control:
        raise InputError(f"regulators: this cluster's are {earlier.regulators.control!r}, and its frames rest on that")
    unlisted = installed - set(new.devices.name.tolist())
    members = {zone: earlier.devices.name[earlier.devices.zone == at].tolist() for at, zone in enumerate(earlier.zones)}
    new = _with_installed(cut_as_before(new, members), joins, name_of)
    if strayed := sorted(_among_another_zone(new, unlisted) - _among_another_zone(earlier, unlisted)):
        raise InputError(
            f"{strayed[0]!r} was installed beside devices that are now of another zone than its bus. "
            "Give it a row in devices.csv, and links if you list them"
        )
    ids = np.array([earlier.devices.id[known[name]] if name in known else -1 for name in new.devices.name], np.int64)
    ids[ids < 0] = int(earlier.devices.id.max()) + 1 + np.arange(np.count_nonzero(ids < 0))
    new = _by_id(with_zones_of(new, members), ids)
    earlier = _with_zones_named(earlier, new.zones)
    new = with_earlier_order_ids(_with_past_requests_as_done(new, earlier, tick), earlier, earlier_orders, tick)
    if len(rows := np.flatnonzero([name in installed for name in new.devices.name])):
        # As when it was installed, it is absent until a request enrolls it.
        absent = Event(NEVER_S, "enroll", np.unique(new.devices.bus[rows]), rows, number=len(new.events))
        new = replace(new, events=(*new.events, absent))
    _require_same_basis(new, earlier)
    _require_same_requests(new, earlier)
    return new


def as_present(scenario: Scenario) -> Scenario:
    """For commissioning, which gives an absent device no duties. Installed ones have been enrolled since."""
    return replace(scenario, events=tuple(event for event in scenario.events if not _marks_installed(event)))


def _with_zones_named(earlier: Scenario, zones: Sequence[str]) -> Scenario:
    """So that its orders are not taken for new ones."""
    names = dict(zip(earlier.zones, zones, strict=False))

    def renamed(event: Event) -> Event:
        zone = event.fields["zone"] if event.kind == "order" else None
        return replace(event, fields={**event.fields, "zone": names[zone]}) if zone in names else event

    return replace(earlier, zones=tuple(names.values()), events=tuple(map(renamed, earlier.events)))


def _marks_installed(event: Event) -> bool:
    return event.kind == "enroll" and event.at_s >= NEVER_S


def _content(event: Event) -> tuple:
    return event.at_s, event.kind, dict(event.fields)


def _with_past_requests_as_done(new: Scenario, earlier: Scenario, tick: int) -> Scenario:
    """Each start sends them again, so they must not hit a device that has come under their selector since."""
    done = {event.number: event for event in earlier.events if event.kind in _REQUESTS and event.tick <= tick}

    def as_done(event: Event) -> Event:
        if event.number not in done or _content(before := done[event.number]) != _content(event):
            return event
        rows = new.devices.id.searchsorted(earlier.devices.id[before.devices])
        return replace(event, buses=np.unique(new.devices.bus[rows]), devices=rows)

    return replace(new, events=tuple(map(as_done, new.events)))


def _with_installed(new: Scenario, joins: Sequence[Join], name_of: dict[int, str]) -> Scenario:
    """Those that the tables do not list keep their bus and links. Until they are renumbered, ids are rows."""
    rows, buses, unlisted = rows_by_name(new.devices.name), set(new.buses.name.tolist()), []
    for join in (join for join in joins if join.name not in rows):
        if join.bus not in buses:
            raise InputError(
                f"buses.csv lacks {join.bus!r}, where {join.name!r} was installed; keep that bus, or give the device a "
                "row in devices.csv"
            )
        rows[join.name] = len(rows)
        unlisted.append(replace(join, id=rows[join.name], neighbors=[rows[name_of[id_]] for id_ in join.neighbors]))
    by_row = replace(new, devices=replace(new.devices, id=np.arange(len(new.devices), dtype=np.uint32)))
    grown = with_device(by_row, *unlisted)
    return replace(grown, events=grown.events[len(grown.events) - len(new.events) :], installed_ids=())


def _among_another_zone(scenario: Scenario, names: set[str]) -> set[str]:
    """Those of them whose electrically nearest other device is not of their zone."""
    devices = scenario.devices
    is_named = np.array([name in names for name in devices.name.tolist()])
    nearest = nearest_device(scenario, ~is_named)[devices.bus]
    return set(devices.name[is_named & ((nearest < 0) | (devices.zone[nearest] != devices.zone))].tolist())


def _by_id(scenario: Scenario, ids: np.ndarray) -> Scenario:
    order = ids.argsort()
    new_row = order.argsort()
    return replace(
        scenario,
        devices=take(replace(scenario.devices, id=ids.astype(np.uint32)), order),
        links=new_row[scenario.links],
        events=tuple(replace(event, devices=np.sort(new_row[event.devices])) for event in scenario.events),
        as_loaded=None,
    )


def _require_same_basis(new: Scenario, earlier: Scenario) -> None:
    rows = new.devices.id.searchsorted(earlier.devices.id)
    for column in _BASIS:
        before, now = getattr(earlier.devices, column), getattr(new.devices, column)[rows]
        for row in np.flatnonzero(~np.isclose(before, now, 1e-6, 0)):
            raise InputError(
                f"devices.csv: the `{column}` of {earlier.devices.name[row]!r} is not what this cluster's records rest "
                "on. Put it back, and use `set-capacity`; or `retire` the device, and list its successor by a new name"
            )
    for row in np.flatnonzero(earlier.enrolled_at_start != new.enrolled_at_start[rows]):
        raise InputError(
            f"{earlier.devices.name[row]!r} must take part from the start, or not, as it did: put back its "
            "`takes_part` or its `enroll` event, and use `enroll` or `retire`"
        )


def _require_same_requests(new: Scenario, earlier: Scenario) -> None:
    """Each start sends the past ones again, under ids that are made of their places among the events."""

    def requests(scenario: Scenario) -> dict[int, tuple]:
        events = (event for event in scenario.events if event.kind in _REQUESTS and not _marks_installed(event))
        return {event.number: _content(event) for event in events if scenario.in_table[event.devices].all()}

    before = requests(earlier)
    for number, request in requests(new).items():
        if before.get(number) != request and (number in before or request in before.values()):
            raise InputError(
                f"the `{request[1]}` event at {request[0]:g} s would be taken for another request, or be sent twice. "
                "Keep the earlier events in their order, or leave it out"
            )

"""A scenario's events, in words."""

from collections.abc import Iterable, Mapping, Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from fairvolt.scenario.limits import MAX_DURATION_S, NEVER_S
from fairvolt.scenario.model import SWITCHGEAR_KINDS, Event, Scenario
from fairvolt.scenario.order_events import order_id
from fairvolt.units import BATTERY, SOLAR, TICKS_PER_S
from fairvolt.web.limit_spans import LimitChange, LimitSpan, limit_changes, limit_spans
from fairvolt.web.orders import ends_by_time, order_names, unacknowledged

_MOST_NAMED = 3
_WEATHER = {"solar": "The sun", "load": "The load", "source": "The source"}
_ONLY_ON = {"program": (BATTERY, "batteries"), "solar": (SOLAR, "PV systems")}
_HOST_FAULTS = {"kill": "killed", "freeze": "frozen", "wipe": "killed, and the disk erased,"}
_PLAIN = {
    "silence": "Radios fall silent",
    "heal": "Every partition and radio outage ends",
    "enroll": "Enrollment",
    "retire": "Retirement",
}
_ORDERS = {
    "pause": "pause zone {zone}",
    "resume": "end {ends} in zone {zone}",
    "band": "hold zone {zone} from {band_pu[0]:g} to {band_pu[1]:g} pu",
    "reserve": "keep {soc:.0%} in the batteries of zone {zone}",
    "limit": "limit the PV systems of zone {zone} to {share:.0%}",
    "opt_out": "leave {member} out",
}
_DISKS = {"old": ", and start again from old data,", "lost": ", and lose their data,"}
_SENSOR_FAULTS = {"bias": "are off by {:g} pu", "stuck": "stick at {:g} pu", "spike": "show {:g} pu once"}
_RADIO = {
    "loss": lambda share: f"loses {share:.0%}",
    "duplicate": lambda share: f"repeats {share:.0%}",
    "burst_s": lambda seconds: f"has outages of {seconds:g} s",
    "delay_ms": lambda span: f"delays by {span[0]:g} to {span[1]:g} ms",
    "churn_per_min": lambda share: f"drops {share:.0%} of links a minute",
}


def events_for_page(
    regions: Sequence[Scenario],
    events: Iterable[Sequence[Event]],
    requests: Iterable[dict[str, Any]] = (),
    until_s: float = np.inf,
    limits_from_s: float = 0,
) -> list[dict[str, Any]]:
    """Each event once, though every region has its own part of it in `events`. Those that read alike are one.

    The run has got as far as `until_s`. Later events are only planned, and are left out.
    Limits that had ended by `limits_from_s` may be missing.
    """
    events = list(events)
    parts: dict[tuple[float, str], list[tuple[Scenario, Event]]] = {}
    orders = [event for own in events for event in own if event.kind == "order"]
    names, in_doubt = order_names(orders), set(map(id, unacknowledged(orders)))
    for region, own in zip(regions, events, strict=True):
        for event in own:
            if not _marks_an_installation(region, event):
                what = _what(event, names) + " (not acknowledged)" * (id(event) in in_doubt)
                parts.setdefault((event.at_s, what), []).append((region, event))
    told: list[dict[str, Any]] = [
        {"at_s": at_s, "text": what + _where(regions, pieces)} for (at_s, what), pieces in parts.items()
    ]
    told += [
        {"at_s": end_s, "text": f"The time is up for the order to {_ordered(fields, names)}"}
        for end_s, fields in ends_by_time(orders)
    ]
    told += [
        {"at_s": change.tick / TICKS_PER_S, "text": _limit_change(change)}
        for change in limit_changes(limit_spans(orders))
        if change.tick >= limits_from_s * TICKS_PER_S
    ]
    if limits_from_s:
        told.append({"at_s": limits_from_s, "text": "Limits that ended before this are only in the report"})
    return sorted([*(row for row in told if row["at_s"] < until_s), *requests], key=lambda event: event["at_s"])


def named_or_counted(names: Sequence[str], what: str) -> str:
    return _listed(names) if 0 < len(names) <= _MOST_NAMED else f"{len(names):,} {what}"


def _marks_an_installation(region: Scenario, event: Event) -> bool:
    """It only keeps the device absent at the start. An operator's request enrolls it."""
    return event.kind == "enroll" and bool(np.isin(region.devices.id[event.devices], region.installed_ids).any())


def _what(event: Event, order_name: Mapping[int, str]) -> str:
    kind, fields = event.kind, event.fields
    if kind in _WEATHER:
        return _weather(kind, fields)
    if kind in _HOST_FAULTS:
        hosts = [str(host) for host in fields["hosts"]]
        return f"{'Hosts' if len(hosts) > 1 else 'Host'} {_listed(hosts)} {_HOST_FAULTS[kind]} {_for(fields)}"
    match kind:
        case "program" if "profile" in fields:
            return "Batteries follow their owners' schedule"
        case "program":
            work = f"{'give' if fields['to'] > 0 else 'take'} {abs(fields['to']):.0%} of their power"
            return f"Owners' schedules have batteries {work if fields['to'] else 'rest'}"
        case "partition":
            return "The radio is partitioned" + " one way" * bool(fields.get("one_way"))
        case "radio":
            changes = [_RADIO[key](value) if key in _RADIO else f"has {key} {value}" for key, value in fields.items()]
            return f"The radio {', '.join(changes)}"
        case "crash":
            return f"Controllers crash{_DISKS.get(fields['disk'], '')} {_for(fields)}"
        case "pause":
            return f"Controllers freeze {_for(fields)}"
        case "capacity":
            return f"Ratings are multiplied by {fields['scale']:g}"
        case "sensor":
            lasting = "" if fields["fault"] == "spike" else f" {_for(fields)}"
            return f"Sensors {_SENSOR_FAULTS[fields['fault']].format(fields['pu'])}{lasting}"
        case "open" | "close" if fields.get("stuck"):
            after_s = fields["reported_after_s"]
            report = (
                "" if _is_never(after_s) else ", but reports that it did" + f", {after_s:g} s later" * (after_s > 0)
            )
            return f"Switch {fields['switch']} is stuck and does not {kind}{report}"
        case "told":
            return f"An operator tells the controllers that switch {fields['switch']} is {fields['state']}"
        case "open" | "close":
            return f"Switch {fields['switch']} {kind}s{_reported(fields['reported_after_s'])}"
        case "order":
            lead = "Acknowledged: the" if fields.get("held_by") else "An"
            return f"{lead} order to {_ordered(fields, order_name)}"
        case "clock":
            return f"Clocks jump by {fields['by_s']:g} s"
    return _PLAIN.get(kind, kind.capitalize())


def _ordered(fields: Mapping[str, Any], order_name: Mapping[int, str]) -> str:
    ends = [order_name.get(order_id(name), name) for name in fields.get("ends", ())]
    what = _ORDERS[fields["order"]].format(**{**fields, "ends": _listed(ends)})
    what += f" for {fields['for_s']:,.0f} s" if "for_s" in fields else ""
    what += " whenever no other limit holds" * bool(fields.get("standing"))
    what += f", beginning in {fields['in_s']:,.0f} s" if fields.get("in_s") else ""
    return what + (f" (order {fields['id']})" if "id" in fields and "ends" not in fields else "")


def _limit_change(change: LimitChange) -> str:
    def named(span: LimitSpan) -> str:
        name = f" (order {span.fields['id']})" if "id" in span.fields else ""
        return f"the {'standing ' * span.is_standing}limit of {span.fields['share']:.0%}{name}"

    _, zone, old, new = change
    both = " takes the place of ".join(map(named, filter(None, (new, old))))
    return f"In zone {zone}, {both}" + " begins" * (not old) + " ends, and none is left" * (not new)


def _weather(kind: str, fields: Mapping[str, Any]) -> str:
    level = "{:g} pu".format if kind == "source" else "{:.0%}".format
    if fields.get("profile") is not None:
        times_s, values = np.transpose(fields["profile"])
        return f"{_WEATHER[kind]} moves between {level(values.min())} and {level(values.max())} for {times_s[-1]:,g} s"
    pace = f"in {fields['over_s']:g} s" if fields.get("over_s") else "at once"
    return f"{_WEATHER[kind]} goes to {level(fields['to'])} {pace}"


def _is_never(seconds: float) -> bool:
    """Earlier releases stored a week for that."""
    return seconds == MAX_DURATION_S or seconds >= NEVER_S


def _reported(after_s: float) -> str:
    return ", and never reports it" if _is_never(after_s) else f", and reports it {after_s:g} s later" * (after_s > 0)


def _for(fields: Mapping[str, Any]) -> str:
    return "for good" if _is_never(fields["down_s"]) else f"for {fields['down_s']:g} s"


def _where(regions: Sequence[Scenario], pieces: Sequence[tuple[Scenario, Event]]) -> str:
    first = pieces[0][1]
    if "hosts" in first.fields or first.kind in ("heal", "order", "told", *SWITCHGEAR_KINDS):
        return ""
    what = "buses" if first.kind in ("load", "source") else "devices"

    def names() -> list[str]:
        return sorted({name for region, event in pieces for name in getattr(region, what).name[getattr(event, what)]})

    if len(names()) == sum(len(getattr(region, what)) for region in regions):
        return ", everywhere"
    only, noun = _ONLY_ON.get(first.kind, (None, what))
    if only is not None:
        pieces = [
            (region, replace(e, devices=e.devices[region.devices.kind[e.devices] == only])) for region, e in pieces
        ]
    feeders = {
        feeder
        for region, event in pieces
        for feeder in region.buses.feeder[event.buses if what == "buses" else region.devices.bus[event.devices]]
    }
    who = named_or_counted(names(), noun)
    return f": {who}" + (f" on {_listed(sorted(feeders - {''}))}" if feeders - {""} else "")


def _listed(names: Sequence[str]) -> str:
    more = len(names) - _MOST_NAMED
    return ", ".join(names[:_MOST_NAMED]) + (f" and {more:,} more" if more > 0 else "")

"""A restore of every disk, and the orders and ends of orders in a record that it has undone."""

import math
from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from fairvolt.control.orders.leaps import Leap
from fairvolt.files import append_lines
from fairvolt.host.shown import SAVING_GAP_TICKS
from fairvolt.record import layout, rolling
from fairvolt.record.limits import is_limit
from fairvolt.record.read import Record
from fairvolt.record.starts import Restore, with_restore
from fairvolt.record.write import finish_record
from fairvolt.scenario.model import Event, Scenario
from fairvolt.scenario.order_events import lasts_s, order_id, with_id
from fairvolt.units import TICKS_PER_S

_UNSAVED_TICKS = SAVING_GAP_TICKS + TICKS_PER_S  # what a power cut can take from all disks


def note_restore(out: Path, index: int, restore: Restore, recorded_ticks: int) -> None:
    """It notes nothing if the disks have all of the record: other grid processes may just have run on without them."""
    if recorded_ticks > restore.held_tick + _UNSAVED_TICKS:
        with rolling.locked(out):
            finish_record(out, complete=False, **with_restore(Record(out).info, index, restore))


def note_undone_orders(
    out: Path, zones: Collection[str], held_tick: int, first_tick: int, part: Scenario | None = None
) -> None:
    """No disk has a tick after `held_tick`. Only that excuses an order: one that is lost otherwise is a breach."""
    if first_tick <= held_tick + _UNSAVED_TICKS:
        return
    scenario, at_s, lines = Record(out, part=part).scenario, first_tick / TICKS_PER_S, []
    orders = recorded_orders(scenario, zones)
    held, recorded = standing_orders(orders, held_tick + 1), standing_orders(orders, first_tick - 1)
    for key in sorted(recorded.keys() - held.keys()):
        lines.append({"order": "resume", "zone": key[0], "ends": [with_id(recorded[key])["id"]], "held_by": []})
    # A limit that is given again is the latest, so those that outranked it must follow it.
    reranked = {key[0] for key in held.keys() - recorded.keys() if is_limit(held[key].fields)}
    for key, event in held.items():
        if key not in recorded or (key[0] in reranked and is_limit(event.fields)):
            lines += _given_again(event, scenario, at_s - event.at_s)
    append_lines(out / layout.EVENTS, [{"at_s": at_s, "kind": "order", **each, "by_restore": True} for each in lines])


def note_leap(out: Path, zones: Collection[str], leap: Leap, next_tick: int, part: Scenario | None = None) -> None:
    """The timed orders go on as if those ticks had not been, as they do on the hosts."""
    scenario, at_s = Record(out, part=part).scenario, next_tick / TICKS_PER_S
    standing = standing_orders(recorded_orders(scenario, zones), leap.from_tick).values()
    lines = [
        {"at_s": at_s, "kind": "order", **fields, "by_restore": True}
        for event in standing
        if event.fields.keys() & {"for_s", "in_s"}
        for fields in _given_again(event, scenario, at_s - event.at_s - leap.ticks / TICKS_PER_S)
    ]
    if lines:
        append_lines(out / layout.EVENTS, lines)


def _given_again(event: Event, scenario: Scenario, after_s: float) -> list[dict[str, Any]]:
    """The event's fields for the time that is left of it, or nothing if no time is left."""
    in_zone = scenario.devices.zone == scenario.zones.index(event.fields["zone"])
    fields = {"held_by": scenario.devices.name[in_zone].tolist()} | with_id(event)
    if (late_s := after_s - fields.pop("in_s", 0)) < 0:
        fields["in_s"] = -late_s
    elif "for_s" in fields:
        fields["for_s"] -= late_s
    return [fields] * (fields.get("for_s", 1) >= 1)


def recorded_orders(scenario: Scenario, zones: Collection[str]) -> list[Event]:
    return [event for event in scenario.events if event.kind == "order" and event.fields["zone"] in zones]


def standing_orders(orders: Sequence[Event], tick: int) -> dict[tuple[str, int], Event]:
    """The latest line of each that no resume or later limit has ended. Limits come in the order of their start."""
    standing, spans = {}, dict[tuple[str, int], _Span]()
    for event in (event for event in orders if event.tick <= tick):
        fields = with_id(event)
        if "ends" not in fields:
            standing[key := (fields["zone"], order_id(fields["id"]))] = event
            if is_limit(fields):
                spans[key] = span = _span(event, earlier := spans.get(key))
                if not earlier or span.begins_s != earlier.begins_s:  # of two that begin at once, the later line wins
                    spans[key] = spans.pop(key)
        for name in fields.get("ends", ()):
            standing.pop(key := (fields["zone"], order_id(name)), None)
            if key in spans and (fields.get("by_restore") or event.at_s < spans[key].begins_s):
                del spans[key]
    covered_until, limits = dict[tuple[str, bool], float](), []
    for key, span in reversed(sorted(spans.items(), key=lambda each: each[1].begins_s)):
        last_line, kind = standing.pop(key, None), (key[0], span.is_standing)
        if span.until_s > covered_until.get(kind, -math.inf):
            limits += [(key, last_line)] if last_line else []
            if span.is_sure and span.begins_s <= tick / TICKS_PER_S:
                covered_until[kind] = span.until_s
    return standing | dict(reversed(limits))


class _Span(NamedTuple):
    begins_s: float
    until_s: float
    is_standing: bool
    is_sure: bool  # that it was given


def _span(event: Event, earlier: _Span | None) -> _Span:
    """Of a limit. A line that acknowledges it does not move its start."""
    fields = event.fields
    if earlier and fields.get("held_by") and not fields.get("by_restore"):
        return earlier._replace(is_sure=True)
    times = event.at_s + fields.get("in_s", 0), event.at_s + lasts_s(fields)
    return _Span(*times, bool(fields.get("standing")), bool(fields.get("held_by", True)))

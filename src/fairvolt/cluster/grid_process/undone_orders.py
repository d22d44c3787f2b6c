"""A restore of every disk, and the orders and ends of orders in a record that it has undone."""

from collections.abc import Collection, Sequence
from pathlib import Path
from typing import Any

from fairvolt.control.orders.leaps import Leap
from fairvolt.files import append_lines
from fairvolt.host.shown import SAVING_GAP_TICKS
from fairvolt.record import layout, rolling
from fairvolt.record.read import Record
from fairvolt.record.starts import Restore, with_restore
from fairvolt.record.write import finish_record
from fairvolt.scenario.model import Event, Scenario
from fairvolt.scenario.order_events import order_id, with_id
from fairvolt.units import TICKS_PER_S

_UNSAVED_TICKS = SAVING_GAP_TICKS + TICKS_PER_S  # what a power cut can take from all disks


def note_restore(out: Path, index: int, restore: Restore, recorded_ticks: int) -> None:
    """It notes nothing if the disks have all of the record: other grid processes may just have run on without them."""
    if recorded_ticks > restore.held_tick + _UNSAVED_TICKS:
        with rolling.locked(out):
            finish_record(out, complete=False, **with_restore(Record(out).info, index, restore))


def note_undone_orders(out: Path, zones: Collection[str], held_tick: int, first_tick: int) -> None:
    """No disk has a tick after `held_tick`. Only that excuses an order: one that is lost otherwise is a breach."""
    if first_tick <= held_tick + _UNSAVED_TICKS:
        return
    scenario, at_s, lines = Record(out).scenario, first_tick / TICKS_PER_S, []
    orders = recorded_orders(scenario, zones)
    held, recorded = standing_orders(orders, held_tick + 1), standing_orders(orders, first_tick - 1)
    for key in sorted(recorded.keys() - held.keys()):
        lines.append({"order": "resume", "zone": key[0], "ends": [with_id(recorded[key])["id"]], "held_by": []})
    for event in (held[key] for key in sorted(held.keys() - recorded.keys())):
        lines += _given_again(event, scenario, at_s - event.at_s)
    append_lines(out / layout.EVENTS, [{"at_s": at_s, "kind": "order", **each, "by_restore": True} for each in lines])


def note_leap(out: Path, zones: Collection[str], leap: Leap, next_tick: int) -> None:
    """The timed orders go on as if those ticks had not been, as they do on the hosts."""
    scenario, at_s = Record(out).scenario, next_tick / TICKS_PER_S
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
    standing = {}
    for event in (event for event in orders if event.tick <= tick):
        fields = with_id(event)
        if "ends" not in fields:
            standing[fields["zone"], order_id(fields["id"])] = event
        for name in fields.get("ends", ()):
            standing.pop((fields["zone"], order_id(name)), None)
    return standing

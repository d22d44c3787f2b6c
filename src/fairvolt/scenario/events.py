"""Events: from the tables of scenario.toml, or of a live run, to checked `Event`s, and back."""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import Any

import numpy as np

from fairvolt.errors import InputError
from fairvolt.scenario import keys, limits
from fairvolt.scenario.feeder_switches import with_operated_switches
from fairvolt.scenario.model import SWITCHGEAR_KINDS, Event, Scenario
from fairvolt.scenario.order_events import ORDER_KEYS, check_orders, needed_keys
from fairvolt.scenario.problems import Problems
from fairvolt.scenario.profiles import read_profile
from fairvolt.scenario.run_clock import RunClock
from fairvolt.scenario.selection import SELECTOR_KEYS, Selector
from fairvolt.scenario.switchgear import check_switchgear
from fairvolt.scenario.timestamps import DATE_ORDERS
from fairvolt.units import TICK_S

_HOST_FAULT = {"hosts": keys.list_of(keys.whole(0, limits.MAX_HOSTS)), "down_s": keys.SECONDS}
_SWITCHGEAR = {"switch": lambda value: keys.text(value).strip(), "reported_after_s": keys.SECONDS, "stuck": keys.flag}
_FIELDS: dict[str, dict[str, keys.Check]] = {
    **{kind: {"to": level, "over_s": keys.RAMP_SECONDS} for kind, level in keys.LEVELS.items()},
    "radio": keys.LINK_KEYS,
    "partition": {"one_way": keys.flag},
    "silence": {},
    "heal": {},
    "crash": {"down_s": keys.SECONDS, "disk": keys.one_of("kept", "old", "lost")},
    "pause": {"down_s": keys.SECONDS},
    "enroll": {},
    "retire": {},
    "capacity": {"scale": keys.number(0, 20, share=True)},
    "sensor": {"fault": keys.one_of("bias", "stuck", "spike"), "pu": keys.number(-10, 10), "down_s": keys.SECONDS},
    "clock": {"by_s": keys.number(-1e9, 1e9)},
    "kill": _HOST_FAULT,
    "freeze": _HOST_FAULT,
    "wipe": _HOST_FAULT,
    **dict.fromkeys(SWITCHGEAR_KINDS, _SWITCHGEAR),
    "order": ORDER_KEYS,
    "told": {"switch": keys.text, "state": keys.one_of("open", "closed")},  # the record's note of `fairvolt switch`
}
_DEFAULTS: dict[str, dict[str, Any]] = {
    **{kind: {"over_s": 0.0} for kind in keys.LEVELS},
    "partition": {"one_way": False},
    "crash": {"disk": "kept"},
    **{kind: {"reported_after_s": 0.0, "stuck": False} for kind in SWITCHGEAR_KINDS},
    "sensor": {"down_s": float(limits.NEVER_S)},
}
_OPERATOR_KINDS = ("enroll", "retire", "capacity")
_UNSELECTIVE_KINDS = (*SWITCHGEAR_KINDS, "order", "told")
_KIND = keys.one_of(*_FIELDS)


def parse_event(table: Mapping[str, Any], scenario: Scenario, number: int, is_part: bool = False) -> Event:
    """One event for a run that has begun. Its profile, if any, is a list of [t_s, value]: it may name no file."""
    problems = Problems()
    event = _parse(table, Selector(scenario.buses, scenario.devices, is_part), "event", None, RunClock(), problems)
    problems.raise_any()
    assert event is not None
    if event.kind in SWITCHGEAR_KINDS:
        raise InputError(f"event: a run that has begun cannot {event.kind} a switch; put that in the scenario")
    if event.kind == "program":
        raise InputError("event: a run that has begun cannot give batteries a schedule; put that in the scenario")
    if event.kind == "order" and "held_by" not in event.fields:
        raise InputError("event: a run that has begun takes its orders from `fairvolt pause` and the like")
    check_orders(scenario, [event], "event")
    return replace(event, number=number)


def with_events(scenario: Scenario, tables: Sequence[Mapping[str, Any]]) -> Scenario:
    """The scenario with these events in place of its own."""
    problems = Problems()
    events = parse_events(
        list(tables), Selector(scenario.buses, scenario.devices), scenario.name, (), problems, RunClock()
    )
    problems.raise_any()
    scenario = with_operated_switches(replace(scenario, events=events))
    check_switchgear(scenario, scenario.name)
    check_orders(scenario, events, scenario.name)
    return scenario


def parse_events(
    tables: Any,
    selector: Selector | None,
    where: str,
    folders: Sequence[Path],
    problems: Problems,
    clock: RunClock,
) -> tuple[Event, ...]:
    """Events in order of time. Without a `selector`, only checks them. Profiles are looked for in `folders`."""
    if not isinstance(tables, list):
        problems.add(f"{where}: each event starts with [[event]], in double brackets")
        return ()
    if len(tables) > limits.MAX_EVENTS:
        raise InputError(f"{where}: more than the limit of {limits.MAX_EVENTS:,} events")
    events, selected = [], 0
    for place, table in enumerate(tables, 1):
        event = _parse(table, selector, f"{where}, event {place}", folders, clock, problems)
        if event is None:
            continue
        events.append(event)
        selected += len(event.buses) + len(event.devices) if SELECTOR_KEYS.keys() & table.keys() else 0
        if selected > limits.MAX_SELECTED:
            raise InputError(f"{where}: the events select more than the limit of {limits.MAX_SELECTED:,} rows in all")
    events.sort(key=lambda event: event.at_s)
    return tuple(replace(event, number=number) for number, event in enumerate(events))


def event_table(event: Event, selector: Selector) -> dict[str, Any]:
    """The table, of plain JSON types, that parses to `event`."""
    fields = {key: np.asarray(value).tolist() for key, value in event.fields.items()}
    if event.kind not in _UNSELECTIVE_KINDS:
        fields |= selector.describe(event.buses, event.devices, by_device=event.kind in _OPERATOR_KINDS)
    return {"at_s": float(event.at_s), "kind": event.kind, **fields}


def _parse(
    table: Any,
    selector: Selector | None,
    where: str,
    folders: Sequence[Path] | None,
    clock: RunClock,
    problems: Problems,
) -> Event | None:
    if not isinstance(table, Mapping) or "kind" not in table:
        problems.add(f"{where}: needs a kind, one of {', '.join(_FIELDS)}")
        return None
    kind = keys.check_keys({"kind": table["kind"]}, {"kind": _KIND}, where, problems).get("kind")
    if kind is None:
        return None
    before = problems.count
    checks = {"at_s": keys.SECONDS, "kind": _KIND, **_FIELDS[kind]}
    if kind not in _UNSELECTIVE_KINDS:
        checks |= SELECTOR_KEYS
    if kind in keys.LEVELS:
        date_order = str(table.get("date_order", "")).strip().lower()
        checks["profile"] = lambda value: read_profile(value, kind, folders, date_order * (date_order in DATE_ORDERS))
        if "profile" in table:
            checks |= {"profile_start": lambda value: value, "date_order": keys.one_of(*DATE_ORDERS)}
    clean = keys.check_keys(table, checks, where, problems)
    clean.pop("date_order", None)
    if "profile" in clean:
        try:
            start = clean.pop("profile_start", None)
            clean["profile"] = clock.count(clean["profile"], kind, clean.get("at_s", 0), start)
        except ValueError as error:
            problems.add(f"{where}: {error}")
    defaults = _DEFAULTS.get(kind, {})
    needed = [key for key in _FIELDS[kind] if key not in defaults]
    if kind == "radio":
        needed = []
        if not keys.LINK_KEYS.keys() & table.keys():
            problems.add(f"{where}: a radio event needs one of {', '.join(keys.LINK_KEYS)}")
    elif kind in keys.LEVELS and "profile" in table:
        needed, defaults = [], {}
        if table.keys() & {"to", "over_s"}:
            problems.add(f"{where}: give either a profile, or to and over_s")
    elif kind == "order":
        needed = needed_keys(clean, where, problems)
    elif clean.get("fault") == "spike":
        defaults = {"down_s": TICK_S}
    for key in ("at_s", *needed):
        if key not in table:
            problems.add(f"{where}: {'an' if kind[0] == 'o' else 'a'} {kind} event needs {key}")
    if selector is None:
        return None
    buses, devices = selector.resolve(clean, where, problems)
    if problems.count > before:
        return None
    fields = {key: value for key, value in clean.items() if key not in ("at_s", "kind", *SELECTOR_KEYS)}
    return Event(clean["at_s"], kind, buses, devices, defaults | fields)

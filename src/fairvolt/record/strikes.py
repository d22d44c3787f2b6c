"""When a busy launcher really struck its hosts, as run.json has it."""

import json
from collections.abc import Mapping
from dataclasses import replace
from pathlib import Path
from typing import Any

from fairvolt.record import layout, rolling
from fairvolt.record.write import finish_record
from fairvolt.scenario.model import Event
from fairvolt.units import TICK_S

_KEY = "struck_late_s"


def note_late_strike(out: Path, event: Event, at_s: float) -> None:
    """After the whole of its `down_s`, so its hosts start again at once."""
    with rolling.locked(out):
        info = json.loads((out / layout.INFO).read_bytes())
        finish_record(out, complete=info["complete"], **{_KEY: info.get(_KEY, {}) | {str(event.number): at_s}})


def as_struck(event: Event, info: Mapping[str, Any]) -> Event:
    if "hosts" in event.fields and (at_s := info.get(_KEY, {}).get(str(event.number))):
        return replace(event, at_s=at_s, fields={**event.fields, "down_s": TICK_S})
    return event

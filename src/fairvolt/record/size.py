"""How much a record keeps, and whether that will fit the disk."""

import shutil
from pathlib import Path

from fairvolt.errors import InputError
from fairvolt.record import layout
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICKS_PER_S

LONGEST_FULL_S = 3600
_BYTES_PER_DEVICE_S = {"full": 16 * TICKS_PER_S, "light": 21}  # as measured on Harrowmere's cloud


def usual_kind(scenario: Scenario) -> str:
    return "full" if scenario.duration_s <= LONGEST_FULL_S else "light"


def require_room(out: Path, scenario: Scenario, kind: str, records: int = 1, devices: int = 0) -> None:
    """The room that an earlier record takes in `out`, or in a folder in it, counts as free.

    `devices` are the fleet's, if the scenario is only a part of it.
    """
    device_s = records * (devices or len(scenario.devices)) * scenario.duration_s
    needed, light = (device_s * _BYTES_PER_DEVICE_S[each] for each in (kind, "light"))
    depth = "" if records == 1 else "*/"
    pieces = (piece for name in (layout.DEVICES, layout.SIGNALS) for piece in out.glob(f"{depth}{name}/region*"))
    free = shutil.disk_usage(out).free + sum(piece.stat().st_size for piece in pieces)
    if needed <= free:
        return
    advice = "free some room, choose another disk, or shorten the run"
    if light <= free:
        advice = f"`fairvolt simulate --record light` needs about {_size(light)}"
    elif kind == "full":
        advice = f"even a light record needs about {_size(light)}, so {advice}"
    raise InputError(
        f"{out}: the record would take about {_size(needed)}, and the disk has {_size(free)} free; {advice}"
    )


def require_budget(out: Path, scenario: Scenario, budget_bytes: int, devices: int = 0) -> None:
    """A short run cannot fill its budget, even if every tick lies around a breach."""
    device_s = (devices or len(scenario.devices)) * scenario.duration_s
    needed = min(budget_bytes, device_s * sum(_BYTES_PER_DEVICE_S.values()))
    if (free := shutil.disk_usage(out).free) < needed:
        raise InputError(
            f"{out}: the record may take {_size(needed)}, and the disk has {_size(free)} free; "
            "free some room, or give a smaller --record-gb"
        )


def _size(count: float) -> str:
    return f"{count / 1e9:,.1f} GB" if count >= 1e9 else f"{count / 1e6:.{int(count < 1e7)}f} MB"

"""What the agents' own logs say of a pilot. In the field there is no simulator to ask, so this is no audit."""

import json
import math
from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import dataclass, field
from datetime import UTC, datetime
from itertools import pairwise
from pathlib import Path
from statistics import median
from typing import Any, NamedTuple

from fairvolt.agent.problems import without_numbers
from fairvolt.errors import InputError
from fairvolt.units import V_HIGH_PU, V_LOW_PU

Json = dict[str, Any]

_GAP_LINES = 3  # a longer gap between lines is time without a log
_SPELL_ENDS_S = 2.0  # in band
_LATEST_TIME = 4e9
_REASONS = {"refused_to_engage": "was not engaged", "disengaged": "disengaged itself"}
_MOST_NOTES = 5
_BLIND = {"unlogged_s": "without a log", "unmeasured_s": "without a reading"}
_ENERGIES = ("kvarh", "battery_kwh", "curtailed_kwh", "withheld_kwh")
_ENERGY_TITLES = ("kvarh", "battery kWh", "curtailed kWh", "most derated kWh")
_NOTHING_YET = {"v_min_pu": math.inf, "v_max_pu": 0.0, "out_of_band_s": 0.0, "longest_spell_s": 0.0}


class _Status(NamedTuple):
    at_s: float
    mode: str
    problem: str
    v_pu: float  # NaN without a reading
    q_kvar: float
    battery_kw: float
    curtailed_kw: float  # as commanded
    withheld_kw: float  # by a cut, at most


@dataclass
class _Box:
    name: str = ""
    band_pu: Sequence[float] = (V_LOW_PU, V_HIGH_PU)
    statuses: dict[float, _Status] = field(default_factory=dict)  # by time, since logs may overlap
    starts: set[float] = field(default_factory=set)
    reasons: dict[float, str] = field(default_factory=dict)

    def take(self, line: Json) -> None:
        at_s, event = float(line["time"]), line["event"]
        if not 0 < at_s < _LATEST_TIME:
            raise ValueError
        if event == "ready":
            low_pu, high_pu = map(float, line.get("band_pu", self.band_pu))
            self.name, self.band_pu = str(line.get("name", "")), (low_pu, high_pu)
            self.starts.add(at_s)
        elif event in _REASONS:
            self.reasons[at_s] = f"{_REASONS[event]}: {line['reason']}"
        elif event == "status":
            is_battery, numbers = line.get("soc") is not None, ("q_kvar", "p_kw", "cmd_kw", "withheld_kw")
            kvar, kw, commanded_kw, withheld_kw = (float(line.get(name) or 0) for name in numbers)
            v_pu = math.nan if line.get("v_pu") is None else float(line["v_pu"])
            powers = (kw, 0.0) if is_battery else (0.0, max(-commanded_kw, 0))
            mode, is_recovering = str(line["mode"]), line.get("state") == "recovering"
            problem = "it is catching up with its neighbors" if is_recovering else str(line.get("problem") or "")
            self.statuses[at_s] = _Status(at_s, mode, problem, v_pu, kvar, *powers, withheld_kw)


def read_logs(paths: Iterable[Path]) -> Json:
    """Any files, or folders of them, in any order. A supervisor may have put its own words before each line."""
    boxes: dict[int, _Box] = defaultdict(_Box)
    unread = 0
    for text in _lines(paths):
        try:
            line = json.loads(text[text.index("{") :])
            boxes[int(line["agent"])].take(line)
        except (ValueError, TypeError, KeyError, OverflowError):
            unread += bool(text.strip())
    if not (reports := [_summed_up(number, box) for number, box in sorted(boxes.items()) if box.statuses]):
        raise InputError("found no line of an agent's status: give the files that hold what `fairvolt agent` printed")
    return {"boxes": reports, "unread_lines": unread}


def report_lines(report: Json) -> list[str]:
    boxes = report["boxes"]
    first, last = (_date(pick(box[name] for box in boxes)) for pick, name in ((min, "from_s"), (max, "to_s")))
    width = max(len(_printable(box["name"])) for box in [*boxes, {"name": "box"}])
    row = f"{{:{width}}}  {{:8}} {{:>9}} {{:>7}} {{:>7}} {{:>7}} {{:>10}} {{:>7}} {{:>11}} {{:>13}} {{:>16}}".format
    lines = [f"From the logs of {len(boxes)} agents, {first} to {last}. Each saw only its own inverter.", ""]
    lines.append(row("box", "while", "read", "lowest", "highest", "out, s", "longest, s", *_ENERGY_TITLES))
    for box in boxes:
        for mode, part in box["parts"].items():
            voltages = [f"{part[name]:.3f}" for name in ("v_min_pu", "v_max_pu")]
            voltages += [f"{part[name]:.0f}" for name in ("out_of_band_s", "longest_spell_s")]
            energies = [f"{part[name]:.3f}" for name in _ENERGIES]
            lines.append(row(_printable(box["name"]), mode, _duration(part["read_s"]), *voltages, *energies))
    for box in boxes:
        notes = [f"started {box['starts']} times"] * (box["starts"] > 1)
        notes += [f"{_duration(box[key])} {what}" for key, what in _BLIND.items() if box[key] >= 1]
        problems = [f"{_duration(seconds)}: {problem}" for problem, seconds in box["problems"].items()]
        for some in (box["reasons"], problems):
            notes += some[:_MOST_NOTES] + [f"and {len(some) - _MOST_NOTES} more"] * (len(some) > _MOST_NOTES)
        lines += ["", _printable(box["name"]), *(f"  {_printable(note)}" for note in notes)] * bool(notes)
    return lines + ["", f"{report['unread_lines']} lines were not an agent's."] * bool(report["unread_lines"])


def _lines(paths: Iterable[Path]) -> Iterator[str]:
    for given in paths:
        for path in sorted(given.glob("*.jsonl")) + sorted(given.glob("*.log")) if given.is_dir() else [given]:
            try:
                with path.open(encoding="utf-8-sig", errors="replace") as file:
                    yield from file
            except OSError as error:
                raise InputError(f"{path}: cannot be read: {error.strerror}") from error


def _summed_up(number: int, box: _Box) -> Json:
    statuses = sorted(box.statuses.values())
    gaps_s = [later.at_s - status.at_s for status, later in pairwise(statuses)]
    usual_s = median(gaps_s or [1.0])
    parts: dict[str, Json] = {}
    problems: dict[str, float] = defaultdict(float)
    examples: dict[str, str] = {}
    unlogged_s = unmeasured_s = 0.0
    spell_began_s = out_until_s = -math.inf
    for status, gap_s in zip(statuses, [*gaps_s, usual_s], strict=True):
        lasts_s = gap_s if gap_s <= _GAP_LINES * usual_s else usual_s
        unlogged_s += gap_s - lasts_s
        problems[examples.setdefault(without_numbers(status.problem), status.problem)] += lasts_s
        if math.isnan(status.v_pu):
            unmeasured_s += lasts_s
            continue
        is_engaged = status.mode == "engaged"
        part = parts.setdefault("engaged" if is_engaged else "watching", defaultdict(float, _NOTHING_YET))
        part["read_s"] += lasts_s
        part["v_min_pu"], part["v_max_pu"] = min(part["v_min_pu"], status.v_pu), max(part["v_max_pu"], status.v_pu)
        powers = status.q_kvar, status.battery_kw, status.curtailed_kw * is_engaged, status.withheld_kw
        for name, kw in zip(_ENERGIES, powers, strict=True):
            part[name] += abs(kw) * lasts_s / 3600
        if not box.band_pu[0] <= status.v_pu <= box.band_pu[1]:
            if status.at_s - out_until_s >= _SPELL_ENDS_S:
                spell_began_s = status.at_s
            out_until_s = status.at_s + lasts_s
            part["out_of_band_s"] += lasts_s
            part["longest_spell_s"] = max(part["longest_spell_s"], out_until_s - spell_began_s)
    by_length = sorted(problems, key=problems.__getitem__, reverse=True)
    return {
        "agent": number,
        "name": box.name or f"agent {number}",
        "from_s": statuses[0].at_s,
        "to_s": statuses[-1].at_s,
        "starts": len(box.starts),
        "unlogged_s": unlogged_s,
        "unmeasured_s": unmeasured_s,
        "parts": parts,
        "reasons": [*dict.fromkeys(reason for _, reason in sorted(box.reasons.items()))],
        "problems": {text: problems[text] for text in by_length if text and not _is_reason(box, text)},
    }


def _is_reason(box: _Box, problem: str) -> bool:
    return any(reason.endswith(problem) for reason in box.reasons.values())


def _duration(seconds: float) -> str:
    return f"{seconds:.0f} s" if seconds < 1000 else f"{seconds / 3600:.1f} h"


def _date(at_s: float) -> str:
    return f"{datetime.fromtimestamp(at_s, UTC):%Y-%m-%d %H:%M:%S} UTC"


def _printable(text: str) -> str:
    return text if text.isprintable() else repr(text)

"""Two saved campaigns side by side, seed for seed, by kind of failure."""

import json
from collections.abc import Iterator, Mapping
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from scipy.stats import binomtest

from fairvolt.errors import InputError

_TOTALS = ("missed", "broken", "out of reach")
_SUMS = {"out_of_band_bus_s": "bus-seconds out of band", "kvarh": "kvarh", "curtailed_kwh": "kWh curtailed"}
_SPELL = "recovery_with_capacity_s"
_MESSAGES = "messages_mean_share"
_SEEDS_NAMED = 6


@dataclass(frozen=True)
class Result:
    """What a comparison needs of one line of `--results`."""

    traits: frozenset[str]
    failures: frozenset[str]  # some of `_TOTALS`, each promise missed, and "promise: rule" for each kind of breach
    figures: Mapping[str, float]  # empty if the run raised an error

    @classmethod
    def of(cls, line: Mapping[str, Any]) -> "Result":
        broken, beyond, summary = line["broken"], line["out_of_reach"], line["summary"]
        totals = zip(_TOTALS, (broken or beyond, broken, beyond and not broken), strict=True)
        failures = {*broken, *beyond, *(name for name, counts in totals if counts)}
        for name, promise in summary["promises"].items() if summary else ():
            if not promise["kept"]:
                failures |= {f"{name}: {rule}" for rule in promise["counts"]}
        figures = {key: float(summary[key] or 0) for key in (*_SUMS, _SPELL, _MESSAGES) if summary}
        return cls(frozenset(line["traits"]), frozenset(failures), figures)


def read_results(path: Path) -> dict[int, Result]:
    try:
        lines = path.read_bytes().splitlines()
    except OSError as error:
        raise InputError(f"{path}: cannot be read: {error.strerror}") from error
    results = {}
    for number, text in enumerate(lines, 1):
        try:
            if text.strip():
                line = json.loads(text)
                results[int(line["seed"])] = Result.of(line)
        except (ValueError, LookupError, TypeError, AttributeError) as error:
            raise InputError(f"{path}, line {number}: not a line that campaign --results writes") from error
    return results


def paired_table(before: Mapping[int, Result], after: Mapping[int, Result]) -> Iterator[str]:
    seeds = sorted(before.keys() & after.keys())
    if not seeds:
        raise InputError("the two campaigns have no seed in common")
    other_traits = sum(before[seed].traits != after[seed].traits for seed in seeds)
    yield f"{len(seeds):,} seeds in both" + f", {other_traits:,} of them with other traits" * bool(other_traits)
    yield f"{'scenarios':<34}{'before':>10}{'after':>10}{'mended':>8}{'new':>6}{'p':>7}  new in seeds"
    kinds = {kind for run in (before, after) for seed in seeds for kind in run[seed].failures}
    for kind in (*_TOTALS, *sorted(kinds.difference(_TOTALS))):
        was, now = ({seed for seed in seeds if kind in run[seed].failures} for run in (before, after))
        mended, new = len(was - now), sorted(now - was)
        by_chance = binomtest(mended, mended + len(new)).pvalue if was != now else 1.0
        named = " ".join(map(str, new[:_SEEDS_NAMED])) + " ..." * (len(new) > _SEEDS_NAMED)
        yield f"{kind:<34}{len(was):>10}{len(now):>10}{mended:>8}{len(new):>6}{by_chance:>7.3f}  {named}".rstrip()
    if finished := [seed for seed in seeds if before[seed].figures and after[seed].figures]:
        yield from _figures(finished, before, after)


def _figures(seeds: list[int], *runs: Mapping[int, Result]) -> Iterator[str]:
    def both(key: str) -> np.ndarray:
        return np.array([[run[seed].figures[key] for seed in seeds] for run in runs])

    spell_s = both(_SPELL)
    rows = {
        "longest spell, s: mean": spell_s.mean(axis=1),
        "longest spell, s: 95th percentile": np.percentile(spell_s, 95, axis=1),
        "longest spell, s: worst": spell_s.max(axis=1),
        **{label: both(key).sum(axis=1) for key, label in _SUMS.items()},
        "messages, % of the naive rate": 100 * both(_MESSAGES).mean(axis=1),
    }
    for label, (was, now) in rows.items():
        yield f"{label:<34}{was:>10,.1f}{now:>10,.1f}"
    for label, key in (("longest spells after", -spell_s[1]), ("spells that grew most", spell_s[0] - spell_s[1])):
        worst = [at for at in np.argsort(key, kind="stable")[:_SEEDS_NAMED] if key[at] < 0]
        spells = (f"seed {seeds[at]} {spell_s[0, at]:g} to {spell_s[1, at]:g} s" for at in worst)
        yield f"{label}: {', '.join(spells) or 'none'}"

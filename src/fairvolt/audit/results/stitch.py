"""The audit's findings on the parts of a run, as those of one run.

Each part's audit begins before its seam. What it had counted by then is taken off, and the rest is joined.
"""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, fields, replace
from functools import reduce
from operator import add, itemgetter, sub
from typing import Any

import numpy as np

from fairvolt.audit.costs.loading import Loads
from fairvolt.audit.results.findings import Findings
from fairvolt.audit.results.tally import Tally
from fairvolt.audit.voltage.promise import Spells
from fairvolt.audit.voltage.rulings import Rulings
from fairvolt.units import TICKS_PER_S


@dataclass(frozen=True)
class Seam:
    """How one field goes over a seam."""

    joined: Callable[[Sequence[Any]], Any]
    since: Callable[[Any, Any], Any] = lambda at_end, at_seam: at_end


def since_seam(at_end: Findings, at_seam: Findings) -> Findings:
    found, seam_s = _FINDINGS.since(at_end, at_seam), at_seam.ticks / TICKS_PER_S
    rulings = [replace(each, from_s=max(each.from_s, seam_s)) for each in at_end.spells.rulings if each.to_s > seam_s]
    return replace(found, spells=replace(found.spells, rulings=rulings))


def stitched(parts: Sequence[Findings]) -> Findings:
    """One region's parts in order of time, each `since_seam`."""
    if len(parts) == 1:
        return parts[0]
    whole = _FINDINGS.joined(parts)
    longest_s = max(whole.spells.longest_s, _longest_across_seams([part.spells for part in parts]) / TICKS_PER_S)
    rulings = Rulings()
    for ruling in whole.spells.rulings:
        rulings.add(ruling)
    left_out = whole.spells.rulings_left_out or rulings.left_out
    spells = replace(whole.spells, longest_s=longest_s, rulings=rulings.listed, rulings_left_out=left_out)
    return replace(whole, spells=spells)


def _longest_across_seams(parts: Sequence[Spells]) -> int:
    since, longest = parts[0].open_since, 0
    for part in parts[1:]:
        goes_on = (since >= 0) & (part.first_until >= 0)
        longest = max(longest, int((part.first_until + 1 - since)[goes_on].max(initial=0)))
        since = np.where(
            goes_on & (part.open_since >= 0) & (part.open_since <= part.first_until), since, part.open_since
        )
    return longest


def _by_field(**seams: Seam | tuple[Seam, str]) -> Seam:
    """A keyword names a field, or only labels a seam with the fields that share it."""
    table = {name: seam for name, seam in seams.items() if isinstance(seam, Seam)}
    table |= {name: seam[0] for seam in seams.values() if isinstance(seam, tuple) for name in seam[1].split()}

    def each(found: Any, value: Callable[[Seam, str], Any]) -> Any:
        if found is None:
            return None
        if missing := {field.name for field in fields(found)} - table.keys():
            raise NotImplementedError(f"stitch.py does not say how to join {missing} of {type(found).__name__}")
        return replace(found, **{field.name: value(table[field.name], field.name) for field in fields(found)})

    return Seam(
        lambda parts: each(parts[0], lambda seam, name: seam.joined([getattr(part, name) for part in parts])),
        lambda end, start: each(end, lambda seam, name: seam.since(getattr(end, name), getattr(start, name))),
    )


def _by_key(seam: Seam) -> Seam:
    return Seam(
        lambda parts: {key: seam.joined([part[key] for part in parts]) for key in parts[0]},
        lambda end, start: {key: seam.since(end[key], start[key]) for key in end},
    )


def _tally_since(end: Tally, start: Tally) -> Tally:
    found = _TALLY_FIELDS.since(end, start)
    return replace(found, breaches=[breach for breach in found.breaches if breach.rule in found.counts])


def _joined_loads(parts: Sequence[Loads | None]) -> Loads | None:
    if not (loads := [part for part in parts if part and part.losses_kwh is not None]):
        return parts[0]
    worst = np.argmax([part.peak for part in loads], axis=0)
    peak_tick = np.array([part.peak_tick for part in loads])[worst, np.arange(len(worst))]
    return replace(_LOAD_FIELDS.joined(loads), peak_tick=peak_tick)


_FIRST, _LAST = Seam(itemgetter(0)), Seam(itemgetter(-1))
_SUM = Seam(lambda parts: reduce(add, parts), lambda end, start: None if end is None else sub(end, start))
_MOST = Seam(lambda parts: max((part for part in parts if part is not None), default=None))
_MOST_OF_EACH = Seam(np.maximum.reduce)
_ROWS = Seam(np.concatenate, lambda end, start: end[len(start) :].copy())
_SUM_AND_MOST = Seam(
    lambda parts: np.array([np.sum(parts, axis=0)[0], np.max(parts, axis=0)[1]]),
    lambda end, start: end - start * [[1], [0]],
)
_TALLY_FIELDS = _by_field(
    exercised=_MOST, sums=(_SUM, "counts out_of_reach"), examples=(Seam(_SUM.joined), "breaches undecided")
)
_TALLY = Seam(_TALLY_FIELDS.joined, _tally_since)
_LOAD_FIELDS = _by_field(
    first=(_FIRST, "name peak_tick"),
    peak=_MOST_OF_EACH,
    substation_peak_kvar=Seam(lambda parts: max(parts, key=abs)),
    sums=(_SUM, "losses_kwh substation_kvarh overloaded_ticks by_control_ticks"),
)
_FINDINGS = _by_field(
    first=(_FIRST, "expected_ticks zones devices kva reference_radio is_battery states"),
    last=(_LAST, "ticks now"),
    tallies=(_TALLY, "record real_time"),
    promises=_by_key(_TALLY),
    accounts=_by_key(_SUM),
    restarts=_SUM,
    dead_bus_ticks=_SUM,
    worst_charge_error=_MOST,
    loads=Seam(_joined_loads, _LOAD_FIELDS.since),
    baseline=_by_field(
        sums=(_SUM, "ticks out_of_band_bus_ticks tap_operations losses_kwh substation_kvarh"),
        lowest_pu=Seam(min),
        highest_pu=_MOST,
    ),
    spells=_by_field(
        most=(_MOST, "longest_s longest_with_capacity_s to_limit_s rulings_left_out"),
        sums=(_SUM, "out_of_band_bus_s verdicts"),
        lowest=Seam(lambda parts: min(parts, key=lambda extreme: extreme.v_pu)),
        highest=Seam(lambda parts: max(parts, key=lambda extreme: extreme.v_pu)),
        rulings=Seam(_SUM.joined),
        first_until=_FIRST,
        last=(_LAST, "open_since buses_out_now"),
    ),
    shares=_by_field(
        most=(_MOST_OF_EACH, "ticks_to_fair crossing_s"),
        sums=(_SUM, "group_ticks fair_group_ticks counts"),
        last=(_LAST, "unfair_now overdue_now"),
    ),
    spent=_by_field(
        messages=_ROWS,
        radio=(_SUM_AND_MOST, "transmissions sent_bytes air_s"),
        sums=(_SUM, "least_effort absent_device_ticks commands_due commands_late late_ticks tap_operations"),
    ),
    series=_by_field(
        first=(_FIRST, "feeders zones naive_messages_per_s"),
        by_feeder=(_ROWS, "t_s v_min_pu v_max_pu messages messages_before out_of_band_buses"),
        by_zone=(_ROWS, "ratio spread islands fair soc_min soc_mean soc_max groups"),
        group_history=Seam(lambda parts: tuple(np.hstack(parts))),
    ),
)

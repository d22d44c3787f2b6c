"""A zone's figures as whole numbers, which boxes add up on the way to their entry box."""

import math
from collections.abc import Mapping

from fairvolt.wire.relay.haul import Tally

# Each with the steps that it has to a unit. A figure goes by its place here, so add new ones at the end.
_SUMS = {
    **dict.fromkeys(("devices", "measured", "dark", "deaf", "alone", "paused", "opted_out"), 1),
    **dict.fromkeys(("out_of_band", "out_of_band_untimed", "failing_disks"), 1),
    "ratios": 1000,
    "airtime": 10_000,
    **dict.fromkeys(("stored_kwh", "capacity_kwh", "sun_kw", "curtailed_kw", "withheld_kw"), 100),
    **dict.fromkeys(("kw", "kvar", "inject_headroom_kvar", "absorb_headroom_kvar"), 100),
    "roofs": 1,
    "limit_depths": 10_000,
}
_PEAKS = {"voltage_max_pu": 10_000, "voltage_min_pu": -10_000, "spell_seconds": 1, "recent_spell_seconds": 1}
_OF_NO_READING = "voltage_max_pu", "voltage_min_pu"  # where 0 is no default


def tally_of(zone: int, box: int, figures: Mapping[str, float]) -> Tally:
    def counted(steps: Mapping[str, int]) -> dict[int, int]:
        given = ((at, figures.get(name, 0) * per_unit) for at, (name, per_unit) in enumerate(steps.items()))
        return {at: round(value) for at, value in given if math.isfinite(value) and round(value)}

    return Tally(zone, frozenset([box]), counted(_SUMS), counted(_PEAKS))


def figures_in(tally: Tally) -> dict[str, float]:
    sums = {name: tally.sums.get(at, 0) / per_unit for at, (name, per_unit) in enumerate(_SUMS.items())}
    peaks = {name: tally.peaks.get(at, 0) / per_unit for at, (name, per_unit) in enumerate(_PEAKS.items())}
    return sums | {name: value for name, value in peaks.items() if value or name not in _OF_NO_READING}

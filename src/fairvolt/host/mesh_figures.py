"""A zone's figures as whole numbers, which boxes add up on the way to their entry box."""

import math
from collections.abc import Mapping

from fairvolt.host.zone_watch import LONG_SPELL_S
from fairvolt.wire.relay.haul import Subtotal

# Each figure with its steps to a unit. A figure goes by its place here, so add new ones at the end.
_SUMS = {
    **dict.fromkeys(("devices", "measured", "dark", "deaf", "alone", "paused", "opted_out"), 1),
    **dict.fromkeys(("out_of_band", "out_of_band_untimed", "failing_disks"), 1),
    "ratios": 1000,
    "airtime": 10_000,
    **dict.fromkeys(("stored_kwh", "capacity_kwh", "sun_kw", "curtailed_kw", "withheld_kw"), 100),
    **dict.fromkeys(("kw", "kvar", "inject_headroom_kvar", "absorb_headroom_kvar"), 100),
    "roofs": 1,
    "limit_depths": 10_000,
    "vouchers": 1,  # each box that `is_well` adds its own, which no relay can make up
    "switched": 1,
}
_PEAKS = {"voltage_max_pu": 10_000, "voltage_min_pu": -10_000, "spell_seconds": 1, "recent_spell_seconds": 1}
_OF_NO_READING = "voltage_max_pu", "voltage_min_pu"  # where 0 is no default


def subtotal_of(zone: int, box: int, figures: Mapping[str, float]) -> Subtotal:
    def counted(steps: Mapping[str, int]) -> dict[int, int]:
        given = ((at, figures.get(name, 0) * per_unit) for at, (name, per_unit) in enumerate(steps.items()))
        return {at: round(value) for at, value in given if math.isfinite(value) and round(value)}

    return Subtotal(zone, frozenset([box]), counted(_SUMS), counted(_PEAKS))


def is_well(figures: Mapping[str, float]) -> bool:
    """Whether nothing in these figures, of one box or of many, keeps their zone from being in order."""
    is_troubled = any(map(figures.get, ("dark", "deaf", "out_of_band_untimed")))
    is_measured = figures.get("measured", 0) >= figures.get("devices", 0)
    return is_measured and not is_troubled and round(figures.get("spell_seconds", 0)) <= LONG_SPELL_S


def figures_in(subtotal: Subtotal) -> dict[str, float]:
    sums = {name: subtotal.sums.get(at, 0) / per_unit for at, (name, per_unit) in enumerate(_SUMS.items())}
    peaks = {name: subtotal.peaks.get(at, 0) / per_unit for at, (name, per_unit) in enumerate(_PEAKS.items())}
    return sums | {name: value for name, value in peaks.items() if value or name not in _OF_NO_READING}

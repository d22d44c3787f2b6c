"""What a box does at its home just now, as the rates that its account adds up."""

from fairvolt.agent.inverter import Reading
from fairvolt.agent.set_points import SetPoint
from fairvolt.signals import Why
from fairvolt.units import BATTERY, SOLAR, Array

_LEAST_SHARE = 0.01  # of its kva: less than that passes for nothing
_HELD_SHARE = 0.03  # of its kw: an output this near a limit is held by it


def doings(
    own: Array, reading: Reading, command: SetPoint | None, why: int, limit: float, withheld_kw: float
) -> dict[str, float]:
    """`own` has its settings, and `limit` the share of its kw that it keeps to. Unless it drives, `command` is None."""
    kw, kvar = (command.kw, command.kvar) if command else (0.0, 0.0)
    least, (low_pu, high_pu) = _LEAST_SHARE * float(own["kva"]), own["band_pu"].tolist()
    rates: dict[str, float] = {
        "counted_h": 1,
        "out_of_band_h": not low_pu <= reading.v_pu <= high_pu,
        "lowering_h": kvar < -least,
        "raising_h": kvar > least,
        "paused_h": why == Why.PAUSED,
        "opted_out_h": why == Why.OPTED_OUT,
    }
    if own["kind"] == SOLAR:
        allowed_kw = limit * float(own["kw"]) * (command.scale if command else 1)
        shortfall_kw = (reading.sun_kw or 0) - reading.p_kw
        rates |= {
            "generated_kwh": reading.p_kw,
            "curtailed_kwh": min(-kw, shortfall_kw),  # an inverter that takes no limit loses nothing
            "limited_h": limit < 1 and reading.p_kw > allowed_kw - _HELD_SHARE * float(own["kw"]),
            "withheld_kwh": withheld_kw,
        }
    elif own["kind"] == BATTERY and abs(kw) > least:
        moved_kw = reading.p_kw - reading.job_kw
        name = "restored_kwh" if why == Why.RECHARGING else "discharged_kwh" if moved_kw > 0 else "charged_kwh"
        rates |= {name: abs(moved_kw), "battery_cycles": abs(moved_kw) / (2 * float(own["kwh"]))}
    return rates

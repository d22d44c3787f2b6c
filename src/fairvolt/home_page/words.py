"""A device's state and account, in sentences for a member who is no engineer. They name none of the utility's staff."""

import time
from collections.abc import Iterator, Mapping

from fairvolt.home_page.opt_outs import is_members_own
from fairvolt.operator.log import Json

_LEAST_KVAR_SHARE = 0.02  # of its kva
_LEAST = {"h": 1 / 7200, "kwh": 0.0005, "cycles": 0.0}
_NOT_CONTROLLED = {
    "watching": "Voltage control is not switched on here. It runs on its own settings.",
    "probing": "It is being tested for a minute or two, before voltage control begins.",
    "releasing": "It is being handed back to its own settings.",
    "retired": "It is not part of voltage control.",
    "absent": "It is not part of voltage control.",
    "paused": "Your utility has paused voltage control in your area. It runs on its own settings.",
    "opted_out": "It is opted out, so voltage control leaves it alone.",
}
_DOINGS = {
    "lowering_h": "For {}, it helped to lower a high voltage in your area. That uses almost no energy.",
    "raising_h": "For {}, it helped to raise a low voltage in your area. That uses almost no energy.",
    "curtailed_kwh": "About {} of solar was curtailed, since the voltage was still high or a line was fully loaded.",
    "charged_kwh": "The battery was charged by {}, to bring a high voltage down.",
    "discharged_kwh": "The battery gave {}, to hold a low voltage up.",
    "restored_kwh": "{} was moved to bring the battery's charge back afterwards.",
    "limited_h": "Your utility's export limit held it back for {}.",
    "withheld_kwh": "An export limit or a derating by your utility withheld at most {}.",
    "paused_h": "Your utility had paused voltage control for {}.",
    "opted_out_h": "It was opted out for {}.",
    "out_of_band_h": "The voltage at your home was outside its normal range for {}.",
}
_TOTALS = {
    "generated_kwh": "Solar generated",
    "curtailed_kwh": "Solar curtailed by voltage control (estimated)",
    "limited_kwh": "Solar withheld by export limits",
    "withheld_kwh": "Solar withheld by export limits or a derating (at most)",
    "battery_kwh": "Battery energy moved by voltage control",
    "battery_cycles": "The same in full cycles",
    "counted_h": "Time that these figures cover",
}
_OF_SOLAR, _OF_BATTERIES = ("generated_kwh", "curtailed_kwh"), ("battery_kwh", "battery_cycles")
_BATTERY_MOVES = "charged_kwh", "discharged_kwh", "restored_kwh"


def described(state: Json, account: Json) -> Json:
    """`state` is the device's status, and `account` is as a box tells it. Either may be a failure."""
    is_battery = account.get("is_battery", state.get("soc") is not None)
    return {
        "now": [*_now(state)],
        "has_opted_out": any(map(is_members_own, state.get("orders", ()))),
        "months": [
            {"title": time.strftime("%B %Y", time.strptime(month, "%Y-%m")), "rows": _totals(sums, is_battery)}
            for month, sums in account.get("months", {}).items()
        ],
        "days": [
            {"title": time.strftime("%A, %B %-d", time.strptime(day, "%Y-%m-%d")), "sentences": _doings(sums)}
            for day, sums in account.get("days", {}).items()
        ],
    }


def _now(state: Json) -> Iterator[str]:
    if "status" in state:
        yield "Its controller does not answer just now. An inverter that is not controlled runs on by itself."
        return
    standing = state.get("mode"), state["state"], state.get("why")
    if not_controlled := next(filter(None, map(_NOT_CONTROLLED.get, map(str, standing))), None):
        yield not_controlled
    elif "v_pu" not in state or state["why"] == "waiting":
        yield "Its controller is starting, or cannot read the inverter, and so leaves it alone."
    else:
        yield from _acting(state)
    if state.get("v_pu"):
        off = round(100 * (state["v_pu"] - 1), 1)
        yield f"The voltage at your home is {abs(off):.1f}% {'above' if off >= 0 else 'below'} its nominal value."
    if state.get("scale", 1) < 1:
        yield f"Your utility has derated it to {state['scale']:.0%} of its rating."
    for order in state.get("orders", ()):
        left = f" for another {_amount('h', order['left_s'] / 3600)}" if order["left_s"] else ""
        if order["order"] == "opt_out":
            yield f"{'You have' if is_members_own(order) else 'Your utility has'} opted it out{left}."
        elif order["order"] == "limit" and order["binds"] and order["share"] < 1 and state.get("soc") is None:
            yield f"Your utility limits solar in your area to {order['share']:.0%} of its rating{left}."
        elif order["order"] == "reserve" and state.get("soc") is not None:
            yield f"Your utility has asked batteries to keep {order['soc']:.0%} of their charge{left}."


def _acting(state: Json) -> Iterator[str]:
    least = _LEAST_KVAR_SHARE * state["kva"]
    kvar, kw = state["cmd_kvar" if "cmd_kvar" in state else "q_kvar"], state.get("cmd_kw", 0)
    if state["why"] == "recharging":
        yield "The batteries in your area are getting their charge back, after they have helped the voltage."
    elif abs(kvar) <= least and abs(kw) <= least:
        yield "Voltage control asks nothing of it just now."
    else:
        level, aim = ("high", "lower") if kvar < 0 or (kvar == 0 and kw < 0) else ("low", "raise")
        yield f"The voltage in your area would be {level}, so it is helping to {aim} that."
        if state.get("curtailed_kw", 0) > least:
            yield f"To do so, about {state['curtailed_kw']:.1f} kW of its solar is curtailed."
        elif abs(kw) > least and state["soc"] is not None:
            yield f"To do so, the battery {'gives' if kw > 0 else 'takes in'} {abs(kw):.1f} kW."


def _doings(sums: Mapping[str, float]) -> list[str]:
    amounts = {name: (name.rpartition("_")[2], sums.get(name, 0)) for name in _DOINGS}
    said = [_DOINGS[name].format(_amount(*each)) for name, each in amounts.items() if each[1] > _LEAST[each[0]]]
    return said or ["Voltage control asked nothing of it." if sums else "Its controller could not read the inverter."]


def _totals(sums: Mapping[str, float], is_battery: bool) -> list[tuple[str, str]]:
    sums = {"battery_kwh": sum(sums.get(name, 0) for name in _BATTERY_MOVES), **sums}
    names = (
        *(_OF_BATTERIES if is_battery else _OF_SOLAR),
        *filter(sums.get, ("limited_kwh", "withheld_kwh", "counted_h")),
    )
    return [(_TOTALS[name], _amount(name.rpartition("_")[2], sums.get(name, 0))) for name in names]


def _amount(unit: str, value: float) -> str:
    if unit == "h":
        for name, count in (("days", value / 24), ("hours", value), ("minutes", 60 * value)):
            if count >= 2:
                return f"{count:,.0f} {name}" if count >= 10 or name == "minutes" else f"{count:.1f} {name}"
        return f"{max(3600 * value, 2):.0f} seconds"
    digits = 3 if 0 < value < 0.01 else 2 if value < 10 else 0
    return f"{value:,.{digits}f}" + " kWh" * (unit == "kwh")

"""What 100% of a control stands for. Most such wholes are settings, which may change at any time."""

from collections.abc import Collection

from fairvolt.agent.inverter import Inverter, is_fronius
from fairvolt.agent.points import BATTERY_RATES, CONTROLS, MOST_OUT_OF_BANK, MOST_WATTS, VAR_CONTROL, Control, Point
from fairvolt.agent.registers import InverterError

_FIRST_MODERN_MODEL = 700


def counts_from(sign: float, whole: int) -> str:
    """A habit, which names one of `wholes`. SunSpec does not say which "maximum reactive power" is meant."""
    direction = "negative" if sign < 0 else "positive"
    return f"a {direction} percentage of vars counts from the limit for {('injected', 'absorbed')[whole]} ones"


def wholes(control: Control, inverter: Inverter) -> tuple[float, ...]:
    """In W or var: the one that it needs, and its alternative or the same again. Empty without the first."""

    def first_stated(points: Collection[Point]) -> float:
        is_modern = control.model >= _FIRST_MODERN_MODEL
        own_series_first = sorted(points, key=lambda point: (point[0] >= _FIRST_MODERN_MODEL) != is_modern)
        point = next(filter(inverter.stated.get, own_series_first), None)
        coming = inverter.rising_caps, inverter.caps_in_writing
        return max(inverter.stated[point], *(caps.get(point[1], 0) for caps in coming)) if point else 0

    needed = first_stated(control.percent_of)
    return (needed, first_stated(control.or_percent_of) or needed) if needed else ()


def var_whole(inverter: Inverter) -> float:
    """Of a curve's percentages: the greatest that could be meant, or 0 if it shows none."""
    return max((whole for control in CONTROLS[VAR_CONTROL] for whole in wholes(control, inverter)), default=0)


def percentage(control: Control, name: str, w_or_var: float, inverter: Inverter, habits: Collection[str]) -> float:
    """For the point `name`. In doubt it takes the greater whole, so that the inverter gives too little."""
    known = wholes(control, inverter)
    if control is BATTERY_RATES:  # the standard counts `OutWRte` from the discharge rate; Fronius's register map not
        counts_from_discharge = name == "OutWRte" and not is_fronius(inverter.make)
        discharge = wholes(control._replace(percent_of=control.or_percent_of), inverter) * counts_from_discharge
        # Its `WChaMax` may be 0 just now. Only a hybrid's battery can discharge faster than its inverter is rated.
        most_w = max(inverter.stated.get(point, 0) for point in (*MOST_WATTS, *MOST_OUT_OF_BANK))
        if not (whole := next(iter(discharge + known), most_w * (counts_from_discharge and not inverter.is_hybrid))):
            return 0
    elif known:
        learned = [each for place, each in enumerate(known) if counts_from(w_or_var, place) in habits]
        whole = max(learned or known)
    elif not inverter.zeroed.isdisjoint(control.percent_of):  # its owner allows none, and it shows no rating
        return 0
    else:
        raise InverterError(f"{name} is set in percent of a rating that it does not show")
    return min(max(100 * w_or_var / whole, -100), 100)

"""What 100% of a control stands for. Most such wholes are settings, which may change at any time."""

from collections.abc import Collection

from fairvolt.agent.inverter import Inverter, is_fronius
from fairvolt.agent.points import BATTERY_RATES, CONTROLS, VAR_CONTROL, Control, Point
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
        return next(filter(None, map(inverter.stated.get, own_series_first)), 0)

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
        if not (whole := next(iter(discharge + known), 0)):  # its `WChaMax` is 0 just now
            return 0
    elif known:
        learned = [each for place, each in enumerate(known) if counts_from(w_or_var, place) in habits]
        whole = max(learned or known)
    else:
        raise InverterError(f"{name} is set in percent of a rating that it does not show")
    return min(max(100 * w_or_var / whole, -100), 100)

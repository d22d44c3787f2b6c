"""A neutral command would hold an inverter's vars at 0 over its own curves. So an idle controller ends its own."""

from fairvolt.control.command.resumption import holds_no_standby_curve
from fairvolt.control.inverter.device import Standing
from fairvolt.control.orders.wind_down import has_vars_to_unwind
from fairvolt.signals import ON_STANDBY, STAY, Action, shown_curves
from fairvolt.units import KVAR_SHARE, TICK_S, Array


def is_on_own_settings(measured: Array, settings: Array) -> Array:
    return _has_only_own_curve(measured, settings) & (measured["position"] >= ON_STANDBY)


def may_let_go(commands: Array, measured: Array, settings: Array, standing: Standing) -> Array:
    """It has no vars to wind down, and no change of its rating needs a command."""
    is_unwound = ~has_vars_to_unwind(measured, settings) | (measured["position"] >= ON_STANDBY)
    is_routine = standing.member & (standing.scale >= standing.inverter_scale) & (commands["action"] == Action.SET)
    return _has_only_own_curve(measured, settings) & is_unwound & is_routine


def leave_on_own_settings(commands: Array, measured: Array, settings: Array, standing: Standing, idle: Array) -> None:
    """In place. A new rating needs no set-point where the inverter's own curves are a ramp's step inside it."""
    kvar = abs(measured["cmd_kvar"]) + settings["ramp_kw_s"] * TICK_S
    fits = kvar <= KVAR_SHARE * settings["kva"] * standing.scale
    fits &= abs(measured["cmd_kw"]) <= settings["kw"] * standing.scale
    commands["position"][idle & fits & standing.member & is_on_own_settings(measured, settings)] = STAY


def end_commands(commands: Array, measured: Array, settings: Array, letting_go: Array) -> Array:
    """In place. Returns the rows whose inverters still hold one: on its way to neutral, the voltage would rise."""
    ending = letting_go & settings["has_own_curve"] & (measured["position"] < ON_STANDBY)
    commands["action"][ending] = Action.LET_GO
    return ending


def _has_only_own_curve(measured: Array, settings: Array) -> Array:
    return settings["has_own_curve"] & holds_no_standby_curve(shown_curves(measured))

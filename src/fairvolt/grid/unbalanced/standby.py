"""The settings that a member regulator's own control is left with, for when its controller is lost."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np

from fairvolt.grid.unbalanced.circuit import SAME_SIDE, Circuit
from fairvolt.scenario.overrides import amps_per_kva, senses_its_terminal
from fairvolt.units import Array

# Sun, load, and the share of the inverters' vars: the corners of an ordinary year, and two with the zone at work.
CORNERS = ((0, 1, 0), (1, 1, 0), (0, 0.2, 0), (1, 0.2, 0), (0, 1, 0.3), (1, 0.2, -0.3))

_WIDEST_PU = 0.07  # of a wider section the near end is kept in band, and the far one is left to the inverters
_DELAY_S = 5.0  # so that its steps come before its zone gives up waiting for them, and not on top of that answer
_NUDGE = 1e-6
_LEAST_EFFECT = 0.02  # of a compensation that the corners can tell apart, as a share of the largest


class Corner(NamedTuple):
    sensed_v: Callable[[Array], Array]  # what each of a table of regulators would sense
    lowest_pu: Array  # of each regulator's customers
    highest_pu: Array


def standby_controls(own: Array, corners: list[Corner], band_pu: tuple[float, float], is_member: Array) -> Array:
    """The table of regulators. A member whose own settings could leave a customer out of band gets new ones.

    Those have the line drop compensation and the set-point that best keep its section in the middle of the band.
    """
    lowest_pu, highest_pu = np.array([corner[1:] for corner in corners]).transpose(1, 0, 2)
    v_per_pu, standby = abs(own["step_v"] / own["step_pu"]), own.copy()

    def sensed_v(controls: Array) -> Array:
        return np.array([corner.sensed_v(controls) for corner in corners])

    off_pu, half_pu = (own["target_v"][:, 0] - sensed_v(own)) / v_per_pu, own["band_v"][:, 0] / 2 / v_per_pu
    unfit = ((lowest_pu + off_pu - half_pu < band_pu[0]) | (highest_pu + off_pu + half_pu > band_pu[1])).any(axis=0)
    same_in_reverse = np.all([np.equal(*own[name].T) for name in ("target_v", "drop", "drop_abs")], axis=0)
    unfit |= np.isfinite(own["reverse_kw"]) & ~(same_in_reverse & (own["in_reverse"] == SAME_SIDE))

    standby["drop"], standby["drop_abs"], standby["reverse_kw"] = 0, 0, np.inf
    standby["delay_s"] = np.minimum(own["delay_s"], _DELAY_S)
    terminal_v, per_drop_v = sensed_v(standby), []
    for way in (1, 1j):
        standby["drop"] = _NUDGE * way
        per_drop_v.append((sensed_v(standby) - terminal_v) / _NUDGE * senses_its_terminal(own))
    middle_pu, spare_pu = (lowest_pu + highest_pu) / 2, np.maximum(highest_pu - lowest_pu - _WIDEST_PU, 0) / 2
    middle_pu += np.clip(terminal_v / v_per_pu - middle_pu, -spare_pu, spare_pu)
    wanted_v = terminal_v + (np.mean(band_pu) - middle_pu) * v_per_pu
    for row, effects_v in enumerate(np.array(per_drop_v).T):
        centered_v, wishes_v = effects_v - effects_v.mean(axis=0), wanted_v[:, row]
        drop = np.linalg.lstsq(centered_v, wishes_v.mean() - wishes_v, _LEAST_EFFECT)[0]
        standby["drop"][row], standby["target_v"][row] = complex(*drop), (wishes_v + effects_v @ drop).mean().round(1)
    return np.where(unfit & is_member, standby, own)


def changed_settings(circuit: Circuit, own: Array) -> dict[str, dict[str, float]]:
    """By name, for the regulators that are no longer as in `own`. Volts are the control's, and amperes the line's."""
    settings = {}
    for control in circuit.regulators[circuit.regulators != own]:
        v_per_a = complex(control["drop"][0] / amps_per_kva(circuit.node_base_v, control))
        settings[str(circuit.switch_name[control["switch"]])] = {
            "target_v": float(control["target_v"][0]),
            "delay_s": float(control["delay_s"]),
            "r_v_per_a": v_per_a.real,
            "x_v_per_a": v_per_a.imag,
        }
    return settings

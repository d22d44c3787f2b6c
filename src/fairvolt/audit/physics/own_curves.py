"""Inverters that follow their own curves answer whatever a what-if does to their voltage."""

from dataclasses import replace

import numpy as np

from fairvolt.audit.physics.plant import Point
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.scenario.own_curves import Points
from fairvolt.units import Array

_AT_REST_PU, _MOST_ROUNDS = 1e-5, 200


def once_curves_rest_pu(stretch: Stretch, at: int, point: Point, v_pu: Array) -> Array:
    """`v_pu` is at `point`, where those inverters give what the record shows. It may have the taps' answer in it."""
    plant, block = stretch.plant, stretch.block
    if not (follows := stretch.on_own_settings[at] & (block.service[at] == 0)).any():
        return v_pu
    kva, own = plant.kva * block.scale[at], plant.scenario.own_curve
    curves = [(plant.scenario.curves[number], follows & (own == number)) for number in np.unique(own[follows])]

    def asked(bus_pu: Array) -> Array:
        """The most kW, and the kvar."""
        read_pu, shares = plant.network.at_devices(bus_pu), np.zeros((2, len(own)))
        for curve, rows in curves:
            shares[:, rows] = _on(curve.volt_watt, read_pu[rows], np.inf), _on(curve.volt_var, read_pu[rows], 0)
        return shares * [np.maximum(plant.kw * block.scale[at], plant.rounding_kw), kva]

    by_taps_pu, asked_so_far_kvar = v_pu - plant.voltages(point), asked(stretch.voltages.solved_pu[at])[1]
    given, stride, last_move_pu = np.array([point.kw, point.kvar], float), 0.5, np.inf
    for _ in range(_MOST_ROUNDS):
        most_kw, kvar = asked(v_pu)
        kvar = point.kvar + kvar - asked_so_far_kvar
        kw = np.minimum(point.kw, np.minimum(most_kw, np.sqrt(np.maximum(kva**2 - kvar**2, 0))))
        given += stride * (np.array([np.where(follows & plant.is_solar, kw, point.kw), kvar]) - given)
        earlier_pu, v_pu = v_pu, plant.voltages(replace(point, kw=given[0], kvar=given[1])) + by_taps_pu
        if (move_pu := abs(v_pu - earlier_pu).max() / stride) < _AT_REST_PU:
            break
        stride, last_move_pu = stride / (1 + (move_pu >= last_move_pu)), move_pu  # steep curves would swing
    return v_pu


def _on(points: Points, v_pu: Array, without: float) -> Array:
    return np.interp(v_pu, *np.array(points).T) if points else np.full(len(v_pu), without)

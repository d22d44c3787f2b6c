"""Vars that fit a line or transformer only thanks to a spill are gone with it, since no control may overload one."""

from dataclasses import replace

import numpy as np

from fairvolt.audit.harm.overloads import by_control
from fairvolt.audit.physics.plant import Point, stress_at
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.scenario.elements import buses_behind
from fairvolt.units import Array

_HALVINGS = 8


def with_vars_that_fit(stretch: Stretch, at: int, unspilled: Point, rows: Array) -> Point:
    """Those of the `rows` behind one element give up equal shares, and no more than keeps it from being overloaded."""
    plant, unaided = stretch.plant, stretch.unaided and stretch.unaided.stress
    if not unaided:
        return unspilled

    def is_overloaded(point: Point) -> Array:
        stress = stress_at(plant.network, point)
        assert stress is not None
        return by_control(stress.loading, unaided.loading)

    if not len(full := np.flatnonzero(is_overloaded(unspilled) & ~is_overloaded(stretch.point(at)))):
        return unspilled
    buses, sites = plant.scenario.buses, plant.scenario.devices.bus[rows]
    is_behind = np.array([buses_behind(buses, plant.territory.fed_by_elements, each)[sites] for each in full.tolist()])

    def at_shares(shares: Array) -> Point:
        kvar = unspilled.kvar.copy()
        kvar[rows] *= np.where(is_behind, shares[:, None], 1).min(axis=0)
        return replace(unspilled, kvar=kvar)

    fits, too_much = np.zeros(len(full)), np.ones(len(full))
    for _ in range(_HALVINGS):
        is_over = is_overloaded(at_shares(middle := (fits + too_much) / 2))[full]
        fits, too_much = np.where(is_over, fits, middle), np.where(is_over, middle, too_much)
    return at_shares(too_much)

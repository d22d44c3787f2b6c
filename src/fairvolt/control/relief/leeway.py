"""Voltage comes first. With no meter, a service loses its vars slowly, and a pressed bus gets them back for a while."""

import numpy as np

from fairvolt.control.batch.rows import RowState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.relief.bars import ABSORBING, KW, VARS, withheld_vars
from fairvolt.control.relief.duties import Duties
from fairvolt.control.relief.estimate import Seen
from fairvolt.control.sensing.reading import BAND_PU
from fairvolt.units import Array

_TAKEN_PER_S = 1 / 36  # of its vars: the quickest that bars are planned to grow
# What it may lend shrinks to nothing in the time that `Patience` leaves of the 150 s.
_SPENT_PER_S, _EARNED_PER_S = 1 / 20, 1 / 40
_AIM_PU = 0.0485  # a strain at which its droop rests, so that it does not wind up while its vars are barred
_LEAST_VARS_PU = 0.002


class Leeway(RowState):
    """A row for each duty."""

    def __init__(self, count: int) -> None:
        self._borne = np.ones((count, 2))  # the widest bars on its vars that would be no step
        self._lent, self._spent = np.zeros((2, count))

    def pass_time(self, passed_s: float) -> None:
        self._spent = (self._spent + passed_s * np.where(self._lent > 0, _SPENT_PER_S, -_EARNED_PER_S)).clip(0, 1)
        self._lent = np.minimum(self._lent - _TAKEN_PER_S * passed_s, 1 - self._spent).clip(0)
        self._borne += _TAKEN_PER_S * passed_s

    def note_bars(self, is_barred: Array, is_caught_up: Array) -> None:
        """A device that has restarted under bars takes them up at once."""
        self._borne[~is_barred] = 0
        self._borne[~is_caught_up] = 1

    def eased(self, duties: Array, bars: Array, ratio: Array) -> Array:
        """Those bars, as far as the device can bear them yet. Bars on kW wait for those on vars."""
        borne = np.maximum(self._borne[duties], 1 - np.c_[-ratio, ratio].clip(0, 1))
        bars[:, KW] *= (bars[:, VARS] <= borne).all(axis=1, keepdims=True)
        self._borne[duties] = bars[:, VARS] = np.minimum(bars[:, VARS], borne)
        return bars

    def lend(self, table: Duties, duties: Array, seen: Seen, bars: Array, passed_s: float) -> Array:
        """The share of its vars that a device gets back from under those bars, once its bus is pressed."""
        strain_pu = np.nan_to_num(seen.v_pu - table.own["band_pu"][duties, 1] + BAND_PU)
        lends = strain_pu > np.where(self._lent[duties] > 0, _AIM_PU, PRESSED_PU)
        # This share would bring it to the aim within one lag, if all devices behind the element do the same.
        wanted = (strain_pu - _AIM_PU) / table.vars_pu[duties].clip(_LEAST_VARS_PU)
        more = (wanted / (table.lag_s[duties] / 2).clip(1) + _TAKEN_PER_S) * passed_s * lends
        barred = bars[:, ABSORBING] * (withheld_vars(bars, seen.ratio) > 0)
        self._lent[duties] = np.minimum(self._lent[duties] + more, np.minimum(barred, 1 - self._spent[duties]))
        return self._lent[duties]

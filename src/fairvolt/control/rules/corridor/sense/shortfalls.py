"""Margins count on a neighbor's commissioned help. One that is opted out, cut, full or exporting for a job gives less.

So it tells what share of that help it gives, in the place of a raised rating.
"""

import numpy as np

from fairvolt.compiled import F32, Flag, clip, inlined, maximum, minimum, single, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.sense.raises import FIRST_PERMILLE
from fairvolt.control.sensing.reading import HIGH
from fairvolt.control.view import LaneView
from fairvolt.table import reach
from fairvolt.units import BATTERY, Array

_STEPS = 10  # it is rounded up to these, so that a drifting charge costs no airtime and no margin
NO_HELP_PERMILLE = 1  # since 0 tells nothing
_UNRATED_PERMILLE = 2  # no help either, but nor does it lift its bus


class Shortfalls(LaneState):
    voided_by = ("ward",)

    permille: F32  # of its own help
    _ward_permille: F32
    _is_battery: Flag
    _headroom_kva: F32  # as commissioned. On a service a kW does about as much as a kvar, so they are added
    _reserve_kw: F32
    _housemate_share: F32

    def start(self, settings: Array) -> None:
        below_kwh = (settings["soc_max"] - settings["soc"]) * settings["kwh"]
        lent_kw, nothing = settings["kw"] * ~settings["vars_only"], np.zeros(len(settings))
        first = reach(settings["kind"], settings["kva"], lent_kw, nothing, below_kwh, nothing)
        first = first.with_vars_first(settings["vars_first"])
        self._headroom_kva, self._reserve_kw = first.kvar + first.absorb_kw, first.absorb_limit_kw - first.absorb_kw
        self._is_battery = settings["kind"] == BATTERY
        home_pu = settings["margin_pu"][:, HIGH, 3:].sum(axis=1)
        self._housemate_share = (settings["housemate_help_pu"].sum(axis=1) / np.maximum(home_pu, 1e-6)).clip(0, 1)
        self.permille = self._ward_permille = FIRST_PERMILLE

    @inlined
    def step(self, view: LaneView, reached: float, told_permille: float) -> None:
        """`reached` is its zone's ratio, and `told_permille` what its high ward has said in this tick, or 0."""
        now, reserve = view.reach, clip(-reached - 1, 0, 1)
        kw = (now.absorb_kw + reserve * (now.absorb_limit_kw - now.absorb_kw) - view.job_kw) * self._is_battery
        first_kva = self._headroom_kva + reserve * self._reserve_kw
        lacking = (first_kva - now.kvar - kw) / maximum(first_kva, 1e-6)
        lacking_permille = np.floor(lacking * _STEPS) * (FIRST_PERMILLE / _STEPS)
        least_permille = where(view.scale > 0, NO_HELP_PERMILLE, _UNRATED_PERMILLE)
        permille = clip(FIRST_PERMILLE - lacking_permille, least_permille, FIRST_PERMILLE)
        # A pause stops its guardian too, who may hear nothing more once that is over.
        self.permille = where(view.paused, self.permille, permille)
        self._ward_permille = where(told_permille > 0, minimum(told_permille, FIRST_PERMILLE), self._ward_permille)

    @inlined
    def ward_lacks(self) -> float:
        """The share of its high ward's help that is not given."""
        return where(self._ward_permille > _UNRATED_PERMILLE, 1 - self._ward_permille / FIRST_PERMILLE, 1.0)

    @inlined
    def is_ward_idle(self) -> bool:
        """Its high ward feeds in as ever, and gives no help."""
        return self._ward_permille == NO_HELP_PERMILLE

    @inlined
    def housemate_share(self) -> float:
        """Of the help that its margins count on, what is given while it gives none itself."""
        return single(self._housemate_share * (1 - self.ward_lacks()))

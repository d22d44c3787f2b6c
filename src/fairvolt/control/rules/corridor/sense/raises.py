"""A device whose rating is raised moves its bus further than its guardians were told, also once its controller is dead.

So it tells them its rating, and believes a meter that leads its neighbors by that much more. A retirement is
announced too, and so is a cut while its zone spills, since that may end the need.
"""

import numpy as np

from fairvolt.compiled import F32, inlined, maximum, minimum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.frame import Said
from fairvolt.control.rules.corridor.sense.reports import MOST_LEAD_PU, leads_pu
from fairvolt.control.sensing.reading import BySide
from fairvolt.control.view import LaneView
from fairvolt.units import TICK_S

FIRST_PERMILLE = 1000
_ANNOUNCING_S = 3.0  # its next heartbeat may be 15 s away, or lost


class Raises(LaneState):
    voided_by = ("ward",)

    permille: F32
    announcing_s: F32  # counts down
    ward_pu: F32  # what its high ward's raise adds in full sun
    _usual_pu: BySide  # its leads at its first rating,
    _possible_pu: BySide
    _allowance_pu: F32  # and the most that each multiple of that rating can add
    _ward_sun_pu: F32
    _scale: F32  # in the last tick
    told_permille: F32  # by that ward in this tick, or 0

    def start(self, lanes: Lanes) -> None:
        settings = lanes.settings
        self.permille, self._ward_sun_pu = FIRST_PERMILLE, settings["ward_sun_pu"]
        self._usual_pu, self._possible_pu = leads_pu(settings)
        self._allowance_pu = np.minimum(settings["allowance_pu"], MOST_LEAD_PU)

    @inlined
    def leads_pu(self, side: int) -> tuple[float, float]:
        """`Testimony`'s usual and possible ones, at its present rating."""
        added_pu = self._allowance_pu * (self.permille - FIRST_PERMILLE) / FIRST_PERMILLE
        usual_pu = maximum(self._usual_pu[side], minimum(self._usual_pu[side] + added_pu, MOST_LEAD_PU))
        return usual_pu, self._possible_pu[side] + added_pu

    @inlined
    def hear_ward(self, said: Said) -> None:
        """Of several frames in one tick the highest counts, so that their order does not."""
        self.told_permille = maximum(self.told_permille, np.float32(said.rating_permille))

    @inlined
    def step(self, view: LaneView, spilling: bool) -> None:
        permille = maximum(np.rint(view.scale * FIRST_PERMILLE), FIRST_PERMILLE)
        changed = (permille != self.permille) & view.member
        self.permille = where(changed, permille, self.permille)
        scale = where(view.retired, 0.0, view.scale)
        matters, self._scale = (spilling | view.still_reads) & (scale < self._scale), scale
        self.announcing_s = where(changed | matters, _ANNOUNCING_S, self.announcing_s - TICK_S)
        ward_pu = maximum(self._ward_sun_pu * (np.float64(self.told_permille) / FIRST_PERMILLE - 1), 0)
        self.ward_pu, self.told_permille = where(self.told_permille > 0, np.float32(ward_pu), self.ward_pu), 0.0

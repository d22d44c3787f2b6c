"""A *duty* is one controller's part in one bottleneck. This is what the settings say of each."""

import numpy as np

from fairvolt.control.batch.rows import taken
from fairvolt.control.relief.estimate import Seen, estimated, measured
from fairvolt.control.relief.flows import Flows
from fairvolt.control.relief.knots import SHORTEST_ROUND_S
from fairvolt.control.relief.need import Case
from fairvolt.control.settings import NOBODY, Duty
from fairvolt.units import RATIO_LIMIT, Array


class Duties:
    """Arrays have a value for each duty of a batch."""

    def __init__(self, settings: Array) -> None:
        self.rows, _ = at = np.nonzero(settings["bottleneck"] != NOBODY)
        self.own, self.flows = taken(settings, self.rows), settings["bottleneck_flows"][at]
        self.element, self.role = settings["bottleneck"][at], settings["bottleneck_duty"][at]
        self.passes_on, self.vars_pu = settings["bottleneck_passes_on"][at], settings["bottleneck_vars_pu"][at]
        self.is_behind = (self.role != Duty.RELAYS) & (self.role != Duty.METERS)
        self.has_no_meter = self.is_behind & (self.role != Duty.FOLLOWS_METER)
        self.round_s = settings["bottleneck_round_s"][at].clip(1).astype(float)
        self.is_trunk = self.round_s > SHORTEST_ROUND_S
        self.lag_s = self.own["slowest_s"].sum(axis=1)  # until a reading shows a bar
        self.names = [*zip(self.own["id"].tolist(), self.own["zone"].tolist(), self.element.tolist(), strict=True)]
        self.named = {name: duty for duty, name in enumerate(self.names)}

    def estimated(self, duties: Array, seen: Seen, is_alone: Array | bool = False) -> Case:
        """One roof's sun says little of a trunk's, so a trunk goes by the sun of the roofs around."""
        sun = np.where(self.is_trunk[duties] & ~np.isnan(seen.sun_around), seen.sun_around, seen.sun)
        case = estimated(
            taken(self.own, duties), Flows.of(self.flows[duties]), seen._replace(sun=sun), self.vars_pu[duties]
        )
        # A trunk's bars follow its zone's spill round by round, since keeping them through it fills the air.
        by_rounds = self.is_trunk[duties] & np.logical_not(is_alone)
        # Bars allow for what they do to the voltage, unless rounds or member taps will see to that.
        vars_pu = case.vars_pu * (is_alone | ~(by_rounds | self.own["has_members"][duties]))
        return case._replace(vars_pu=vars_pu, least_ratio=np.where(by_rounds, -RATIO_LIMIT, -1))

    def measured(self, duties: Array, seen: Seen, bars: Array) -> Case:
        return measured(taken(self.own, duties), Flows.of(self.flows[duties]), seen, bars)

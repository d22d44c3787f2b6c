"""Behind own regulators, a spill that does no better than no control is no capacity, and must end."""

import numpy as np

from fairvolt.audit.groups.roster import NEVER
from fairvolt.audit.harm.spills import SPILLED_SHARE, SPILLED_TICKS, Spills
from fairvolt.audit.physics.no_control import Unaided
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.results.tally import Breach, Tally, counted
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.audit.voltage.futility import TRIAL_TICKS, behind_own_regulators, customers_of, does_no_better
from fairvolt.units import TICKS_PER_S

_STANDS_TICKS = round(TRIAL_TICKS / SPILLED_SHARE)  # by then a zone can afford to try again with all of its sun
_AS_DEEP = 0.95  # of the deepest spill that was found futile, in kW or as a share of the sun


class FutileSpills:
    """Judges each zone at the last tick of each stretch. Arrays have a value for each zone.

    Once a spill is found futile, the zone may spend 30 s on ending it, and 5% of its sun on trying again.
    """

    lasting = ("_spilled_ticks", "_stands_until", "_overspent_kw_ticks", "_most_kw", "_most_share")

    def __init__(self, plant: Plant, tally: Tally) -> None:
        self._plant, self._tally, zones = plant, tally, len(plant.scenario.zones)
        self._spilled_ticks = np.zeros(zones, np.int64)  # without a break
        self._stands_until = np.full(zones, -NEVER)  # the finding
        self._overspent_kw_ticks, self._most_kw, self._most_share = np.zeros((3, zones))  # since that finding

    def feed(self, stretch: Stretch, unaided: Unaided, spills: Spills) -> None:
        plant, tick, zone = self._plant, int(stretch.ticks[-1]), self._plant.scenario.devices.zone
        could_kw, spilled_kw = (np.bincount(zone, each, len(self._most_kw)) for each in spills.latest_kw)
        spilling = spilled_kw > SPILLED_SHARE * could_kw + 1e-3
        self._spilled_ticks = (self._spilled_ticks * (not stretch.follows_break) + len(stretch)) * spilling
        stands, tried = self._stands_until >= tick, self._spilled_ticks >= TRIAL_TICKS
        futile = np.zeros(len(spilling), bool)
        for number in np.flatnonzero(spilling & (stands | tried)).tolist():
            futile[number] = self._is_futile(stretch, unaided, number)
        # If a smaller spill does better, that speaks for ending it, and takes no finding back.
        shares = spilled_kw / could_kw.clip(1e-3)
        is_as_deep = (spilled_kw >= _AS_DEEP * self._most_kw) | (shares >= _AS_DEEP * self._most_share)
        decides = tried & (futile | is_as_deep)
        self._stands_until[decides] = np.where(futile, tick + _STANDS_TICKS, -NEVER)[decides]
        self._overspent_kw_ticks += (spilled_kw * futile - SPILLED_SHARE * could_kw) * len(stretch)
        self._most_kw = np.maximum(self._most_kw, spilled_kw * futile)
        self._most_share = np.maximum(self._most_share, shares * futile)
        lapsed = self._stands_until < tick
        self._overspent_kw_ticks[lapsed] = self._most_kw[lapsed] = self._most_share[lapsed] = 0
        plant.spill_is_futile[:] = ~lapsed
        for number in np.flatnonzero(futile & (self._overspent_kw_ticks > SPILLED_TICKS * self._most_kw)).tolist():
            title, share = plant.scenario.zones[number], shares[number]
            detail = f"it goes on curtailing {share:.0%} of its PV power, and " + self._outcome(
                stretch, unaided, number
            )
            self._tally.add(Breach("futile curtailment", tick / TICKS_PER_S, detail, title, title), len(stretch))

    def _is_futile(self, stretch: Stretch, unaided: Unaided, zone: int) -> bool:
        if not behind_own_regulators(stretch, -1)[customers_of(self._plant, zone)].any():
            return False
        return does_no_better(self._plant, zone, stretch.voltages.solved_pu[-1], unaided.v_pu[-1])

    def _outcome(self, stretch: Stretch, unaided: Unaided, zone: int) -> str:
        both_pu = np.array([stretch.voltages.solved_pu[-1], unaided.v_pu[-1]])[:, customers_of(self._plant, zone)]
        out, highest_pu = np.count_nonzero(self._plant.side_of(both_pu), axis=1), both_pu.max(axis=1)
        return (
            f"has {counted(out[0], 'bus', 'buses')} out of band and the highest at {highest_pu[0]:.4f} pu, "
            f"against {out[1]:,} and {highest_pu[1]:.4f} with no control"
        )

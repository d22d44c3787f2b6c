"""What a lane learns from its neighbors: whether they bear out its voltage, and whether its wards are alive."""

from typing import NamedTuple

import numpy as np

from fairvolt.control.reading import BAND_PU, DIRECTION, DIRECTIONS, HIGH, LOW, Reading, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.droop import LAPSE_S
from fairvolt.control.selection import ALL, at_tick, columns, which
from fairvolt.control.settings import MOST_WARD_MARGIN_PU, NOBODY
from fairvolt.units import TICK_S, Array

RETIRED, NAMING = 2**15 - 1, 2**15  # in a frame, in place of a voltage: the second and above name a device
_LEAD_PU = 0.004  # beyond the commissioned lead, for noise and the age of reports
_MOST_LEAD_PU = 0.03  # no one roof lifts its own voltage further above every neighbor's
_JUMP_PU = 0.02  # a reading that jumps this far is doubted, unless a neighbor tells of a shock
_SHOCK_PU = 0.0105  # in one reading
_JUMP_FADE_PU = 1e-5  # a tick, since it may be a real load
_APART_PU = (0.04, 0.015)  # a ward that is so much better off than its guardian has other weather, on another branch
_CALL_AFTER_S = 2.0  # of a ward's silence
_DEAD_S = (3.5, 7.5)  # the shorter just after urgent news, which everyone passes on
_ASK_AROUND_S, _ASKING_S, _ASK_AGAIN_S = 4.6, 4.0, 15.0  # of its silence: from when, for how long, and how often
_REPORT_TICKS = 64  # two such spells are longer than an idle heartbeat
_NO_REPORT = np.float32(-1)
_STRAIN, _BEYOND_OWN = 0, 1  # what is kept of a report: its strain, and that less the lane's own at that moment


def name_of(ids: Array) -> Array:
    return (NAMING + ids % NAMING).astype(np.uint16) * (ids != NOBODY)


class Doubt(NamedTuple):
    """Parts of a lane's strain that its neighbors do not bear out. Each includes those before it."""

    impossible_pu: Array  # more than the wires allow: it counts for nothing
    suspect_pu: Array  # a jump that nobody shares: it counts for the guard only
    unusual_pu: Array  # more than on a hard day: it does not count for the reserve


class Neighbors(RowState):
    def __init__(self, lanes: Lanes) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._usual_pu = np.asfortranarray(settings["lead_pu"] + np.float32(_LEAD_PU))
        # Solar is spilled only where a second device is high too, unless none could be.
        high_pu = self._usual_pu[:, HIGH]
        high_pu[np.isfinite(high_pu) & (high_pu > _MOST_LEAD_PU)] = _MOST_LEAD_PU
        self._possible_pu = np.maximum(settings["allowance_pu"][:, None] + _LEAD_PU, self._usual_pu, order="F")
        # The most that any neighbor has reported: lately, and in the spell before. At first none bears anything out.
        self._recent_pu = np.full((count, 2, 2), _NO_REPORT, order="F")  # the side is the last axis
        self._earlier_pu = np.zeros_like(self._recent_pu)
        self._reported = np.zeros(count, bool)
        self._jump_pu = np.zeros(count, np.float32)
        self.since_shock_s, self._since_told_s = np.full((2, count), np.inf, np.float32)
        self.covering = np.zeros(count, bool)  # for a ward that seems dead
        self.since_return_s = np.full(count, np.inf, np.float32)  # of a high ward that had seemed dead
        self._ward = np.asfortranarray(settings["ward"])
        self._housemate_help_pu = settings["housemate_help_pu"].copy()
        self._is_housemate = np.c_[np.zeros(count, bool), self._housemate_help_pu[:, 0] > 0]
        self._ward_apart = np.zeros((count, 2), bool, order="F")  # when it was last heard, unless a shock came since
        self._ward_silent_s = np.asfortranarray(np.where(self._ward == NOBODY, -np.inf, 0), np.float32)

    def step(self, reading: Reading, age_ticks: Array, lane: Array, sender: Array, v_pu: Array) -> None:
        if len(at := which(at_tick(age_ticks, _REPORT_TICKS, _REPORT_TICKS // 2))):
            self._earlier_pu[at[~self._reported[at]]] = -_NO_REPORT  # with no witness to be had, it trusts itself
            at = at[self._recent_pu[at, _STRAIN, LOW] != _NO_REPORT]
            self._earlier_pu[at], self._recent_pu[at] = self._recent_pu[at], _NO_REPORT
        lane, sender, v_pu = lane[measuring := v_pu > 0], sender[measuring], v_pu[measuring]
        if len(first := lane[~self._reported[lane]]):
            self._earlier_pu[first], self._reported[first] = _NO_REPORT, True
        self._ward_silent_s += TICK_S
        self.since_return_s += TICK_S
        from_ward = lane[self._ward[:, HIGH][lane] == sender]
        self.since_return_s[from_ward[self._ward_silent_s[from_ward, HIGH] > _DEAD_S[1]]] = 0
        for side, direction in enumerate(DIRECTION):
            at = lane[told := which(self._ward[:, side][lane] == sender)]
            self._ward_silent_s[at, side] = 0
            self._ward_apart[at, side] = direction * (v_pu[told] - reading.smooth_pu[at]) > _APART_PU[side]
            for kind, below_pu in ((_STRAIN, 1 - v_pu), (_BEYOND_OWN, reading.smooth_pu[lane] - v_pu)):
                np.maximum.at(self._recent_pu[:, kind, side], lane, direction * below_pu)

    def hear_of(self, lane: Array, name: Array) -> None:
        """The devices of these names are alive."""
        row, side = np.nonzero(name_of(self._ward[lane]) == name[:, None])
        self._ward_silent_s[lane[row], side] = 0

    def hear_of_retired(self, lane: Array, sender: Array) -> None:
        """A retired ward's sun lifts no bus any more. Its low buses still need a guardian. A housemate is missed."""
        self._ward_silent_s[lane[(self._ward[lane, HIGH] == sender) & ~self._is_housemate[lane, HIGH]], HIGH] = 0

    def asks_around(self, at: Array, called: Array) -> Array:
        """Whether the ward that each of these lanes calls has left so many calls unanswered that others should try."""
        overdue_s = np.maximum(self._ward_silent_s[at] - _ASK_AROUND_S, 0)
        due = (overdue_s > 0) & (overdue_s % _ASK_AGAIN_S < _ASKING_S)
        return ((self._ward[at] == called[:, None]) & due).any(axis=1)

    def follow_jumps(self, reading: Reading, view: View, told: Array) -> None:
        """The lanes `told` have just heard of a neighbor's shock."""
        self.since_shock_s += TICK_S
        self._since_told_s += TICK_S
        self._since_told_s[told] = 0
        if len(at := which((abs(reading.step_pu) > _SHOCK_PU) | (self._jump_pu != 0))):
            step_pu = reading.step_pu[at]
            shocked = at[abs(step_pu) > _SHOCK_PU + reading.meter.step_pu[at]]
            self.since_shock_s[shocked], self._ward_apart[shocked] = 0, False
            jump_pu = self._jump_pu[at] + step_pu * (abs(step_pu) > _JUMP_PU)
            jump_pu -= clip(jump_pu, -_JUMP_FADE_PU, _JUMP_FADE_PU)
            self._jump_pu[at] = jump_pu * ((self._since_told_s[at] > LAPSE_S) & (view.silent_s[at] < 2 * LAPSE_S))

    def in_shock(self) -> Array:
        """It has just seen one, and so has a neighbor. Nobody need be fair for a while."""
        return np.maximum(self.since_shock_s, self._since_told_s) < LAPSE_S

    def knows_no_shock(self) -> Array:
        """It has neither seen one nor been told of one since it started."""
        return np.isinf(np.minimum(self.since_shock_s, self._since_told_s))

    def cover(
        self,
        reading: Reading,
        view: View,
        applied: Array,
        guard_pu: Array,
        calm_s: Array,
        blind_below: Array,
        raised_pu: Array,
    ) -> Array:
        """Takes the buses of silent wards into the reading, but no low ones for lanes that are `blind_below`.

        Returns the ward that each lane calls, or NOBODY.
        """
        called, self.covering[:] = np.full(len(applied), NOBODY), False
        for side in (LOW, HIGH):
            silent_s, aim_pu = self._ward_silent_s[:, side], BAND_PU - guard_pu[:, side] - _LEAD_PU
            uncalled = silent_s > LAPSE_S
            near = reading.strain_pu[:, side] > aim_pu - MOST_WARD_MARGIN_PU[side]
            near &= ~self._ward_apart[:, side]
            if side == LOW:
                near &= ~blind_below
            if len(at := which(near & (silent_s > _CALL_AFTER_S) & view.member & (view.silent_s < LAPSE_S))):
                ward_pu = reading.ward_strain_pu(at, side, view.sun, raised_pu)
                matters = np.where(self._is_housemate[at, side], reading.strain_pu[at, side], ward_pu) > aim_pu[at]
                at, ward_pu = at[matters], ward_pu[matters]
                called[at], uncalled[at] = self._ward[at, side], False
                at, ward_pu = at[dead := silent_s[at] > np.clip(calm_s[at], *_DEAD_S)], ward_pu[dead]
                self.covering[at] = True
                unaided_pu = reading.strain_pu[at, side] - self._missed_pu(at, applied) * (side == HIGH)
                reading.strain_pu[at, side] = np.maximum(unaided_pu, ward_pu)
            silent_s[uncalled] = LAPSE_S  # a longer silence counts only if it was called
        return called

    def _missed_pu(self, at: Array, applied: Array) -> Array:
        """By how much a lane's high margin overrates while its housemate gives no help."""
        per_head, per_reserve = self._housemate_help_pu[at].T
        return per_head * clip(-applied[at], -1, 1) + per_reserve * np.maximum(-applied[at] - 1, 0)

    def lone_pu(self, reading: Reading, at: Array) -> Array:
        """The part of a lane's voltage that is its own house's or its own sensor's."""
        unusual_pu = self.doubt_pu(reading, at, ALL).unusual_pu
        return (unusual_pu[HIGH] - unusual_pu[LOW]) * self._reported[at]

    def doubt_pu(self, reading: Reading, at: Array, side: int | slice, relief_pu: Array | float = 0) -> Doubt:
        """`relief_pu` is how much of a lane's lead over its neighbors its own droop hides."""
        most_pu = np.maximum(columns(self._recent_pu, side, at), columns(self._earlier_pu, side, at))
        reported_pu, beyond_pu = most_pu[..., _STRAIN, :], most_pu[..., _BEYOND_OWN, :]
        # The first shows a jump at once. The second is not fooled by reports left over from a real shock.
        lead_pu = np.maximum(DIRECTIONS[side] * (1 - reading.smooth_pu[at]) - reported_pu, -beyond_pu)
        lead_pu += relief_pu - reading.meter.step_pu[at]
        impossible_pu = lead_pu * (lead_pu > columns(self._possible_pu, side, at))
        suspect_pu = np.maximum(impossible_pu, -DIRECTIONS[side] * self._jump_pu[at])
        return Doubt(impossible_pu, suspect_pu, np.maximum(suspect_pu, lead_pu - columns(self._usual_pu, side, at)))

"""What a lane does differently behind a regulator, or where a source holds its voltage."""

import numpy as np

from fairvolt.control.droop import PRESSED_PU
from fairvolt.control.reading import BAND_PU, DIRECTIONS, HIGH, LOW, Reading, clip
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.brace import Brace
from fairvolt.control.rules.corridor.droop import EDGE_PU
from fairvolt.control.rules.corridor.plan import GIVEN_UP, SPARE_RATIO, Plan
from fairvolt.control.rules.corridor.timetable import Timetable
from fairvolt.control.selection import which
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

_GUARD_PU = 0.008  # over one tap, and under the 0.01 that member taps keep by themselves
_OWN_GUARD_PU = 0.01  # the most that own taps can move a bus without its being a shock
_MOST_DRAG_PU = 0.025  # how much further than its own bus one raise may move the zone's far end
_WAITING_PU, _WAIT_S = 0.045, 8.0  # member taps that leave a bus this near its limit for this long cannot help it
_TAPS_PU_S, _MOST_LEEWAY_PU = 0.003, 0.02  # the room that they can make while a push spreads
_OWN_BAND_PU = 0.02  # of a usual control, and so how far a zone that has given up may still move its far end
_SPILL_FOR_ROOM, _LEAST_ROOM_PU = 0.04, 0.0005  # near a source, the usual room would cost a quarter of the sun
_TAP_PU = 0.00625
_LOST_TAPS, _RECALL_S = 5.5, 120.0  # since its bus last needed the zone to absorb
_BRACE_SHARE = 0.5  # of its own brace, how much the zone is taken to be doing
_GIVEN_UP_S = 600.0  # longer than the gaps in broken cloud


class Regulated(RowState):
    def __init__(self, lanes: Lanes) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self.behind = settings["behind_regulator"].copy()
        self._has_members = settings["has_members"].copy()
        self.member = self.behind & self._has_members  # and it counts on their taps
        drag_pu = np.maximum(settings["zone_swing_pu"][:, None] - settings["swing_pu"][:, [2, 1]], 1e-6)
        self._most_step = np.where(settings["regulated"][:, None], _MOST_DRAG_PU / drag_pu, np.float32(np.inf))
        self._most_once_given_up = _OWN_BAND_PU / np.maximum(settings["zone_swing_pu"], 1e-6)
        self._most_if_held = settings["most_absorbed"].copy()
        self.most_absorbed = np.where(self.behind, np.float32(RATIO_LIMIT), self._most_if_held)
        room_pu = (_SPILL_FOR_ROOM * settings["swing_pu"][:, 0]).clip(_LEAST_ROOM_PU, BAND_PU - EDGE_PU)
        self._spill_aim_pu = (BAND_PU - room_pu) * settings["regulated"]
        self._spilling_pu = np.zeros(count, np.float32)
        self._held_terms_pu = settings["held_strain_pu"].copy()
        self._least_aim_pu = np.zeros((count, 2), np.float32, order="F")
        guard_pu = np.where(self._has_members, _GUARD_PU, _OWN_GUARD_PU)
        self._most_guard_pu = np.where(self.behind, guard_pu, np.inf).astype(np.float32)
        self._brace = Brace(lanes)
        self._climbed_pu, self._drift_pu, self._recall_s, self._waited_s = np.zeros((4, count), np.float32)
        self._was_fresh = np.zeros(count, bool)
        self.given_up = np.zeros(count, bool)  # its zone has stopped fighting own taps
        self.on_curve = np.zeros(count, bool)

    def step(self, view: View, reading: Reading, reached: Array, plan: Plan, timetable: Timetable) -> None:
        if len(held := which(self._most_if_held == 0)):  # nothing that the zone can do would help
            reading.strain_pu[held, HIGH] = reading.limit_strain_pu[held, HIGH] = -BAND_PU
        # It lets go of twice its slack, or a spill that a tap or a cloud has made needless would outlast the promise.
        slack_pu = np.maximum(self._spill_aim_pu - reading.strain_pu[:, HIGH], 0)
        self._spilling_pu = (self._spill_aim_pu + slack_pu) * (reached < -1)
        if len(at := which(self.behind & self._has_members)):
            self._beside_members(at, reading, reached[at], timetable.crossing_s[at])
        if len(at := which(self.behind & ~self._has_members)):
            self._beside_own_controls(at, view.sun[at], reading, reached[at], plan, timetable)

    def _beside_members(self, at: Array, reading: Reading, reached: Array, crossing_s: Array) -> None:
        strain_pu, helped = reading.strain_pu[at], DIRECTIONS.T * reached[:, None]
        self._brace.step(at, reading, helped)
        # No reserve is spent before the brace has shown what the vars can do.
        self.most_absorbed[at] = np.where(self._brace.is_arriving(at)[:, HIGH] & (reached >= -1), 1, RATIO_LIMIT)
        worst_pu = np.maximum(*(strain_pu + _BRACE_SHARE * self._brace.relief_pu(at)).T)
        waited_s = self._waited_s[at] + TICK_S * (worst_pu > _WAITING_PU) - TICK_S * (worst_pu < BAND_PU - _GUARD_PU)
        self._waited_s[at], self.member[at] = waited_s.clip(0, 2 * _WAIT_S), waited_s < _WAIT_S
        # Its taps will step away from a push for another section, so it does not hold that push back.
        bearing = (helped < -SPARE_RATIO / 5) | ((helped < SPARE_RATIO / 5) & (strain_pu < BAND_PU - _GUARD_PU))
        bearing &= (strain_pu < PRESSED_PU) & self.member[at, None]
        self._least_aim_pu[at] = bearing * (EDGE_PU + np.minimum(_TAPS_PU_S * crossing_s, _MOST_LEEWAY_PU))[:, None]

    def _beside_own_controls(
        self, at: Array, sun: Array, reading: Reading, reached: Array, plan: Plan, timetable: Timetable
    ) -> None:
        terms_pu, strain_pu = self._held_terms_pu[at], reading.strain_pu[at, HIGH]
        held_pu = terms_pu[..., 0] + terms_pu[..., 1] * np.fmax(sun[:, None], 0) + reading.shift_pu[at]
        # A bus that the taps leave in band still needs its guard, or their next step would put it out.
        self._least_aim_pu[at] = held_pu * ((held_pu > EDGE_PU) | self.given_up[at, None])
        may_be_held = held_pu[:, HIGH] > EDGE_PU - _OWN_BAND_PU
        self.most_absorbed[at] = np.where(may_be_held, self._most_if_held[at], RATIO_LIMIT)

        # The fight is lost where the regulator holds a bus out of band, or its taps have climbed against the zone.
        # Those that climb under a cloud count double, since the zone would never let them come down.
        absorbing = reached < -SPARE_RATIO
        needy = absorbing & (strain_pu > BAND_PU - 1.5 * _GUARD_PU)
        self._recall_s[at] = np.where(needy, _RECALL_S, self._recall_s[at] - TICK_S)
        climbed_pu = self._climbed_pu[at] + self._tap_pu(at, reading) * (2 - absorbing)
        self._climbed_pu[at] = np.maximum(climbed_pu, 0) * (self._recall_s[at] > 0)
        lost = ((held_pu[:, HIGH] > EDGE_PU) & (strain_pu > PRESSED_PU)) | (self._climbed_pu[at] > _LOST_TAPS * _TAP_PU)
        lost |= self.given_up[at] & (strain_pu > BAND_PU - _OWN_BAND_PU)  # or its curve would let go at once
        left_s = timetable.left(plan, at, GIVEN_UP, 1)
        if len(renewing := at[lost & (left_s < _GIVEN_UP_S / 2)]):
            timetable.raise_to(plan, renewing, GIVEN_UP, 1, np.full(len(renewing), _GIVEN_UP_S))
        self.given_up[at] = lost | (left_s > 0)
        self.on_curve[at] = self.given_up[at] | (held_pu[:, LOW] > EDGE_PU)

    def _tap_pu(self, at: Array, reading: Reading) -> Array:
        """This tick's jump if it is a tap. A polled drift has jumps of that size too, but one after another."""
        jump_pu, drift_pu = reading.step_pu[at], self._drift_pu[at]
        is_tap = (abs(abs(jump_pu) - _TAP_PU) < _TAP_PU / 2) & (abs(drift_pu) < _TAP_PU / 3)
        self._drift_pu[at] = np.where(self._was_fresh[at], jump_pu * ~is_tap, drift_pu)
        self._was_fresh[at] = reading.meter.fresh[at]  # a new reading shows in `step_pu` one tick later
        return jump_pu * is_tap

    def base(self, common: Array) -> Array:
        """The group's ratio with each lane's brace, which never reaches into the reserve."""
        low, high = self._brace.push.T
        return clip(common + low - high, np.minimum(common, -1), np.maximum(common, 1))

    def aim_pu(self, at: Array, side: int, guard_pu: Array) -> Array:
        """A regulator gives back whatever takes it out of its own band, so to aim further in would wind both up."""
        guard_pu = np.minimum(guard_pu, self._most_guard_pu[at])
        aim_pu = np.maximum(BAND_PU - guard_pu, self._least_aim_pu[at, side])
        return np.maximum(aim_pu, self._spilling_pu[at]) if side == HIGH else aim_pu

    def gain(self, at: Array, gain: Array | float) -> Array:
        """Member taps take half of a shortfall."""
        return np.where(self.member[at], 0.5, gain).astype(np.float32)

    def most(self, at: Array, side: int, reached: Array) -> Array:
        """(lanes, rank): the push that it may ask for. Once its zone has given up that is little, and no guard."""
        most = np.minimum(np.maximum(reached, 0) + self._most_step[at, side], RATIO_LIMIT)[:, None].repeat(2, axis=1)
        # A claim for a shock that the brace and the taps are answering would land on top of them.
        waiting = self.member[at] & (self._brace.left_s[at, side] > 0)
        most[waiting] = np.maximum(reached[waiting, None], 0)
        if side == HIGH:
            most = np.minimum(most, self.most_absorbed[at, None])
            rows = which(self.given_up[at])
            most[rows] = np.minimum(most[rows], self._most_once_given_up[at[rows], None] * np.array([0, 1]))
        return most

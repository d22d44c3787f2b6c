"""In a wide zone, a drift can cross the guard before a planned claim lands. A lane that sees one claims ahead of it."""

from typing import Annotated, Any

import numpy as np

from fairvolt.compiled import F32, Flag, cells, clip, compiled, inlined, maximum, minimum, single
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.need.values import Needs
from fairvolt.control.rules.corridor.plan import GUARD, KNOTS, level
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.sensing.reading import HIGH, LOW, BySide, FlagBySide, direction_of
from fairvolt.units import RATIO_LIMIT, TICK_S, Array

_SAMPLE_TICKS, _SAMPLES = 12, 4
_SLOWEST_PU_PER_S, _QUICKEST_PU_PER_S = 0.0002, 0.0013  # the guard covers a slower one, and a quicker one is a shock
_ROOMY_PU, _SPARE_PU, _LEAST_SPARE_PU = 0.008, 0.004, 0.0005
_SOON_S = 12.0  # until the limit
_LET_GO_PU, _RESPONSES = 0.0002, 4.0
_SPREAD_SHARE = 0.7  # of a crossing, which is reckoned for a slower flood
_NEAR_PU = 0.02
_FIRST_KNOT = 2  # its ramp has yet to begin

_NO_NEED: Any = np.uint8(0)
_Samples = Annotated[Any, cells(np.float32, 2, _SAMPLES)]


class Drift(LaneState):
    """A tick is `watch`, `sample` if that says so, and `step` if one `is_seen`."""

    _strain_pu: _Samples
    _helped_pu: _Samples
    _pu_per_s: BySide
    _slowest_pu_per_s: F32
    _since_let_go_s: BySide
    _allowed: Flag
    _is_due: Flag  # for a sample, in this tick
    _is_seen: FlagBySide

    def start(self, settings: Array, terms: Terms) -> None:
        self._slowest_pu_per_s = np.maximum(settings["noise_pu"], _SLOWEST_PU_PER_S)  # or it may be noise
        self._allowed = terms.claims_for_drift[:]

    @inlined
    def watch(self, needs: Needs) -> bool:
        self._is_seen[LOW] = self._is_seen[HIGH] = False
        samples = needs.sensed.age_ticks / _SAMPLE_TICKS  # no vector instruction finds a remainder
        self._is_due = self._allowed & (samples == np.floor(samples))
        return self._is_due

    @inlined
    def sample(self, claims: Claims) -> None:
        if self._is_due:
            self._look(claims, LOW)
            self._look(claims, HIGH)

    @inlined
    def _look(self, claims: Claims, side: int) -> None:
        needs = claims.needs
        self._measure(needs, side)
        # A claim on the present looks like a drift while it spreads.
        calm = minimum(needs.prior.calm_s, needs.sensed.since_shock_s) > _SPREAD_SHARE * claims.timetable.crossing_s
        # While the zone pushes the other way, or far from the limit, it may be a claim that is yet to be heard of.
        near = (needs.voltage.strain_pu[side] > _NEAR_PU) & (needs.helped(side) >= 0)
        drifts = (self._slowest_pu_per_s < self._pu_per_s[side]) & (self._pu_per_s[side] < _QUICKEST_PU_PER_S)
        self._is_seen[side] = drifts & needs.own.able & calm & near

    @inlined
    def is_seen(self) -> bool:
        return self._is_seen[LOW] | self._is_seen[HIGH]

    @compiled
    def step(self, claims: Claims) -> None:
        for side in range(2):
            if self._is_seen[side]:
                self._claim(claims, side)

    @inlined
    def _measure(self, needs: Needs, side: int) -> None:
        """The zone's own push can hide a drift, but never counts as one: by a wrong swing, it would feed itself."""
        strain_pu, helped_pu, last = self._strain_pu[side], self._helped_pu[side], _SAMPLES - 1
        for sample in range(last):
            strain_pu[sample], helped_pu[sample] = strain_pu[sample + 1], helped_pu[sample + 1]
        strain_pu[last] = needs.voltage.strain_pu[side]
        helped_pu[last] = direction_of(side) * needs.voltage.swing.voltage_pu(needs.prior.reached)
        seen = maximum(_steady_rise_per_s(strain_pu, helped_pu, False), self._pu_per_s[side])
        # Nor does its letting go, which shows more and later than a lane may think.
        holding = helped_pu[0] - helped_pu[last] < _LET_GO_PU
        self._since_let_go_s[side] = (self._since_let_go_s[side] + _SAMPLE_TICKS * TICK_S) * holding
        seen *= self._since_let_go_s[side] > _RESPONSES * needs.own.response_s
        self._pu_per_s[side] = minimum(seen, _steady_rise_per_s(strain_pu, helped_pu, True))

    @inlined
    def _claim(self, claims: Claims, side: int) -> None:
        """Just enough at each knot to stay in band. A ramp so gentle stays fair, although some may hear of it late."""
        horizon, short = claims.timetable.horizon(), False
        for knot in range(_FIRST_KNOT, horizon + 1):
            short |= self._wanted(claims, side, knot)[0]
        if short:
            for knot in range(KNOTS - 1, -1, -1):  # backward, since a claim raises the later knots too
                _, wanted = self._wanted(claims, side, knot)
                claims.make(side, wanted, _NO_NEED, max(knot, _FIRST_KNOT), min(knot, horizon + 1))

    @compiled
    def _wanted(self, claims: Claims, side: int, knot: int) -> tuple[bool, int]:
        """Whether the plan is short at this knot, and the level to claim there."""
        needs, timetable, pu_per_s = claims.needs, claims.timetable, self._pu_per_s[side]
        ahead_s = (min(knot, timetable.horizon()) - timetable.phase) * timetable.period_s
        strain_pu, notice = needs.unsuspected_pu(side), (ahead_s - timetable.period_s) / timetable.notice_s()
        over_pu = strain_pu - PRESSED_PU + pu_per_s * ahead_s
        moved_pu = direction_of(side) * needs.voltage.swing.voltage_pu(needs.prior.reached) + over_pu
        bare = _push_for(needs, side, moved_pu + _LEAST_SPARE_PU)
        spared = _push_for(needs, side, moved_pu + _SPARE_PU * clip(notice, 0.3, 1))
        held = maximum(claims.plan.need(side, GUARD, knot), 0)
        # Where all hear in time, room costs only vars. A nearer knot risks fairness, for a drift that may yet stop.
        if notice < 1:
            short = PRESSED_PU - strain_pu < _SOON_S * pu_per_s and bare > held
            push = spared if short else 0.0
        else:
            short = maximum(bare, minimum(spared, 1)) > held
            push = maximum(spared, minimum(_push_for(needs, side, moved_pu + _ROOMY_PU), 1))
        return short, level(push) if push > 0 else _NO_NEED


@inlined
def _push_for(needs: Needs, side: int, moved_pu: float) -> float:
    """No sun is spilled on a forecast."""
    push = direction_of(side) * needs.voltage.swing.ratio(direction_of(side) * moved_pu)
    return minimum(push, RATIO_LIMIT if side == LOW else 1.0)


@inlined
def _steady_rise_per_s(strain_pu: Any, helped_pu: Any, unaided: bool) -> float:
    """Of its strain, or of what that would be `unaided`. 0 for a step, which shows in one interval alone."""
    total, least, earlier_pu = single(0), single(np.inf), strain_pu[0] + helped_pu[0] * unaided
    for sample in range(1, _SAMPLES):
        later_pu = strain_pu[sample] + helped_pu[sample] * unaided
        rise = (later_pu - earlier_pu) / (_SAMPLE_TICKS * TICK_S)
        total, least, earlier_pu = total + rise, minimum(least, rise), later_pu
    mean = total / (_SAMPLES - 1)
    return mean * (least > mean / 2)

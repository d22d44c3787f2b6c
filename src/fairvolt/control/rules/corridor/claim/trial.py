"""A dead roof with no curve is out, and nobody knows how many are left to spill, or where the vars will leave it.

So its guardian starts a trial spill, which is ample and then ebbs. A bus that reaches the edge on the way down claims
what is being spilled just then. If none does, the spill ends before it is harm.
"""

from fairvolt.compiled import F32, compiled, double, inlined, integer, maximum, minimum
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.command.droop import PRESSED_PU
from fairvolt.control.rules.corridor.claim.claims import Claims
from fairvolt.control.rules.corridor.plan import TRIAL, trial_ticks
from fairvolt.control.rules.corridor.regulators.values import Pushes
from fairvolt.control.rules.corridor.thresholds import EDGE_PU, FREE_SPILL, SPILLING
from fairvolt.control.sensing.reading import HIGH
from fairvolt.units import TICK_S

_AMPLE_PU = 0.047  # the strain that it is sized for
_VARS_SHARE, _SPILL_SHARE, _LEAST_SHARE = 0.4, 0.3, 0.15  # of each swing, where much of the zone is dead
_LEAST_RAISE = 0.1  # each is a flood
_SHOWING_RESPONSES = 3.0


class Trial(LaneState):
    _age_s: F32

    @inlined
    def watch(self, claims: Claims) -> bool:
        """Says whether one is on."""
        self._age_s = (self._age_s + TICK_S) * (claims.plan.marks[TRIAL] > claims.timetable.tick)
        return claims.needs.prior.trial > 0

    @inlined
    def step(self, claims: Claims) -> None:
        needs = claims.needs
        if needs.own.able and (needs.prior.trial > 0 or needs.is_bereft()):
            self._claim(claims)

    @compiled
    def _claim(self, claims: Claims) -> None:
        needs, trial = claims.needs, claims.needs.prior.trial
        strain_pu = needs.voltage.strain_pu[HIGH] - needs.sensed.testimony.doubt_pu(HIGH).unusual_pu
        spilled = maximum(needs.helped(HIGH) - 1, 0)
        is_out = needs.is_bereft() and strain_pu > needs.own.pressed_pu and claims.plan.ratio[1] > -SPILLING
        if self._age_s < _SHOWING_RESPONSES * needs.own.response_s:
            if is_out:
                _raise(claims, strain_pu, spilled)
        elif trial > 0 or is_out:
            _hold(claims, strain_pu, spilled)


@inlined
def _raise(claims: Claims, strain_pu: float, spilled: float) -> None:
    needs, trial = claims.needs, claims.needs.prior.trial
    by_vars_pu = _VARS_SHARE * maximum(1 - needs.helped(HIGH), 0) * needs.voltage.swing.absorb
    ample = minimum(spilled + (strain_pu - by_vars_pu - _AMPLE_PU) / (_SPILL_SHARE * needs.voltage.swing.curtail), 1)
    if ample > trial + _LEAST_RAISE * (trial > 0):
        claims.plan.mark(TRIAL, claims.timetable.tick + integer(trial_ticks(ample)))


@inlined
def _hold(claims: Claims, strain_pu: float, spilled: float) -> None:
    swing_pu = claims.needs.voltage.swing.curtail
    enough = spilled + minimum(strain_pu - EDGE_PU, 0) / (_LEAST_SHARE * swing_pu)
    enough += maximum(strain_pu - EDGE_PU, 0) / (_SPILL_SHARE * swing_pu)
    if strain_pu + (spilled - FREE_SPILL) * _LEAST_SHARE * swing_pu < PRESSED_PU:
        enough = minimum(enough, FREE_SPILL)
    if enough > claims.needs.prior.trial:
        claims.make_now(HIGH, Pushes(double(1 + enough), double(1 + enough)))

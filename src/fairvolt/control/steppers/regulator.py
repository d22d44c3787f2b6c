"""When a member regulator steps. Arrays are (steppers, side): a step that relieves the low side, and the high."""

import numpy as np

from fairvolt.control.rows import RowState
from fairvolt.control.steppers.envelope import MOST_AID_PU, RAISES, is_known
from fairvolt.control.steppers.outlook import BINDING_PU, Outlook, highest
from fairvolt.signals import Why
from fairvolt.units import TICK_S, Array

AT_LIMIT_PU = -0.0015

_BALANCE_STEPS = 1.5  # by which one side must be worse than the other, so that no step calls for its own undoing
_URGENT_BALANCE_STEPS = 1.2
_TREND_S = 8.0
_LOOKAHEAD_S = 10.0
_USUAL_AHEAD_PU, _MOST_AHEAD_PU = 0.01, 0.03
_KEPT_PU, _KEPT_AFTER_A_JUMP_PU = 0.01, 0.035  # by the other side. A jump looks like a trend, but is over
_NEAR_PU, _NEAR_WEIGHT = -0.003, 4.0  # beyond this, the side nearer to it counts so many more times,
_OFF_CENTER_PU = 0.03  # if its output lies this far from its section's middle
_FORGETTING_S = 120.0
_CARRIED_SHARE = 0.8  # of its patience stays spent after a step, so that it follows a lasting drift
_EXPOSED_PU, _EXPOSED_HASTE = -0.009, 5.0  # a step of the load too small to be a shock would put this bus out
_MAKING_ROOM_S = 2.0
_LETTING_GO_S = 30.0  # a rule has given up help that nobody needs by then
_AMPLE_PU = 0.012  # beyond its margin
_DRAG_ROOM_PU = 0.025
_SHAKEN_S = 10.0
_INSIST_S = 5.0
_ABOVE_FIRST_S = 1.0
_COVER_S, _COVER_AT_LIMIT_S = 30.0, 12.0  # it hears of the steps below only once that section has read them
_COVER_OUT_S = 3.0  # for a customer who is out of band; by then the inverters have done what they can
_COVER_TURN = 0.12  # of its wait, more for each further section below: regulators in series must not all cover at once


class Regulator(RowState):
    def __init__(self, settings: Array, outlook: Outlook, ways: Array) -> None:
        """`ways` has the change of position that relieves each side."""
        sizes_pu = np.maximum(abs(outlook.step_pu), settings["lanes"]["shared_step_pu"] * outlook.served)
        own = np.where(outlook.served.any(axis=1)[:, None], outlook.served, outlook.heeded)
        self._size_pu, self._ways = (sizes_pu * own).max(axis=1, keepdims=True).clip(1e-4), ways
        self._margin_pu = settings["margin_pu"][:, None].copy()
        self._patience_s = settings["patience_s"][:, None].copy()
        news_s = (settings["lanes"]["crossing_s"] * own).max(axis=1) + 2 * settings["poll_s"]
        self._answer_s = (news_s + settings["wait_ticks"].max(axis=1) * TICK_S)[:, None].astype(np.float32)
        self._owed_s, self._owed_below_s, self._out_s, self._slow_pu = np.zeros((4, len(settings), 2), np.float32)
        self._out_below_s = np.zeros((len(settings), 2), np.float32)
        self._unneeded_s = np.full(outlook.read_pu.shape, 2 * _LETTING_GO_S, np.float32)

    def step(self, outlook: Outlook, passed_s: Array, crowded: Array, starting: Array) -> tuple[Array, Array]:
        """Whether it means to step soon, and why it should now, or 0. `crowded` is (steppers, side, lanes)."""
        relieved, passed_s = self._ways * outlook.moved[:, None], passed_s[:, None]
        self._owed_s *= np.where(relieved == 0, 1, _CARRIED_SHARE * (relieved > 0))
        self._owed_below_s *= relieved == 0
        self._out_s *= relieved == 0
        own = outlook.measured & outlook.served
        read_pu, coming_pu = highest(outlook.read_pu, own), highest(outlook.coming_pu, own).clip(0)
        ahead_pu = self._ahead_pu(read_pu, relieved, passed_s, starting, outlook.calm_s)
        urgent = self._is_urgent(outlook, read_pu, ahead_pu, passed_s)

        strain_pu = self._strain_pu(outlook, passed_s)
        worst_pu = highest(strain_pu, own) + coming_pu - coming_pu[:, ::-1]
        need_steps = ((worst_pu + self._margin_pu) / self._size_pu).clip(0)
        wanted = (need_steps > 0) & (worst_pu - worst_pu[:, ::-1] > _BALANCE_STEPS * self._size_pu)
        haste = np.maximum(need_steps * need_steps.clip(1), (coming_pu > 0) * self._patience_s / _MAKING_ROOM_S)
        haste *= np.where(read_pu > _EXPOSED_PU, _EXPOSED_HASTE, 1)
        owed_s = self._owed_s * (1 - passed_s / _FORGETTING_S) + haste * wanted * passed_s
        self._owed_s = np.where(urgent, self._patience_s, np.minimum(owed_s, self._patience_s))

        # Past the middle it leaves the other side ample room: more help from the inverters may be on its way.
        most_pu = np.maximum(read_pu - _BALANCE_STEPS * self._size_pu, -self._margin_pu - _AMPLE_PU - self._size_pu)
        wanted &= (highest(outlook.crowding_pu, own)[:, ::-1] < most_pu) | (coming_pu > 0)
        wish = wanted & ~(crowded & own[:, None]).any(axis=2) & (self._owed_s >= self._patience_s / 2)
        below = outlook.measured & ~outlook.served
        below_pu = highest(strain_pu, below)
        blocked = (crowded & below[:, None]).any(axis=2)
        blocked |= below_pu[:, ::-1] + self._size_pu > np.maximum(worst_pu - 0.5 * self._size_pu, -self._margin_pu)
        blocked |= (read_pu < BINDING_PU) & (highest(outlook.crowding_pu, below)[:, ::-1] > most_pu)
        patient = wish & ~blocked & (self._owed_s >= self._patience_s)
        covering = self._is_covering(outlook, strain_pu, np.maximum(worst_pu, below_pu), passed_s)
        # A shock makes dragging inverters push harder, which will need the very room that a step with them would take.
        aided = highest(outlook.unaided_pu, own) - read_pu > 0.8 * MOST_AID_PU
        free = ~(aided & (outlook.dragged & (outlook.calm_s < _SHAKEN_S))[:, None]) | (self._out_s > _INSIST_S)
        for_others = (coming_pu > 0) | outlook.dragged[:, None]
        why = np.select(
            [urgent, patient & for_others, patient, covering & ~crowded.any(axis=2)],
            [Why.AT_LIMIT, Why.MAKING_ROOM, Why.RELIEVING, Why.COVERING],
        )
        return wish & free, why * free

    def _is_urgent(self, outlook: Outlook, read_pu: Array, ahead_pu: Array, passed_s: Array) -> Array:
        """For a bus that is at the limit or soon will be, unless the step would put another further out."""
        urgent = read_pu + ahead_pu > AT_LIMIT_PU
        urgent &= self._gain_pu(outlook, read_pu) > (_URGENT_BALANCE_STEPS - 1) * self._size_pu
        # A section below may be too wide to make room. Then its regulator answers the step instead.
        self._out_s = (self._out_s + passed_s) * (urgent & (read_pu > AT_LIMIT_PU))
        below_pu = highest(outlook.feared_pu, _members_below(outlook))
        bearable_pu = np.maximum(read_pu, np.minimum(read_pu + ahead_pu, -self._size_pu))
        # After a jump at its source side, those above may be about to answer the same one.
        urgent &= (read_pu > _NEAR_PU) | (outlook.calm_s > _ABOVE_FIRST_S)[:, None]
        return urgent & ((bearable_pu > below_pu[:, ::-1] + 0.5 * self._size_pu) | (self._out_s > _INSIST_S))

    def _gain_pu(self, outlook: Outlook, read_pu: Array) -> Array:
        """How much worse each side is than a step for it would leave the other.

        In a section as wide as the band, the side nearer to the regulator counts for more. The inverters can mend the
        far side, where they are strong, and only the taps can mend the near one.
        """
        middle_pu = 1 + (outlook.read_pu * RAISES).mean(axis=2)
        above_pu = np.nan_to_num(outlook.output_pu() - middle_pu) * outlook.measured
        weight = _NEAR_WEIGHT * (highest(above_pu[..., None] * RAISES, outlook.served) / _OFF_CENTER_PU).clip(0, 1)
        now_pu, after_pu = (x + weight * (x - _NEAR_PU).clip(0) for x in (read_pu, read_pu + self._size_pu))
        return now_pu - after_pu[:, ::-1]

    def _is_covering(self, outlook: Outlook, strain_pu: Array, whole_pu: Array, passed_s: Array) -> Array:
        """For a member below that is slow or at the end of its range."""
        below, wait_s = _members_below(outlook), _COVER_S + 2 * self._patience_s
        below_pu = highest(strain_pu, below)
        need_steps = ((below_pu + self._margin_pu) / self._size_pu - 0.5).clip(0, 2)
        wanted = (need_steps > 0) & (below_pu - whole_pu[:, ::-1] > _BALANCE_STEPS * self._size_pu)
        # An entry stands for a crossing, so only after that can it tell a lasting need from a shock's first peak.
        at_limit_s = np.maximum(_COVER_AT_LIMIT_S, 1.5 * outlook.news_below_s)
        out_s = np.maximum(_COVER_OUT_S, outlook.news_below_s - 1)
        haste = np.where(highest(outlook.read_pu, below) > AT_LIMIT_PU, wait_s / at_limit_s, need_steps)
        self._owed_below_s = (self._owed_below_s + haste * passed_s) * wanted
        out = highest(outlook.read_pu, below & outlook.surely_leased) > 0
        self._out_below_s = (self._out_below_s + passed_s) * out
        turn = 1 + _COVER_TURN * (below.sum(axis=1, keepdims=True) - 1).clip(0)
        return (self._owed_below_s > turn * wait_s) | (wanted & (self._out_below_s > turn * out_s))

    def _strain_pu(self, outlook: Outlook, passed_s: Array) -> Array:
        """(steppers, lanes, side): what its steps are to mend.

        Help that a side has long had without needing it is for another section, and no step here would end it. If no
        step anywhere would, the inverters may have to drag it further, and it keeps its customers near the middle.
        """
        self._unneeded_s = (self._unneeded_s + passed_s[..., None]) * (outlook.read_pu < BINDING_PU)
        strain_pu = np.where(self._unneeded_s > _LETTING_GO_S, outlook.read_pu, outlook.unaided_pu)
        roomy_pu = outlook.read_pu + _DRAG_ROOM_PU * outlook.served[..., None]
        return np.where(outlook.dragged[:, None, None], roomy_pu, strain_pu)

    def _ahead_pu(self, read_pu: Array, relieved: Array, passed_s: Array, starting: Array, calm_s: Array) -> Array:
        """How much worse each side will soon be, by its trend without this regulator's own steps."""
        slow_pu = self._slow_pu - relieved * self._size_pu
        slow_pu += (read_pu - slow_pu) * np.minimum(passed_s / _TREND_S, 1)
        self._slow_pu = np.where(starting[:, None] | ~is_known(np.minimum(read_pu, self._slow_pu)), read_pu, slow_pu)
        trend_pu_s = ((read_pu - self._slow_pu) / _TREND_S).clip(0)
        usual_pu = np.minimum(trend_pu_s * _LOOKAHEAD_S, _USUAL_AHEAD_PU)
        # A drift as quick as its steps is never caught up with, so it starts early where the other side has room.
        kept_pu = np.where(calm_s > _TREND_S, _KEPT_PU, _KEPT_AFTER_A_JUMP_PU)[:, None]
        room_pu = np.minimum(-read_pu[:, ::-1] - kept_pu, _MOST_AHEAD_PU)
        return np.maximum(usual_pu, np.minimum(trend_pu_s * self._answer_s, room_pu))


def _members_below(outlook: Outlook) -> Array:
    """A regulator under its own control undoes any step from above, so its section is left to it."""
    return outlook.measured & ~outlook.served & outlook.leased

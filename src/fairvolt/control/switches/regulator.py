"""When a member regulator steps. Arrays are (switches, side): a step that relieves the low side, and the high."""

import numpy as np

from fairvolt.control.rows import RowState
from fairvolt.control.switches.envelope import is_known
from fairvolt.control.switches.outlook import BINDING_PU, Outlook, highest
from fairvolt.units import Array

AT_LIMIT_PU = -0.0015

_BALANCE_STEPS = 1.5  # by which one side must be worse than the other, so that no step calls for its own undoing
_URGENT_BALANCE_STEPS = 1.2
_TREND_S = 8.0
_LOOKAHEAD_S = 10.0  # about the time for news to arrive and a step to follow
_MOST_LOOKAHEAD_PU = 0.01
_FORGETTING_S = 120.0
_CARRIED_SHARE = 0.8  # of its patience stays spent after a step, so that it follows a lasting drift
_MAKING_ROOM_S = 2.0
_LETTING_GO_S = 30.0
_AMPLE_PU = 0.012
_DRAG_ROOM_PU = 0.025
_INSIST_S = 5.0
_COVER_S = 30.0


class Regulator(RowState):
    def __init__(self, settings: Array, outlook: Outlook, ways: Array) -> None:
        """`ways` has the change of position that relieves each side."""
        sizes_pu = np.maximum(abs(outlook.step_pu), settings["lanes"]["shared_step_pu"] * outlook.served)
        own = np.where(outlook.served.any(axis=1)[:, None], outlook.served, outlook.heeded)
        self._size_pu, self._ways = (sizes_pu * own).max(axis=1, keepdims=True).clip(1e-4), ways
        self._margin_pu, self._patience_s = (
            settings["margin_pu"][:, None].copy(),
            settings["patience_s"][:, None].copy(),
        )
        self._owed_s, self._owed_below_s, self._out_s, self._slow_pu = np.zeros((4, len(settings), 2), np.float32)
        self._unneeded_s = np.full(outlook.read_pu.shape, 2 * _LETTING_GO_S, np.float32)

    def step(self, outlook: Outlook, passed_s: Array, crowded: Array, starting: Array) -> tuple[Array, Array]:
        """Whether it means to step soon, and whether it should now. `crowded` is (switches, side, lanes)."""
        size_pu, margin_pu, patience_s, passed_s = self._size_pu, self._margin_pu, self._patience_s, passed_s[:, None]
        relieved = self._ways * outlook.moved[:, None]
        self._owed_s *= np.where(relieved == 0, 1, _CARRIED_SHARE * (relieved > 0))
        self._owed_below_s *= relieved == 0
        self._out_s *= relieved == 0
        own, below = outlook.measured & outlook.served, outlook.measured & ~outlook.served

        # At once for a bus that is at the limit or soon will be, unless that would put another further out.
        read_pu = highest(outlook.read_pu, own)
        urgent = read_pu + self._ahead_pu(read_pu, relieved, passed_s, starting) > AT_LIMIT_PU
        urgent &= read_pu - read_pu[:, ::-1] > _URGENT_BALANCE_STEPS * size_pu
        # A section below may be too wide to make room. Then its regulator answers the step instead.
        self._out_s = (self._out_s + passed_s) * (urgent & (read_pu > AT_LIMIT_PU))
        urgent &= (read_pu > highest(outlook.read_pu, below & outlook.leased)[:, ::-1] + 0.5 * size_pu) | (
            self._out_s > _INSIST_S
        )

        # Otherwise when the inverters have covered for it long enough, and everyone has room.
        coming_pu = highest(outlook.coming_pu, own).clip(0)
        strain_pu = self._strain_pu(outlook, passed_s)
        worst_pu = highest(strain_pu, own) + coming_pu - coming_pu[:, ::-1]
        need_steps = ((worst_pu + margin_pu) / size_pu).clip(0)
        wanted = (need_steps > 0) & (worst_pu - worst_pu[:, ::-1] > _BALANCE_STEPS * size_pu)
        haste = np.maximum(need_steps * need_steps.clip(1), (coming_pu > 0) * patience_s / _MAKING_ROOM_S)
        owed_s = self._owed_s * (1 - passed_s / _FORGETTING_S) + haste * wanted * passed_s
        self._owed_s = np.where(urgent, patience_s, np.minimum(owed_s, patience_s))
        # Past the middle it leaves the other side ample room: more help from the inverters may be on its way.
        most_pu = np.maximum(read_pu - _BALANCE_STEPS * size_pu, -margin_pu - _AMPLE_PU - size_pu)
        wanted &= (highest(outlook.crowding_pu, own)[:, ::-1] < most_pu) | (coming_pu > 0)
        wish = wanted & ~(crowded & own[:, None]).any(axis=2) & (self._owed_s >= patience_s / 2)
        below_pu = highest(strain_pu, below)
        blocked_below = (crowded & below[:, None]).any(axis=2)
        blocked_below |= below_pu[:, ::-1] + size_pu > np.maximum(worst_pu - 0.5 * size_pu, -margin_pu)
        blocked_below |= (read_pu < BINDING_PU) & (highest(outlook.crowding_pu, below)[:, ::-1] > most_pu)
        patient = wish & ~blocked_below & (self._owed_s >= patience_s)

        # Much later, for a member below that is slow or at the end of its range. Its own control would only fight.
        whole_pu, below_pu = np.maximum(worst_pu, below_pu), highest(strain_pu, below & outlook.leased)
        need_steps = ((below_pu + margin_pu) / size_pu - 0.5).clip(0, 2)
        covering = (need_steps > 0) & (below_pu - whole_pu[:, ::-1] > _BALANCE_STEPS * size_pu)
        wait_s, pressed = _COVER_S + 2 * patience_s, highest(outlook.read_pu, below & outlook.leased) > AT_LIMIT_PU
        haste = np.where(pressed, wait_s / _INSIST_S, need_steps)
        self._owed_below_s = (self._owed_below_s + haste * passed_s) * covering
        covering &= (self._owed_below_s > wait_s) & ~crowded.any(axis=2)
        return wish, urgent | patient | covering

    def _strain_pu(self, outlook: Outlook, passed_s: Array) -> Array:
        """(switches, lanes, side): what its steps are to mend.

        Help that a side has long had without needing it is for another section, and no step here would end it. If no
        step anywhere would, the inverters may have to drag it further, and it keeps its customers near the middle.
        """
        self._unneeded_s = (self._unneeded_s + passed_s[..., None]) * (outlook.read_pu < BINDING_PU)
        strain_pu = np.where(self._unneeded_s > _LETTING_GO_S, outlook.read_pu, outlook.unaided_pu)
        roomy_pu = outlook.read_pu + _DRAG_ROOM_PU * outlook.served[..., None]
        return np.where(outlook.dragged[:, None, None], roomy_pu, strain_pu)

    def _ahead_pu(self, read_pu: Array, relieved: Array, passed_s: Array, starting: Array) -> Array:
        """How much worse each side will soon be, by its trend without this regulator's own steps."""
        slow_pu = self._slow_pu - relieved * self._size_pu
        slow_pu += (read_pu - slow_pu) * np.minimum(passed_s / _TREND_S, 1)
        self._slow_pu = np.where(starting[:, None] | ~is_known(np.minimum(read_pu, self._slow_pu)), read_pu, slow_pu)
        return ((read_pu - self._slow_pu) * (_LOOKAHEAD_S / _TREND_S)).clip(0, _MOST_LOOKAHEAD_PU)

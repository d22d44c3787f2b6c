"""A raised device can throw its own bus across the band at a ratio that all others need, and far sooner than a
claim or its droop could stop that. So it follows only as far as its own wires leave room."""

from fairvolt.compiled import F32, Flag, clip, inlined, maximum, where
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rules.corridor.sense.values import Voltage
from fairvolt.control.rules.corridor.thresholds import EDGE_PU
from fairvolt.control.sensing.reading import HIGH, LOW
from fairvolt.control.view import LaneView
from fairvolt.units import BATTERY, Array


class OwnReach(LaneState):
    _per_kw_pu: F32
    _per_kvar_pu: F32
    _is_battery: Flag

    def start(self, settings: Array) -> None:
        self._per_kw_pu, self._per_kvar_pu = settings["own_wires_pu"].T
        self._is_battery = settings["kind"] == BATTERY

    @inlined
    def borne(self, ratio: float, view: LaneView, voltage: Voltage) -> float:
        reach, injects = view.reach, ratio > 0
        way = where(injects, 1.0, -1.0)
        added_kw = where(self._is_battery, view.p_kw - view.job_kw, (view.p_kw - reach.absorb_limit_kw) * ~injects)
        neutral_pu = view.v_pu - self._per_kw_pu * added_kw - self._per_kvar_pu * view.q_kvar
        room_pu = EDGE_PU - voltage.shift_pu[where(injects, HIGH, LOW)] - way * (neutral_pu - 1)
        head_kw = where(injects, reach.inject_kw, reach.absorb_kw)
        head_pu = self._per_kw_pu * head_kw + self._per_kvar_pu * reach.kvar
        reserve_pu = self._per_kw_pu * (where(injects, reach.inject_limit_kw, reach.absorb_limit_kw) - head_kw)
        most = clip(room_pu / maximum(head_pu, 1e-9), 0, 1)
        most += clip((room_pu - head_pu) / maximum(reserve_pu, 1e-9), 0, 1)
        return where((most < way * ratio) & ~voltage.stuck, way * most, ratio)

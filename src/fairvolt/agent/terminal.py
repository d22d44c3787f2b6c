"""What the pure step expects of an inverter and no real one does: it echoes its set-point, and lets that expire."""

import math

import numpy as np

from fairvolt.agent.inverter import Reading
from fairvolt.agent.set_points import SetPoint
from fairvolt.control.registry.records import DeviceRecord
from fairvolt.signals import MEASUREMENT
from fairvolt.units import COMMAND_LIFE_TICKS, KVAR_SHARE, KW_SHARE, SOLAR, TICK_S, Array


class Terminal:
    def __init__(self, controller: Array) -> None:
        self.set_point: SetPoint | None = None  # None until it has taken over
        self._own = dict(zip(controller.dtype.names or (), controller[0].tolist(), strict=True))
        self._cited_tick = self._tick = 0
        self._shown = SetPoint(0, 0, 1, False)

    def restart(self) -> None:
        self.set_point = None

    def measure(self, tick: int, reading: Reading, driven: bool, record: DeviceRecord, obeyed: int) -> Array:
        """`obeyed` is the version that the reading shows. An inverter that is not `driven` is shown as obeying."""
        self._expire(tick)
        own, kw, kvar = self._own, reading.p_kw, reading.q_kvar
        set_point = self._shown = self.set_point or self._resumed(reading, driven, record)
        # The controller's kW are added to a battery's job. But a derate is held against all that it gives.
        if not (obeyed and set_point.scale < 1 and abs(kw) > own["kw"] * set_point.scale):
            kw -= reading.job_kw
        sun_kw = min(reading.sun_kw or 0, own["kw"] * set_point.scale)
        if own["metered_kva"]:
            kw = reading.p_kw
        elif not driven:
            kw, kvar = set_point.kw, set_point.kvar
            if own["kind"] == SOLAR:
                room_kw = math.sqrt(max((own["kva"] * set_point.scale) ** 2 - kvar**2, 0))
                kw = min(max(sun_kw + kw, 0), room_kw) * set_point.enrolled
        measured = np.zeros(1, MEASUREMENT)
        row = measured[0]
        row["device"], row["tick"] = own["id"], tick
        row["v_pu"], row["p_kw"], row["q_kvar"], row["sun_kw"] = reading.v_pu, kw, kvar, sun_kw
        row["cmd_kw"], row["cmd_kvar"] = set_point.kw, set_point.kvar
        row["version"] = obeyed if driven else set_point.version
        if reading.soc is not None:
            # Counters that make the controller's estimate equal the charge that the battery reports.
            gained_kwh = (reading.soc - record.anchor_soc) * own["kwh"]
            row["in_kwh"], row["out_kwh"] = (
                max(gained_kwh, 0) / own["efficiency"],
                max(-gained_kwh, 0) * own["efficiency"],
            )
        return measured

    def take_over(self, tick: int) -> None:
        """From the output as just measured, which may move on by a good part of a step before the next poll."""
        self.set_point, self._cited_tick = self._shown, tick

    def accept(self, command: np.void) -> None:
        kw, kvar, scale = (float(command[name]) for name in ("kw", "kvar", "scale"))
        self.set_point = SetPoint(kw, kvar, scale, bool(command["enrolled"]), int(command["version"]))
        self._cited_tick = int(command["tick"])

    def _resumed(self, reading: Reading, driven: bool, record: DeviceRecord) -> SetPoint:
        """A start takes over from the inverter's own settings. If those pass a derate, the derate outranks the ramp."""
        own, share = self._own, record.scale * record.enrolled * driven
        kw, kvar = reading.p_kw - reading.job_kw, reading.q_kvar
        most_kw = min(own["kw"], own["kva"] * KW_SHARE) * share
        if own["kind"] == SOLAR:  # its own curve, or a limit that has lapsed, may hold it below its sun
            most_kw = own["kw"] * share
            kw = min(max(kw, 0) - min(reading.sun_kw or 0, most_kw), 0)
        return SetPoint(
            _within(kw, most_kw), _within(kvar, KVAR_SHARE * own["kva"] * share), record.scale, record.enrolled
        )

    def _expire(self, tick: int) -> None:
        ticks, self._tick = tick - max(self._tick, self._cited_tick + COMMAND_LIFE_TICKS), tick
        if (held := self.set_point) and ticks > 0:
            step = self._own["ramp_kw_s"] * TICK_S * ticks
            self.set_point = held._replace(
                kw=held.kw - _within(held.kw, step), kvar=held.kvar - _within(held.kvar, step)
            )


def _within(value: float, most: float) -> float:
    return min(max(value, -most), most)

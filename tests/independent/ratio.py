"""The ratio table of the promises, read forwards and backwards."""

from functools import cached_property

import numpy as np

from .world import TICK_S

VAR_SHARE = 0.44
TOLERANCE = 0.02
ESTIMATE_ERROR = 0.001  # of capacity, by promise 4


class Ratios:
    """For each tick and device, the ratios whose table values are its actual kW and kvar."""

    def __init__(self, s):
        world, self.s = s.world, s
        self.most_kvar = np.float32(VAR_SHARE) * s.kva
        self.rated_kw = s.kva * np.float32(np.sqrt(1 - VAR_SHARE**2))
        self.limit_kw = np.minimum(s.kw, self.rated_kw) * s.battery
        self.room_kwh = {
            +1: np.maximum(s.soc - world.column("soc_min"), 0) * world.column("kwh"),
            -1: np.maximum(world.column("soc_max") - s.soc, 0) * world.column("kwh"),
        }
        self.headroom_kw = {sign: np.minimum(self.limit_kw, room / 2) for sign, room in self.room_kwh.items()}
        self.low, self.high = self.actual = self._span(0, 0)
        if np.any(s.waiting_ticks):
            coming = self._commanded_move(s.cmd_kw, s.lagged_kw), self._commanded_move(s.cmd_kvar, s.lagged_kvar)
            self.low, self.high = self._span(*coming)

    def _commanded_move(self, command, output):
        """How far the command has lately moved. A polled inverter may have yet to follow, but not past it."""
        rows = np.arange(len(command)).reshape(-1, *[1] * (command.ndim - 1)) - self.s.waiting_ticks - 1
        moved = command - np.take_along_axis(command, np.maximum(rows, 0), axis=0)
        return np.clip(moved, np.minimum(command - output, 0), np.maximum(command - output, 0))

    def _span(self, coming_kw, coming_kvar):
        """The least and the greatest ratio, if kW and kvar may each be on by so much."""
        return tuple(
            sign
            * np.minimum(
                self._furthest(sign, np.maximum(sign * coming_kw, 0)),
                self._furthest_by_kvar(sign, np.maximum(sign * coming_kvar, 0)),
            ).clip(np.where(self.s.in_service, np.float32(-np.inf), np.float32(2)))  # one that has tripped fits any
            for sign in (-1, +1)
        )

    def _furthest_by_kvar(self, sign, coming_kvar):
        """How far toward `sign` the ratio can be, given the kvar."""
        share = (sign * self.s.q_kvar + coming_kvar + self.s.rounding_kw) / np.maximum(self.most_kvar, 1e-12)
        commanded = sign * self.s.cmd_kvar + self.s.rounding_kw >= self.most_kvar  # the lag never quite arrives
        clipped = sign * self.s.q_kvar + self.s.rounding_kw >= self.s.useful_kvar[sign]
        clipped |= self.s.world.column("kvar_gain") <= 0  # such vars stand for no ratio
        return np.where((share >= 1) | clipped | (commanded & (share >= 1 - TOLERANCE)), 2, np.maximum(share, -1))

    def _furthest(self, sign, coming_kw):
        """How far toward `sign` the ratio can be, given the kW."""
        s = self.s
        now_kw = sign * s.p_kw + 5 * s.rounding_kw  # near its floor, a battery's whole headroom is a few roundings
        kw = now_kw + coming_kw
        headroom = np.where(kw >= 0, self.headroom_kw[sign], self.headroom_kw[-sign])
        reserve = (abs(kw) - headroom) / np.maximum(self.limit_kw - headroom, 1e-12)
        size = np.where(abs(kw) <= headroom, abs(kw) / np.maximum(headroom, 1e-12), np.minimum(1 + reserve, 2))
        # A lag never quite arrives, and with no reserve the table leaps from 1 to 2 there. What it lacks still counts.
        is_lagging = (s.world.inverters("lag_s") > 0) & (sign * s.cmd_kw + s.rounding_kw >= self.limit_kw)
        arrived = np.minimum(kw / np.maximum(self.limit_kw, 1e-12), 1)
        size = np.where(is_lagging & (arrived >= 1 - TOLERANCE), np.maximum(size, 1 + arrived), size)
        battery = np.where(self.held_by_charge(sign, now_kw), 2, np.copysign(size, kw))

        share = (s.p_kw + sign * (coming_kw + s.rounding_kw)) / np.maximum(s.sun_kw, 1e-12)
        uncurtailed = np.minimum(s.sun_kw, np.sqrt(np.maximum(s.kva**2 - s.q_kvar**2, 0)))
        gives_all = s.p_kw + coming_kw + s.rounding_kw >= uncurtailed
        gives_all |= (s.cmd_kw >= 0) & (s.p_kw >= uncurtailed - TOLERANCE * s.sun_kw)  # the lag never quite arrives
        solar = np.where(gives_all, 2, share - 2) if sign > 0 else 2 - np.clip(share, 0, 1)
        return np.where(s.battery, battery, np.where(s.solar, solar, 2)).astype(np.float32)

    def held_by_charge(self, sign, kw):
        """Whether twice this power, once commanded, could not expire and ramp down inside the charge that is left."""
        s = self.s
        kw = 2 * np.maximum(kw, s.step_kw)
        lasts_s = 2 + TICK_S + s.world.inverters("lag_s") + kw / np.maximum(s.step_kw, 1e-12) * TICK_S / 2
        room_kwh = self.room_kwh[sign] - ESTIMATE_ERROR * s.world.column("kwh")
        return (kw * lasts_s / 3600 >= room_kwh) & (sign * s.p_kw >= -s.rounding_kw)

    @cached_property
    def point(self):
        """One ratio for each device: its share of kvar, and beyond that the least reserve that explains its kW."""
        share = self.s.q_kvar / np.maximum(self.most_kvar, 1e-12)
        return np.where(
            share > 0.99, np.maximum(share, self.low), np.where(share < -0.99, np.minimum(share, self.high), share)
        )

    @cached_property
    def _held_as_recorded(self):
        return {sign: self.held_by_charge(sign, sign * self.s.p_kw) for sign in (+1, -1)}

    def at_limit(self, rows, sign):
        """The table's kW and kvar at a ratio of twice `sign`."""
        s = self.s
        solar_kw = np.minimum(s.sun_kw[rows], self.rated_kw[rows]) * (sign > 0)
        battery_kw = np.where(self._held_as_recorded[sign][rows], s.p_kw[rows], sign * self.limit_kw[rows])
        kvar = sign * np.minimum(self.most_kvar[rows], s.useful_kvar[sign][rows])
        return self._in_service(rows, np.where(s.solar, solar_kw, battery_kw), kvar)

    def table(self, row, ratio):
        """The table's kW and kvar at one tick."""
        s, sign, size = self.s, 1 if ratio > 0 else -1, abs(ratio)
        kvar = sign * np.minimum(min(size, 1) * self.most_kvar[row], s.useful_kvar[sign][row])
        headroom_kw, reserve = self.headroom_kw[sign][row], max(size - 1, 0)
        limit_kw = self.limit_kw[row] * (self.room_kwh[sign][row] > 0)
        battery_kw = sign * (min(size, 1) * headroom_kw + reserve * (limit_kw - headroom_kw))
        solar_kw = np.minimum(s.sun_kw[row] * (1 - reserve * (sign < 0)), np.sqrt(s.kva[row] ** 2 - kvar**2))
        return self._in_service(row, np.where(s.solar, solar_kw, battery_kw), kvar)

    def _in_service(self, rows, kw, kvar):
        """The others stay as recorded."""
        s = self.s
        return np.where(s.in_service[rows], kw, s.p_kw[rows]), np.where(s.in_service[rows], kvar, s.q_kvar[rows])

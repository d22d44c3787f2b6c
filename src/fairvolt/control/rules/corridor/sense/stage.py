"""From a lane's meter and its neighbors' frames to the strain of the buses in its care."""

import numpy as np

from fairvolt.control.reading import BAND_PU, HIGH, LOW, Reading
from fairvolt.control.rows import RowState
from fairvolt.control.rule import Lanes, View
from fairvolt.control.rules.corridor.act.values import Effort
from fairvolt.control.rules.corridor.agree.values import Prior
from fairvolt.control.rules.corridor.frame import News
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.sense.jumps import Jumps
from fairvolt.control.rules.corridor.sense.raises import Raises
from fairvolt.control.rules.corridor.sense.reports import Reports
from fairvolt.control.rules.corridor.sense.split_margins import SplitMargins
from fairvolt.control.rules.corridor.sense.sun_news import SunNews
from fairvolt.control.rules.corridor.sense.values import Sensed, Testimony, Voltage
from fairvolt.control.rules.corridor.sense.wards import Wards
from fairvolt.control.rules.corridor.thresholds import LAPSE_S
from fairvolt.control.selection import which
from fairvolt.units import TICK_S, Array

_STUCK_TICKS = 3  # among thousands, some sound meter repeats itself once in every second
_SUN_MEMORY_S = 1200.0


class Sense(RowState):
    def __init__(self, lanes: Lanes, terms: Terms, guard_pu: Array) -> None:
        settings, count = lanes.settings, len(lanes.settings)
        self._reading, self._reports, self._jumps = Reading(lanes), Reports(settings), Jumps(count)
        self._wards, self._raises = Wards(settings, guard_pu), Raises(lanes)
        self._split_margins, self._sun_news = SplitMargins(lanes), SunNews(lanes)
        self._age_ticks, self._seen_ticks, self._stuck_ticks = np.zeros((3, count), np.int64)
        self._near_pu = BAND_PU - guard_pu
        self._recalls_sun, self._brightest = terms.recalls_sun.copy(), np.zeros(count, np.float32)

    def step(self, view: View, news: News, prior: Prior, effort: Effort, called: Array) -> Sensed:
        reading, jumps, wards, raises = self._reading, self._jumps, self._wards, self._raises
        hearing = view.silent_s < LAPSE_S
        self._age_ticks += 1
        self._seen_ticks = (self._seen_ticks + 1) * view.member
        self._read(view, effort.applied, hearing)

        self._reports.hear(news, reading.smooth_pu)
        shocked = jumps.step(news, reading, view.silent_s)
        wards.hear(news, reading.smooth_pu, shocked, called)
        raises.step(view, news)
        own_sun = self._sun_news.own_sun(view)
        roofs_sun = self._sun_news.step(view, news, own_sun)

        blind_below = self._split_margins.blind_to_ward
        covered_pu = wards.cover(reading, view, effort.applied, prior.calm_s, blind_below, raises.ward_pu)
        corrected_pu = self._split_margins.correct(covered_pu, reading, prior.at_odds)
        strain_pu = self._unless_stuck(corrected_pu, hearing)
        testimony = self._reports.testimony(reading, jumps.unshared_pu)
        return Sensed(
            measured=Voltage.of(reading, strain_pu),
            testimony=testimony,
            doubted=self._is_doubted(corrected_pu, testimony),
            age_ticks=self._age_ticks,
            seen_ticks=self._seen_ticks,
            since_shock_s=jumps.since_shock_s,
            since_told_s=jumps.since_told_s,
            called=wards.called,
            asks_around=wards.asks_around,
            checking=wards.checking,
            alarmed=wards.alarmed,
            covering=wards.covering,
            since_return_s=wards.since_return_s,
            rating_permille=raises.permille,
            rerated=raises.announcing,
            own_sun=own_sun,
            roofs_sun=roofs_sun,
            asks_for_sun=self._sun_news.asking,
        )

    def _read(self, view: View, applied: Array, hearing: Array) -> None:
        reading, guardians = self._reading, self._reading.guardians
        lone_pu = self._reports.lone_pu(reading, self._jumps.unshared_pu, guardians) * hearing[guardians]
        reading.step(view, applied, lone_pu)
        if np.count_nonzero(self._recalls_sun):
            # Its own roof may be under a cloud while its zone is not. It would then underrate the swing, and ring.
            self._brightest = np.fmax(self._brightest * np.float32(1 - TICK_S / _SUN_MEMORY_S), view.sun)
            reading.swing.follow_sun(np.where(self._recalls_sun, (view.sun + self._brightest) / 2, view.sun))

    def _unless_stuck(self, strain_pu: Array, hearing: Array) -> Array:
        """With a stuck sensor, the group is the better guide."""
        self._stuck_ticks = (self._stuck_ticks + 1) * self._reading.stuck
        trusted_pu = strain_pu.copy(order="F")
        trusted_pu[which((self._stuck_ticks >= _STUCK_TICKS) & hearing)] = 0
        return trusted_pu

    def _is_doubted(self, strain_pu: Array, testimony: Testimony) -> Array:
        doubted = np.zeros(len(strain_pu), bool)
        for side in (LOW, HIGH):
            if len(near := which(strain_pu[:, side] > self._near_pu[:, side])):
                doubted[near] |= testimony.doubt_pu(near, side).unusual_pu > 0
        return doubted

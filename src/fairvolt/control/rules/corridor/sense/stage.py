"""From a lane's meter and its neighbors' frames to the strain of the buses in its care."""

from typing import Annotated

import numpy as np

from fairvolt.compiled import (
    F32,
    I32,
    TILE,
    Flag,
    Indices,
    array_of,
    fmax,
    inlined,
    kernel,
    minimum,
    single,
    tiles,
    where,
    width,
)
from fairvolt.control.batch.few import NONE, lane_if, next_of
from fairvolt.control.batch.rows import LaneState
from fairvolt.control.rule import Lanes
from fairvolt.control.rules.corridor.act.values import Effort
from fairvolt.control.rules.corridor.agree.values import Prior
from fairvolt.control.rules.corridor.frame import News, Said
from fairvolt.control.rules.corridor.regulators.terms import Terms
from fairvolt.control.rules.corridor.sense.far_end import FarEnd
from fairvolt.control.rules.corridor.sense.free_vars import FreeVars
from fairvolt.control.rules.corridor.sense.jumps import Jumps
from fairvolt.control.rules.corridor.sense.raises import FIRST_PERMILLE, Raises
from fairvolt.control.rules.corridor.sense.ratings_around import RatingsAround
from fairvolt.control.rules.corridor.sense.reports import Reports, leads_pu
from fairvolt.control.rules.corridor.sense.ringing import Ringing
from fairvolt.control.rules.corridor.sense.shortfalls import Shortfalls
from fairvolt.control.rules.corridor.sense.spill_gauge import SpillGauge
from fairvolt.control.rules.corridor.sense.split_margins import SplitMargins
from fairvolt.control.rules.corridor.sense.sun_around import SunAround
from fairvolt.control.rules.corridor.sense.sun_news import SunNews
from fairvolt.control.rules.corridor.sense.values import Sensed
from fairvolt.control.rules.corridor.sense.voices import Voices
from fairvolt.control.rules.corridor.sense.wards import Around, Rerated, Wards
from fairvolt.control.rules.corridor.speak.values import Spoken
from fairvolt.control.rules.corridor.thresholds import LAPSE_S, LEAST_SWING_SHARE, SPILLING
from fairvolt.control.sensing.reading import BAND_PU, HIGH, LOW, BySide
from fairvolt.control.view import LaneView
from fairvolt.units import TICK_S, Array

_STUCK_TICKS = 3  # among thousands, some sound meter repeats itself once in every second
_SUN_MEMORY_S, _CONFLICT_MEMORY_S = 1200.0, 60.0


class Sense(LaneState):
    sun_around: SunAround
    _sensed: Sensed
    _reports: Reports
    _jumps: Jumps
    _voices: Voices
    _wards: Wards
    _ringing: Ringing
    _far_end: FarEnd
    _raises: Raises
    _ratings_around: RatingsAround
    _shortfalls: Shortfalls
    _split_margins: SplitMargins
    _sun_news: SunNews
    _spill_gauge: SpillGauge
    _free_vars: FreeVars
    _stuck_ticks: I32
    _uneven_s: F32  # for how much longer a conflict shows that its zone is too uneven for exact margins
    _near_pu: BySide
    _recalls_sun: Flag
    _brightest: F32
    _is_lookout: Flag  # it is retired, but claims for low buses

    def __init__(self, lanes: Lanes, terms: Terms, guard_pu: Array) -> None:
        super().__init__(len(settings := lanes.settings))
        self._sensed.measured.start(settings)
        self._reports.start(settings)
        self._sensed.testimony.usual_pu, self._sensed.testimony.possible_pu = leads_pu(settings)
        self._jumps.start(settings)
        self._voices.start(lanes)
        self._wards.start(settings, lanes.neighbors, guard_pu)
        self._far_end.start(settings, terms)
        self._ringing.start(settings, terms)
        self._raises.start(lanes)
        self._ratings_around.start(lanes)
        self._shortfalls.start(settings)
        self._split_margins.start(settings)
        self._sun_news.start(lanes)
        self.sun_around.start()
        self._spill_gauge.start(terms)
        self._free_vars.start(settings)
        self._near_pu, self._recalls_sun = BAND_PU - guard_pu, terms.recalls_sun
        self._any_wants_sun = bool(self._sun_news.wanted[:].any())

    def step(self, view: LaneView, news: News, prior: Prior, effort: Effort, spoken: Spoken) -> Sensed:
        self._step(view, news, prior, effort, spoken, self._sun_news.roofs_sun)
        return self._sensed

    @kernel
    def note_rewired(self, lanes: Indices) -> None:
        for row in lanes:
            self[row]._jumps.note_rewired()

    @kernel
    def note_restored(self, lanes: Indices) -> None:
        for row in lanes:
            self[row]._far_end.note_restored()

    def roofs_sun(self) -> Array | None:
        """For `Decision.sun`. None if no lane needs it."""
        return self._sun_news.roofs_sun if self._any_wants_sun else None

    @kernel
    def _step(
        self,
        view: LaneView,
        news: News,
        prior: Prior,
        effort: Effort,
        spoken: Spoken,
        roofs_sun: Annotated[Array, array_of(np.float32, 2)],
    ) -> None:
        for tile in range(tiles(self)):
            lanes, few = range(width(self, tile)), NONE
            for delivery in news.in_tile(tile):
                i = news.lane[delivery] % TILE
                self[tile, i]._hear(news.told(delivery), view[tile, i])
            for i in lanes:
                self[tile, i]._testify()
            for i in lanes:
                self[tile, i]._read(view[tile, i], effort[tile, i].applied)
            for i in lanes:
                self[tile, i]._follow_neighbors(view[tile, i], prior[tile, i], spoken[tile, i])
                few |= lane_if(self[tile, i]._jumps.since_shock_s == 0, i)
            while few:  # or a margin would multiply a spike, which a polled meter holds past the median
                i, few = next_of(few)
                self[tile, i]._testify()
            for i in lanes:
                self[tile, i]._add_margins(view[tile, i], prior[tile, i], effort[tile, i].applied)
            for i in lanes:
                self[tile, i]._reports.step(self[tile, i]._sensed.measured.smooth_pu)
            for i in lanes:
                few |= lane_if(self[tile, i]._sun_news.wanted, i)
            while few:
                i, few = next_of(few)
                self[tile, i]._sun_news.step(view[tile, i], roofs_sun)
            for i in lanes:
                self[tile, i]._testify()
                few |= lane_if(self[tile, i]._wards.has_bare, i)
            while few:
                i, few = next_of(few)
                self[tile, i]._check_bare_wards(view[tile, i], prior[tile, i], spoken[tile, i])
            for i in lanes:
                self[tile, i]._cover(view[tile, i], prior[tile, i], effort[tile, i].applied)
            for i in lanes:
                few |= lane_if(self[tile, i]._wards.looks_further(view[tile, i]) & (self[tile, i]._uneven_s <= 0), i)
            while few:
                i, few = next_of(few)
                self[tile, i]._cover_far(view[tile, i])
            for i in lanes:
                self[tile, i]._doubt(view[tile, i])
                self[tile, i]._gauge_spill(view[tile, i], prior[tile, i])
            for i in lanes:
                self[tile, i]._hand_on(view[tile, i])

    @inlined
    def _hear(self, said: Said, view: LaneView) -> None:
        self._reports.hear(said)
        self._jumps.hear(said)
        self._voices.hear(said)
        self._wards.hear(said)
        self._wards.far.hear(said)
        self._ratings_around.hear(said)
        self._sun_news.hear(said, view)
        self.sun_around.hear(said)
        self._free_vars.hear(said)
        if self._wards.is_ward(HIGH, said):
            self._raises.hear_ward(said)

    @inlined
    def _testify(self) -> None:
        self._sensed.testimony.take(self._reports, self._sensed.measured, self._jumps.unshared_pu, self._jumps.bias_pu)

    @inlined
    def _read(self, view: LaneView, applied: float) -> None:
        self._ratings_around.step(view.scale)
        self._sensed.measured.rerated = self._ratings_around.multiple
        self._sensed.measured.swing_multiple = self._ratings_around.multiple * self._ringing.multiple
        # Where all its neighbors have retired too, no guardian is left for its customers.
        self._is_lookout = view.still_reads & self._ratings_around.have_all_retired()
        self._sensed.measured.read(view, applied, view.member | self._is_lookout)
        # Its own roof may be under a cloud while its zone is not. It would then underrate the swing, and ring.
        self._brightest = fmax(self._brightest * (1 - TICK_S / _SUN_MEMORY_S), view.sun * self._recalls_sun)
        self._sensed.measured.follow_sun(where(self._recalls_sun, (view.sun + self._brightest) / 2, view.sun))
        self._sensed.measured.take_bars(view, LEAST_SWING_SHARE)

    @inlined
    def _add_margins(self, view: LaneView, prior: Prior, applied: float) -> None:
        """A part of its voltage may be its own house's or its own sensor's."""
        testimony, witnessed = self._sensed.testimony, self._reports.reported & (view.silent_s < LAPSE_S)
        lone_pu = (testimony.doubt_pu(HIGH).unusual_pu - testimony.doubt_pu(LOW).unusual_pu) * witnessed
        at_home = where(view.idle, prior.reached * self._shortfalls.housemate_share(), applied)
        self._sensed.measured.weigh_output(view)
        self._sensed.measured.add_margins(view.sun, at_home, lone_pu)
        self._sensed.measured.derate_spill_for_margin(-prior.reached, LEAST_SWING_SHARE)
        self._sensed.measured.strain_pu[HIGH] += view.lent_pu  # or its zone would never take over
        # Nor would it ask for the spill that its inverter's own curves still give, which is about to fade.
        swing = self._sensed.measured.swing
        by_curves_pu = swing.voltage_pu(minimum(prior.reached, -1)) - swing.voltage_pu(-1 - view.curves_spill)
        self._sensed.measured.strain_pu[HIGH] += view.curves_share * fmax(by_curves_pu, 0)

    @inlined
    def _follow_neighbors(self, view: LaneView, prior: Prior, spoken: Spoken) -> None:
        shocked = self._jumps.step(self._sensed.measured, view)
        self._ringing.step(self._sensed.measured)
        self._wards.step(self._sensed.measured.smooth_pu, shocked, spoken.called)
        self._wards.far.step()
        self._shortfalls.step(view, prior.reached, self._raises.told_permille)
        self._raises.step(view, prior.reached < -SPILLING)
        for side in range(2):
            usual_pu, possible_pu = self._raises.leads_pu(side)
            self._sensed.testimony.usual_pu[side], self._sensed.testimony.possible_pu[side] = usual_pu, possible_pu

    @inlined
    def _check_bare_wards(self, view: LaneView, prior: Prior, spoken: Spoken) -> None:
        around = Around(prior.calm_s, self._jumps.since_shock_s, self._voices.have_stayed_few(), self._uneven_s > 0)
        self._wards.check_bare(self._sensed.measured, view, around, spoken.called)

    @inlined
    def _cover(self, view: LaneView, prior: Prior, applied: float) -> None:
        reading, blind_below = self._sensed.measured, self._split_margins.is_blind_to_ward()
        ward = Rerated(self._raises.ward_pu, single(self._shortfalls.ward_lacks()), self._shortfalls.is_ward_idle())
        low_pu = self._wards.cover(LOW, reading, view, applied, prior.calm_s, blind_below, ward)
        # A conflict is never calm, and there a spill for a ward that is only cut off puts the low side out.
        calm_s = where(prior.at_odds & (self._jumps.since_shock_s > 2 * LAPSE_S), np.inf, prior.calm_s)
        high_pu = self._wards.cover(HIGH, reading, view, applied, calm_s, False, ward)
        low_pu = self._far_end.cover(low_pu, reading, view, prior.reached)
        low_pu = self._split_margins.correct(low_pu, reading, prior.at_odds)
        self._uneven_s = where(prior.at_odds, _CONFLICT_MEMORY_S, self._uneven_s - TICK_S)
        self._sensed.measured.strain_pu[LOW], self._sensed.measured.strain_pu[HIGH] = low_pu, high_pu

    @inlined
    def _cover_far(self, view: LaneView) -> None:
        self._sensed.measured.strain_pu[HIGH] = self._wards.cover_far(self._sensed.measured, view)

    @inlined
    def _doubt(self, view: LaneView) -> None:
        low_pu, high_pu = self._sensed.measured.strain_pu[LOW], self._sensed.measured.strain_pu[HIGH]
        self._sensed.doubted = self._is_doubted(LOW, low_pu) | self._is_doubted(HIGH, high_pu)
        # With a stuck sensor, the group is the better guide.
        self._stuck_ticks = where(self._sensed.measured.stuck, minimum(self._stuck_ticks + 1, _STUCK_TICKS), 0)
        blind = (self._stuck_ticks >= _STUCK_TICKS) & (view.silent_s < LAPSE_S)
        self._sensed.measured.strain_pu[LOW] = where(blind, 0.0, low_pu)
        self._sensed.measured.strain_pu[HIGH] = where(blind | self._is_lookout, 0.0, high_pu)

    @inlined
    def _is_doubted(self, side: int, strain_pu: float) -> bool:
        return (strain_pu > self._near_pu[side]) & (self._sensed.testimony.doubt_pu(side).unusual_pu > 0)

    @inlined
    def _gauge_spill(self, view: LaneView, prior: Prior) -> None:
        self._sensed.measured.swing.derate_spill(self._ratings_around.spill_share)
        self._sensed.measured.swing.derate_spill(self._spill_gauge.share(self._sensed.measured, view.sun, prior))
        swing = self._sensed.measured.swing
        swing.derate_spill(minimum(fmax(1 - self._wards.unswung_pu / swing.curtail, LEAST_SWING_SHARE), 1))

    @inlined
    def _hand_on(self, view: LaneView) -> None:
        jumps, wards, raises = self._jumps, self._wards, self._raises
        self._sensed.age_ticks += 1
        self._sensed.free_push = self._free_vars.push(view.sun)
        self._sensed.seen_ticks = where(self._sensed.measured.seeing, self._sensed.seen_ticks + 1, 0)
        self._sensed.since_shock_s, self._sensed.since_told_s = jumps.since_shock_s, jumps.since_told_s
        self._sensed.called, self._sensed.asks_around = wards.called, wards.asks_around
        self._sensed.checking, self._sensed.alarmed = wards.checking, wards.alarmed
        self._sensed.covering, self._sensed.since_return_s = wards.covering, wards.since_return_s
        self._sensed.ward_is_highest = wards.unswung_pu > 0
        self._sensed.covering_bare = wards.covering_bare & (self._uneven_s <= 0)
        self._sensed.deserted = self._voices.are_few(jumps.since_shock_s)
        permille = where(self._shortfalls.permille < FIRST_PERMILLE, self._shortfalls.permille, raises.permille)
        self._sensed.rating_permille, self._sensed.rerated = permille, raises.announcing_s > 0
        self._sensed.own_sun, self._sensed.asks_for_sun = self._sun_news.own_sun(view), self._sun_news.asking

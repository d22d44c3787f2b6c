"""How often each radio speaks on a channel that opens only now and then. journal/decisions/stock-wi-sun.md

A radio falls back if two openings bring it nothing, news must cross each zone in time, and every frame drowns others.
So all rates are found together, under a cap on the load at each place. Distances are in ranges, and times in openings.
"""

import numpy as np
import scipy.sparse as sp
from scipy.sparse.csgraph import connected_components, dijkstra

from fairvolt import chance
from fairvolt.commissioning.collisions import Collisions, counts_in_range
from fairvolt.control.mesh.airtime import is_crowded
from fairvolt.control.settings import USUAL_FRAME_BYTES
from fairvolt.scenario.channels import Channel
from fairvolt.scenario.graphs import highest_of_each
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.tree import sums_below
from fairvolt.units import STEPPER, Array

# Heartbeats, claims and urgent news take the rest of a half. Claims come from far ends, where nobody is exposed.
_MOST_LOAD, _MOST_EXPOSED_LOAD = 0.34, 0.385
_PRICED_SHARE = 0.9  # of that, from which air is dear
_BACKBONES_LOAD, _OTHERS_LOAD = 0.15, 0.05  # the first is theirs whatever the model says, in case others die
_LAPSE_OPENINGS = 2  # a frame in the second may come after the 2 s, but so soon that an inverter hardly moves
# Costs are counted in frames that one radio has to listen to. Each of these three is where its cost is about 1.
_ENOUGH_COMPANY, _SOFTNESS = 22, 1.2  # the logarithm of the odds against a lapse
_AFFORDABLE_CROSSING, _STEEPNESS = 22, 3
_ENOUGH_NEWS, _NEWS_OPENINGS = 2.2, 6  # a radio's frames from its own zone in an opening; how late it may learn a plan
_HALF_EXPOSED, _EXPOSURE_WIDTH, _LEAST_EXPOSURE = 0.55, 0.05, 0.003  # the first two as shares of its zone's swing
_RISK = 1.5  # a link's mean wait counts to this power, since a weak one may take many times that
_LEAST_PRICE, _PRICE_AT_THE_CAP, _PRICE_SLOPE = 0.5, 5, 3  # the last two are logarithms, and the slope is for a frame
_FIRST_STRIDE, _MOST_FACTOR, _FLOODS_REMEMBERED = 0.3, (0.2, 3), 4
_LEAST_RATE = 0.15
_HEARERS_APART, _SPEAKERS_APART = 0.15, 0.25
_AMPLE_SPEAKERS, _MOST_IN_A_SQUARE = 24, 3
_ROUNDS, _STEPS = 6, 8


def beacon_rates(scenario: Scenario, channel: Channel, settings: Array) -> Array:
    """Each radio's frames for an opening. The beacons in `settings` keep some, and most others get none.

    Each step scales a rate by what one more frame would gain, over what it would cost. Each round drops the least.
    """
    devices, frame_share = scenario.devices, channel.airtime_s(USUAL_FRAME_BYTES) / channel.open_s
    at, backbone = scenario.device_places_m @ [1, 1j] / channel.range_m, settings["beacon"].astype(bool)
    crowd = is_crowded(settings) & scenario.enrolled_at_start & (devices.kind != STEPPER)
    luck = chance.uniform(chance.keys(0, "beacon rate", devices.id), 0)
    listening = _best_in_squares(at / _HEARERS_APART, devices.zone, crowd / (settings["round_s"] + 1))
    speaking = backbone | _candidates(at, devices.zone, crowd, luck + 2 * backbone)
    least = backbone * (_BACKBONES_LOAD / settings["beacons_round_s"].clip(_BACKBONES_LOAD))
    rate = (_MOST_LOAD / frame_share / counts_in_range(at, at[speaking]).clip(1) * (0.8 + 0.4 * luck)).clip(least, 1)
    listed, exposure = np.r_[scenario.links, scenario.links[:, ::-1]], _exposure(settings)
    most_frames = np.interp(exposure, (0, 1), (_MOST_LOAD, _MOST_EXPOSED_LOAD)) / frame_share
    for turn in range(_ROUNDS):
        rate *= speaking
        hearing = listening | speaking
        own_listed = listed[hearing[listed[:, 0]] & speaking[listed[:, 1]]]
        links = Collisions.of(at, np.flatnonzero(hearing), np.flatnonzero(speaking), own_listed, frame_share)
        heartbeats = speaking * _OTHERS_LOAD / frame_share / counts_in_range(at, at[speaking]).clip(1)
        floods = _Floods(links, devices.zone)
        for _ in range(_STEPS):
            understood = links.understood(rate + heartbeats)
            by_rate, by_share = _worth_of_company(links, rate, heartbeats, understood, hearing * exposure)
            frames = rate[links.speaker] * understood
            by_frames = floods.worth(frames) + _worth_of_news(links, devices.zone, frames)
            gain = np.bincount(links.speaker, by_rate + by_frames * understood, len(at))
            harm = links.harm((by_share + by_frames * rate[links.speaker]) * understood)
            harm += _price_of_air(links, rate, _PRICED_SHARE * most_frames)
            rate = (rate * (gain / (harm + 1e-9)).clip(*_MOST_FACTOR) ** (_FIRST_STRIDE / (1 + turn))).clip(least, 1)
        speaking = backbone | (rate > _LEAST_RATE * min((turn + 1) / (_ROUNDS - 2), 1))
    return np.maximum(_within(links, rate * speaking, most_frames), least)


def _within(links: Collisions, rate: Array, most_frames: Array) -> Array:
    """A price is no cap, where company is worth still more."""
    fullness, worst = _frames_around(links, rate) / most_frames, np.ones(len(rate))
    np.maximum.at(worst, links.speaker, fullness[links.hearer])
    return rate / worst


def _frames_around(links: Collisions, rate: Array) -> Array:
    return np.bincount(links.hearer, rate[links.speaker], len(rate)) + rate


def _exposure(settings: Array) -> Array:
    """How likely a lapse is to cost fairness. It does where the zone's ratio pushes that bus away from 1.0 pu.

    That is near the source, which holds a bus on the other side of 1.0 pu from the far end. Taps can do so anywhere.
    """
    share = settings["swing_pu"][:, 1:3].mean(axis=1) / settings["zone_swing_pu"].clip(1e-9)
    near = (1 + np.tanh((_HALF_EXPOSED - share) / _EXPOSURE_WIDTH / 2)) / 2
    return np.maximum(near + _LEAST_EXPOSURE, settings["regulated"])


def _worth_of_news(links: Collisions, zone: Array, frames: Array) -> Array:
    """Of one more understood frame on each link. Among other zones' beacons, a radio may seldom hear its own."""
    is_own = zone[links.hearer] == zone[links.speaker]
    heard = np.bincount(links.hearer, frames * is_own, len(zone))
    return is_own * (_NEWS_OPENINGS * np.exp(_NEWS_OPENINGS * (_ENOUGH_NEWS - heard)))[links.hearer]


def _price_of_air(links: Collisions, rate: Array, most_frames: Array) -> Array:
    """Of a frame from each radio, to all that hear it."""
    excess = _frames_around(links, rate) - most_frames
    price = _LEAST_PRICE + np.exp((_PRICE_AT_THE_CAP + _PRICE_SLOPE * excess).clip(max=40))
    return np.bincount(links.speaker, price[links.hearer], len(rate))


def _worth_of_company(
    links: Collisions, rate: Array, heartbeats: Array, understood: Array, exposure: Array
) -> tuple[Array, Array]:
    """By how much each link makes lapses rarer: for its speaker's rate, and for the share that is understood.

    Evenly spaced frames are worth more than as many that come by chance, so few beacons are better than many.
    """
    frames = rate[links.speaker] * _LAPSE_OPENINGS
    one, other = np.minimum(frames, 1), np.maximum(frames - 1, 0)
    one_missed, other_missed = 1 - one * understood, 1 - other * understood
    worth = heartbeats[links.speaker] * _LAPSE_OPENINGS * understood - np.log(one_missed * other_missed)
    company = np.bincount(links.hearer, worth, len(rate))
    lonely = (exposure * np.exp((_ENOUGH_COMPANY - company) / _SOFTNESS) / _SOFTNESS)[links.hearer]
    by_frames = understood / np.where(frames < 1, one_missed, np.minimum(other_missed, 1 - understood / 2))
    return lonely * by_frames * _LAPSE_OPENINGS, lonely * (one / one_missed + other / other_missed)


class _Floods:
    """News from both far ends of each zone, each by its quickest path."""

    def __init__(self, links: Collisions, zone: Array) -> None:
        self._own, self._count = np.flatnonzero(zone[links.hearer] == zone[links.speaker]), len(zone)
        self._ends = links.speaker[self._own], links.hearer[self._own]
        _, piece = connected_components(mesh := self._graph(np.ones(len(self._own))), directed=False)
        hops, speaks, self._origins = np.zeros(len(zone)), np.diff(mesh.indptr) > 0, list[Array]()
        for _ in range(3):  # the first sweep only finds an end
            self._origins.append(highest_of_each(piece, (1 + hops) * speaks))
            hops = np.nan_to_num(dijkstra(mesh, indices=self._origins[-1], min_only=True), posinf=0)
        self._carried, self._floods = np.zeros(len(self._own)), 0

    def worth(self, frames: Array) -> Array:
        """Of one more understood frame on each link. Paths take turns, so it keeps a running mean of their use."""
        own_frames, (speaker, hearer) = frames[self._own].clip(1e-3), self._ends
        wait = own_frames**-_RISK
        mesh, carried = self._graph(wait), np.zeros(len(own_frames))
        for origins in self._origins[1:]:
            took, teller, _ = dijkstra(mesh, indices=origins, min_only=True, return_predecessors=True)
            urgency = (np.nan_to_num(took, posinf=0) / _AFFORDABLE_CROSSING) ** _STEEPNESS
            carried += sums_below(teller.clip(-1), urgency)[hearer] * (teller[hearer] == speaker)
        self._floods += 1
        self._carried += (carried * wait - self._carried) / min(self._floods, _FLOODS_REMEMBERED)
        worth = np.zeros(len(frames))
        worth[self._own] = self._carried / own_frames
        return worth

    def _graph(self, openings: Array) -> sp.csr_array:
        return sp.csr_array((openings, self._ends), shape=(self._count,) * 2)


def _candidates(at: Array, zone: Array, crowd: Array, merit: Array) -> Array:
    """One of each zone in each square, and more where few squares are peopled."""
    chosen, wanted = np.zeros(len(at), bool), crowd
    for _ in range(_MOST_IN_A_SQUARE):
        chosen |= _best_in_squares(at / _SPEAKERS_APART, zone, merit * (wanted & ~chosen))
        wanted = crowd & (counts_in_range(at, at[chosen]) < _AMPLE_SPEAKERS)
    return chosen


def _best_in_squares(at: Array, zone: Array, merit: Array) -> Array:
    square = np.unique(np.c_[np.floor(at.real), np.floor(at.imag), zone], axis=0, return_inverse=True)[1].ravel()
    return np.isin(np.arange(len(at)), highest_of_each(square, merit)) & (merit > 0)

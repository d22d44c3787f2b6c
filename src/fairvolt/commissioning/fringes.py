"""More beacons where a radio would too often hear nothing and fall back, or hear nothing of its zone's plan.

That is at the fringe of a crowd: few radios are near, and the frames of the others are drowned by more that lie beyond.
"""

import numpy as np
import scipy

from fairvolt import chance
from fairvolt.control.command.droop import SILENCE_S
from fairvolt.control.mesh.airtime import is_crowded
from fairvolt.control.mesh.beacons import beacon_frames_per_s
from fairvolt.control.settings import USUAL_FRAME_BYTES
from fairvolt.scenario.channels import Channel
from fairvolt.scenario.model import Scenario
from fairvolt.units import STEPPER, Array

_NEWS_S = 8.0  # in which it should hear its own zone
_LAPSE_ODDS = 1e-3  # of either. To ask for less fills the air: journal/decisions/fringes-and-gaps.md
_USUALLY_DELIVERED = 0.78
_DROWNING_RANGES = 2.3  # from this far, a radio drowns a frame that has come a whole range
_RANGES, _HIDDEN_SHARES = (0.3, 0.5, 0.7, 1), (0, 0.1, 0.33, 0.9)  # of those radios, for a frame that has come so far
_LEAST_WORTH = 1.0


def fringe_beacons(scenario: Scenario, channel: Channel, settings: Array) -> Array:
    """Those in `settings` and more."""
    places, chosen = scenario.device_places_m / channel.range_m, settings["beacon"].copy()
    if not len(beacons := np.flatnonzero(chosen)):
        return chosen
    crowd = is_crowded(settings) & scenario.enrolled_at_start & (scenario.devices.kind != STEPPER)
    count, per_s = len(settings), beacon_frames_per_s(settings)
    luck = 1 + chance.uniform(chance.keys(0, "fringe", scenario.devices.id), 0) * 1e-6
    hearer, speaker, _ = _pairs(places, chosen, chosen, _DROWNING_RANGES)
    load = np.bincount(hearer, per_s[speaker], count) * channel.airtime_s(USUAL_FRAME_BYTES) / channel.open_share
    load = load[beacons[scipy.spatial.KDTree(places[beacons]).query(places)[1]]]

    def offers(places: Array, hearers: Array, speakers: Array, within_s: float) -> tuple[Array, Array, Array]:
        """Pairs, and their worth: by how much the speaker lowers the logarithm of the odds of hearing nothing."""
        hearer, speaker, ranges = _pairs(places, hearers, speakers, 1)
        clear = np.exp(-2 * load[hearer] * np.interp(ranges, _RANGES, _HIDDEN_SHARES))  # as in pure ALOHA
        return hearer, speaker, -np.log1p(-_USUALLY_DELIVERED * clear) * per_s[speaker] * within_s

    for at, within_s in ((np.c_[places, 2.0 * scenario.devices.zone], _NEWS_S), (places, SILENCE_S)):
        hearer, _, worth = offers(at, crowd, chosen, within_s)
        lack = -np.log(_LAPSE_ODDS) * crowd - np.bincount(hearer, worth, count)
        hearer, speaker, worth = offers(at, lack > 0, crowd & ~chosen, within_s)
        while (useful := (lack[hearer] > 0) & ~chosen[speaker] & (worth > _LEAST_WORTH)).any():
            hearer, speaker, worth = hearer[useful], speaker[useful], worth[useful]
            best = unrivaled(np.bincount(speaker, np.minimum(worth, lack[hearer]), count) * luck, speaker, hearer)
            chosen |= best
            lack -= np.bincount(hearer, worth * best[speaker], count)
    return chosen


def unrivaled(merit: Array, speaker: Array, hearer: Array) -> Array:
    """Many choices of a greedy cover at once: the radios with the most merit of all that share a hearer with them."""
    best_offer, best_rival = np.zeros((2, len(merit)))
    np.maximum.at(best_offer, hearer, merit[speaker])
    np.maximum.at(best_rival, speaker, best_offer[hearer])
    return (merit > 0) & (merit >= best_rival)


def _pairs(places: Array, hearers: Array, speakers: Array, within: float) -> tuple[Array, Array, Array]:
    """And how far apart each is."""
    hearers, speakers = np.flatnonzero(hearers), np.flatnonzero(speakers)
    around, others = (scipy.spatial.KDTree(places[rows]) for rows in (hearers, speakers))
    found = around.sparse_distance_matrix(others, within, output_type="ndarray")
    found = found[hearers[found["i"]] != speakers[found["j"]]]
    return hearers[found["i"]], speakers[found["j"]], found["v"]

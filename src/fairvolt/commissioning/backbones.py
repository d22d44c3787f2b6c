"""The first beacons on a shared channel: two connected dominating sets, which share as few radios as they can."""

from collections.abc import Callable

import numpy as np
import scipy
import scipy.sparse as sp
from scipy.sparse.csgraph import connected_components

from fairvolt import chance
from fairvolt.array_types import Int32s
from fairvolt.commissioning.beacon_rates import beacon_rates
from fairvolt.commissioning.fringes import fringe_beacons
from fairvolt.compiled import Doubles, Flags, Indices, kernel
from fairvolt.control.mesh.airtime import is_crowded
from fairvolt.control.mesh.beacons import beacon_slowness
from fairvolt.control.settings import USUAL_FRAME_BYTES
from fairvolt.scenario.channels import Channel
from fairvolt.scenario.earshot import Earshot, has_radio
from fairvolt.scenario.graphs import highest_of_each, simple_graph
from fairvolt.scenario.model import Scenario
from fairvolt.units import SOLAR, STEPPER, Array

SURE_SHARE = 0.7  # of the range: a longer link is easily drowned
LONG_LINK_TRIES = 3  # that a frame takes to cross one
_FEW_GAP_BEACONS = 4  # in range. More would drown each other if they spoke oftener
_LAST_RESORT, _SHUNNED = 1e-4, 1e-8  # the worth of a link that is not sure, and of a radio that is taken


def survey_channel(
    scenario: Scenario, channel: Channel, settings: Array, listed: sp.csr_array, lane_row: Array, lane_zone: Array
) -> sp.csr_array:
    """Fills in `settings`. Returns the links between lanes: those that are `listed`, and those that are overheard."""
    links, chosen = plan_backbones(scenario, channel, listed, lane_row, lane_zone)
    earshot, radios, devices = Earshot(scenario, channel), has_radio(scenario), scenario.devices
    settings["peers"] = links.sum(axis=1)[: len(devices)].clip(max=np.iinfo(np.uint16).max)
    settings["round_s"] = round_s(earshot, radios)
    crowded = is_crowded(settings)

    settings["beacon"][lane_row[chosen]] = True
    settings["beacon"] &= crowded & radios
    at_gap = np.isin(np.arange(len(devices)), lane_row[_spans_gap(scenario, channel, links, lane_row, lane_zone)])
    settings["sole_link"] = at_gap & settings["beacon"]
    settings["sole_link"] &= earshot.summed(settings["sole_link"]) <= _FEW_GAP_BEACONS
    # A frame from outside is heard over the whole crowd or not at all, while its sender has air to spare.
    ends = np.r_[scenario.links, scenario.links[:, ::-1]]
    beside_crowd = ~crowded & (np.bincount(ends[:, 0], crowded[ends[:, 1]], len(devices)) > 0)
    settings["thinness"] = 2 * (at_gap & beside_crowd)
    least_s = channel.airtime_s(USUAL_FRAME_BYTES) * beside_crowd  # see `all_speak`
    settings["beacons_round_s"] = np.maximum(round_s(earshot, settings["beacon"]), least_s)
    if channel.open_share == 1:
        settings["beacon"] = fringe_beacons(scenario, channel, settings)
    elif settings["beacon"].any():
        rate = beacon_rates(scenario, channel, settings)
        settings["beacon"], settings["sole_link"] = rate > 0, False
        rate = np.where(rate > 0, rate, 1 / beacon_slowness(settings))
        settings["beacon_gap_s"] = crowded * channel.cycle_s / rate
    return links


def round_s(earshot: Earshot, speaks: Array) -> Array:
    """At each device, how long a frame from each of these in its range takes."""
    return earshot.asked_s(USUAL_FRAME_BYTES * speaks, speaks)


def tries_to_cross(scenario: Scenario, channel: Channel, links: sp.csr_array, lane_row: Array) -> sp.csr_array:
    place_m = (scenario.device_places_m @ [1, 1j])[lane_row]
    is_long = abs(place_m.repeat(np.diff(links.indptr)) - place_m[links.indices]) > channel.range_m
    return sp.csr_array((np.where(is_long, LONG_LINK_TRIES, 1.0), links.indices, links.indptr), links.shape)


def plan_backbones(
    scenario: Scenario, channel: Channel, listed: sp.csr_array, lane_row: Array, lane_zone: Array
) -> tuple[sp.csr_array, Array]:
    """All links between the lanes, and whether each lane is in a backbone."""
    links, sure = (
        listed.maximum(_in_earshot(scenario, share * channel.range_m, lane_row, lane_zone)) for share in (1, SURE_SHARE)
    )
    return links, two_backbones(scenario, lane_row, links, sure, lambda backbone, _: backbone)


def _spans_gap(scenario: Scenario, channel: Channel, links: sp.csr_array, lane_row: Array, lane_zone: Array) -> Array:
    """The lanes with a link for which there is no way round by sure ones. Most frames on it are drowned."""
    _, piece = connected_components(_in_earshot(scenario, SURE_SHARE * channel.range_m, lane_row, lane_zone))
    (a, b), is_many = links.nonzero(), np.bincount(piece)[piece] > 1
    return a[(piece[a] != piece[b]) & is_many[b]]


def _in_earshot(scenario: Scenario, range_m: float, lane_row: Array, lane_zone: Array) -> sp.csr_array:
    """Joins the lanes of one zone that lie so near each other."""
    lanes = np.flatnonzero((has_radio(scenario) & (scenario.devices.kind != STEPPER))[lane_row])
    places_m = np.c_[scenario.device_places_m[lane_row], 2.0 * range_m * lane_zone][lanes]
    return simple_graph(
        lanes[scipy.spatial.KDTree(places_m).query_pairs(range_m, output_type="ndarray")], len(lane_row)
    )


def two_backbones(
    scenario: Scenario, lane_row: Array, links: sp.csr_array, sure: sp.csr_array, join: Callable[[Array, Array], Array]
) -> Array:
    """Whether each lane is in one. They keep to the `sure` links, and to lanes that are present, where they can.

    The first joins the steady lanes among themselves: roofs reboot together after a blink, and some sleep at night.
    `join` finishes each, given the lanes that are taken already.
    """
    devices, nobody = scenario.devices, np.zeros(len(lane_row), bool)
    present = (scenario.enrolled_at_start & (devices.kind != STEPPER))[lane_row]
    steady, ids = present & (devices.kind[lane_row] != SOLAR), devices.id[lane_row]
    worth = (1 + chance.uniform(chance.keys(0, "backbone", ids), 0) * _LAST_RESORT) * _SHUNNED ** (2 * ~present)
    first = steady & _grown(among(links, steady), among(sure, steady), worth, nobody)
    first = join(_grown(links, sure, worth, first), nobody)
    return first | join(_grown(links, sure, worth * _SHUNNED**first, nobody), first)


def among(links: sp.csr_array, chosen: Array) -> sp.csr_array:
    only = sp.diags_array(chosen.astype(float), format="csr")
    return only @ links @ only


def _grown(links: sp.csr_array, sure: sp.csr_array, worth: Array, given: Array) -> Array:
    """In each piece from one lane on, by whichever neighbor reaches the most that are left, or is `given`."""
    _, piece = connected_components(links, directed=False)
    chosen, reached, surely = np.zeros((3, len(piece)), bool)
    unreached, unsure = (np.diff(each.indptr).astype(float) for each in (links, sure))  # of each lane's neighbors
    while not surely.all():
        gain = unsure + _LAST_RESORT * unreached + ~surely
        merit = (gain * worth + (given & ~chosen) / _SHUNNED) * (
            np.where(surely, 1, _LAST_RESORT * reached) if chosen.any() else 1
        )
        best = highest_of_each(piece, merit)
        best = best[merit[best] > 0]
        chosen[best] = True
        for graph, covered, left in ((links, reached, unreached), (sure, surely, unsure)):
            _cover(np.asarray(graph.indptr, np.int32), np.asarray(graph.indices, np.int32), best, covered, left)
    return chosen | given


@kernel
def _cover(first: Int32s, others: Int32s, chosen: Indices, covered: Flags, left: Doubles) -> None:
    """These lanes and their neighbors. `left` counts each lane's neighbors that are not covered."""
    for center in chosen:
        for at in range(first[center], first[center + 1] + 1):
            lane = others[at] if at < first[center + 1] else center
            if not covered[lane]:
                covered[lane] = True
                for other in others[first[lane] : first[lane + 1]]:
                    left[other] -= 1

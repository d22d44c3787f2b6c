"""The first beacons on a shared channel: two connected dominating sets, which share as few radios as they can."""

import numpy as np
import scipy
import scipy.sparse as sp
from scipy.sparse.csgraph import connected_components

from fairvolt import chance
from fairvolt.array_types import Int32s
from fairvolt.compiled import Doubles, Flags, Indices, kernel
from fairvolt.control.airtime import is_crowded
from fairvolt.control.settings import USUAL_FRAME_BYTES
from fairvolt.scenario.channels import Channel
from fairvolt.scenario.earshot import Earshot, has_radio
from fairvolt.scenario.graphs import highest_of_each, simple_graph
from fairvolt.scenario.model import Scenario
from fairvolt.units import SOLAR, STEPPER, Array

_SURE_SHARE = 0.7  # of the range: a longer link is easily drowned
_LAST_RESORT, _SHUNNED = 1e-4, 1e-8  # the worth of a link that is not sure, and of a radio that is taken


def survey_channel(
    scenario: Scenario, channel: Channel, settings: Array, listed: sp.csr_array, lane_row: Array, lane_zone: Array
) -> sp.csr_array:
    """Fills in `settings`. Returns the links between lanes: those that are `listed`, and those that are overheard."""
    links, chosen = plan_backbones(scenario, channel, listed, lane_row, lane_zone)
    earshot, radios, devices = Earshot(scenario, channel), has_radio(scenario).astype(int), scenario.devices
    settings["peers"] = links.sum(axis=1)[: len(devices)].clip(max=np.iinfo(np.uint16).max)
    settings["round_s"] = earshot.asked_s(USUAL_FRAME_BYTES * radios, radios)

    settings["beacon"][lane_row[chosen]] = True
    settings["beacon"] &= is_crowded(settings) & (radios > 0)
    settings["sole_link"][lane_row[_spans_gap(scenario, channel, links, lane_row, lane_zone)]] = True
    settings["sole_link"] &= settings["beacon"]
    beacons = settings["beacon"].astype(int)
    settings["beacons_round_s"] = earshot.asked_s(USUAL_FRAME_BYTES * beacons, beacons)
    return links


def plan_backbones(
    scenario: Scenario, channel: Channel, listed: sp.csr_array, lane_row: Array, lane_zone: Array
) -> tuple[sp.csr_array, Array]:
    """All links between the lanes, and whether each lane is in a backbone."""
    links, sure = (
        listed.maximum(_in_earshot(scenario, share * channel.range_m, lane_row, lane_zone))
        for share in (1, _SURE_SHARE)
    )
    present = scenario.enrolled_at_start & (scenario.devices.kind != STEPPER)
    steady = present & (scenario.devices.kind != SOLAR)
    return links, _backbones(links, sure, present[lane_row], steady[lane_row], scenario.devices.id[lane_row])


def _spans_gap(scenario: Scenario, channel: Channel, links: sp.csr_array, lane_row: Array, lane_zone: Array) -> Array:
    """The lanes with a link for which there is no way round by sure ones. Most frames on it are drowned."""
    _, piece = connected_components(_in_earshot(scenario, _SURE_SHARE * channel.range_m, lane_row, lane_zone))
    (a, b), is_many = links.nonzero(), np.bincount(piece)[piece] > 1
    return a[(piece[a] != piece[b]) & is_many[b]]


def _in_earshot(scenario: Scenario, range_m: float, lane_row: Array, lane_zone: Array) -> sp.csr_array:
    """Joins the lanes of one zone that lie so near each other."""
    lanes = np.flatnonzero((has_radio(scenario) & (scenario.devices.kind != STEPPER))[lane_row])
    places_m = np.c_[scenario.device_places_m[lane_row], 2.0 * range_m * lane_zone][lanes]
    return simple_graph(
        lanes[scipy.spatial.KDTree(places_m).query_pairs(range_m, output_type="ndarray")], len(lane_row)
    )


def _backbones(links: sp.csr_array, sure: sp.csr_array, present: Array, steady: Array, ids: Array) -> Array:
    """Whether each lane is in one. They keep to the `sure` links, and to lanes that are `present`, where they can.

    The first joins the `steady` lanes among themselves: roofs reboot together after a blink, and some sleep at night.
    """
    worth = (1 + chance.uniform(chance.keys(0, "backbone", ids), 0) * _LAST_RESORT) * _SHUNNED ** (2 * ~present)
    only = sp.diags_array(steady.astype(float), format="csr")
    first = steady & _grown(only @ links @ only, only @ sure @ only, worth, np.zeros(len(ids), bool))
    first = _grown(links, sure, worth, first)
    return first | _grown(links, sure, worth * _SHUNNED**first, np.zeros(len(ids), bool))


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

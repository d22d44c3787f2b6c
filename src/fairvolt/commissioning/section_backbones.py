"""A section's backbones in a crowd. Only its devices and steppers need its news: other radios just join them."""

from itertools import combinations

import numpy as np
import scipy
import scipy.sparse as sp
from scipy.sparse.csgraph import connected_components, dijkstra

from fairvolt.commissioning.backbones import LONG_LINK_TRIES, SURE_SHARE, among, two_backbones
from fairvolt.scenario.channels import Channel
from fairvolt.scenario.graphs import simple_graph
from fairvolt.scenario.model import Scenario
from fairvolt.units import SOLAR, STEPPER, Array

_ROOF_HOPS, _STEPPER_HOPS, _TAKEN_HOPS, _ABSENT_HOPS = 0.5, 3, 10, 100  # the detour that it takes to avoid each
_RELAYS_IN_A_GAP = 2


def plan_section(
    scenario: Scenario, channel: Channel, listed: sp.csr_array, rows: Array, concerned: Array
) -> tuple[sp.csr_array, Array, Array]:
    """Among these radios: all links, whether each is in a backbone, and whether it carries the section at all."""
    tree, kind = scipy.spatial.KDTree(scenario.device_places_m[rows]), scenario.devices.kind[rows]
    near, sure = (
        simple_graph(tree.query_pairs(share * channel.range_m, output_type="ndarray"), len(rows))
        for share in (1, SURE_SHARE)
    )
    links = listed.maximum(near)
    tries = LONG_LINK_TRIES * (links - sure) + sure
    toll = 1 + _ROOF_HOPS * (kind == SOLAR) + _STEPPER_HOPS * (kind == STEPPER)
    toll += _ABSENT_HOPS * ~scenario.enrolled_at_start[rows]

    def join(backbone: Array, taken: Array) -> Array:
        return _joined(tries @ sp.diags_array(toll + _TAKEN_HOPS * taken, format="csr"), backbone & concerned)

    chosen = two_backbones(scenario, rows, among(links, concerned), among(listed.maximum(sure), concerned), join)
    # Those beside a relay can stand in for it, and those beside a stepper keep it company.
    spare = sure @ np.where(concerned, kind == STEPPER, chosen) > 0
    return links, chosen, concerned | chosen | spare


def gap_relays(scenario: Scenario, channel: Channel, lanes: Array, crowded: Array) -> Array:
    """Whether each radio, of any phase, is to fill a gap in the sure links from a section's devices to its regulator.

    The backbones trust every listed link, but the crowd in such a gap drowns one for many seconds on end.
    """
    places_m, sure_m = scenario.device_places_m, SURE_SHARE * channel.range_m
    chain = lanes["beacon"] | lanes["served"]
    apart_m = scipy.spatial.distance.cdist(places_m[chain], places_m)
    _, piece = connected_components(apart_m[:, chain] <= sure_m)
    needed = np.unique(piece[(lanes["inside"] | lanes["served"])[chain]])
    able = crowded & scenario.enrolled_at_start & (scenario.devices.kind != STEPPER)
    relays = np.zeros(len(able), bool)
    for sides_m in combinations([apart_m[piece == label].min(axis=0) for label in needed], 2):
        hop_m = np.maximum(*sides_m)
        between = np.flatnonzero(able & (hop_m <= sure_m))
        relays[between[hop_m[between].argsort(kind="stable")[:_RELAYS_IN_A_GAP]]] = True
    return relays


def _joined(cost: sp.csr_array, chosen: Array) -> Array:
    """With the radios on the cheapest ways between its pieces."""
    chosen, done = chosen.copy(), np.zeros(len(chosen), bool)
    while (left := np.flatnonzero(chosen & ~done)).size:
        _, piece = connected_components(cost[left][:, left], directed=False)
        first, others = left[piece == 0], left[piece != 0]
        far, before, _ = dijkstra(cost, indices=first, min_only=True, return_predecessors=True)
        if np.isfinite(far[others]).any():
            radio = others[far[others].argmin()]
            while (radio := before[radio]) >= 0:
                chosen[radio] = True
        else:
            done[first] = True
    return chosen

"""The radio survey: how wide each zone is, where its mesh is thin, and which radios keep the others company."""

import numpy as np
import scipy.sparse as sp
from scipy.sparse.csgraph import connected_components, dijkstra

from fairvolt import chance
from fairvolt.array_types import Int32s, Uint8s
from fairvolt.commissioning.backbones import survey_channel, tries_to_cross
from fairvolt.commissioning.fringes import unrivaled
from fairvolt.compiled import Indices, kernel
from fairvolt.control.mesh.airtime import is_crowded
from fairvolt.control.mesh.beacons import beacon_slowness
from fairvolt.control.settings import blank_settings
from fairvolt.radio.links import far_loss
from fairvolt.scenario.graphs import highest_of_each
from fairvolt.scenario.links import relay_lanes
from fairvolt.scenario.model import RadioSettings, Scenario
from fairvolt.units import TICK_S, Array

_BACKBONE_WAITS = 1.5  # in flights for each hop: beacons stand closer than the range allows, and news waits at some
_BEACONS_HEARD = 2
_USUAL_LOSS = 0.25  # above it, news is sent twice and there are more beacons
_FEW_HOPS = 6  # in so small a zone one lapse is a large share, and beacons cost little


def survey_radio(scenario: Scenario, settings: Array, ends: Array, relay_rows: Array, relay_zones: Array) -> None:
    """Fills in `settings`. `ends` has each link in both directions."""
    devices = scenario.devices
    count = len(devices)
    lane_row, lane_zone = np.r_[np.arange(count), relay_rows].astype(np.intp), np.r_[devices.zone, relay_zones]
    lanes = _lane_graph(count, ends, lane_row, lane_zone.astype(np.intp))
    if channel := scenario.radio.shared:
        lanes = survey_channel(scenario, channel, settings, lanes, lane_row, lane_zone)
    crowded = is_crowded(settings)
    # A few sweeps find the far ends of every piece at once.
    _, piece = connected_components(lanes, directed=False)
    tries = tries_to_cross(scenario, channel, lanes, lane_row) if channel and crowded.any() else lanes.sign()
    hops = np.zeros(len(lane_row))
    for _ in range(3):
        hops = dijkstra(tries, indices=highest_of_each(piece, hops), min_only=True)
    slowness = np.bincount(piece, beacon_slowness(settings)[lane_row]) / np.bincount(piece)
    hops = np.ceil(hops * (1 + _BACKBONE_WAITS * slowness[piece] ** 2 * crowded[lane_row]))
    across = np.zeros(len(scenario.zones))
    np.maximum.at(across, lane_zone, hops)
    # Zones that radios share keep one timetable, since a relay has one set of settings.
    sharing = sp.coo_array((np.ones(len(lane_row)), (devices.zone[lane_row], lane_zone)), shape=(len(across),) * 2)
    _, family = connected_components(sharing, directed=False)
    widest = np.zeros(family.max() + 1)
    np.maximum.at(widest, family, across)
    settings["hops"] = widest[family[devices.zone]]
    loss = _losses(scenario, *ends.T).mean() if scenario.radio.far_loss and len(ends) else scenario.radio.loss
    settings["hop_s"], settings["least_hop_s"] = _hop_s(scenario.radio, loss), scenario.radio.idle_delay_ms[0] / 1000

    lossy = loss > _USUAL_LOSS
    np.maximum.at(settings["thinness"], lane_row, np.maximum(_thinness(lanes), lossy & ~crowded[lane_row]))
    own_zone = lanes[:count, :count]
    heard = (_BEACONS_HEARD + (lossy | (settings["hops"] < _FEW_HOPS))) * ~crowded
    settings["beacon"] = _beacons(_by_worth(scenario, own_zone), devices.id, heard, settings["beacon"].copy())
    settings["sole_link"] |= own_zone @ (own_zone.sum(axis=1) == 1) > 0


def beacons(scenario: Scenario, commissioned: Array | None = None) -> Array:
    """Whether the survey makes each radio a beacon. Settings that were `commissioned` may save doing it again."""
    if commissioned is not None and (scenario.devices.recorded_bus < 0).all():
        return commissioned["beacon"].astype(bool)
    settings = blank_settings(len(scenario.devices))
    survey_radio(scenario, settings, np.r_[scenario.links, scenario.links[:, ::-1]], *relay_lanes(scenario))
    return settings["beacon"].astype(bool)


def lane_links(scenario: Scenario) -> tuple[Array, Array]:
    """The links between lanes, each once, and each lane's radio. A lane is one radio's part in one zone."""
    count, (relay_rows, relay_zones) = len(scenario.devices), relay_lanes(scenario)
    lane_row, lane_zone = np.r_[np.arange(count), relay_rows], np.r_[scenario.devices.zone, relay_zones]
    return np.column_stack(_lane_graph(count, scenario.links, lane_row, lane_zone).nonzero()), lane_row


def _losses(scenario: Scenario, a: Array, b: Array) -> Array:
    place_m = (scenario.buses.x_m + 1j * scenario.buses.y_m)[scenario.devices.bus]
    return np.minimum(scenario.radio.loss + far_loss(scenario.radio, abs(place_m[a] - place_m[b])), 1)


def _by_worth(scenario: Scenario, links: sp.csr_array) -> sp.csr_array:
    """A beacon over a long link counts for less: two that each lose half are worth one that loses a quarter."""
    usual = max(scenario.radio.loss, _USUAL_LOSS)
    if not scenario.radio.far_loss or usual == 1:
        return links
    a, b = links.nonzero()
    return sp.csr_array((np.log(np.maximum(_losses(scenario, a, b), usual)) / np.log(usual), (a, b)), links.shape)


def _beacons(links: sp.csr_array, ids: Array, heard: Array, chosen: Array) -> Array:
    """Few more, such that every radio is in range of `heard` of them: a greedy cover, many choices at a time."""
    degree = links.sum(axis=1)
    sender, hearer = links.nonzero()
    luck = chance.uniform(chance.keys(0, "beacon", ids), 0) * 1e-6
    while (wanting := links @ chosen < np.minimum(degree, heard) - 1e-9).any():
        served = links @ wanting
        merit = np.where(chosen | (served == 0), 0, served**1.2 / np.maximum(degree, 1) + luck)
        chosen |= unrivaled(merit, sender[wanting[hearer]], hearer[wanting[hearer]])
    return chosen


def _thinness(lanes: sp.csr_array) -> Array:
    """2 at a link with no detour of up to four hops, 1 at a link with few, else 0."""
    first, others, shared = lanes.indptr.astype(np.int32), lanes.indices.astype(np.int32), np.zeros(lanes.nnz, np.uint8)
    _count_shared_neighbors(first, others, np.full(lanes.shape[0], -1), shared)
    suspects = np.flatnonzero(shared < 2)
    a, b = first.searchsorted(suspects, "right") - 1, others[suspects]
    near = lanes.astype(bool) + sp.eye_array(lanes.shape[0], dtype=bool, format="csr")
    beyond_a, beyond_b = ((lanes[end] @ lanes).astype(bool) > near[end] for end in (a, b))
    detours = 3 * shared[suspects] + beyond_a.multiply(beyond_b).sum(axis=1)
    thinness = np.zeros(lanes.shape[0], np.uint8)
    for end in (a, b):
        np.maximum.at(thinness, end, (detours <= 4).astype(np.uint8) + (detours == 0))
    return thinness


@kernel
def _count_shared_neighbors(first: Int32s, others: Int32s, heard_by: Indices, shared: Uint8s) -> None:
    """For each link, up to 2."""
    for lane in range(len(heard_by)):
        for other in others[first[lane] : first[lane + 1]]:
            heard_by[other] = lane
        for link in range(first[lane], first[lane + 1]):
            for third in others[first[others[link]] : first[others[link] + 1]]:
                shared[link] += heard_by[third] == lane
                if shared[link] == 2:
                    break


def _lane_graph(count: int, ends: Array, lane_row: Array, lane_zone: Array) -> sp.csr_array:
    """Joins the lanes of one zone whose radios are in range of each other."""
    lanes = len(lane_row)
    in_range = sp.csr_array((np.ones(len(ends)), (ends[:, 0], ends[:, 1])), shape=(count, count))
    owner = sp.csr_array((np.ones(lanes), (np.arange(lanes), lane_row)), shape=(lanes, count))
    pairs = (owner @ in_range @ owner.T).tocoo()
    same = lane_zone[pairs.row] == lane_zone[pairs.col]
    rows, columns = pairs.row[same].astype(np.int32), pairs.col[same].astype(np.int32)
    return sp.csr_array((np.ones(len(rows)), (rows, columns)), shape=(lanes, lanes))


def _hop_s(radio: RadioSettings, loss: float) -> float:
    return sum(radio.idle_delay_ms) / 2000 + TICK_S / 2 + 0.1 * loss * (1 + radio.burst_s)

"""A *bare* roof holds no standby curve. Dead, it is the highest bus around, so all roofs near it or linked guard it.

Whether sun must be spilled for it turns on a few 0.0001 pu, so these margins are the likeliest and not a bound.
"""

import numpy as np

from fairvolt.commissioning.ward_rows import ranks
from fairvolt.control.sensing.reading import HIGH
from fairvolt.control.settings import BARE_WARDS, MOST_WARD_MARGIN_PU
from fairvolt.grid.balanced import branch_pu
from fairvolt.grid.distance import shared_path
from fairvolt.grid.hardware import takes_curve
from fairvolt.grid.network import Network
from fairvolt.grid.tree import Tree
from fairvolt.scenario.model import Scenario
from fairvolt.units import SOLAR, Array

_ALIVE = 0.4  # the share of the other controllers that is taken to run
_LIGHT_LOAD = 0.25
_SURE_SHARE = 0.8  # of a channel's range
_HEADROOM_AND_RESERVE = [1, 0]  # of the table's segments
_NEARBY_ROOFS, _NEARBY_M = 8, 1400.0  # on each side


def commission_bare_wards(
    scenario: Scenario, network: Network, settings: Array, links: Array, own: Array, kw: Array, kvar: Array
) -> None:
    """After `commission_wards`, whose arguments these are."""
    devices, has_curve = scenario.devices, takes_curve(scenario)
    bus, is_roof = devices.bus, devices.kind == SOLAR
    if len(network.steppers) or has_curve[is_roof].all():  # beside taps no margin is that exact
        return
    pairs = np.r_[links, _nearby_roofs(scenario, tree := Tree(scenario.buses.parent))]
    lane, other = np.unique(np.r_[pairs, pairs[:, ::-1]], axis=0).T
    may_guard, is_at_home = is_roof[lane] & settings["enrolled"][other], bus[lane] == bus[other]
    guards = may_guard & ~is_at_home & is_roof[other] & ~has_curve[other]
    guardian, ward = lane[guards], other[guards]
    kw, kvar = kw[_HEADROOM_AND_RESERVE], kvar[_HEADROOM_AND_RESERVE]
    lost_kvar = kvar * ~has_curve

    def if_alive_pu(device: Array) -> Array:
        """By how much more that controller lowers the guardian's bus than the ward's."""
        r_pu, x_pu = (
            shared_path(tree, each, bus[device], bus[guardian]) - shared_path(tree, each, bus[device], bus[ward])
            for each in branch_pu(scenario.buses)
        )
        return (r_pu * kw[:, device] + x_pu * lost_kvar[:, device]).T

    mate = np.full(len(bus), -1)
    is_mate = may_guard & is_at_home & ~is_roof[other]
    mate[lane[is_mate]] = other[is_mate]
    has_mate = mate[guardian] >= 0
    settings["ward"][guardian[has_mate], HIGH] = devices.id[mate[guardian[has_mate]]]
    by_mate_pu = if_alive_pu(mate[guardian]) * has_mate[:, None]

    lowered_pu = network.at_devices(network.response(_ALIVE * kw, kvar - (1 - _ALIVE) * lost_kvar)).T
    pushed_pu = lowered_pu[guardian] - lowered_pu[ward]
    pushed_pu += (1 - _ALIVE) * (if_alive_pu(guardian) + by_mate_pu) - _ALIVE * if_alive_pu(ward)
    base_pu, load_pu, sun_pu = (own[ward, HIGH, :3] - own[guardian, HIGH, :3]).T
    base_pu += _LIGHT_LOAD * load_pu
    margin_pu = np.c_[base_pu, 0 * load_pu, sun_pu, pushed_pu - by_mate_pu, by_mate_pu]

    size_pu = base_pu + sun_pu + pushed_pu[:, 0]
    order = np.lexsort((-size_pu, guardian))
    order = order[((size_pu > 0) & (size_pu < MOST_WARD_MARGIN_PU[HIGH]))[order]]
    rank = ranks(guardian[order])
    order, rank = order[rank < BARE_WARDS], rank[rank < BARE_WARDS]
    settings["bare_wards"][guardian[order], rank] = devices.id[ward[order]]
    settings["bare_margin_pu"][guardian[order], rank] = margin_pu[order]


def _nearby_roofs(scenario: Scenario, tree: Tree) -> Array:
    """Pairs of one zone that lie close along the wires, and well in range if there is a shared channel."""
    devices, channel = scenario.devices, scenario.radio.shared
    roofs = np.flatnonzero(devices.kind == SOLAR)
    roofs = roofs[np.lexsort((tree.place[devices.bus[roofs]], devices.zone[roofs]))]
    pairs = np.concatenate([np.c_[roofs[:-apart], roofs[apart:]] for apart in range(1, _NEARBY_ROOFS + 1)])
    apart_m = np.linalg.norm(np.subtract(*scenario.device_places_m[pairs.T]), axis=1)
    is_near = apart_m < min(_NEARBY_M, _SURE_SHARE * channel.range_m if channel else np.inf)
    return pairs[is_near & np.equal(*devices.zone[pairs.T])]

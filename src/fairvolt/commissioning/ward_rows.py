"""A *row* is a device's far ward, and the neighbors that lower that one's bus more than the device's own."""

import numpy as np

from fairvolt.control.settings import ROW_LENGTH
from fairvolt.grid.balanced import branch_pu
from fairvolt.grid.distance import shared_path
from fairvolt.grid.tree import Tree
from fairvolt.scenario.model import Scenario
from fairvolt.units import Array


def commission_rows(
    scenario: Scenario, settings: Array, far: Array, pairs: Array, kw: Array, kvar: Array, curve_share: Array
) -> None:
    """`far` has the row of each device's far ward or -1, and `pairs` devices and their neighbors.

    `curve_share` is what each absorbs on its standby curve, of all its vars.
    """
    bus, tree = scenario.devices.bus, Tree(scenario.buses.parent)
    lane, other = pairs[far[pairs[:, 0]] >= 0].T
    r_pu, x_pu = (
        shared_path(tree, each, bus[other], bus[far[lane]]) - shared_path(tree, each, bus[other], bus[lane])
        for each in branch_pu(scenario.buses)
    )
    reserve_pu, head_pu = r_pu * kw[:2, other] + x_pu * kvar[:2, other]
    help_pu = np.c_[head_pu, reserve_pu, x_pu * (kvar[1] * curve_share)[other]]
    order = np.lexsort((-head_pu - reserve_pu, other != far[lane], lane))
    order = order[((head_pu + reserve_pu > 0) | (other == far[lane]))[order]]
    order = order[ranks(lane[order]) < ROW_LENGTH]
    places = lane[order], ranks(lane[order])
    settings["ward_row"][places], settings["row_help_pu"][places] = scenario.devices.id[other[order]], help_pu[order]


def ranks(ascending: Array) -> Array:
    """Of each among its equals."""
    return np.arange(len(ascending)) - np.searchsorted(ascending, ascending)

"""Where an imported feeder's lines and transformers lie in its tree of buses."""

import numpy as np
from scipy.sparse import csr_array

from fairvolt.grid.unbalanced.bus_rows import circuit_rows
from fairvolt.grid.unbalanced.circuit import GROUND, Circuit
from fairvolt.grid.unbalanced.equipment import Ratings
from fairvolt.scenario.model import Scenario


def fed_by_elements(scenario: Scenario) -> csr_array:
    """(elements with a rating, buses): 1 where a bus and its parent are both on that element's terminals."""
    assert scenario.circuit is not None
    circuit, ratings = Circuit.from_arrays(scenario.circuit), Ratings.from_arrays(scenario.circuit)
    assert ratings is not None
    stepper_gauge, stepper, _ = ratings.switched_gauges.T
    stepper_nodes = circuit.switch_nodes[stepper]
    gauge = np.r_[ratings.gauge_entries[:, 0], stepper_gauge.repeat(stepper_nodes.shape[1])]
    node = np.r_[ratings.gauge_entries[:, 1], stepper_nodes.ravel()]
    element, is_node = np.digitize(gauge, ratings.first_gauge) - 1, node != GROUND
    # The last column stays empty, and stands for the ground and for a source's parent.
    shape = len(ratings.name), len(circuit.node_name) + 1
    touches = csr_array((np.ones(is_node.sum()), (element[is_node], node[is_node])), shape=shape).sign()
    node_of_bus = np.r_[circuit.row_nodes[circuit_rows(circuit, scenario.buses), 0], GROUND]
    node_of_bus = np.where(node_of_bus == GROUND, shape[1] - 1, node_of_bus)
    return csr_array(touches[:, node_of_bus[:-1]].multiply(touches[:, node_of_bus[scenario.buses.parent]]))

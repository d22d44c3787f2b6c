"""What circuit.npz holds: an unbalanced network as plain arrays.

Voltages are per unit of each node's base, powers are kVA, and admittances are kVA at 1 pu. Node -1 is the ground.
A row is a line of buses.csv: a place where voltage is read and a device can connect.
"""

from collections.abc import Mapping
from dataclasses import MISSING, dataclass, fields
from functools import cached_property

import numpy as np
from scipy import sparse

from fairvolt.errors import InputError, require_format
from fairvolt.units import Array

FORMAT = 2  # 1 had curves in steps of 0.005 pu
GROUND = -1
CURVE_STEP_PU = 0.001  # a load's jump is spread over one step
CURVE_PU = np.arange(2001) * CURVE_STEP_PU
_JUMP = 0.02  # of a load's power, within 0.005 pu
DEVICE_LOWEST_PU = 0.7  # below it an inverter acts as an impedance, so that a collapsed feeder still has a solution
KVAR_ROWS = (" lagging", " leading")  # after a row's name: one on the same nodes, for kvar with a day of their own
HIGHEST, LOWEST, MEAN = range(3)  # how a control combines the phases that it senses

LOAD = np.dtype(
    [
        ("nodes", "<i4", 2),
        ("scale", "<f8"),  # from the nodes' per unit to the load's own
        ("kva", "<c16"),
        ("curve", "<i4"),
        ("row", "<i4"),
        ("follows", "?"),  # the load multiplier
    ]
)

SENSE = [
    ("switch", "<i4"),
    ("volt_nodes", "<i4", (3, 2)),  # a pair for each sensed phase; the first is repeated to fill the three
    ("volt_scale", "<f8"),  # from per unit to the control's volts
    ("volt_pick", "i1"),
]

# In reverse flow a regulator may hold the same side as before, hold the other side, or go to its neutral tap.
# Line switches can leave it locked at that tap, or without power, whatever the flow.
SAME_SIDE, OTHER_SIDE, NEUTRAL, LOCKED_NEUTRAL, UNPOWERED = range(5)
REGULATOR = np.dtype(
    [
        *SENSE,
        ("conductors", "<i4", 3),  # of the stepper's nodes: where each phase's current is measured
        ("terminal", "<i4", 2),  # the range of the stepper's nodes that is the sensed winding
        # Pairs are for forward and for reverse flow.
        ("drop", "<c16", 2),  # line drop compensation: volts for a unit of current
        ("drop_abs", "<f8", 2),  # the same without regard to angle
        ("target_v", "<f8", 2),
        ("band_v", "<f8", 2),
        ("in_reverse", "i1"),
        ("reverse_kw", "<f8"),  # the flow that turns it, either way
        ("reverse_delay_s", "<f8"),
        ("step_pu", "<f8"),
        ("step_v", "<f8"),  # for one tap; negative if a higher tap lowers the voltage
        ("limit_v", "<f8"),  # at its own terminals
        ("limit_nodes", "<i4", 2),
        ("limit_scale", "<f8"),
        ("delay_s", "<f8"),
        ("tap_delay_s", "<f8"),
        ("inverse_time", "?"),
    ]
)

BY_VOLTAGE, BY_CURRENT, BY_KVAR = range(3)
CAPACITOR = np.dtype(
    [
        *SENSE,
        ("by", "i1"),
        ("flow_nodes", "<i4", 3),  # the monitored terminal; its currents are three rows of `Circuit.probe_*`
        ("amp_scale", "<f8"),
        ("amp_pick", "i1"),
        ("on", "<f8"),
        ("off", "<f8"),
        ("low_v", "<f8"),  # overrides
        ("high_v", "<f8"),
        ("on_delay_s", "<f8"),
        ("off_delay_s", "<f8"),
        ("dead_s", "<f8"),
    ]
)


@dataclass(frozen=True)
class Circuit:
    master: Array  # the OpenDSS file that it came from
    node_name: Array
    node_base_v: Array
    node_pu: Array  # complex: the feeder's solution as shipped, where the solver starts
    y_nodes: Array  # (entries, 2) of the admittance matrix, without the switched elements
    y_kva: Array
    source_node: Array
    source_row: Array
    source_current: Array  # for a `source_pu` of 1
    fixed_current: Array  # into each node
    row_name: Array
    row_nodes: Array  # (rows, 2); both ground where a row only joins others, whose mean it then shows
    row_scale: Array  # from the nodes' per unit to the row's
    wires: Array  # (pairs, 2): a device on the first row shares its power evenly among the second ones
    loads: Array
    curves: Array  # (curves, CURVE_PU): a load's admittance as a multiple of that at 1 pu
    switch_name: Array
    switch_nodes: Array  # (steppers, most conductors)
    switch_range: Array  # (steppers, 2) lowest and highest position
    switch_start: Array  # as shipped
    switch_y: Array  # (all positions, most conductors, most conductors), stepper after stepper
    regulators: Array
    capacitors: Array
    probe_nodes: Array  # (3 * capacitors, most conductors)
    probe_y: Array
    # An import by an earlier version lacks these.
    control_name: Array | None = None  # for each stepper
    source_name: Array | None = None  # for each entry of `source_node`
    source_pu: Array | None = None  # while the scenario's `source_pu` is the first one's
    as_solar: Array | None = None  # generators and negative loads that were imported as solar
    ties: Array | None = None  # as given to `--tie`
    # Only where a day's shapes need loads of other sizes than the feeder's.
    resized_load_name: Array | None = None
    resized_load_kva: Array | None = None  # as the feeder's script would give it
    resized_load_own_kvar: Array | None = None  # (loads, KVAR_ROWS): what each draws on those rows, beside that

    def arrays(self) -> dict[str, Array]:
        own = {field.name: getattr(self, field.name) for field in fields(self)}
        return {"format": np.array(FORMAT), **{name: array for name, array in own.items() if array is not None}}

    @classmethod
    def from_arrays(cls, arrays: Mapping[str, Array]) -> "Circuit":
        names = [field.name for field in fields(cls) if field.default is MISSING or field.name in arrays]
        found = np.asarray(arrays.get("format", None)).tolist()
        require_format("circuit.npz", found, 1, FORMAT)
        if any(name not in arrays for name in names):
            raise InputError("circuit.npz is incomplete; import the feeder again")
        own = {name: arrays[name] for name in names}
        if found == 1:
            finer = [np.interp(CURVE_PU, CURVE_PU[::5], curve) for curve in own["curves"]]
            own["curves"] = np.array(finer).reshape(-1, len(CURVE_PU))
        return cls(**own)

    @property
    def has_jumping_loads(self) -> bool:
        """Then one case can have several solutions, and the cases solved before it decide which one is found."""
        power = (self.curves * CURVE_PU**2)[:, (CURVE_PU > 0.8) & (CURVE_PU < 1.2)][:, ::5]
        return bool((np.abs(np.diff(power, 2)) > _JUMP).any())

    def blocks(self, positions: Array) -> Array:
        """Each switched element's admittance among its nodes."""
        return self.switch_y[self.neutral_block + positions]

    @cached_property
    def neutral_block(self) -> Array:
        """For each stepper, the row of `switch_y` that position 0 has, or would have."""
        lowest, highest = self.switch_range.T
        counts = highest - lowest + 1
        return np.cumsum(counts) - counts - lowest

    def wiring(self) -> sparse.csr_array:
        """(rows, rows): the share of a device on the first that each of the second carries."""
        row, member = self.wires.T
        return sparse.csr_array((1 / np.bincount(row)[row], (row, member)), shape=(len(self.row_name),) * 2)


def across(pairs: Array, scale: Array, nodes: int) -> sparse.csr_array:
    """The matrix that takes node voltages to the scaled voltage across each pair of nodes."""
    pair, end = np.nonzero(pairs != GROUND)
    return sparse.csr_array((scale[pair] * (1 - 2 * end), (pair, pairs[pair, end])), shape=(len(pairs), nodes))

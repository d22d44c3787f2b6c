"""An imported feeder with its phases, regulators and capacitors, behind the `Network` interface."""

from collections.abc import Iterable, Sequence
from copy import copy
from dataclasses import replace
from functools import cached_property, partial
from itertools import product
from typing import NamedTuple, TypeAlias

import numpy as np
from scipy import sparse

from fairvolt.array_types import GivenComplexes
from fairvolt.compiled import Doubles, Indices, kernel
from fairvolt.grid.programs import opening_job_kw
from fairvolt.grid.solution import Rest
from fairvolt.grid.unbalanced.bus_rows import circuit_rows
from fairvolt.grid.unbalanced.circuit import CURVE_PU, DEVICE_LOWEST_PU, GROUND, Circuit, across
from fairvolt.grid.unbalanced.demand import Demand, Sources
from fairvolt.grid.unbalanced.element_meters import ElementMeters
from fairvolt.grid.unbalanced.equations import Equations
from fairvolt.grid.unbalanced.equipment import Equipment, Ratings, Stress
from fairvolt.grid.unbalanced.flow import Case, Flow
from fairvolt.grid.unbalanced.ideal_regulators import IdealRegulators
from fairvolt.grid.unbalanced.reduction import reduce
from fairvolt.grid.unbalanced.rows import RealRows, Rows, magnitude_of
from fairvolt.grid.unbalanced.sections import Sections, centered, find_sections, tap_margin_pu
from fairvolt.grid.unbalanced.standby import CORNERS, Corner, changed_settings, standby_controls
from fairvolt.grid.unbalanced.steppers import StepperControls
from fairvolt.grid.unbalanced.wishes import forward_sensed_v, placed
from fairvolt.grid.weather import opening_weather
from fairvolt.scenario.members import source_side_buses
from fairvolt.scenario.model import Scenario
from fairvolt.units import KVAR_SHARE, STEPPER, Array

Matrix: TypeAlias = sparse.csr_array
Weather: TypeAlias = tuple[Array, Array, Array, Array]  # the arguments of `voltages`

MOST_SETTLING_ROUNDS = 100
_KEPT_ADMITTANCES = 16
_STEEPEST_LOAD = 5.0  # of admittance for each pu. Constant power has 2


class _Meters(NamedTuple):
    across: Rows
    joint: Indices  # buses that only join others
    joined: RealRows  # the mean that each of those shows

    @kernel
    def read(self, v: GivenComplexes, v_pu: Doubles) -> None:
        for bus in range(len(v_pu)):
            v_pu[bus] = magnitude_of(self.across.row_times(bus, v))
        for at in range(len(self.joint)):
            v_pu[self.joint[at]] = self.joined.row_times(at, v_pu)


class UnbalancedNetwork:
    """Starts with regulators and capacitors at rest in the scenario's first weather, with no control.

    `response` and `sensitivity` are linearized there, and stay the same for the whole run.
    """

    lasting = ("steppers", "_controls")

    def __init__(self, scenario: Scenario) -> None:
        assert scenario.circuit is not None
        self.circuit = circuit = Circuit.from_arrays(scenario.circuit)
        nodes, devices = len(circuit.node_name), scenario.devices
        row_of_bus = circuit_rows(circuit, scenario.buses)
        bus_of_row = np.argsort(row_of_bus)
        wiring = circuit.wiring()[row_of_bus][:, row_of_bus]
        meters = across(circuit.row_nodes, circuit.row_scale, nodes)[row_of_bus]
        self._joint = np.flatnonzero((circuit.row_nodes[row_of_bus] == GROUND).all(axis=1))
        device_wiring = wiring[devices.bus]
        self._device_wiring = RealRows.of(device_wiring)
        fed = np.unique(device_wiring.indices)
        feed = device_wiring[:, fed].T.tocsr()

        loads = circuit.loads
        moving_kva, fixed_kva = loads["kva"] * loads["follows"], loads["kva"] * ~loads["follows"]
        self._drawn = Demand(bus_of_row[loads["row"]], moving_kva, fixed_kva, RealRows.of(-feed))
        branches = sparse.vstack([across(loads["nodes"], loads["scale"], nodes), meters[fed]], format="csr")
        kept, y, expand = _reduced(circuit, branches)
        meters = meters @ expand
        self._meters = _Meters(Rows.of(meters), self._joint, RealRows.of(wiring[self._joint]))
        self._scenario, self._across = scenario, meters
        self._bus_count = meters.shape[0]
        self._place = np.full(nodes + 1, GROUND)
        self._place[kept] = np.arange(len(kept))
        self._ratings, self._expand = Ratings.from_arrays(scenario.circuit), expand
        source_places = bus_of_row[circuit.source_row], self._place[circuit.source_node]
        self._sources = Sources(*source_places, circuit.source_current, circuit.fixed_current[kept].astype(complex))
        self._equations = Equations(
            y,
            self._place[circuit.switch_nodes],
            branches[:, kept],
            np.vstack([circuit.curves, np.maximum(CURVE_PU, DEVICE_LOWEST_PU) ** -2]),
            np.concatenate([loads["curve"], np.full(len(fed), len(circuit.curves))]),
        )
        self._flow = Flow(self._equations, circuit.node_pu[kept])
        self._controls = StepperControls(circuit, self._place)
        self.steppers = circuit.switch_start.astype(np.int16)
        self._admittances: dict[bytes, Rows] = {}
        self._spare: UnbalancedNetwork | None = None  # for `at_rest`

        sun, load, source_pu = opening_weather(scenario)
        sun_kw = np.minimum(devices.sun_kw(sun), devices.kva * scenario.in_table)
        case = sun_kw + opening_job_kw(scenario), 0 * sun_kw, load, source_pu
        start = self._demand(*case)
        self._settle(*start)
        self.sections: Sections | None = None  # only for members
        if scenario.regulators.control == "member" and len(self.steppers):
            self._start_as_members(scenario, case)
        self._linearize(start[0], wiring, meters, branches[len(loads) :][:, kept], feed)

    def voltages(self, kw: Array, kvar: Array, load: Array, source_pu: Array) -> Array:
        shape, cases = _cases(kw, kvar, load, source_pu)
        v_pu = np.empty((*shape, self._bus_count))
        y = self._admittance()
        for index, case in cases:
            self._meters.read(self._flow.solve(Case(y, *self._demand(*case))), v_pu[index])
        return v_pu

    @cached_property
    def equipment(self) -> Equipment | None:
        """None if the import has no ratings."""
        return Equipment(self._ratings, self.circuit, self._place, self._expand) if self._ratings else None

    def stress(self, kw: Array, kvar: Array, load: Array, source_pu: Array) -> Stress:
        """The losses and the loading in one case, with the steppers where they are."""
        assert self.equipment is not None
        kva, current = self._demand(kw, kvar, load, source_pu)
        return self.equipment.stress(self._admittance(), self._solve(kva, current), self.steppers, current)

    def gauges(self, kw: Array, kvar: Array, load: Array, source_pu: Array) -> Array:
        """The complex current in each phase of each line and transformer, as a multiple of its rating."""
        assert self.equipment is not None
        return self.equipment.gauges @ self._solve(*self._demand(kw, kvar, load, source_pu))

    def gauge_response(self, kw: Array) -> Array:
        assert self.equipment is not None
        return self.equipment.gauges @ self._factors.solve(self._inject_rows.times(np.r_[kw, 0 * kw]).view(complex))

    def gauge_sensitivity(self, gauge: int) -> Array:
        """What a kW of each device adds to that gauge, if that device is at 1.0 pu."""
        assert self.equipment is not None
        weights = self.equipment.gauges[[gauge]].toarray()[0].conj()
        return (self._per_power(weights)[0] + 1j * self._per_power(1j * weights)[0]) * self._linearized_device_pu

    @cached_property
    def _linearized_device_pu(self) -> Array:
        self._meters.read(self._linearized_at[0], v_pu := np.empty(self._bus_count))
        return self.at_devices(v_pu)

    def turned_phasors(self, rows: Array) -> Rows:
        """From a solution to those devices' complex voltages, which are real where the network was linearized."""
        start, column, value = self._device_wiring
        wiring = sparse.csr_array((value, column, start), shape=(len(start) - 1, self._bus_count))
        turn = sparse.diags_array(np.exp(-1j * np.angle(self._across @ self._linearized_at[0])))
        return Rows.of(wiring[rows] @ turn @ self._across)

    @cached_property
    def element_meters(self) -> ElementMeters | None:
        return ElementMeters(self._scenario, self) if (self._scenario.devices.meters != "").any() else None

    def with_metered(self, kw: Array, kvar: Array) -> tuple[Array, Array]:
        """The devices' powers, with each meter's reading of the case that was last solved."""
        if not (meters := self.element_meters):
            return kw, kvar
        kw, kvar, kva = kw.copy(), kvar.copy(), meters.kva(self._flow.v)
        kw[meters.rows], kvar[meters.rows] = kva.real, kva.imag
        return kw, kvar

    def at_rest(self, kw: Array, kvar: Array, load: Array, source_pu: Array, start: Array | None = None) -> Rest:
        if self._spare is None:
            self._spare = copy(self)
            self._spare._flow, self._spare._admittances = self._flow.fork(), dict(self._admittances)
            self._spare._sources = copy(self._sources)
        spare = self._spare
        spare._controls = self._controls.anew()
        spare.steppers = np.array(self.steppers if start is None else start, np.int16)
        hunts = spare._settle(*spare._demand(kw, kvar, load, source_pu))
        return Rest(spare.voltages(kw, kvar, load, source_pu), spare.steppers, hunts)

    def at_set_points(self, kw: Array, kvar: Array, load: Array, source_pu: Array) -> Rest:
        """`at_rest`, with the voltages as they would be if each regulator rested in the very middle of its band."""
        rest = self.at_rest(kw, kvar, load, source_pu)
        assert self._spare is not None
        ideal = self.ideal_regulators
        off_center_v = ideal.off_center_v(self._spare._flow.v, self.circuit.blocks(rest.steppers), rest.steppers)
        return rest._replace(v_pu=rest.v_pu - ideal.pu_per_v @ off_center_v)

    def per_resistance_v(self) -> Array:
        """See `IdealRegulators`; in the case that was last brought to rest."""
        assert self._spare is not None
        return self.ideal_regulators.per_resistance_v(self._spare._flow.v, self.circuit.blocks(self._spare.steppers))

    def response(self, kw: Array, kvar: Array) -> Array:
        return self._response(kw, kvar, None)

    def held_response(self, kw: Array, kvar: Array) -> Array:
        return self._response(kw, kvar, self.ideal_regulators)

    def held_source_response(self) -> Array:
        """Each bus's change for 1 pu more at every source, with ideal regulators."""
        return self._answer(self._sources.current_per_pu(), self.ideal_regulators)

    def held_band_pu(self) -> Array:
        return self.ideal_regulators.band_pu()

    @cached_property
    def ideal_regulators(self) -> IdealRegulators:
        return IdealRegulators(self.circuit, self._place, *self._linearized_at, self._factors.solve, self._read)

    def _response(self, kw: Array, kvar: Array, holding: IdealRegulators | None) -> Array:
        shape, cases = _cases(kw, kvar)
        change = np.empty((*shape, self._bus_count))
        for index, case in cases:
            change[index] = self._answer(self._inject_rows.times(np.concatenate(case)).view(complex), holding)
        return change

    def _answer(self, current: Array, holding: IdealRegulators | None) -> Array:
        at_nodes = self._factors.solve(current)
        change_pu = self._read_rows.times(at_nodes.view(float))
        return change_pu - holding.pu_per_v @ holding.sensed_change_v(at_nodes) if holding else change_pu

    def sensitivity(self, bus: int) -> tuple[Array, Array]:
        return self._per_power(self._read_rows.row(bus, self._read.shape[1]).view(complex))

    def _per_power(self, weights: Array) -> tuple[Array, Array]:
        """How a weighted sum of the real and imaginary parts of the nodes' voltages answers each kW, and each kvar."""
        at_nodes = self._factors.solve(weights, transposed=True)
        per_kw, per_kvar = self._inject_columns.times(at_nodes.view(float)).reshape(2, -1)
        return per_kw, per_kvar

    def at_devices(self, v_pu: Array) -> Array:
        return self._device_wiring.times(v_pu)

    def advance(self, leased: Array | None = None, by: Array | None = None) -> None:
        if len(self._controls):
            self.steppers = self._controls.advance(self._flow.v, self.steppers, leased, by)

    def let_pass(self, seconds: float) -> None:
        self._controls.let_pass(seconds)

    def _demand(self, kw: Array, kvar: Array, load: Array, source_pu: Array) -> tuple[Array, Array]:
        """The kVA that each branch draws, and the current into each node."""
        return self._drawn.kva(kw, kvar, load), self._sources.current(source_pu)

    def _solve(self, kva: Array, current: Array) -> Array:
        return self._flow.solve(Case(self._admittance(), kva, current))

    def _admittance(self) -> Rows:
        """With the steppers where they are. The last few are kept, since the audit goes back and forth."""
        positions = np.asarray(self.steppers, np.int16)
        y = self._admittances.pop(key := positions.tobytes(), None)
        if len(self._admittances) >= _KEPT_ADMITTANCES:
            del self._admittances[next(iter(self._admittances))]
        y = self._admittances[key] = y or self._equations.admittance(self.circuit.blocks(positions))
        return y

    def _settle(self, kva: Array, current: Array) -> tuple[int, ...]:
        """Returns the steppers that never rest. All are left where they first repeat themselves."""
        tried: list[list[int]] = []
        while True:
            tried.append(self.steppers.tolist())
            moved = self._controls.settle(self._solve(kva, current), self.steppers)
            if moved.tolist() in tried or len(tried) == MOST_SETTLING_ROUNDS:
                cycle = tried[tried.index(moved.tolist()) :] if moved.tolist() in tried else tried[-2:]
                return tuple(np.flatnonzero(np.ptp(cycle, axis=0)).tolist())
            self.steppers = moved

    def _start_as_members(self, scenario: Scenario, case: Weather) -> None:
        """Members' taps start where their controllers would have brought them, as the others do under theirs."""
        circuit, start, watched = self.circuit, self.steppers, scenario.buses.watched
        source_side = source_side_buses(scenario.buses, circuit.arrays())
        self.sections = find_sections(circuit, partial(self._voltages_at, case), start, watched, source_side)
        if len(circuit.regulators):
            self._leave_standby_settings(scenario, self.sections, case, start)
        self._center(scenario, self.sections, case, start)

    def _leave_standby_settings(self, scenario: Scenario, sections: Sections, case: Weather, start: Array) -> None:
        """By the table's devices alone: nobody sets a regulator anew when a roof is installed."""
        own, devices = self.circuit.regulators, scenario.devices
        kva, reads = devices.kva * scenario.in_table, (devices.kind != STEPPER) & scenario.in_table
        section = sections.nearest[own["switch"]]
        customers = section & scenario.buses.watched
        is_read = (self.at_devices(section * 1.0) * reads).any(axis=1) & customers.any(axis=1)
        corners, nodes = [], self._place[self.circuit.switch_nodes]
        for sun, load, share in CORNERS:
            kw, kvar = np.minimum(devices.sun_kw(sun), kva), share * KVAR_SHARE * kva
            weather = kw, kvar, np.full_like(case[2], load * max(scenario.load, 1)), case[3]
            v_pu = self._center(scenario, sections, weather, start)
            sensed_v = partial(_sensed_v, self._place, self.circuit.blocks(self.steppers), nodes, self._flow.v.copy())
            corners.append(Corner(sensed_v, np.where(customers, v_pu, 2).min(axis=1), (customers * v_pu).max(axis=1)))
        self.circuit = replace(self.circuit, regulators=standby_controls(own, corners, scenario.band_pu, is_read))
        self._controls = StepperControls(self.circuit, self._place)

    def _center(self, scenario: Scenario, sections: Sections, case: Weather, start: Array) -> Array:
        """Puts the taps where members would, and returns the voltages."""
        margin_pu, voltages_at = tap_margin_pu(scenario.regulators.patience_s), partial(self._voltages_at, case)
        aim_pu = scenario.band_pu[0] + margin_pu, scenario.band_pu[1] - margin_pu
        return voltages_at(centered(self.circuit, voltages_at, start, sections, scenario.buses.watched, aim_pu))

    def _voltages_at(self, case: Weather, positions: Array) -> Array:
        self.steppers = positions.astype(np.int16)
        return self.voltages(*case)

    def _linearize(self, kva: Array, wiring: Matrix, meters: Matrix, fed_branches: Matrix, feed: Matrix) -> None:
        v = self._flow.v
        self._linearized_at = v, self.steppers.copy()
        # A load that happens to sit on its jump would make every response near it several times too large.
        self._factors = self._equations.factors(self._admittance(), v, kva, _STEEPEST_LOAD)
        per_kw = (
            fed_branches.T @ sparse.diags_array(self._equations.current_per_kva(v)[len(self._drawn.load_bus) :]) @ feed
        )
        inject = _as_real(sparse.hstack([per_kw, -1j * per_kw]))[:, ::2]
        self._inject_rows, self._inject_columns = RealRows.of(inject), RealRows.of(inject.T.tocsr())
        turn = sparse.diags_array(np.exp(-1j * np.angle(meters @ v)))
        joint = np.isin(np.arange(wiring.shape[0]), self._joint)
        mix = sparse.diags_array(1.0 * joint) @ wiring + sparse.diags_array(1.0 * ~joint)
        self._read = _as_real(mix @ turn @ meters)[::2]
        self._read_rows = RealRows.of(self._read)


def standby_settings(scenario: Scenario) -> dict[str, dict[str, float]]:
    """What each member regulator falls back to, unless that is its own settings."""
    if scenario.circuit is None or scenario.regulators.control != "member":
        return {}
    return changed_settings(UnbalancedNetwork(scenario).circuit, scenario.circuit["regulators"])


def _sensed_v(place: Array, blocks: Array, switch_nodes: Array, v: Array, controls: Array) -> Array:
    return forward_sensed_v(placed(controls, place), blocks, switch_nodes, v)


def _reduced(circuit: Circuit, branches: sparse.csr_array) -> tuple[Array, sparse.csr_array, sparse.csr_array]:
    nodes = len(circuit.node_name)
    needed = np.append(circuit.fixed_current != 0, False)
    for used in (branches.indices, circuit.source_node, circuit.switch_nodes, circuit.probe_nodes):
        needed[used] = True
    for controls in (circuit.regulators, circuit.capacitors):
        needed[controls["volt_nodes"]] = True
    _, bus = np.unique(np.char.rpartition(circuit.node_name, ".")[:, 0], return_inverse=True)
    return reduce(sparse.csr_array((circuit.y_kva, tuple(circuit.y_nodes.T)), shape=(nodes, nodes)), needed[:-1], bus)


def _as_real(matrix: sparse.sparray) -> Matrix:
    """A complex matrix as one that acts on interleaved real and imaginary parts."""
    matrix = sparse.csr_array(matrix, dtype=complex)
    real, imaginary = matrix.data.real, matrix.data.imag
    blocks = np.stack([real, -imaginary, imaginary, real], axis=-1).reshape(-1, 2, 2)
    shape = (2 * matrix.shape[0], 2 * matrix.shape[1])
    return sparse.bsr_array((blocks, matrix.indices, matrix.indptr), shape=shape).tocsr()


def _cases(*inputs: Array) -> tuple[tuple[int, ...], Iterable[tuple[tuple[int, ...], Sequence[Array]]]]:
    """The shape of the batch, and its cases in order, so that each solution starts from its neighbor's."""
    if not (shapes := [values.shape[:-1] for values in inputs if values.ndim > 1]):
        return (), [((), inputs)]
    shape = np.broadcast_shapes(*shapes) if len(set(shapes)) > 1 else shapes[0]
    whole = [each if each.shape[:-1] == shape else np.broadcast_to(each, (*shape, each.shape[-1])) for each in inputs]
    return shape, ((index, [values[index] for values in whole]) for index in product(*map(range, shape)))

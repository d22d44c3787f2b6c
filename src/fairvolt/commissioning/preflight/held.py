"""Whether the fleet's headroom can hold an imported feeder once its regulators and capacitors have come to rest."""

from collections.abc import Iterator
from functools import cached_property

import numpy as np

from fairvolt.audit.physics.plant import Plant
from fairvolt.commissioning.preflight.concern import FIGHTING_CAPACITOR, SETTING, Concern
from fairvolt.commissioning.preflight.weather import Moment, moments_of
from fairvolt.grid.solution import Rest
from fairvolt.grid.unbalanced.circuit import BY_KVAR, BY_VOLTAGE
from fairvolt.grid.unbalanced.network import UnbalancedNetwork
from fairvolt.scenario.problems import quoted
from fairvolt.units import Array

RATIOS = np.linspace(-1, 1, 5)  # no reserve: a setting must not be paid for in solar

_LEAST_MARGIN_PU = 0.002  # controllers act before a bus reaches the limit
EASE_PU = 0.008  # about what controllers keep between a bus and the limit when they are at ease
FINER = np.linspace(0, len(RATIOS) - 1, 21)


class AtRest:
    """The customers' voltages at the hardest moments and at each of RATIOS, with every regulator at its set-point.

    A regulator may rest anywhere in its band, so half of that band counts against the buses that it holds.
    Member regulators do not keep their set-points; with them, only buses that no regulator holds are judged.
    """

    def __init__(self, plant: Plant, moments: list[Moment] | None = None) -> None:
        assert isinstance(plant.network, UnbalancedNetwork)
        self.scenario, self.network = plant.scenario, plant.network
        holder = self.network.ideal_regulators.holder()
        own = self.scenario.regulators.control == "own"
        self.buses = np.flatnonzero(self.scenario.buses.watched & (own | (holder < 0)))
        self.holder, self.zone = holder[self.buses], plant.zone_of_bus[self.buses]
        self.half_band_pu = self.network.held_band_pu()[self.buses] / 2
        self.margin_pu = np.maximum(self.half_band_pu, _LEAST_MARGIN_PU)
        self.moments = moments or hardest_at_rest(plant)
        rests: list[list[Rest]] = []
        per_resistance_v = []
        for moment in self.moments:
            rests.append(row := [])
            for ratio in RATIOS:
                row.append(self.network.at_set_points(*moment.case(ratio)))
                per_resistance_v += [self.network.per_resistance_v()] * int(ratio == 0)
        self.per_resistance_v = np.array(per_resistance_v)  # moment, regulator
        self.steppers = np.array([[rest.steppers for rest in row] for row in rests])  # moment, ratio, stepper
        self.v_pu = np.array([[rest.v_pu[self.buses] for rest in row] for row in rests])  # moment, ratio, bus
        used = [row[ratio] for row, v_pu in zip(rests, self.v_pu, strict=True) for ratio in self._likely_ratios(v_pu)]
        self.hunts = sorted({stepper for rest in used for stepper in rest.hunts if own})
        self.best_pu = np.array([self.at_best_ratios(v_pu) for v_pu in self.v_pu])  # moment, bus

    @cached_property
    def source_response(self) -> Array:
        return self.network.held_source_response()

    @property
    def spare_pu(self) -> float:
        return float(self.spares_pu.min())

    @cached_property
    def spares_pu(self) -> Array:
        """At each moment."""
        return -self.excess_pu(self.best_pu).max(axis=1, initial=-1)

    @property
    def neutral_pu(self) -> Array:
        """(moments, buses), with no help from the fleet."""
        return self.v_pu[:, len(RATIOS) // 2]

    @property
    def holds(self) -> bool:
        return self.spare_pu >= 0 and not self.hunts

    def excess_pu(self, v_pu: Array) -> Array:
        low_pu, high_pu = self.scenario.band_pu
        return np.maximum(low_pu - v_pu, v_pu - high_pu) + self.margin_pu

    def concerns(self) -> Iterator[Concern]:
        for name in self.network.circuit.switch_name[self.hunts].tolist():
            yield Concern(SETTING, quoted(name), "in steady weather its control keeps switching it back and forth")
        excess_pu = self.excess_pu(self.best_pu)
        for holder in np.unique(self.holder[excess_pu.max(axis=0) > 0]):
            moment, at = np.unravel_index(np.where(self.holder == holder, excess_pu, -1).argmax(), excess_pu.shape)
            v_pu, name = self.best_pu[moment, at], self.scenario.buses.name[self.buses[at]]
            v_pu += np.copysign(self.half_band_pu[at], v_pu - np.mean(self.scenario.band_pu))
            text = f"{self.moments[moment].when} it can leave {quoted(name)} at {v_pu:.3f} pu, "
            text += "with the zone at its best ratio within ±1"
            yield Concern(SETTING, self._title(holder), text, 1 + float(excess_pu[moment, at]), name)
        yield from self._fighting_capacitors()

    def _fighting_capacitors(self) -> Iterator[Concern]:
        """A control by kvar or current takes the fleet's absorption for load, and closes to supply it."""
        controls = self.network.circuit.capacitors
        controls = controls[controls["by"] != BY_VOLTAGE]
        if not len(controls) or self.scenario.regulators.control != "own":
            return
        for moment, v_pu in zip(self.moments, self.v_pu, strict=True):
            if not (ratio := self._absorbing(v_pu)).any():
                continue
            neutral = self.network.at_rest(*moment.case(0.0)).steppers
            case = moment.case(ratio[self.scenario.devices.zone])
            closes = self.network.at_rest(*case, neutral).steppers > neutral
            for stepper, by in controls[closes[controls["switch"]]][["switch", "by"]]:
                text = f"{moment.when} the fleet absorbs about {-case[1].sum():,.0f} kvar, and its control by "
                text += f"{'kvar' if by == BY_KVAR else 'current'} then closes it, which undoes that work; "
                text += "give it on_v and off_v in an [[override]], or make it a member"
                yield Concern(FIGHTING_CAPACITOR, quoted(str(self.network.circuit.switch_name[stepper])), text)

    def _absorbing(self, v_pu: Array) -> Array:
        """For each zone, the ratio nearest to 0 that brings its highest customer to ease, or else -1."""
        above_pu = (finer(v_pu) + self.half_band_pu + EASE_PU - self.scenario.band_pu[1])[len(FINER) // 2 :: -1]
        ratio = np.zeros(len(self.scenario.zones))
        for zone in np.unique(self.zone[self.zone >= 0]):
            at_ease = above_pu[:, self.zone == zone].max(axis=1) <= 0
            ratio[zone] = -np.append(at_ease[:-1], True).argmax() / (len(at_ease) - 1)
        return ratio

    def _title(self, holder: int) -> str:
        if holder < 0:
            return f"the source at {self.scenario.source_pu:g} pu"
        circuit = self.network.circuit
        control, way = circuit.regulators[holder], int(self.network.ideal_regulators.faces_back[holder])
        name = quoted(str(circuit.switch_name[control["switch"]]))
        compensated = ", with line drop compensation" * bool(control["drop"][way] or control["drop_abs"][way])
        return f"regulator {name} at {control['target_v'][way]:g} ± {control['band_v'][way] / 2:g} V{compensated}"

    def _likely_ratios(self, v_pu: Array) -> tuple[int, int]:
        """Neutral, and the least that does as well as any."""
        by_size = np.argsort(abs(RATIOS))
        return int(by_size[0]), int(by_size[self.excess_pu(v_pu[by_size]).max(axis=1, initial=0).argmin()])

    def at_best_ratios(self, v_pu: Array) -> Array:
        finer_pu = finer(v_pu)
        excess_pu, best_pu = self.excess_pu(finer_pu), np.empty(len(self.buses))
        for zone in np.unique(self.zone):
            inside = self.zone == zone
            best_pu[inside] = finer_pu[excess_pu[:, inside].max(axis=1).argmin(), inside]
        return best_pu


def finer(v_pu: Array) -> Array:
    """From the voltages at RATIOS to those at ratios between them too."""
    below = np.minimum(FINER.astype(int), len(RATIOS) - 2)
    return v_pu[below] + (FINER - below)[:, None] * (v_pu[below + 1] - v_pu[below])


def hardest_at_rest(plant: Plant) -> list[Moment]:
    """Those with the highest and the lowest voltage, and the widest spread, while the taps stand still."""
    moments = moments_of(plant)
    bare_pu = np.array([moment.voltages(0.0)[plant.scenario.buses.watched] for moment in moments])
    lowest, highest = bare_pu.min(axis=1), bare_pu.max(axis=1)
    chosen = {int(badness.argmax()) for badness in (-lowest, highest, highest - lowest, bare_pu.mean(axis=1))}
    return [moments[index] for index in sorted(chosen)]

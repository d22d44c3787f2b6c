"""An answer's worst instants, solved again in OpenDSS from the feeder's own files."""

from dataclasses import dataclass
from pathlib import Path

import numpy as np

from fairvolt.audit.physics.plant import Plant
from fairvolt.errors import CutShort, InputError
from fairvolt.grid.weather import Weather
from fairvolt.launch.hosting.trial import Figures, Instant
from fairvolt.opendss.apart import apart
from fairvolt.opendss.engine import NoSolution
from fairvolt.opendss.twin import Twin
from fairvolt.scenario.model import Scenario

AGREEMENT_PU, LOADING_AGREEMENT = 0.005, 0.02


@dataclass(frozen=True)
class Confirmation:
    error_pu: float = np.nan  # at the worst customer
    loading_error: float = 0.0  # of the most loaded element, as a share of its loading
    why_not: str = ""

    @property
    def disagrees(self) -> bool:
        return self.error_pu > AGREEMENT_PU or self.loading_error > LOADING_AGREEMENT


def confirm(scenario: Scenario, trial: Figures, master: Path | None) -> Confirmation:
    """`scenario` has the trial's fleet."""
    plant = Plant(scenario)
    try:
        return apart(lambda: _compared(plant, Twin(scenario, master), trial))
    except NoSolution:
        return Confirmation(why_not="OpenDSS finds no solution")
    except (InputError, CutShort) as error:
        return Confirmation(why_not=str(error))


def _compared(plant: Plant, twin: Twin, trial: Figures) -> Confirmation:
    error_pu = _solve(plant, twin, trial.worst_voltage)
    if trial.worst_loading is None or trial.loads is None:
        return Confirmation(error_pu)
    error_pu = max(error_pu, _solve(plant, twin, trial.worst_loading))
    worst = trial.loads.peak.argmax()
    theirs = twin.loading(str(trial.loads.name[worst]))
    return Confirmation(error_pu, float(abs(theirs - trial.loads.peak[worst]) / max(theirs, 0.01)))


def _solve(plant: Plant, twin: Twin, instant: Instant) -> float:
    point, sun = instant.in_weather(Weather(plant.scenario))
    ours = plant.voltages(point)
    twin.voltages(point.kw, point.kvar, point.load, point.source_pu, point.steppers, sun)
    return float(abs(twin.solution_near(ours) - ours)[plant.scenario.buses.watched].max())

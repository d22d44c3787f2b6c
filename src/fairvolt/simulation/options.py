"""What a command may set in place of the scenario's own settings."""

from dataclasses import replace

from fairvolt.errors import InputError
from fairvolt.scenario.limits import MAX_SEED
from fairvolt.scenario.model import REGULATOR_CONTROLS, Scenario


def varied(scenario: Scenario, seed: int | None = None, regulators: str | None = None) -> Scenario:
    if seed is not None:
        if not 0 <= seed <= MAX_SEED:
            raise InputError(f"seed: must be from 0 to {MAX_SEED}, not {seed}")
        scenario = replace(scenario, seed=seed)
    if regulators is not None:
        if regulators not in REGULATOR_CONTROLS:
            raise InputError(f"regulators: must be {' or '.join(REGULATOR_CONTROLS)}, not {regulators!r}")
        scenario = replace(scenario, regulators=replace(scenario.regulators, control=regulators))
    return scenario

"""What a command may set in place of the scenario's own settings."""

from dataclasses import replace

from fairvolt.errors import InputError
from fairvolt.scenario.earshot import with_channel
from fairvolt.scenario.limits import MAX_SEED
from fairvolt.scenario.members import with_regulators
from fairvolt.scenario.model import Scenario

OWN, ADVISED, MEMBER = SETUPS = ("own", "advised", "member")


def check_setup(regulators: str | None) -> None:
    if regulators not in (None, *SETUPS):
        raise InputError(f"regulators: must be {', '.join(SETUPS[:-1])} or {SETUPS[-1]}, not {regulators!r}")


def varied(
    scenario: Scenario, seed: int | None = None, regulators: str | None = None, channel: str | None = None
) -> Scenario:
    if seed is not None:
        if not 0 <= seed <= MAX_SEED:
            raise InputError(f"seed: must be from 0 to {MAX_SEED}, not {seed}")
        scenario = replace(scenario, seed=seed)
    check_setup(regulators)
    if regulators is not None:
        scenario = with_regulators(scenario, MEMBER if regulators == MEMBER else OWN)
    if regulators == ADVISED:
        from fairvolt.commissioning.advice.search import advised_scenario  # loads the compiled power flow

        if advised := advised_scenario(scenario):
            scenario = replace(advised, regulators=replace(advised.regulators, advised=True))
    return with_channel(scenario, channel)

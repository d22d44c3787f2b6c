"""What a study sets side by side: each rule with each setup of the regulators, and which of these are cheap."""

from collections.abc import Sequence
from dataclasses import dataclass

from fairvolt.commissioning.advice.search import advised_scenario
from fairvolt.control.rules import find_rule
from fairvolt.errors import InputError
from fairvolt.scenario.model import Scenario
from fairvolt.simulation.options import ADVISED, MEMBER, OWN, check_setup, varied
from fairvolt.simulation.parts import has_steppers

CHEAP_RULES = ("none", "power_factor", "ieee1547", "local")

_MOST_NAMED = 4


@dataclass(frozen=True)
class Row:
    rule: str
    regulators: str  # one of SETUPS; empty for the own settings of a feeder that has no steppers
    name: str  # it tells the regulators unless they are on their own settings, or the same in every row
    scenario: Scenario


def rows_of(scenario: Scenario, rules: Sequence[str], only: str | None = None) -> list[Row]:
    """The rules in turn for each setup that makes a difference on this feeder, or `only` for that one."""
    if not rules:
        raise InputError("rules: name at least one")
    check_setup(only)
    usual, setups = only or OWN, _setups(scenario, only)
    return [
        Row(rule, setup, rule if setup in (usual, "") else f"{rule}+{setup}", world)
        for setup, world in setups.items()
        for rule in dict.fromkeys(rules)
    ]


def folder_name(row_name: str) -> str:
    return row_name.replace(":", "-")


def is_cheap(rule: str, regulators: str | None) -> bool:
    """It takes only settings: no radio, and no controller at a regulator."""
    return regulators != MEMBER and not find_rule(rule).payload


def listed(names: Sequence[str]) -> str:
    shown = [*names[:_MOST_NAMED], *[f"{len(names) - _MOST_NAMED} more"] * (len(names) > _MOST_NAMED)]
    return " and ".join(filter(None, [", ".join(shown[:-1]), shown[-1]]))


def _setups(scenario: Scenario, only: str | None) -> dict[str, Scenario]:
    own, setups = varied(scenario, regulators=OWN), {}
    if only == OWN or only is None or (only == MEMBER and not has_steppers(scenario)):
        setups[OWN * has_steppers(scenario)] = own
    if only in (None, ADVISED) and (advised := advised_scenario(own)):
        setups[ADVISED] = advised
    if only in (None, MEMBER) and has_steppers(scenario):
        setups[MEMBER] = varied(scenario, regulators=MEMBER)
    if not setups:
        raise InputError(f"regulators: `fairvolt validate` advises no other settings for {scenario.name}")
    return setups

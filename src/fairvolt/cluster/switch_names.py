"""A switch's state is stored under the checksum of its name, and outlasts the switch."""

from collections.abc import Collection

from fairvolt.commissioning.area_map import switch_key
from fairvolt.errors import InputError
from fairvolt.scenario.model import Scenario


def require_distinct_switches(new: Scenario, former_names: Collection[str]) -> None:
    """Or a new switch would inherit the state of a former one."""
    former = {switch_key(name): name for name in former_names}
    for name in sorted({*new.line_switches.name} - {*former_names}):
        if other := former.get(switch_key(name)):
            raise InputError(f"switches.csv: {name!r} has the same checksum as this cluster's {other!r}; rename it")

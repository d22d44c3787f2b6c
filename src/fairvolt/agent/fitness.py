"""What can be told about driving an inverter by reading it. The probe and `agent --check` ask the same questions."""

from fairvolt.agent.control_state import ControlState
from fairvolt.agent.inverter import Inverter
from fairvolt.agent.points import FIXED_POWER_FACTOR
from fairvolt.agent.registers import Registers, Values

BARRED_FROM_GRID = "its battery may not charge from the grid (`ChaGriSet`), so it can absorb only its own solar"
UNDER_LOCAL_CONTROL = "it is switched to local control (`LocRemCtl`)"


def obstacles(registers: Registers, inverter: Inverter, controls: ControlState, seen: Values) -> list[str]:
    """Each is a reason not to engage it."""
    fixed = [name for (_, name), is_on in registers.implemented(FIXED_POWER_FACTOR).items() if is_on]
    return [
        *controls.lacking,
        *[UNDER_LOCAL_CONTROL] * inverter.is_under_local_control,
        *(f"it does not show {name}" for name in inverter.unshown),
        *(f"another client commands its {name}" for name in controls.enabled(seen)),
        *(f"a fixed power factor is switched on (`{name}`), which would fight a command of vars" for name in fixed[:1]),
    ]

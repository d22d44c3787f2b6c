"""What can be told about driving an inverter by reading it. The probe and `agent --check` ask the same questions."""

from fairvolt.agent.control_state import ControlState
from fairvolt.agent.inverter import Inverter
from fairvolt.agent.percentages import var_whole
from fairvolt.agent.registers import Values
from fairvolt.agent.volt_var import VoltVar

BARRED_FROM_GRID = "its battery may not charge from the grid (`ChaGriSet`), so it can absorb only its own solar"
NO_MOST_VARS = "it does not show the most vars, from which a curve counts"
NO_TIE = "it does not show whether its home is on the grid; if it has no backup mode, set `inverter.no_backup`"


def objections(inverter: Inverter, controls: ControlState) -> list[str]:
    """Why an agent's commands could do harm just now."""
    fixed = controls.fixed_power_factor
    return [
        *["it is switched to local control (`LocRemCtl`)"] * inverter.is_under_local_control,
        *[f"a fixed power factor is switched on (`{fixed}`), which would fight a command of vars"] * bool(fixed),
        *[NO_TIE] * inverter.may_island_unseen,
    ]


def curve_obstacle(volt_var: VoltVar | None, inverter: Inverter, may_replace: bool) -> str:
    """Why it gets no standby curve, if so."""
    if not volt_var:
        return "it has no writable curve in model 705 or 126"
    if not var_whole(inverter):
        return NO_MOST_VARS
    if not may_replace and volt_var.is_enabled(volt_var.read()):
        return "its installer's is kept, unless it is engaged with --replace-curve"
    return ""


def obstacles(inverter: Inverter, controls: ControlState, seen: Values) -> list[str]:
    """Each is a reason not to engage it."""
    return [
        *controls.lacking,
        *(f"it does not show {name}" for name in inverter.unshown),
        *(f"another client commands its {name}" for name in controls.enabled(seen)),
        *objections(inverter, controls),
    ]

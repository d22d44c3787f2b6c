"""The models of a SunSpec map as the scan meets them. No count that an inverter shows can end or stall the scan."""

from typing import Any

from sunspec2.device import ModelError, get_model_def
from sunspec2.modbus.client import SunSpecModbusClientModel

from fairvolt.agent.points import USED_MODELS

HEAD_REGISTERS = 2  # its id and its length
_MOST_ROWS = 64


def scanned_model(model_id: int, model_len: int, **fields: Any) -> SunSpecModbusClientModel:
    """One that is not used is stepped over. The length, and no count, tells how many rows a repeating group has."""
    if model_id == 0:
        raise ModelError("the map ends without its end mark")
    group: dict[str, Any] = get_model_def(model_id)["group"] if model_id in USED_MODELS else {"name": "unused"}
    if repeating := [row for row in group.get("groups", ()) if "count" in row]:
        fixed, each = _registers(group) - HEAD_REGISTERS, _registers(repeating[0])
        model_len = fixed + each * min(max((model_len - fixed) // each, 0), _MOST_ROWS)
        group = group | {"groups": [repeating[0] | {"count": 0}]}
    return SunSpecModbusClientModel(model_id, model_len=model_len, model_def={"group": group}, **fields)


def _registers(group: dict[str, Any]) -> int:
    return sum(point["size"] for point in group["points"])

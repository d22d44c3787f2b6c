"""The models of a SunSpec map as the scan meets them. No count that an inverter shows can end or stall the scan."""

import struct
from typing import Any

from sunspec2.device import ModelError, get_model_def
from sunspec2.modbus.client import SunSpecModbusClientModel

from fairvolt.agent.points import USED_MODELS

HEAD_REGISTERS = 2  # its id and its length
_MOST_ROWS = 64
_MOST_CURVE_POINTS, _NPT_OF_705 = 20, 5


def scanned_model(model_id: int, model_len: int, **fields: Any) -> SunSpecModbusClientModel:
    """One that is not used is stepped over. The length, and no count, tells how many rows a repeating group has."""
    if model_id == 0:
        raise ModelError("the map ends without its end mark")
    head = struct.pack(">HH", model_id, model_len)
    group: dict[str, Any] = get_model_def(model_id)["group"] if model_id in USED_MODELS else {"name": "unused"}
    if model_id == 705:
        shown = (
            fields["mb_device"].read_if_readable(fields["model_addr"] + _NPT_OF_705, 1)
            if model_len > _NPT_OF_705
            else b""
        )
        count = int.from_bytes(shown)
        group = group | {"groups": [_flat_curve(group["groups"][0], count)] if count <= _MOST_CURVE_POINTS else []}
    if repeating := [row for row in group.get("groups", ()) if "count" in row]:
        fixed, each = _registers(group) - HEAD_REGISTERS, _registers(repeating[0])
        model_len = fixed + each * min(max((model_len - fixed) // each, 0), _MOST_ROWS)
        group = group | {"groups": [repeating[0] | {"count": 0}]}
    model = SunSpecModbusClientModel(model_id, model_len=model_len, model_def={"group": group}, **fields)
    model.scanned_head = head
    return model


def _flat_curve(curve: dict[str, Any], count: int) -> dict[str, Any]:
    """With its points numbered as in model 126, in place of a group of their own."""
    pair = curve["groups"][0]["points"]
    points = [point | {"name": f"{point['name']}{place}"} for place in range(1, count + 1) for point in pair]
    return curve | {"points": curve["points"] + points, "groups": []}


def _registers(group: dict[str, Any]) -> int:
    return sum(point["size"] for point in group["points"])

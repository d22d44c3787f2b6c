"""Requests and answers as JSON values."""

import math
from collections.abc import Mapping
from typing import Any, get_args

from fairvolt.control.registry.records import (
    EARLIEST_VERSION,
    LATEST_VERSION,
    REQUEST_TIMEOUT_TICKS,
    SCALE_LIMIT,
    Answer,
    Kind,
    Request,
)
from fairvolt.errors import InputError
from fairvolt.units import TICK_S

WAIT_S = REQUEST_TIMEOUT_TICKS * TICK_S + 1  # then a machine answers "try again"
ID_LIMIT = 128
NAME_LIMIT = 64  # of a device that is installed while the cluster runs
REQUESTS_PATH = "/v1/requests"
DEVICES_PATH = "/v1/devices"
ENGAGE_PATH, RELEASE_PATH = "/v1/engage", "/v1/release"  # an agent's
HANDOVER_PATH = "/v1/handover"
KEYS_PATH = "/v1/keys"
MESH_PATH, FIGURES_PATH, MESH_METRICS_PATH = "/v1/mesh", "/v1/mesh/figures", "/v1/mesh/metrics"  # an agent's
ORDERS_PATH = "/v1/orders"
SWITCHES_PATH = "/v1/switches"
INSTALL_PATH = "/v1/installations"

ALL_BRIEFLY = {"all": True}  # asks for every status, with no list of orders repeated
FOCUS_FIELDS = "about", "ahead", "relays"  # of a message about orders. Earlier releases refuse them

_FIELDS = {"id", "device", "kind", "scale", "kva", "reseed", "seen_version"}


def text_field(message: Mapping[str, Any], name: str, limit: int = 256) -> str:
    value = message.get(name)
    if not isinstance(value, str) or not 0 < len(value) <= limit or not value.isprintable():
        raise InputError(f"`{name}` must be 1 to {limit} printable characters")
    return value


def name_field(message: Mapping[str, Any]) -> str:
    """A table may have given a device any name at all, so this takes any text."""
    if not isinstance(name := message.get("device"), str):
        raise InputError("`device` must be the name of a device")
    return name


def list_field(message: Mapping[str, Any], name: str, kind: type) -> list[Any]:
    """The list must be the message's only field."""
    refuse_unknown_fields(message, {name})
    if not (isinstance(items := message.get(name), list) and all(isinstance(item, kind) for item in items)):
        raise InputError(f"`{name}` must be a list of {'objects' if kind is dict else 'names'}")
    return items


def number_field(message: Mapping[str, Any], name: str, most: float) -> float | None:
    value = message.get(name)
    if value is None:
        return None
    if type(value) not in (int, float) or not 0 <= value <= most or not math.isfinite(value):
        raise InputError(f"`{name}` must be a number from 0 to {most:g}")
    return float(value) + 0.0  # -0.0 and 0.0 are one request


def seen_version_field(message: Mapping[str, Any]) -> int:
    """0 if there is none. A device that was seen at version 0 was seen before every change."""
    version = number_field(message, "seen_version", LATEST_VERSION)
    return 0 if version is None else max(int(version), EARLIEST_VERSION)


def refuse_unknown_fields(message: Mapping[str, Any], known: set[str]) -> None:
    if unknown := sorted(message.keys() - known):
        raise InputError(f"there is no field {unknown[0][:40]!r}; the fields are {', '.join(sorted(known))}")


def parse_request(message: Mapping[str, Any], device: int) -> Request:
    refuse_unknown_fields(message, _FIELDS)
    kind, reseed = message.get("kind"), message.get("reseed", False)
    if kind not in get_args(Kind):
        raise InputError(f"`kind` must be one of {', '.join(get_args(Kind))}")
    scale, kva = number_field(message, "scale", SCALE_LIMIT), number_field(message, "kva", 1e9)
    if (scale is not None) + (kva is not None) != (kind == "capacity"):
        raise InputError("a capacity request needs either `scale` or `kva`, and the other kinds take neither")
    if not isinstance(reseed, bool):
        raise InputError("`reseed` must be true or false")
    seen_version = seen_version_field(message)
    return Request(text_field(message, "id", ID_LIMIT), device, message["kind"], scale, kva, reseed, seen_version)


def without_focus(message: dict[str, Any]) -> dict[str, Any]:
    if "zones" in message:
        return {"zones": [*map(without_focus, message["zones"])]}
    return {key: value for key, value in message.items() if key not in FOCUS_FIELDS}


def answer_message(answer: Answer) -> dict[str, Any]:
    if answer.record is None:
        return {"status": answer.status, "reason": answer.reason}
    return {
        "status": answer.status,
        "version": answer.record.version,
        "new_scale": answer.record.scale,
        "enrolled": answer.record.enrolled,
        "tick": answer.tick,
    }

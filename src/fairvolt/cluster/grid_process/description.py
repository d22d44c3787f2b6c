"""What an installer says of a new device."""

import math
from typing import NamedTuple

from fairvolt.errors import InputError
from fairvolt.host.api_messages import NAME_LIMIT, number_field, refuse_unknown_fields, text_field
from fairvolt.host.api_server import Json
from fairvolt.scenario.model import DEVICE_DEFAULTS, DEVICE_LIMITS
from fairvolt.scenario.tables import DEFAULT_EFFICIENCY, DEVICE_NUMBERS, OWNERS_WORDS, owners_choices
from fairvolt.units import BATTERY, KINDS, SENSOR

_SHARES = ("soc", "soc_min", "soc_max", "soc_target", "soc_reserve", "most_spill", "efficiency")
_NEEDED = {"solar": ("kva", "kw", "ramp_kw_s"), "battery": DEVICE_NUMBERS[:-1], "sensor": ()}


class Description(NamedTuple):
    name: str
    bus: str
    zone: str | None
    kind: int
    ratings: dict[str, float]


def read_description(message: Json) -> Description:
    name, bus = text_field(message, "device", NAME_LIMIT), text_field(message, "bus", NAME_LIMIT)
    if name != name.strip():  # the next edition's tables could not hold it
        raise InputError("`device` must not begin or end with a blank")
    return Description(name, bus, text_field(message, "zone") if "zone" in message else None, *read_ratings(message))


def read_ratings(message: Json) -> tuple[int, dict[str, float]]:
    """The kind and the numbers of a row of devices.csv."""
    refuse_unknown_fields(message, {"device", "bus", "kind", "zone", *DEVICE_NUMBERS, *DEVICE_LIMITS, *OWNERS_WORDS})
    if message.get("kind") not in KINDS:
        raise InputError(f"`kind` must be one of {', '.join(KINDS)}")
    kind = KINDS.index(message["kind"])
    given = {
        name: number_field(message, name, 1 if name in _SHARES else 1e6) for name in (*DEVICE_NUMBERS, *DEVICE_LIMITS)
    }
    if missing := [name for name in _NEEDED[message["kind"]] if given[name] is None]:
        raise InputError(f"a {message['kind']} device needs {', '.join(missing)}")
    ratings = {name: value or 0.0 for name, value in given.items() if value is not None or name not in DEVICE_LIMITS}
    if given["efficiency"] is None or kind != BATTERY:
        ratings["efficiency"] = DEFAULT_EFFICIENCY
    if kind == BATTERY and min(ratings["kwh"], ratings["efficiency"], ratings["ramp_kw_s"]) < 1e-3:
        raise InputError("a battery's kwh, efficiency and ramp_kw_s must be at least 0.001")
    if ratings["soc_min"] > ratings["soc_max"]:
        raise InputError("`soc_min` is above `soc_max`")
    if (
        kind == BATTERY
        and not ratings["soc_min"] <= ratings.get("soc_target", ratings["soc_min"]) <= ratings["soc_max"]
    ):
        raise InputError("`soc_target` is not between `soc_min` and `soc_max`")
    unused = () if kind == BATTERY else ("kva", "kw", "kwh") if kind == SENSOR else ("kwh",)
    return kind, ratings | dict.fromkeys(unused, 0.0) | owners_choices(message, kind)


def describes(described: Description, known: Description, in_table: bool) -> bool:
    """Whether both describe the same device. `known` has every number of that device, and its zone."""
    kind, ratings = described.kind, described.ratings
    numbers = DEVICE_NUMBERS if kind == BATTERY else _NEEDED[KINDS[kind]]
    stated = {key: ratings[key] for key in (*numbers, *DEVICE_LIMITS, *OWNERS_WORDS) if key in ratings}
    if not in_table:  # a row of the table may be described without its limits
        stated = {key: DEVICE_DEFAULTS[key] for key in (*DEVICE_LIMITS, *OWNERS_WORDS)} | stated
    pairs = ((known.ratings[key], value) for key, value in stated.items())
    return (
        (kind, described.bus) == (known.kind, known.bus)
        and described.zone in (None, known.zone)
        and all(math.isclose(a, b) or (math.isnan(a) and math.isnan(b)) for a, b in pairs)
    )

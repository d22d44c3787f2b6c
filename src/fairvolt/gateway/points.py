"""The DNP3 point list. Indices go by a zone's number, so new tables move none."""

import csv
import io
from collections.abc import Iterator, Mapping
from enum import IntEnum
from typing import NamedTuple

from fairvolt.errors import InputError
from fairvolt.gateway.readings import Quality, Reading
from fairvolt.operator.zones import DEAF, IN_ORDER, OUT_OF_BAND, OUTAGE, UNSEEN
from fairvolt.record.accounts import as_text

STATES = IN_ORDER, UNSEEN, DEAF, OUTAGE, OUT_OF_BAND

_INDICES = 2**16


class Group(IntEnum):
    BINARY_INPUT = 1
    BINARY_OUTPUT = 10
    ANALOG_INPUT = 30
    ANALOG_OUTPUT = 40


class Point(NamedTuple):
    name: str
    meaning: str
    unit: str = ""
    scale: float = 1.0  # what a count stands for
    deadband: float = 0.0  # in counts

    def counts_in(self, reading: Reading) -> float | None:
        if self.name == "state":
            return None if reading.quality == Quality.UNREAD else STATES.index(reading.state)
        figure = reading.figures[self.name]
        return None if figure is None else round(figure * (100 if self.unit == "%" else 1) / self.scale)


POINTS = {
    Group.BINARY_INPUT: (
        Point("out_of_band", "a device reads a voltage out of band"),
        Point("paused", "devices are paused, by anybody's order"),
    ),
    Group.BINARY_OUTPUT: (Point("paused", "latch on or close to pause; latch off or trip to end that pause"),),
    Group.ANALOG_INPUT: (
        Point("state", ", ".join(f"{code} {state.lower()}" for code, state in enumerate(STATES))),
        Point("v_min_pu", "the lowest voltage", "pu", 0.0001, 10),
        Point("v_max_pu", "the highest voltage", "pu", 0.0001, 10),
        Point("kw", "what the devices feed in", "kW", 0.1, 10),
        Point("kvar", "the vars that they inject", "kvar", 0.1, 10),
        Point("inject_headroom_kvar", "how many more they could inject", "kvar", 0.1, 10),
        Point("absorb_headroom_kvar", "how many more they could absorb", "kvar", 0.1, 10),
        Point("curtailed_kw", "PV that is curtailed for voltage", "kW", 0.1, 10),
        Point("limit", "the export limit that the PV systems keep to, on average", "%", 0.01),
        Point("soc", "the charge of the batteries", "%", 0.01, 100),
        Point("measured", "devices that were read"),
        Point("devices", "devices of the zone"),
    ),
    Group.ANALOG_OUTPUT: (Point("limit", "the export limit, from 0 to 100% of each PV system's rating", "%"),),
}
_STRIDES = {Group.BINARY_INPUT: 4, Group.BINARY_OUTPUT: 1, Group.ANALOG_INPUT: 16, Group.ANALOG_OUTPUT: 1}


def indexed(group: Group, numbers: Mapping[str, int]) -> Iterator[tuple[int, str, Point]]:
    """Each index of a group in rising order, with its zone and point. `numbers` has each zone's."""
    for zone in sorted(numbers, key=numbers.__getitem__):
        if (numbers[zone] + 1) * _STRIDES[group] > _INDICES:
            raise InputError(f"zone {zone!r} has the number {numbers[zone]}, for which DNP3 has no indices left")
        for place, point in enumerate(POINTS[group]):
            yield numbers[zone] * _STRIDES[group] + place, zone, point


def point_list(numbers: Mapping[str, int]) -> str:
    """As CSV."""
    writer = csv.writer(text := io.StringIO(), lineterminator="\n")
    writer.writerow(["type", "index", "zone", "name", "unit", "scale", "meaning"])
    for group in Group:
        for index, zone, point in indexed(group, numbers):
            kind = group.name.lower().replace("_", " ")
            writer.writerow([kind, index, as_text(zone), point.name, point.unit, f"{point.scale:g}", point.meaning])
    return text.getvalue()

"""fairvolt enroll"""

import argparse

from fairvolt.errors import InputError
from fairvolt.operator.commands import add_options, change, read_rows
from fairvolt.scenario.model import DEVICE_LIMITS

_TEXTS = ("bus", "kind", "zone", "program", "vars_only", "vars_first")
_NUMBERS = ("kva", "kw", "kwh", "soc", "soc_min", "soc_max", "ramp_kw_s", "efficiency")
_HARDWARE = ("lag_s", "poll_s", "dead_s", "kvar_gain", "takes_curve", "own_curve", "meter_error_pu", "recorded_bus")


def configure(parser: argparse.ArgumentParser) -> None:
    add_options(parser, ", and for new ones the other columns of devices.csv")
    new = parser.add_argument_group("a device that is in no table", "as in devices.csv; the zone is found from the bus")
    for name in (*_TEXTS, *_NUMBERS, "soc_reserve", "most_spill"):
        new.add_argument(f"--{name.replace('_', '-')}", type=str if name in _TEXTS else float)


def main(args: argparse.Namespace) -> int:
    rows = read_rows(args, (*_TEXTS, *_HARDWARE), (*_NUMBERS, *DEVICE_LIMITS))
    if odd := [(row["device"], name) for row in rows for name in _HARDWARE if name in row]:
        raise InputError(f"{odd[0][0]!r}: leave out `{odd[0][1]}`; a new device has the hardware of [inverters]")
    described = [row | {"kind": row.get("kind", "").lower()} for row in rows if len(row) > 1]
    if unplaced := [row["device"] for row in described if "bus" not in row]:
        raise InputError(f"{unplaced[0]!r}: a new device needs a bus; for one in the table, give only its name")
    return change(args, "enroll", [{"device": row["device"]} for row in rows], described)

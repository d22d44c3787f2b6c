"""fairvolt replay"""

import argparse
import json
from pathlib import Path
from typing import Any

from fairvolt import files
from fairvolt.errors import InputError


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("record", type=Path, metavar="DIR", help="the record of a run on an imported feeder")
    parser.add_argument("--master", type=Path, metavar="MASTER.dss", help="if the feeder has moved since its import")
    parser.add_argument("--every", type=float, default=1.0, metavar="S", help="seconds between instants (default: 1)")


def main(args: argparse.Namespace) -> int:
    from fairvolt.opendss.apart import apart
    from fairvolt.opendss.replay import replay
    from fairvolt.record.read import Record
    from fairvolt.units import TICK_S, TICKS_PER_S

    if not TICK_S <= args.every <= 86_400:
        raise InputError(f"--every must be from {TICK_S} to 86,400 seconds")
    record = Record(args.record)
    with record.lock(), record.progress("Replaying"):
        found = apart(lambda: replay(args.record, args.master, round(args.every * TICKS_PER_S)))
        record.require_in_place()
        _print(found)
        files.write_text(args.record / "replay.json", json.dumps(found, indent=2) + "\n", "replay", set_aside=True)
    return 0 if found["confirmed"] else 1


def _print(found: dict[str, Any]) -> None:
    from fairvolt.opendss.accuracy import TOLERANCE_PU

    print(f"Replayed {found['instants']:,} instants in OpenDSS")
    if found["unsolved_instants"]:
        print(f"  OpenDSS finds no solution at {found['unsolved_instants']:,} more, so those are unchecked")
    own, replaced = found["inverters"].values()
    if own or replaced:
        print(f"  OpenDSS drove {len(own):,} of the feeder's own inverters; {len(replaced):,} differ from its files")
    for key, label in (("device_error", "the recorded device voltages"), ("customer_error", "any customer")):
        error = found[key]
        print(f"  largest error of {label}: {error['pu']:.6f} pu ({error['at']} at {error['t_s']} s)")
    print(f"  customers in OpenDSS: {found['lowest_pu']:.4f} to {found['highest_pu']:.4f} pu")
    print(
        "  bus-seconds out of band: {opendss:,.0f} in OpenDSS, {fairvolt:,.0f} here".format(
            **found["out_of_band_bus_s"]
        )
    )
    for kinds, label in ((("transformer.", "autotrans."), "tap"), ("capacitor.", "capacitor")):
        counts = [count for name, count in found["switches"].items() if name.startswith(kinds)]
        steps, reversals = (sum(count[key] for count in counts) for key in ("steps", "reversals"))
        if counts:
            print(f"  {label} operations: {steps:,}, of which {reversals:,} reversed the one before")
    verdict, where = "confirms" if found["confirmed"] else "does NOT confirm", ", where it finds a solution"
    print(f"OpenDSS {verdict} the voltages within {TOLERANCE_PU} pu{where * bool(found['unsolved_instants'])}")

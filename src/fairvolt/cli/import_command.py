"""fairvolt import"""

import argparse
import math
import sys
import textwrap
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING

import numpy as np

from fairvolt.errors import InputError
from fairvolt.files import Claim
from fairvolt.progress import Progress
from fairvolt.scenario.model import REGULATOR_CONTROLS, RegulatorSettings, Scenario
from fairvolt.scenario.own_curves import BUILT_IN, curve_name
from fairvolt.units import BATTERY, SENSOR, SOLAR

if TYPE_CHECKING:
    from fairvolt.opendss.accuracy import Case
    from fairvolt.opendss.importer import Imported

_NOTE_WIDTH = 220


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("master", type=Path, metavar="MASTER.dss", help="the feeder's main OpenDSS file")
    parser.add_argument("--out", type=Path, required=True, metavar="DIR", help="the scenario folder to write")
    parser.add_argument(
        "--solar", type=int, default=0, metavar="N", help="place this many solar inverters at customers"
    )
    parser.add_argument("--batteries", type=int, default=0, metavar="N", help="place this many batteries")
    parser.add_argument(
        "--solar-kw",
        type=float,
        metavar="KW",
        help="mean size of the placed solar, which batteries scale with (default: 7, or less to stay within the load)",
    )
    parser.add_argument(
        "--boxes",
        type=int,
        metavar="N",
        help="only N inverters, chosen by the seed, get a box; each may be curtailed by at most 10%%",
    )
    parser.add_argument(
        "--own-curve",
        nargs="?",
        type=curve_name,
        const="ieee1547",
        default="none",
        choices=[curve.name for curve in BUILT_IN],
        help="what inverters follow by themselves, unless an InvControl of the feeder says (default: none)",
    )
    parser.add_argument(
        "--meters",
        nargs="+",
        action="extend",
        default=[],
        metavar="NAME",
        help="put a meter on these lines and transformers, if boxes lie behind them; * matches anything",
    )
    # `all` gives a larger fleet; no gain was measured. Off because it puts a roof on a lumped load or a plant, of which
    # J1 has four. Use it if those stand for homes. journal/bugs/misread-inputs.md
    parser.add_argument(
        "--place-at",
        choices=("homes", "all"),
        default="homes",
        help="the loads that get placed devices: not lumped loads and plants (default), or all",
    )
    # Lets such generation follow the weather and take part. Off because the files do not say which of it is solar: name
    # what you know to be. No gain was measured, and it has no journal entry.
    parser.add_argument(
        "--as-solar",
        nargs="+",
        default=(),
        metavar="NAME",
        help="treat these generators or negative loads as solar inverters; * matches anything",
    )
    # Lets events close such a tie. Off because only the user knows where it ends.
    # See journal/decisions/switching-feeders.md
    parser.add_argument(
        "--tie",
        nargs="+",
        action="extend",
        default=[],
        metavar="LINE=BUS",
        help="treat this line, which the files end on a dummy bus, as an open tie to this bus, as in Sw7=300",
    )
    parser.add_argument(
        "--day",
        type=int,
        metavar="N",
        help="day/ follows this day of yearly shapes (default: daily shapes, or else day 172 of yearly ones)",
    )
    parser.add_argument("--seed", type=int, default=1, help="for the placed fleet and the scenario (default: 1)")
    parser.add_argument(
        "--band", type=float, nargs=2, metavar=("LOW", "HIGH"), help="the voltage band in pu (default: 0.95 1.05)"
    )
    # `member` is explained at RegulatorSettings.control.
    parser.add_argument(
        "--regulators",
        choices=REGULATOR_CONTROLS,
        default="own",
        help="regulators and capacitors keep their own settings (default), or get a controller and a radio",
    )
    parser.add_argument("--coordinates", type=Path, metavar="FILE", help="a file for OpenDSS's BusCoords command")
    # In a cloud on the IEEE 8500, `section` was fair 95 to 98% of the time, against 30 to 51%. Off because over an hour
    # sections fought each other: a spell of 131 s, against 7. Use it only to study short runs. Measured under an
    # earlier rule. journal/decisions/opendss-zones.md
    parser.add_argument(
        "--zones",
        choices=("phase", "section"),
        default="phase",
        help="a zone for each phase (default), or for each phase of each section between regulators",
    )
    # `nearest` had no measured gain. Off because it took 23% of the naive messages in a cloud on the IEEE 8500, against
    # 12%, under an earlier rule. Use it if your radios do link across phases. journal/decisions/opendss-zones.md
    parser.add_argument(
        "--links",
        choices=("zone", "nearest"),
        default="zone",
        help="radios link to the nearest devices of their own zone (default), or of any zone, and then relay",
    )


def main(args: argparse.Namespace) -> int:
    from fairvolt.commissioning.preflight.checks import warn
    from fairvolt.opendss.apart import apart
    from fairvolt.opendss.folder import FILES

    _check(args)
    with Claim(args.out, FILES) as claim, Progress("Importing", 100), claim.replacing() as draft:
        imported, scenario, cases = apart(lambda: _import(args, draft))
    _print_contents(imported)
    _print_errors(cases)
    sys.stdout.flush()
    warn(scenario)
    print(f"\nWrote {args.out} (a cloud), {args.out / 'noon'} (a noon step) and {args.out / 'day'} (broken cloud)")
    return 0


def _import(args: argparse.Namespace, draft: Path) -> tuple["Imported", Scenario, list["Case"]]:
    """Also the scenario as it was written, and its errors against OpenDSS."""
    from fairvolt.opendss.accuracy import compare_with_opendss
    from fairvolt.opendss.folder import write_folder
    from fairvolt.opendss.importer import FleetOrder, import_feeder
    from fairvolt.opendss.zoning import with_links_across_zones, with_zones_split_at_regulators
    from fairvolt.scenario.elements import with_meters
    from fairvolt.scenario.links import installed_links
    from fairvolt.scenario.load import load_scenario

    order = FleetOrder(args.solar, args.batteries, args.solar_kw, args.seed, args.place_at == "all")
    try:
        imported = import_feeder(args.master, order, args.coordinates, args.as_solar, args.day, args.tie)
    except OSError as error:  # or it would pass for a failure to write
        raise InputError(str(error)) from None
    scenario = replace(imported.scenario, regulators=RegulatorSettings(args.regulators))
    if args.band:
        scenario = replace(scenario, band_pu=tuple(args.band))
    scenario = _as_built(scenario, args.own_curve, args.boxes)
    if args.zones == "section":
        scenario = with_zones_split_at_regulators(scenario)
    if args.meters:
        scenario = with_meters(scenario, args.meters)
        scenario = replace(scenario, links=installed_links(scenario.buses, scenario.devices, scenario.radio))
    if args.links == "nearest":
        scenario = with_links_across_zones(scenario)
    write_folder(scenario, imported, draft, keep_links=args.links == "nearest")
    written, scenario = scenario, load_scenario(draft)
    return replace(imported, opened=None, scenario=written), scenario, compare_with_opendss(scenario, imported.opened)


def _as_built(scenario: Scenario, own_curve: str, boxes: int | None) -> Scenario:
    """In devices.csv, which all of the folder's scenarios share."""
    from fairvolt.scenario.boxes import THIN_FLEETS_SPILL, with_boxes

    if boxes is not None:
        devices = (scenario := with_boxes(scenario, boxes)).devices
        most_spill = np.where(devices.kind == SOLAR, THIN_FLEETS_SPILL, np.nan)
        scenario = replace(scenario, devices=replace(devices, most_spill=most_spill))
    if number := [curve.name for curve in BUILT_IN].index(own_curve):
        numbers = np.where(scenario.devices.own_curve < 0, number, scenario.devices.own_curve)
        scenario = replace(scenario, devices=replace(scenario.devices, own_curve=numbers))
    return scenario


def _print_contents(imported: "Imported") -> None:
    from fairvolt.opendss.folder import NOTES_FILE

    scenario = imported.scenario
    buses, devices = scenario.buses, scenario.devices
    assert scenario.circuit is not None
    load = f"{imported.load_kw:,.0f} kW of load"
    if abs(imported.drawn_kw - imported.load_kw) > imported.load_kw / 4:
        load = f"{imported.drawn_kw:,.4f} kW of load (rated {imported.load_kw:,.0f})"
    if imported.generated_kw:
        load += f", {imported.generated_kw:,.0f} kW of fixed generation"
    print(
        f"{scenario.name}: {len(scenario.circuit['node_name']):,} nodes, {buses.watched.sum():,} of them at customers, "
        f"{load}, {len(scenario.circuit['regulators'])} regulators, "
        f"{len(scenario.circuit['capacitors'])} switched capacitors"
    )
    for kind, label in ((SOLAR, "solar inverters"), (BATTERY, "batteries")):
        print(f"{(devices.kind == kind).sum():,} {label}, {devices.kw[devices.kind == kind].sum():,.0f} kW")
    if meters := np.count_nonzero(devices.meters != ""):
        print(f"{meters:,} meters on lines and transformers")
    if not devices.takes_part.all() or scenario.own_curve.any():
        boxes = np.count_nonzero(devices.takes_part & (devices.kind < SENSOR))
        print(f"{boxes:,} have a box, and {(scenario.own_curve > 0).sum():,} curves of their own")
    for label, lines in (("note:", imported.notes), ("warning:", imported.warnings)):
        for line in lines:
            print(label, textwrap.shorten(line, _NOTE_WIDTH, placeholder=f" ... (all in {NOTES_FILE})"))
    if not len(devices):
        print("note: There are no devices to control; add some with --solar and --batteries, or in devices.csv")


def _print_errors(cases: list["Case"]) -> None:
    from fairvolt.opendss.accuracy import TOLERANCE_PU

    print("\n sun  vars   customers in OpenDSS   error")
    for case in cases:
        found = f"{case.lowest_pu:.3f} to {case.highest_pu:.3f} pu      {case.error_pu:.6f} pu"
        print(
            f"{case.sun:4.0%} {case.vars:+5.0f}   {'OpenDSS finds no solution' if math.isnan(case.error_pu) else found}"
        )
    solved = [case for case in cases if not math.isnan(case.error_pu)]
    worst = max(solved, key=lambda case: case.error_pu, default=None)
    if worst:
        print(f"Largest voltage error against OpenDSS: {worst.error_pu:.6f} pu, at {worst.bus}")
    if (second_pu := max(case.second_solution_pu for case in cases)) > TOLERANCE_PU / 5:
        print(
            f"note: OpenDSS has a second solution up to {second_pu:.4f} pu away, because loads of model 3, 4 or 6 "
            "jump at Vminpu and Vmaxpu. Widen those limits for a single one"
        )
    if not worst or worst.error_pu > TOLERANCE_PU:
        print(f"warning: this import is not shown to be within {TOLERANCE_PU} pu of OpenDSS; the notes may say why")


def _check(args: argparse.Namespace) -> None:
    from fairvolt.scenario import keys
    from fairvolt.scenario.limits import MAX_SEED

    counts = {name: getattr(args, name) or 0 for name in ("solar", "batteries", "boxes")}
    problems = [f"--{name} must not be negative" for name, count in counts.items() if count < 0]
    if args.day is not None and not 1 <= args.day <= 366:
        problems.append("--day must be from 1 to 366")
    if not 0 <= args.seed <= MAX_SEED:
        problems.append(f"--seed must be from 0 to {MAX_SEED}")
    if args.solar_kw is not None and not 0.01 <= args.solar_kw <= 100_000:
        problems.append("--solar-kw must be from 0.01 to 100,000")
    try:
        keys.band(args.band or (0.95, 1.05))
    except ValueError as error:
        problems.append(f"--band: {error}")
    if args.out.is_dir() and any(args.out.glob("[!.]*")) and not (args.out / "circuit.npz").exists():
        problems.append(f"{args.out}: this folder holds other files; give a new or empty one, or an earlier import")
    if problems:
        raise InputError(*problems)

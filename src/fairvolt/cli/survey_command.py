"""fairvolt survey"""

import argparse
import json
import secrets
import sys
from collections import Counter
from pathlib import Path

from fairvolt.cli.process_options import add_scenario_options
from fairvolt.control.survey.codes import LONGEST_S
from fairvolt.errors import InputError
from fairvolt.files import require_new_folder
from fairvolt.launch.survey import fleet
from fairvolt.launch.survey.codes import coded_zones, survey_orders
from fairvolt.launch.survey.findings import ELSEWHERE, NO_ANSWER, VERDICTS, Finding, findings_in, is_told
from fairvolt.launch.survey.rehearsal import rehearse, with_survey
from fairvolt.launch.survey.tables import LIST_NAME, write_corrected
from fairvolt.operator.commands import EXIT_CODES, add_common_options, cluster_folder, connect, harmless, sending
from fairvolt.operator.order_commands import answer_lines, seconds, zone_names
from fairvolt.operator.signing import byline_fields, require_scope, signer_for
from fairvolt.progress import Progress
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.model import Scenario
from fairvolt.scenario.regions import split
from fairvolt.simulation.options import varied
from fairvolt.workers import in_parallel

_FLEET_OPTIONS = "list", "id", "reason", "key", "token", "through"
_TOO_FAINT = "it cannot tell. The codes are too faint: the feeder is stiff, or a zone was paused or out of vars"
_UNHEARD = "it cannot tell. No controller that answers has heard enough of a survey in the last hour"


def configure(parser: argparse.ArgumentParser) -> None:
    add_scenario_options(parser)
    parser.add_argument("--out", type=Path, metavar="DIR", help="a new folder for the corrected tables")
    parser.add_argument("--for", dest="length", default="10m", metavar="TIME", help="up to 1h (default: 10m)")
    parser.add_argument("--zone", action="append", type=str.strip, metavar="NAME", help="only its substation")
    parser.add_argument("--list", action="store_true", help="give no order, and show what the last survey found")
    parser.add_argument("--id", type=str.strip, metavar="ID", help="the order's name, by which `resume` ends it")
    parser.add_argument("--reason", default="", metavar="TEXT", help="for whoever finds the order later")
    parser.add_argument("--key", type=Path, metavar="FILE", help="your personal key (default: operator-key)")
    add_common_options(parser, changes=False, needs_cluster=False)
    parser.set_defaults(scenario=None)
    parser.epilog = (
        "Without --cluster, it surveys the scenario in virtual time. "
        "Exit status: 0 done, 1 refused, 2 bad input, 3 it cannot tell in some substation."
    )


def main(args: argparse.Namespace) -> int:
    if (length_s := seconds(args.length)) > LONGEST_S:
        raise InputError(f"--for: must be at most 1h, not {args.length!r}")
    if not args.cluster and (option := next(filter(vars(args).get, _FLEET_OPTIONS), None)):
        raise InputError(f"--{option}: is for a running fleet, so give its --cluster")
    if args.out:
        require_new_folder(args.out)
    tables = load_scenario(args.scenario or _usual_tables(args))
    regions = _regions(varied(tables, args.seed, args.regulators, args.channel), args.zone)
    found = _on_fleet(args, regions, length_s) if args.cluster else _in_virtual_time(regions, length_s)
    if found is None:
        return EXIT_CODES["refused"]
    findings = [finding for own in found for finding in own]
    for line in (json.dumps(each._asdict()) for each in findings) if args.json else _lines(found):
        print(harmless(line))
    if args.out and is_told(findings):
        write_corrected(tables, findings, args.out)
        print(harmless(f"Wrote {args.out} for `fairvolt prepare`. {LIST_NAME} has each device."), file=sys.stderr)
    return 0 if all(map(is_told, found)) else EXIT_CODES["retry"]


def _usual_tables(args: argparse.Namespace) -> Path | str:
    if args.cluster and not (path := cluster_folder(args).scenario_path).is_dir():
        raise InputError(f"{args.cluster}: holds no tables, so name the scenario that it was prepared from")
    return path if args.cluster else "cloud"


def _regions(scenario: Scenario, asked: list[str] | None) -> list[Scenario]:
    """A device may be on any wires of its region, so all its zones take part."""
    named = {scenario.zones.index(name) for name in zone_names(asked, scenario.zones)} or range(len(scenario.zones))
    if not (regions := [region for region in split(scenario) if set(coded_zones(region)).intersection(named)]):
        raise InputError(f"{scenario.name}: no device takes part there, so there is nothing to survey")
    return regions


def _in_virtual_time(regions: list[Scenario], length_s: float) -> list[list[Finding]]:
    regions = [with_survey(region, length_s) for region in regions]
    with Progress("surveying", len(regions)):
        rehearsals = [*in_parallel(rehearse, regions, None)]
    broken = ", ".join(dict.fromkeys(name for each in rehearsals for name in each.broken))
    print(f"These promises were broken meanwhile: {broken}." if broken else "Every promise was kept.", file=sys.stderr)
    return [each.findings for each in rehearsals]


def _on_fleet(args: argparse.Namespace, regions: list[Scenario], length_s: float) -> list[list[Finding]] | None:
    """None if every zone refuses it."""
    zones, left_s = (folder := cluster_folder(args)).zones(), 0.0
    for region in regions:
        fleet.require_same_zones(region, zones)
    if args.list:
        client = connect(args)
    else:
        name = args.id or secrets.token_hex(4)
        own = {"id": name} | byline_fields(name, args.reason)
        orders = [order | own for region in regions for order in survey_orders(region, length_s)]
        signer, args.token = signer_for(folder, args.key, args.token)
        require_scope(signer, "survey", {order["zone"]: zones[order["zone"]] for order in orders})
        client, again = connect(args), f"Repeat it with --id {name}"
        with sending(again):
            answers = [*fleet.give(client, orders, zones, signer, args.timeout)]
        for order, (answer, _) in zip(orders, answers, strict=True):
            print("\n  ".join(map(harmless, answer_lines(order["zone"], order, answer, again))), file=sys.stderr)
        if not (taken_s := [own_s for answer, own_s in answers if answer["status"] != "refused"]):
            return None
        left_s = max(*taken_s, 0.0)
        print(f"It ends by itself in {left_s:,.0f} s. If this is cut short, repeat it with --list.", file=sys.stderr)
    devices = {device for region in regions for device in region.devices.name}
    states = fleet.statuses_at_its_end(client, devices, left_s, args.timeout)
    return [findings_in(region, states, {name: zone.number for name, zone in zones.items()}) for region in regions]


def _lines(found: list[list[Finding]]) -> list[str]:
    findings, moved = [each for own in found for each in own], "{device}: on record in {recorded_zone}, follows {zone}"
    lines = [moved.format(**each._asdict()) for each in findings if each.verdict == ELSEWHERE]
    for own in (own for own in found if not is_told(own)):
        why = _UNHEARD if all(each.verdict == NO_ANSWER for each in own) else _TOO_FAINT
        lines.append(f"{', '.join(dict.fromkeys(each.recorded_zone for each in own))}: {why}.")
    counts = Counter(each.verdict for each in findings)
    return [*lines, f"{len(findings):,} devices; " + "; ".join(f"{each}: {counts[each]:,}" for each in VERDICTS)]

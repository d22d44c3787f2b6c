"""fairvolt validate"""

import argparse

_SHOWN_OF_A_TOPIC = 5


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("scenario", nargs="?", default=".", help="a folder or an embedded name (default: this folder)")
    parser.add_argument(
        "--all", action="store_true", help=f"every warning, not the worst {_SHOWN_OF_A_TOPIC} of a kind"
    )
    parser.add_argument("--strict", action="store_true", help="exit with 1 if there is a warning")


def main(args: argparse.Namespace) -> int:
    from fairvolt.commissioning.preflight.checks import describe, preflight
    from fairvolt.scenario.load import load_scenario
    from fairvolt.units import KINDS

    scenario = load_scenario(args.scenario)
    concerns = preflight(scenario)
    kinds = ", ".join(f"{(scenario.devices.kind == kind).sum():,} {name}" for kind, name in enumerate(KINDS))
    print(f"{scenario.name}: valid, {scenario.duration_s:g} s long")
    print(f"  devices {len(scenario.devices):,} ({kinds}), zones {len(scenario.zones):,}")
    print(f"  buses {len(scenario.buses):,}, radio links {len(scenario.links):,}, events {len(scenario.events):,}")
    for line in describe(concerns, len(concerns) if args.all else _SHOWN_OF_A_TOPIC):
        print(f"warning: {line}")
    if not concerns:
        print("no warnings")
    return int(args.strict and bool(concerns))

"""fairvolt validate"""

import argparse
from dataclasses import replace
from typing import TYPE_CHECKING

from fairvolt.cli.channel_option import add_channel_option

if TYPE_CHECKING:
    from fairvolt.scenario.model import Scenario

_SHOWN_OF_A_TOPIC = 5
_ALL_DAY = "from light load in full sun to the evening peak"


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("scenario", nargs="?", default=".", help="a folder or an embedded name (default: this folder)")
    # For working through every warning; off because they can run to pages. It only changes what is printed, so no gain
    # was measured and it has no journal entry.
    parser.add_argument(
        "--all", action="store_true", help=f"every warning, not the worst {_SHOWN_OF_A_TOPIC} of a kind"
    )
    # Lets a script stop at a warning: use it there. Off because a warning can be wrong: 5 of 17 runs that were warned
    # of a conflict had none. No gain was measured. journal/decisions/preflight.md
    parser.add_argument("--strict", action="store_true", help="exit with 1 if there is a warning")
    add_channel_option(parser)
    # Checks the airtime at a rate that no channel has. Off because a channel states its own. No gain was measured, and
    # it has no journal entry.
    parser.add_argument("--kbit-s", type=float, metavar="RATE", help="the radios' bit rate, to work out their airtime")


def main(args: argparse.Namespace) -> int:
    from fairvolt.commissioning.preflight.airtime import airtime
    from fairvolt.commissioning.preflight.checks import describe, preflight
    from fairvolt.commissioning.preflight.concern import SETTING
    from fairvolt.commissioning.preflight.crossing import crossing_lines
    from fairvolt.commissioning.preflight.transfers import Transfers
    from fairvolt.scenario.earshot import with_channel
    from fairvolt.scenario.feeder_switches import with_feeder_switches
    from fairvolt.scenario.load import as_if_loaded, load_scenario
    from fairvolt.units import KINDS, STEPPER

    scenario = with_channel(load_scenario(args.scenario), args.channel)
    air = airtime(scenario, args.kbit_s)
    concerns = preflight(scenario)
    kinds = ", ".join(f"{(scenario.devices.kind == kind).sum():,} {name}" for kind, name in enumerate(KINDS))
    print(f"{scenario.name}: valid,", "with no end" if scenario.is_endless else f"{scenario.duration_s:g} s long")
    members = int((scenario.devices.kind == STEPPER).sum())
    print(f"  devices {len(scenario.devices) - members:,} ({kinds}), zones {len(scenario.zones) - bool(members):,}")
    if members:
        print(f"  member regulators and capacitors {members:,}")
    print(f"  buses {len(scenario.buses):,}, radio links {len(scenario.links):,}, events {len(scenario.events):,}")
    for line in crossing_lines(scenario, None if args.all else _SHOWN_OF_A_TOPIC):
        print(f"  {line}")
    if len((switched := with_feeder_switches(scenario)).line_switches):
        transfers = Transfers(scenario if switched is scenario else as_if_loaded(replace(switched, as_loaded=scenario)))
        print(f"  {transfers}")
        concerns += transfers.concerns()
    if air:
        print(f"  {air}")
        concerns += air.concerns()
    for line in describe(concerns, len(concerns) if args.all else _SHOWN_OF_A_TOPIC):
        print(f"warning: {line}")
    if not concerns:
        print("no warnings")
    _print_advice(scenario, is_needed=any(concern.topic == SETTING for concern in concerns))
    return int(args.strict and bool(concerns))


def _print_advice(scenario: "Scenario", is_needed: bool) -> None:
    from fairvolt.commissioning.advice import sheet
    from fairvolt.commissioning.advice.search import advice_for

    advice = advice_for(scenario) if is_needed or scenario.regulators.control == "own" else None
    if advice is None:
        if is_needed:
            print(f"\nNo change of the source, the regulators or the capacitors was found to do better {_ALL_DAY}.")
        return
    after = advice.after
    print("\nAdvised settings, which --regulators advised tries:", "", *sheet.crew_lines(advice), sep="\n")
    print("", *sheet.cost_lines(advice), sep="\n")
    if advice.holds:
        print(f"\nWith these lines in scenario.toml the fleet can hold every customer {_ALL_DAY},")
        print(f"with {after.spare_pu:.3f} pu to spare:")
    else:
        left = f"a customer {-after.spare_pu:.3f} pu out of band {after.moments[after.spares_pu.argmin()].when}"
        print(f"\nNo settings were found that hold every customer {_ALL_DAY}.")
        if scenario.regulators.control == "own" and len(after.network.circuit.regulators):
            print("Member regulators need no set-point that suits the whole day: try --regulators member.")
        print(
            f"These do best, and spoil no weather, but can leave {'controls that never rest' if after.hunts else left}:"
        )
    print("", *sheet.toml_lines(advice), sep="\n")

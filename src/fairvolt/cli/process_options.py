"""Options that several commands share."""

import argparse
import re
from pathlib import Path
from typing import TYPE_CHECKING

from fairvolt.control.rules import DEFAULT_RULE, control_help

if TYPE_CHECKING:
    from fairvolt.scenario.model import Scenario

_MOST_GENERATION = 2**32 - 1

_SETUPS_HELP = (
    "regulators and capacitors keep their own settings, take those that `validate` advises, or get a controller"
)


def add_process_options(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("cluster", type=Path, metavar="CLUSTER", help="the folder that `fairvolt prepare` wrote")
    parser.add_argument(
        "--data", type=Path, metavar="DIR", help="the folder for its saved state (default: in CLUSTER/data)"
    )
    parser.add_argument("--addresses", type=Path, metavar="FILE", help="in place of CLUSTER/addresses.txt")
    # Lets a process be reached where its own name resolves to loopback: use it there. Off so that no more is exposed
    # than the listed address. No gain was measured, and it has no journal entry.
    parser.add_argument("--listen", metavar="IP", help="listen here, such as 0.0.0.0, and not on its own listed name")
    # Leaves no orphan when a launcher dies, so launchers set it. Off because a process that was started by hand must
    # outlive its shell. No gain was measured, and it has no journal entry.
    parser.add_argument("--die-with-parent", action="store_true", help=argparse.SUPPRESS)
    add_generation_option(parser)


def add_record_options(parser: argparse.ArgumentParser) -> None:
    # A light record takes a fixed amount of disk. It is not the default of a run with an end, since only a full one
    # can be audited afresh. journal/decisions/a-record-that-rolls.md
    parser.add_argument(
        "--record",
        choices=("full", "light"),
        help="a light record drops old ticks once they are audited (default: full, or light for a run with no end)",
    )
    parser.add_argument(
        "--record-gb", type=float, metavar="GB", help="the disk for a light record (default: about 1 for 1,000 devices)"
    )


def add_generation_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument(
        "--generation",
        type=_generation,
        default=0,
        metavar="N",
        help="on a replacement: a higher number than the replaced machine had (default: the one in its data, or 0)",
    )


def _generation(text: str) -> int:
    if not re.fullmatch(r"[0-9]{1,10}", text) or int(text) > _MOST_GENERATION:
        raise argparse.ArgumentTypeError(f"must be a whole number from 0 to {_MOST_GENERATION}, not {text!r}")
    return int(text)


def add_cluster_options(parser: argparse.ArgumentParser) -> None:
    add_scenario_options(parser)
    add_control_option(parser)
    parser.add_argument("--hosts", type=int, metavar="N", help="host processes (default: 3, more for a large fleet)")
    parser.add_argument("--grids", type=int, metavar="N", help="grid processes (default: 1, more for a large fleet)")


def add_scenario_options(parser: argparse.ArgumentParser) -> None:
    from fairvolt.simulation.options import SETUPS

    _add_scenario(parser)
    # `member` is explained at RegulatorSettings.control.
    parser.add_argument(
        "--regulators",
        choices=SETUPS,
        help=f"{_SETUPS_HELP} (default: the scenario's)",
    )


def add_study_options(parser: argparse.ArgumentParser, usual_rules: str) -> None:
    """For commands that give each rule a row."""
    from fairvolt.simulation.options import SETUPS

    _add_scenario(parser)
    parser.add_argument(
        "--regulators",
        dest="setup",
        choices=SETUPS,
        help=f"{_SETUPS_HELP} (default: each rule with all three)",
    )
    parser.add_argument(
        "--rules",
        type=lambda text: [name.strip() for name in text.split(",")],
        metavar="A,B",
        help=f"any that --control takes (default: {usual_rules})",
    )
    parser.add_argument("--jobs", type=int, metavar="N", help="cores to use (default: all)")
    parser.set_defaults(regulators=None)


def _add_scenario(parser: argparse.ArgumentParser) -> None:
    from fairvolt.cli.channel_option import add_channel_option  # hosts and agents load nothing of scenarios

    parser.add_argument("scenario", nargs="?", default="cloud", help="a folder or an embedded name (default: cloud)")
    parser.add_argument("--seed", type=int, metavar="N", help="for the radio and the noise (default: the scenario's)")
    add_channel_option(parser)


def add_parts_option(parser: argparse.ArgumentParser) -> None:
    # Gains time: `day:small` in 28 parts on 16 cores took about 170 s, against about 18.5 min serially at b27fd7b.
    # Off because a seam can change a verdict: 0.9 s out of band where the truth was 159 s. Use it for a
    # rough first look at a day. journal/decisions/day-in-parts-default.md
    parser.add_argument(
        "--parts",
        type=int,
        metavar="N",
        help="split the time into N parts that run side by side; this proves no promise (default: 1)",
    )


def add_control_option(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--control", default=DEFAULT_RULE, metavar="NAME", help=control_help())


def chosen_scenario(args: argparse.Namespace) -> "Scenario":
    from fairvolt.commissioning.preflight.checks import warn
    from fairvolt.scenario.load import load_scenario
    from fairvolt.simulation.options import varied

    scenario = varied(load_scenario(args.scenario), args.seed, args.regulators, args.channel)
    warn(scenario, getattr(args, "jobs", None))
    return scenario

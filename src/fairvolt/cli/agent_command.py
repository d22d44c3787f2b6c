"""fairvolt agent"""

import argparse
import logging
from importlib.util import find_spec
from pathlib import Path

from fairvolt.cli.process_options import add_generation_option
from fairvolt.errors import InputError


def configure(parser: argparse.ArgumentParser) -> None:
    what = parser.add_mutually_exclusive_group(required=True)
    what.add_argument("file", nargs="?", type=Path, metavar="FILE", help="its settings, from `prepare --agents`")
    what.add_argument("--check", metavar="ADDRESS", help="only read this inverter, and say whether it could be engaged")
    parser.add_argument(
        "--data", type=Path, metavar="DIR", help="the folder for its saved state (default: beside FILE)"
    )
    parser.add_argument("--unit", type=int, metavar="N", help="with --check: its Modbus unit (default: 1)")
    parser.add_argument(
        "--nominal-v", type=float, metavar="V", help="with --check: the volts of 1.0 pu (default: a guess)"
    )
    add_generation_option(parser)
    # For the pilot's rig alone, which audits what it is sent. Off because a real box has nobody to tell. No gain was
    # measured. journal/decisions/pilot-rig.md
    parser.add_argument("--trace-port", type=int, help=argparse.SUPPRESS)
    # As in process_options.py: only for an agent that a launcher starts.
    parser.add_argument("--die-with-parent", action="store_true", help=argparse.SUPPRESS)


def main(args: argparse.Namespace) -> int:
    from fairvolt.agent.settings import read_settings
    from fairvolt.control.registry.recovery import MOST_GENERATION
    from fairvolt.wire.service import service

    if not (find_spec("pymodbus") and find_spec("sunspec2")):
        raise InputError('an agent needs more packages: in the checkout, run pip install ".[sunspec]"')
    if args.check is not None:
        return _check(args)
    if args.unit is not None or args.nominal_v is not None:
        raise InputError("--unit and --nominal-v go with --check; an agent has them in its FILE")
    if args.generation > MOST_GENERATION:
        raise InputError(f"a box's --generation is at most {MOST_GENERATION}: count its replacements from 1")
    settings = read_settings(args.file)
    data = args.data or args.file.with_name(f"{args.file.stem}-data")
    with service(args.die_with_parent, agent=settings.id) as stop:
        from fairvolt.agent.process import AgentProcess

        process = AgentProcess(settings, data, args.trace_port, args.generation, args.file)
        while not (code := process.serve(stop)) and process.must_start_again and not stop.asked:
            settings = read_settings(args.file)
            process = AgentProcess(
                settings, data, args.trace_port, args.generation, args.file, process.is_sure_of_witnesses
            )
        return code


def _check(args: argparse.Namespace) -> int:
    from fairvolt.agent.check import check
    from fairvolt.agent.settings import MODBUS_PORT
    from fairvolt.wire.addresses import parse_address

    unit = 1 if args.unit is None else args.unit
    if not 0 <= unit <= 255:
        raise InputError("--unit must be from 0 to 255")
    if args.nominal_v is not None and not 50 <= args.nominal_v <= 50_000:
        raise InputError("--nominal-v must be in volts, from 50 to 50000")
    logging.getLogger("pymodbus").setLevel(logging.CRITICAL)
    lines, could_be_engaged = check(parse_address(args.check, MODBUS_PORT, "--check"), unit, args.nominal_v)
    print("\n".join(lines))
    return 0 if could_be_engaged else 1

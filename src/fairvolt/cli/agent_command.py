"""fairvolt agent"""

import argparse
from importlib.util import find_spec
from pathlib import Path

from fairvolt.errors import InputError


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("file", type=Path, metavar="FILE", help="its settings, from `fairvolt prepare --agents`")
    parser.add_argument("--data", type=Path, metavar="DIR", help="for what outlives a restart (default: beside FILE)")
    parser.add_argument("--trace-port", type=int, help=argparse.SUPPRESS)
    parser.add_argument("--die-with-parent", action="store_true", help=argparse.SUPPRESS)


def main(args: argparse.Namespace) -> int:
    from fairvolt.agent.settings import read_settings
    from fairvolt.wire.service import service

    if not (find_spec("pymodbus") and find_spec("sunspec2")):
        raise InputError("an agent needs more packages: pip install 'fairvolt[sunspec]'")
    settings = read_settings(args.file)
    with service(args.die_with_parent, agent=settings.id) as stop:
        from fairvolt.agent.process import AgentProcess

        data = args.data or args.file.with_name(f"{args.file.stem}-data")
        return AgentProcess(settings, data, args.trace_port).serve(stop)

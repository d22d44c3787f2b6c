"""fairvolt gateway"""

import argparse
from pathlib import Path


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("file", type=Path, metavar="FILE", help="its settings, as in docs/gateway.md")
    parser.add_argument("--points", action="store_true", help="only print the DNP3 point list, as CSV")


def main(args: argparse.Namespace) -> int:
    from fairvolt.gateway.points import point_list
    from fairvolt.gateway.process import serve, served_zones
    from fairvolt.gateway.settings import read_settings
    from fairvolt.wire.service import service

    settings = read_settings(args.file)
    if args.points:
        print(point_list({name: zone.number for name, zone in served_zones(settings).items()}), end="")
        return 0
    with service(leashed=False) as stop:
        serve(settings, lambda: stop.asked)
    return 0

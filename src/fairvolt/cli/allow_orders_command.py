"""fairvolt allow-orders"""

import argparse
from pathlib import Path

from fairvolt.errors import InputError

_FOR_AGENTS = "For agents, repeat `fairvolt prepare --agents` with the same --out, and give each box its new file."


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("cluster", type=Path, metavar="CLUSTER", help="the whole folder that `fairvolt prepare` wrote")
    parser.epilog = f"It only adds files, and may be repeated. {_FOR_AGENTS}"


def main(args: argparse.Namespace) -> int:
    from fairvolt.scenario.load import load_scenario
    from fairvolt.wire.folder import PRIVATE_KEY, PUBLIC_KEY, ClusterFolder
    from fairvolt.wire.zones import write_zones, zones_of

    folder = ClusterFolder(args.cluster)
    if not folder.plan()["grids"]:
        raise InputError(f"{args.cluster}: has no hosts. {_FOR_AGENTS}")
    scenario, hosts = load_scenario(folder.scenario_path, any_units=True), folder.placement()
    write_zones(folder.path, zones_of(scenario, {row: hosts[name] for row, name in enumerate(scenario.devices.name)}))
    folder.make_operator_key()
    print(f"Copy {PUBLIC_KEY} to each host's folder, and restart the hosts in turn. Keep {PRIVATE_KEY} off them.")
    return 0

"""fairvolt home-token"""

import argparse
import csv
import sys
from pathlib import Path

from fairvolt.errors import InputError
from fairvolt.operator.commands import ROWS_LIMIT, add_cluster_option, cluster_folder

_MOST_DEVICES = 8  # each is asked while the page is open


def configure(parser: argparse.ArgumentParser) -> None:
    add = parser.add_argument
    add("home", nargs="?", type=str.strip, metavar="HOME", help="its name, which heads its page")
    add("devices", nargs="*", metavar="DEVICE", help="its PV systems and batteries")
    add(
        "--csv",
        type=Path,
        metavar="FILE",
        help="many homes: the columns `home` and `device`, and a row for each device",
    )
    add("--revoke", action="store_true", help="only make the token of HOME void")
    add("--url", default="http://127.0.0.1:8470/", help="where customers reach `home-page` (default: %(default)s)")
    add_cluster_option(parser)
    parser.epilog = "It prints each home's link as CSV, and only once. Earlier links to those homes or devices end."


def main(args: argparse.Namespace) -> int:
    from fairvolt.home_page.tokens import HomeTokens
    from fairvolt.operator.client import Client
    from fairvolt.record.accounts import as_text

    folder = cluster_folder(args)
    known, tokens = folder.placement(), HomeTokens(folder.path)
    if args.revoke:
        if not args.home or args.devices or args.csv:
            raise InputError("--revoke takes the name of one home, and nothing else")
        tokens.revoke([args.home])
        return 0
    homes = _homes(args)
    for home, devices in homes.items():
        for name in (name for name in devices if name not in known):  # it may have been installed since
            if "status" in (state := Client(folder).status(name)):
                raise InputError(f"{home!r}: {state['reason']}")
        if len(devices) > _MOST_DEVICES:
            raise InputError(f"{home!r}: a home has at most {_MOST_DEVICES} devices")
    base = args.url.partition("#")[0].removesuffix("/")
    links = ((as_text(home), f"{base}/#token={token}") for home, token in tokens.issue(homes).items())
    csv.writer(sys.stdout, lineterminator="\n").writerows([("home", "link"), *links])
    return 0


def _homes(args: argparse.Namespace) -> dict[str, list[str]]:
    from fairvolt.scenario.csv_table import read_table
    from fairvolt.scenario.problems import Problems

    if not args.csv and args.home and args.devices:
        return {args.home: [*dict.fromkeys(args.devices)]}
    if not args.csv or args.home:
        raise InputError("give either a home's name and its devices, or --csv FILE")
    problems, homes = Problems(), dict[str, list[str]]()
    table = read_table(args.csv, ["home", "device"], max_rows=ROWS_LIMIT, problems=problems)
    names, devices = table.text("home"), table.names("device")
    table.complain("home", names == "", "is empty")
    problems.raise_any()
    for home, device in zip(names.tolist(), devices.tolist(), strict=True):
        homes.setdefault(home, []).append(device)
    if not homes:
        raise InputError(f"{args.csv}: there are no homes")
    return homes

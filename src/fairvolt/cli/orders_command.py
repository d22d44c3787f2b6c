"""fairvolt orders"""

import argparse
import json
import sys
import time

from fairvolt.operator.commands import EXIT_CODES, add_common_options, cluster_folder, code_of_whole, connect, harmless
from fairvolt.operator.order_commands import describe_order, zone_names


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("--zone", action="append", type=str.strip, metavar="NAME", help="only these (default: all)")
    # Off because what binds now matters most. It only changes what is printed, so it has no journal entry.
    parser.add_argument("--history", action="store_true", help="also those that have ended, for at least a week")
    add_common_options(parser, changes=False, timeout_s=7)
    parser.epilog = "Exit status: 0 the list is whole, 2 bad input, 3 silent machines may have more."


def main(args: argparse.Namespace) -> int:
    from fairvolt.operator.order_list import IN_FORCE, list_orders

    client, zones = connect(args), cluster_folder(args).zones()
    asked = {name: zones[name] for name in zone_names(args.zone, zones) or zones}
    orders, unsure, *_ = list_orders(client, asked, time.monotonic() + args.timeout, with_history=args.history)
    # One that a controller still obeys has not ended for whoever works on its line.
    shown = [order for order in orders if args.history or order["state"] == IN_FORCE or order["obeyed_by"]]
    for order in shown:
        late = f"; {order['obeyed_by']:,} still obey it" * (order["state"] != IN_FORCE and order["obeyed_by"] > 0)
        print(json.dumps(order) if args.json else harmless(f"{order['zone']}: {describe_order(order)}{late}"))
    if not (shown or unsure or args.json):
        print("No orders." if args.history else "No order is in force.")
    if args.history and any(order["order"] == "limit" for order in shown):
        print("Export limits that a later one has replaced are only in the machines' logs.", file=sys.stderr)
    for zone, why in unsure.items():
        print(harmless(f"{zone}: may have more, since too few of its machines answer: {why}"), file=sys.stderr)
    return code_of_whole(client.why_outdated, EXIT_CODES["retry"] * bool(unsure))

"""fairvolt switch"""

import argparse
import time

from fairvolt.operator.commands import add_common_options, cluster_folder, code_of_whole, connect, sending, show
from fairvolt.units import TICKS_PER_S

_STATES = {"open": "open", "close": "closed", "closed": "closed"}
_UNREACHED = "{} is silent and no neighbor can tell it: repeat the command once it is back"
_LACKING = "{0} may lack the orders of the zone that now feeds it ({1}): run `fairvolt install {0}`"


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("switch", type=str.strip, metavar="NAME", help="as in switches.csv or import-notes.txt")
    parser.add_argument("state", type=str.lower, choices=_STATES, help="what it has done; this does not move it")
    parser.add_argument("--device", metavar="NAME", help="tell only this controller (default: all that it concerns)")
    add_common_options(parser, changes=False)


def main(args: argparse.Namespace) -> int:
    from fairvolt.operator.guest_orders import why_guests_lack_orders
    from fairvolt.operator.spreading import give
    from fairvolt.operator.switch_telling import SwitchTelling

    client, state, deadline_s = connect(args), _STATES[args.state], time.monotonic() + args.timeout
    is_plain = args.device in (None, *client.names()) and not client.is_contested(args.device)
    answer = {} if is_plain else client.status(args.device)
    via = answer.get("device", args.device)
    zones = {zone.number: zone for zone in cluster_folder(args).zones().values()}
    telling = SwitchTelling(args.switch, state, via, zones.values(), client.token())
    if answer.get("status") != "refused":
        with sending("Repeat the command"):
            answer = give(client, telling, lambda: time.monotonic() > deadline_s)
    if answer["status"] == "acknowledged" and "tick" in (witness := client.status(answer["witnesses"][0])):
        event = {"at_s": witness["tick"] / TICKS_PER_S, "kind": "told", "switch": args.switch, "state": state}
        client.record_order([event], telling.hosts)
    guests = {each["host"]: zones[each["guest_of"]] for each in telling.guests.values() if each["guest_of"] in zones}
    whys = why_guests_lack_orders(client, guests, time.monotonic() + args.timeout)
    lacking = {name: whys[each["host"]] for name, each in telling.guests.items() if each["host"] in whys}
    roster, concerned = client.roster, telling.hosts if client.has_agents and answer["status"] == "acknowledged" else ()
    silent = [name for name, box in roster.machine_of.items() if box in concerned and name not in telling.heard]
    unreached = roster.unreached(silent, telling.heard, refusing=())
    texts = {
        "acknowledged": f"acknowledged: controllers take {args.switch} to be {state}",
        "retry": f"not acknowledged: {answer.get('reason')}. Try again",
        "refused": f"refused: {answer.get('reason')}",
    }
    shown = {"switch": args.switch, "state": state, **answer}
    shown |= {key: boxes for key, boxes in {"may_lack_orders": lacking, "unreached": unreached}.items() if boxes}
    missed = [client.why_outdated, *map(_UNREACHED.format, unreached), *map(_LACKING.format, lacking, lacking.values())]
    code = show(args, [(args.device or args.switch, shown)], lambda answer: texts[answer["status"]])
    return code_of_whole("; ".join(filter(None, missed)), code)

"""fairvolt switch"""

import argparse
import time

from fairvolt.operator.commands import add_common_options, connect, sending, show

_STATES = {"open": "open", "close": "closed", "closed": "closed"}


def configure(parser: argparse.ArgumentParser) -> None:
    parser.add_argument("switch", type=str.strip, metavar="NAME", help="as in switches.csv")
    parser.add_argument("state", type=str.lower, choices=_STATES, help="what it has done; this does not move it")
    parser.add_argument("--device", metavar="NAME", help="the controller to tell (default: any that it concerns)")
    add_common_options(parser, changes=False)


def main(args: argparse.Namespace) -> int:
    from fairvolt.operator.client import insist

    message = {"switch": args.switch, "state": _STATES[args.state]}
    client, named = connect(args), {} if args.device is None else {"device": args.device}
    with sending("Repeat the command"):
        answer = insist(lambda: client.tell_switch(message | named), time.monotonic() + args.timeout)
    texts = {
        "acknowledged": f"acknowledged: it takes {args.switch} to be {message['state']}, and tells the others",
        "retry": f"not acknowledged: {answer.get('reason')}. Try again",
        "refused": f"refused: {answer.get('reason')}",
    }
    name = answer.pop("device", None) or args.device or args.switch
    return show(args, [(name, message | answer)], lambda answer: texts[answer["status"]])

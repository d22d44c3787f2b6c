"""fairvolt status"""

import argparse
import sys
import time

from fairvolt.operator.commands import add_options, connect, read_rows, report, show
from fairvolt.operator.log import Json
from fairvolt.operator.order_commands import describe_order

_TRY_AGAIN_EXIT = 3


def configure(parser: argparse.ArgumentParser) -> None:
    add_options(parser, "", changes=False, timeout_s=2)
    # For a whole fleet; off because that can be thousands of lines. It only changes what is printed, so no gain was
    # measured and it has no journal entry.
    parser.add_argument("--all", action="store_true", help="every device")


def main(args: argparse.Namespace) -> int:
    from fairvolt.operator.client import insist

    client = connect(args)
    if args.all:
        states = client.all_statuses(time.monotonic() + args.timeout)
        code = show(args, states.items(), _describe)
        if not client.listed_all:
            print("Installed devices may be missing: neither a host nor its grid process lists them.", file=sys.stderr)
            return code or _TRY_AGAIN_EXIT
        # A host learns of its installed devices from its grid process.
        if client.has_agents or not any(state.get("state") in ("starting", "unmeasured") for state in states.values()):
            return code
        print("Installed devices may be missing: a host has no current word from its grid process.", file=sys.stderr)
        return _TRY_AGAIN_EXIT

    def ask(row: Json) -> Json:
        return insist(lambda: client.status(row["device"]), time.monotonic() + args.timeout)

    return report(args, read_rows(args), ask, _describe)


def _describe(state: Json) -> str:
    of_agent = [state[name] for name in ("mode", "problem") if state.get(name)]
    return "; ".join([_describe_controller(state), *of_agent, *map(describe_order, state.get("orders", ()))])


def _describe_controller(state: Json) -> str:
    if "status" in state:
        return state["reason"]
    if "version" not in state:
        return f"{state['state']}, on host {state['host']}"
    if "position" in state:
        control = "under its own control" if state["why"] in ("fallback", "retired", "waiting") else "a member"
        return "{state}; position {position}, {v_pu:.4f} pu; {0}; host {host}, epoch {epoch}".format(control, **state)
    charge = "" if state["soc"] is None else f", charge {state['soc']:.1%}"
    readings = "{v_pu:.4f} pu, {p_kw:.2f} kW, {q_kvar:.2f} kvar".format(**state) + charge
    return "{state}, {kva:g} kVA, {kw:g} kW; {0}; ratio {ratio:+.2f} ({why}); host {host}, epoch {epoch}".format(
        readings, **state
    )

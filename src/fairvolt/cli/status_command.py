"""fairvolt status"""

import argparse
import json
import sys
import time
from functools import partial

from fairvolt.errors import InputError
from fairvolt.memory import rare_collections
from fairvolt.operator.commands import (
    add_options,
    check_timeout,
    cluster_folder,
    code_of_whole,
    connect,
    harmless,
    read_rows,
    report,
    require_all_alone,
    show,
)
from fairvolt.operator.log import Json
from fairvolt.operator.order_commands import describe_order
from fairvolt.operator.patience import Patience

_TRY_AGAIN_EXIT = 3
_LEAST_TIMEOUT_S, _NOTABLE_AGE_S = 0.5, 10.0
_TROUBLES = {
    "out_of_band": "{out_of_band:,} out of band for up to {spell_s:,} s",
    "dark": "{dark:,} without power",
    "deaf": "{deaf:,} hearing no neighbor",
    "paused": "{paused:,} paused or opted out",
    "alone": "{alone:,} acting alone",
}
_FIGURES = {
    "v_min_pu": "{v_min_pu:.4f} to {v_max_pu:.4f} pu",
    "ratio": "ratio {ratio:+.2f}",
    "soc": "charge {soc:.0%}",
    "curtailed_kw": "curtailed {curtailed_kw:,.1f} kW",
    "withheld_kw": "limits and deratings withhold up to {withheld_kw:,.1f} kW",
    "kw": "delivering {kw:,.1f} kW and {kvar:,.1f} kvar",
    "absorb_headroom_kvar": "headroom {absorb_headroom_kvar:,.0f} kvar down and {inject_headroom_kvar:,.0f} up",
    "air_load": "airtime {air_load:.0%}",
}


def configure(parser: argparse.ArgumentParser) -> None:
    add_options(parser, "", changes=False, timeout_s=2)
    # For a whole fleet; off because that can be thousands of lines. It only changes what is printed, so no gain was
    # measured and it has no journal entry.
    parser.add_argument("--all", action="store_true", help="every device")
    parser.add_argument(
        "--summary",
        action="store_true",
        help="a line for each zone; exits with 1 if a device has been out of band for over 10 s, "
        "or with 3 if one is unseen, has no power or hears no neighbor",
    )


@rare_collections()  # a whole fleet's statuses are millions of objects
def main(args: argparse.Namespace) -> int:
    from fairvolt.operator.client import insist

    if args.summary:
        return _summarize(args)
    require_all_alone(args)
    client = connect(args)
    if args.all:
        states = client.all_statuses(time.monotonic() + args.timeout)
        code = code_of_whole(client.why_not_all(), show(args, states.items(), partial(_describe, texts={})))
        if not client.listed_all:
            print("Installed devices may be missing: a grid process cannot list them.", file=sys.stderr)
            return code or _TRY_AGAIN_EXIT
        # A host learns of its installed devices from its grid process.
        if client.has_agents or not any(state.get("state") in ("starting", "unmeasured") for state in states.values()):
            return code
        print("Installed devices may be missing: a host has no current word from its grid process.", file=sys.stderr)
        return _TRY_AGAIN_EXIT

    def ask(row: Json) -> Json:
        state = insist(lambda: client.status(row["device"]), client.patience.deadline_s)
        if state.get("status") != "retry":
            client.patience.renew()
        return state

    rows, client.patience = read_rows(args), Patience(args.timeout)
    return report(args, rows, ask, _describe)


def _summarize(args: argparse.Namespace) -> int:
    from fairvolt.operator.zones import IN_ORDER, OUT_OF_BAND, fleet_standing

    if args.devices or args.csv or args.all:
        raise InputError("--summary is of every zone, so it takes no devices, --csv or --all")
    check_timeout(args)
    timeout_s = max(args.timeout, _LEAST_TIMEOUT_S)
    zones, fleet, silent, age_s, _ = fleet_standing(cluster_folder(args), timeout_s, args.token)
    for zone in zones:
        print(json.dumps(zone) if args.json else harmless(_describe_zone(zone)))
    if age_s > _NOTABLE_AGE_S:
        print(
            f"These figures are {age_s:.0f} s old: an entry box asks only as often as the air allows.", file=sys.stderr
        )
    for line in silent:
        print(harmless(line), file=sys.stderr)
    if fleet["state"] == OUT_OF_BAND:
        return 1
    return 0 if fleet["state"] == IN_ORDER and not silent else _TRY_AGAIN_EXIT


def _describe_zone(zone: Json) -> str:
    parts = [text for name, text in _TROUBLES.items() if zone[name]]
    parts += [text for name, text in _FIGURES.items() if zone[name] is not None]
    parts += ["limited to {limit:.0%}"] * (zone["limit"] not in (None, 1))
    return "; ".join(["{zone}: {state}", "{measured:,} of {devices:,} measured", *parts]).format(**zone)


def _describe(state: Json, texts: dict[int, list[str]] | None = None) -> str:
    """`texts` are those of lists of orders that many states share."""
    texts, orders = {} if texts is None else texts, state.get("orders", ())
    if id(orders) not in texts:
        texts[id(orders)] = [*map(describe_order, orders)]
    of_agent = [state[name] for name in ("mode", "problem") if state.get(name)]
    of_agent += [f"a limit or derating withholds up to {state['withheld_kw']:.2f} kW"] if "withheld_kw" in state else []
    return "; ".join([_describe_controller(state), *of_agent, *texts[id(orders)]])


def _describe_controller(state: Json) -> str:
    if "status" in state:
        return state["reason"]
    if "version" not in state:
        return f"{state['state']}, on host {state['host']}"
    if "position" in state:
        is_alone = state["why"] in ("fallback", "retired", "waiting", "paused", "opted_out")
        control = "under its own control" if is_alone else "a member"
        return "{state}; position {position}, {v_pu:.4f} pu; {0}; host {host}, epoch {epoch}".format(control, **state)
    charge = "" if state["soc"] is None else f", charge {state['soc']:.1%}"
    readings = "{v_pu:.4f} pu, {p_kw:.2f} kW, {q_kvar:.2f} kvar".format(**state)
    readings += " and still winding down" * state.get("winding_down", False) + charge
    return "{state}, {kva:g} kVA, {kw:g} kW; {0}; ratio {ratio:+.2f} ({why}); host {host}, epoch {epoch}".format(
        readings, **state
    )

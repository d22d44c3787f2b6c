"""The promises about personal keys and gateways, held against what one drill saw."""

from math import inf

from ..season.rules import title
from ..season.seen import acknowledged
from .limits import judge_shown_limits, must_have

POLLED_S = 8  # a gateway's poll, and its wait for a host that hangs


def judge_territory(seen, verdicts):
    for rule in judge_shown_limits, judge_keys, judge_authors, judge_latches, judge_readings:
        rule(seen, verdicts)


def judge_keys(seen, verdicts):
    shown = {each for looks in seen.looks.values() for _, look in looks for each in look["orders"]}
    for command in (each for each in seen.commands if "key" in each and "order" in each):
        had_effect = acknowledged(command) or command["order"]["id"] in shown
        if command.get("is_barred"):
            verdicts.expect("keys", "a key allows only its verbs and zones", not had_effect, title(seen, command))
        for void in (each for each in seen.commands if each.get("voids") == command["key"] and acknowledged(each)):
            if void["ended_s"] < command["sent_s"]:
                verdicts.expect("keys", "a void key is never acknowledged", command["exit"], title(seen, command))
            if all(must_have(seen, host, (void["sent_s"], void["ended_s"]), command["sent_s"]) for host in seen.hosts):
                verdicts.expect("keys", "a void key gives no order", not had_effect, title(seen, command))


def judge_authors(seen, verdicts):
    for command in (each for each in seen.commands if "authored" in each and acknowledged(each)):
        wanted = command["authored"] | {"state": "in force"}
        is_listed = any(wanted.items() <= order.items() for _, order in command["lines"])
        verdicts.expect("keys", "a void key's order stands, with its author", is_listed, title(seen, command))


def judge_latches(seen, verdicts):
    """A gateway's SUCCESS is an acknowledgment. That it ends no crew's pause is among the rules for orders."""
    latches = [each for each in seen.controls if each["point"] == "paused"]
    for listing in seen.listings:
        possible = {zone: possible_latches(seen, latches, zone, listing) for zone in seen.own_zones}
        for shown in (each for each in listing["devices"] if "why" in each):
            name, is_paused = shown["device"], shown["paused_by_gateway"]
            holds = any(is_paused in possible[zone] for zone in seen.zones(name, listing))
            words = holds or f"{name} on host {listing['host']} at {seen.at(listing['sent_s'])}: {is_paused}"
            verdicts.expect("gateways", "the last confirmed latch holds", holds, words)
    own = [each for each in seen.controls if each["zone"] in seen.own_zones]
    for control in own:
        verdicts.expect("gateways", "every control is confirmed in the end", control["ended_s"] < inf, f"{control}")
    verdicts.sums["gateway_controls"] += len(own)


def possible_latches(seen, latches, zone, listing):
    states = {False}
    for latch in (each for each in latches if each["zone"] == zone and each["sent_s"] < listing["answered_s"]):
        is_known = must_have(seen, listing["host"], (latch["sent_s"], latch["ended_s"]), listing["sent_s"])
        states = {latch["value"]} if is_known else states | {latch["value"]}
    return states


def judge_readings(seen, verdicts):
    outages = [each for each in seen.troubles if "restarts" in each and each["node"] not in seen.drained]
    for reading in (each for each in seen.readings if each["zone"] in seen.own_zones):
        runs_it = {"grid", *seen.hosts_of(reading["zone"], reading["sent_s"])}
        down = (each for each in outages if each["node"] in runs_it and not each.get("of_another_grid"))
        if any(each["down_s"] + POLLED_S < reading["sent_s"] and reading["answered_s"] < each["up_s"] for each in down):
            words = f"{reading['zone']} at {seen.at(reading['sent_s'])}"
            verdicts.expect("gateways", "a zone that was not read whole is flagged", not reading["is_good"], words)
        verdicts.sums["good_gateway_readings"] += reading["is_good"]

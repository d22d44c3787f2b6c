"""The promises about switches, keys, installations and the commands' answers, held against what one drill saw."""

from collections import Counter
from math import inf

from ..aimed.commands import EXITS
from .orders import judge_shown_orders
from .seen import AT_ONCE_S, acknowledged, answered_s
from .town import HOME, NEIGHBOR, SPURS, ZONES

DISKS = 3


def judge_season(seen, verdicts):
    for rule in judge_commands, judge_disks, judge_shown_orders, judge_switches, judge_tokens, judge_summaries:
        rule(seen, verdicts)
    if seen.at_the_end:
        judge_the_end(seen, verdicts)


def title(seen, command):
    return f"`{command['verb']} {' '.join(command['words'])}` at {seen.at(command['sent_s'])}"


def judge_commands(seen, verdicts):
    for command in (each for each in seen.commands if each["exit"] >= 0 and each["verb"] not in ("status", "orders")):
        answers = [answer for _, answer in command["lines"] if isinstance(answer, dict)]
        worst = max((EXITS[answer["status"]] for answer in answers), default=command["exit"])
        if "folder is outdated" in command["said"] and overlaps_a_handover(seen, command):
            worst = EXITS["retry"]
        is_whole = len(answers) == command.get("rows", len(answers)) and "Traceback" not in command["said"]
        words = f"{title(seen, command)} exited with {command['exit']}: {command['said'][-300:]}"
        right = is_whole and command["exit"] == worst and (worst in EXITS.values() or "is_barred" in command)
        verdicts.expect("operation", "a command exits as its worst answer", right, words)
        for reason in (answer["reason"] for answer in answers if answer["status"] == "refused"):
            words = f"{title(seen, command)}: {reason}"
            verdicts.expect("operation", "a fault is no reason to refuse", may_refuse(seen, command, reason), words)


def overlaps_a_handover(seen, command):
    handovers = (each for each in seen.commands if each["verb"] == "handover")
    return any(each["sent_s"] < command["ended_s"] and command["sent_s"] < each["ended_s"] for each in handovers)


def may_refuse(seen, command, reason):
    if "key" in command and "revoked or rotated out" in reason:
        voids = (each for each in seen.commands if each["verb"] == "rotate-keys" or each.get("voids") == command["key"])
        return any(each["sent_s"] < command["ended_s"] for each in voids)
    if command["verb"] == "switch":
        switch, state = command["words"][:2]
        rivals = (each for each in seen.commands if each["words"][:1] == [switch] and each["words"][1] != state)
        return "later news" in reason and any(may_have_won(each, command) for each in rivals)
    if "order" in command:
        return "has ended" in reason and command["order"]["for_s"] < inf
    return command["verb"] == "set-capacity" and "rating" in reason


def may_have_won(rival, command):
    """They ran at once. A rival that was refused too must have lost later, to a third."""
    since_s = command["ended_s" if rival["exit"] == EXITS["refused"] else "sent_s"]
    return rival["sent_s"] < command["ended_s"] and since_s < rival["ended_s"]


def judge_disks(seen, verdicts):
    """Of first tries, since a repeat may find what an earlier one had saved."""
    tried = set()
    for command in (each for each in seen.commands if each.keys() & {"order", "ends", "voids"}):
        is_first = (key := (command["verb"], *command["words"][:-2], command.get("voids"))) not in tried
        tried.add(key)
        unable = {
            each["node"]
            for each in seen.troubles
            if each["down_s"] < command["sent_s"] and command["ended_s"] < each["up_s"] and not each.get("cut")
        }
        keepers = {*seen.hosts, *["grid"] * ("voids" in command)}  # it keeps revocations, but no orders
        if is_first and len(keepers - unable) < DISKS:
            verdicts.expect("orders", "two disks acknowledge nothing", not acknowledged(command), title(seen, command))


def judge_switches(seen, verdicts):
    tellings = {spur: [each for each in seen.commands if each["words"][:1] == [spur]] for spur in SPURS}
    spur_of = dict(zip(ZONES, SPURS, strict=True))
    for listing in seen.listings:
        possible = {spur: possible_states(seen, own, listing) for spur, own in tellings.items()}
        where = f"on host {listing['host']} at {seen.at(listing['sent_s'])}"
        for shown in (each for each in listing["devices"] if "version" in each):
            name, moved = shown["device"], shown["moved_switches"]
            spur, zones, words = (
                spur_of[seen.devices[name]["zone"]],
                seen.zones(name, listing),
                f"{name} {where}: {moved}",
            )
            is_latest = ("open" if spur in moved else "closed") in possible[spur]
            verdicts.expect("switches", "the later news wins, and stays", is_latest, words)
            if seen.devices[name]["movable"] and len(zones) == 1:
                right = {"cut", "tie"} & {*moved} == {HOME: set(), NEIGHBOR: {"cut", "tie"}}[min(zones)]
                verdicts.expect("switches", "a section knows of its transfer", right, words)
    verdicts.sums["switch_states"] += sum(each["verb"] == "switch" and acknowledged(each) for each in seen.commands)


def possible_states(seen, tellings, listing):
    def is_known(telling):
        was_told = seen.was_well(listing["host"], telling)
        return seen.must_know(listing["host"], answered_s(telling) + AT_ONCE_S, listing["sent_s"], was_told)

    latest_s = max((each["sent_s"] for each in tellings if acknowledged(each) and is_known(each)), default=-inf)
    open_to_it = (each for each in tellings if each["sent_s"] < listing["answered_s"] and each["ended_s"] > latest_s)
    return {each["words"][1] for each in open_to_it} | ({"closed"} if latest_s == -inf else set())


def judge_tokens(seen, verdicts):
    for visit in seen.visits:
        tries = [each for each in seen.commands if each.get("voids") == visit["name"]]
        words = f"host {visit['host']} answered {visit['name']} with {visit['code']} at {seen.at(visit['sent_s'])}"
        verdicts.expect(
            "keys", "TLS checks out, and a read-only token changes nothing", visit["code"] in (401, 403), words
        )
        if not tries or visit["answered_s"] < tries[0]["sent_s"]:
            verdicts.expect("keys", "a token is known until it is voided", visit["code"] != 401, words)
        for done in filter(acknowledged, tries):
            if seen.must_know(visit["host"], done["ended_s"], visit["sent_s"], seen.was_well(visit["host"], done)):
                verdicts.expect("keys", "a voided token stays void", visit["code"] == 401, words)
    verdicts.sums["voided_tokens"] += sum("voids" in each and acknowledged(each) for each in seen.commands)


def judge_summaries(seen, verdicts):
    outages = [each for each in seen.troubles if "restarts" in each and each["node"] not in seen.drained]
    for command in (each for each in seen.commands if each["verb"] == "status"):
        if any(each["down_s"] + 3 < command["sent_s"] and command["ended_s"] < each["up_s"] for each in outages):
            verdicts.expect(
                "operation", "a summary hides no dead process", command["exit"] in (1, 3), title(seen, command)
            )


def judge_the_end(seen, verdicts):
    """Every order has been ended, and all machines are back."""
    devices, zones, keys_exit = (seen.at_the_end[key] for key in ("devices", "zones", "keys_exit"))
    counts = Counter(each["device"] for each in devices)
    for name in seen.devices:
        verdicts.expect("durability", "each device runs on one host", counts[name] == 1, f"{name} on {counts[name]}")
    for each in devices:
        is_free = each.get("why", "waiting") not in ("paused", "opted_out", "waiting")
        verdicts.expect("orders", "control returns once the orders have ended", is_free, f"{each}")
    enrolled = Counter(seen.devices[each["device"]]["zone"] for each in devices if each["state"] == "enrolled")
    shown = {zone["zone"]: zone["measured"] - zone["paused"] for zone in zones}
    verdicts.expect("operation", "a summary counts each zone's devices", shown == enrolled, f"{shown}, of {enrolled}")
    verdicts.expect("keys", "every machine ends with the latest revocations", keys_exit == 0, f"exit {keys_exit}")

"""What the manual promises of a running cluster: its hosts drive their devices, and answer soon and truly."""

from collections import defaultdict
from itertools import pairwise
from math import inf

import numpy as np

from .history import SETTLED, by_device, clock_of
from .recording import LIFE_TICKS
from .world import TICK_S, World, ticks

BACK_S = {"kept": 10, "other": 30}  # from a start until it drives its devices, by the state of its disk
SETTLE_S = 30  # what the operator's commands wait
RETRY_S = 5  # "within about 4 s"
CURRENT_S = 3
NAIVE_MESSAGES_PER_S = 80
STEADY_SHARE = 0.7
MOST_LATE_SHARE = 0.1
TIMED = ["voltage", "fairness", "fallback", "harm"]


def radio_cuts_s(world):
    """The spans, on the grid's clock, in which a scenario or a drill has cut the radio."""
    heals_s = [event["at_s"] for event in world.of_kind("heal")]
    starts_s = [event["at_s"] for event in world.of_kind("partition", "silence", "radio")]
    return [(start_s, min((s for s in heals_s if s > start_s), default=inf)) for start_s in starts_s]


def judge_driven(s, history, verdicts):
    earliest_s, latest_s = history.clock.earliest_s(s.tick), history.clock.latest_s(s.tick)
    due = s.enrolled & (s.tick > s.tick[0] + ticks(BACK_S["kept"]))[:, None] & np.isfinite(latest_s)[:, None]
    due[1:] &= s.enrolled[:-1]
    if s.world.is_pilot:  # which ends by releasing the inverters
        due[-ticks(5) :] = False
    t_s, installed = s.tick * TICK_S, s.world.devices.index.isin(history.installed)
    for outage in history.outages + history.grid_outages:
        kept = outage.get("disk", "kept") == "kept"
        away = (latest_s >= outage["down_s"]) & (earliest_s <= outage["up_s"] + BACK_S["kept" if kept else "other"])
        for start_s, end_s in [] if kept else radio_cuts_s(s.world):  # its records may lie across the cut
            if away[(t_s >= start_s) & (t_s <= end_s)].any():
                away |= (away.cumsum() > 0) & (t_s <= end_s + BACK_S["other"])
        hit = s.world.devices.index.isin(outage["devices"]) | installed | (outage.get("node") == "grid")
        due &= ~(away[:, None] & hit)
    verdicts.forbid("operation", "a host that is up drives its devices", s, s.command_age_ticks > LIFE_TICKS, due)


def judge_real_time(s, verdicts):
    """Where the machine fell behind, no promise with a deadline is proven, kept or not."""
    commands, late = s.accepted.sum(axis=1), (s.accepted & (s.command_age_ticks > 1)).sum(axis=1)
    commands, late = (np.convolve(each, np.ones(ticks(10)))[ticks(10) - 1 : len(each)] for each in (commands, late))
    share = float((late / np.maximum(commands, 1)).max(initial=0))
    verdicts.note_most("late_share_of_10_s", share)
    if share > MOST_LATE_SHARE and not s.world.is_pilot:
        verdicts.unproven |= dict.fromkeys(TIMED, f"{share:.0%} of the commands of 10 s were late")


def judge_messages(s, verdicts):
    seconds = len(s.tick) // 10
    if seconds:
        each_s = s.messages[: seconds * 10].sum(axis=1).reshape(seconds, 10).sum(axis=1)
        share = each_s / (NAIVE_MESSAGES_PER_S * len(s.world.devices))
        verdicts.note_most("worst_second_of_naive", float(share.max()))
        words = f"{share.mean():.0%} of naive, and {share.max():.0%} in the worst second"
        verdicts.expect("operation", "no storm of messages", share.mean() < 1 and share.max() < 2, words)


def judge_service(cluster, calls, verdicts):
    clock = clock_of(calls, cluster.outages)
    cuts_s = [
        (clock.earliest_s(ticks(start_s)), clock.latest_s(end_s / TICK_S))
        for start_s, end_s in radio_cuts_s(World.read(cluster.record))
    ]
    for name, its_calls in by_device(calls).items():
        outages = [o for o in cluster.outages if o["node"] in ("grid", cluster.placement[name])]
        down_s = [(outage["down_s"], outage["up_s"]) for outage in outages]
        judge_settling(name, its_calls, down_s + cuts_s, cluster.placement[name] in cluster.gone, verdicts)
        judge_known(name, its_calls, verdicts)
        judge_retries(name, its_calls, down_s, verdicts)
    judge_refusals(cluster, calls, verdicts)
    judge_status(cluster, calls, clock, verdicts)


def judge_retries(name, calls, down_s, verdicts):
    for call in (call for call in calls if call["code"] == 503 and call["own_host"]):
        took_s = longest_calm_s(call["sent_s"], call["answered_s"], down_s)
        verdicts.expect("operation", "a retry comes soon", took_s < RETRY_S, f"{name}, after {took_s:.1f} s")


def longest_calm_s(start_s, end_s, troubles_s):
    longest_s = 0
    for from_s, until_s in sorted([*troubles_s, (end_s, end_s)]):
        longest_s, start_s = max(longest_s, min(from_s, end_s) - start_s), max(start_s, until_s)
    return longest_s


def judge_settling(name, calls, troubles_s, gone, verdicts):
    by_id = defaultdict(list)
    for call in (call for call in calls if "id" in call["request"]):
        by_id[call["request"]["id"]].append(call)
    for request_id, attempts in by_id.items():
        settled_s = min((call["answered_s"] for call in attempts if call["code"] in SETTLED), default=inf)
        words = f"{name}, id {request_id}, last told {attempts[-1]['answer']}"
        verdicts.expect("operation", "every request is settled", gone or settled_s < inf, words)
        took_s = longest_calm_s(attempts[0]["sent_s"], min(settled_s, attempts[-1]["answered_s"]), troubles_s)
        verdicts.note_most("slowest_change_s", round(took_s, 1))
        verdicts.expect("operation", "a change is settled in 30 s", took_s <= SETTLE_S, f"{took_s:.0f} s for {words}")


def judge_known(name, calls, verdicts):
    known_s = min((call["answered_s"] for call in calls if call["code"] == 200), default=inf)
    for call in (call for call in calls if call["sent_s"] > known_s and call["own_host"] and call["code"]):
        words = f"{name}: {call['answer']}"
        verdicts.expect("durability", "its host never denies a known device", call["code"] != 404, words)


def shows_as_current(answer):
    return answer.get("v_pu") is not None and answer["state"] in ("enrolled", "retired", "absent")


def judge_status(cluster, calls, clock, verdicts):
    """A reading is old if others have shown a much later tick, or if this process showed the same one long before."""
    shown_since = {}
    for call in sorted((call for call in calls if shows_as_current(call["answer"])), key=lambda c: c["answered_s"]):
        tick, sent_s = call["answer"]["tick"], call["sent_s"]
        if shown_since.get(call["port"], (None,))[0] != tick:
            shown_since[call["port"]] = tick, call["answered_s"]
        age_s = sent_s - shown_since[call["port"]][1]
        if not any(o["node"] == "grid" and 0 < sent_s - o["up_s"] < BACK_S["kept"] for o in cluster.outages):
            age_s = max(age_s, (clock.tick_at(sent_s) - tick) * TICK_S)  # a grid that restarts repeats some ticks
        words = f"{age_s:.1f} s old: {call['answer']}"
        verdicts.expect("operation", "status shows no old reading as current", age_s <= CURRENT_S, words)


def judge_refusals(cluster, calls, verdicts):
    """What must not be acknowledged: a request without the token, and one in an island of fewer than three hosts."""
    first_sent_s = {}
    for call in sorted((call for call in calls if "id" in call["request"]), key=lambda call: call["sent_s"]):
        name, words = call["request"]["device"], f"{call['request']} got {call['answer']}"
        sent_s = first_sent_s.setdefault((name, call["request"]["id"]), call["sent_s"])
        if call["wrong_token"]:
            verdicts.expect("operation", "a request needs the token", call["code"] in (0, 401), words)
        for (start_s, cut), (end_s, _) in pairwise(cluster.cuts):
            if name in cut.get("devices", []) and start_s < sent_s and call["answered_s"] < end_s:
                island = {cluster.placement[device] for device in cut["devices"]}
                if len(island) < 3:
                    verdicts.expect("durability", "a small island does not acknowledge", call["code"] != 200, words)


def judge_steady_rate(calls, between_s, verdicts):
    """Under a constant load, no later 15 s acknowledge much less than the first."""
    ticks_acknowledged = [call["answer"]["tick"] for call in calls if "new_scale" in call["answer"]]
    per_s = np.histogram(np.array(ticks_acknowledged) * TICK_S, np.arange(*between_s, 15))[0] / 15
    verdicts.note_most("acknowledged_per_s", float(per_s.mean()))
    steady = per_s.min() >= STEADY_SHARE * per_s[0] > 0
    verdicts.expect("operation", "changes are acknowledged at a steady rate", steady, f"{per_s.round(1)} a second")

"""Promise 4, with idempotence and epochs: the operators' history, held against the record."""

from collections import defaultdict
from itertools import pairwise
from math import inf

import numpy as np

from .linear import Change, Sighting, unexplained
from .own_curves import is_beyond_own_curves
from .recording import before
from .safety import outside_rating

IN_FLIGHT_S = 0.5
ESTIMATE_TOLERANCE = 0.001
REMEMBERED_IDS = 64


def judge_restarts(s, history, verdicts):
    verdicts.forbid("epochs", "never lower than before", s, s.epoch < before(s.epoch), s.epoch != before(s.epoch))
    earliest_s, latest_s = history.clock.earliest_s(s.tick), history.clock.latest_s(s.tick)
    for outage in history.outages:
        hit, after = (
            s.world.devices.index.isin(outage["devices"]),
            (earliest_s > outage["down_s"] + IN_FLIGHT_S)[:, None],
        )
        if not hit.any():
            continue
        down = after & (latest_s < outage["up_s"])[:, None]
        verdicts.forbid("physics", "the dead command nothing", s, s.accepted, down & hit)
        old = s.epoch[latest_s <= outage["down_s"]].max(axis=0, initial=0)
        if outage["restarts"] and old.any():
            again = after & hit & s.accepted
            first = again & (np.cumsum(again, axis=0) == 1)
            # A twin that wakes may go on until the new start has its epoch, but it must not have the last word.
            judged = again & (np.cumsum(again[::-1], axis=0) == 1)[::-1] if outage.get("twin") else first
            verdicts.forbid("epochs", "higher after a restart", s, s.epoch <= old, judged, epoch=s.epoch)
            back = first.any(axis=0) & s.enrolled.all(axis=0) & (s.scale == 1).all(axis=0)
            if back.any():
                back_s = latest_s[first.argmax(axis=0)[back].max()] - outage["up_s"]
                verdicts.note_most("back_after_restart_s", round(float(back_s), 1))

    off = abs(s.soc_estimate - s.soc)
    known = s.battery & s.accepted & s.enrolled & (s.epoch > 1)
    verdicts.forbid(
        "durability", "charge estimate within 0.1%", s, ~(off <= ESTIMATE_TOLERANCE * s.soc), known, off=off
    )


def judge_totals(s, eras, verdicts):
    """Only a rule that keeps totals reports any. Wrong for 30 s in one group counts as staying wrong."""
    for era in eras:
        if era.end - era.start > 300 and np.isfinite(s.total_kvar[era.end - 1]).any():
            for members in era.groups():
                rows = slice(era.end - 300, era.end)
                kept, true = s.total_kvar[rows, members].sum(axis=1), 0.44 * s.kva[rows, members].sum(axis=1)
                words = f"the group of {s.world.devices.index[members[0]]}"
                verdicts.expect("durability", "no total stays wrong", (abs(kept - true) <= 0.01 * true).any(), words)


def judge_history(stretches, history, verdicts):
    world = stretches[0].world
    absent = {name for event in world.of_kind("enroll") for name in world.devices.index[world.selected(event)[1]]}
    absent.update(history.installed)
    opening = (
        stretches[0].enrolled[0] if world.is_pilot else ~(world.devices.index.isin(absent) | world.bystander)
    )  # some fail the probe
    asked = world.devices.index.isin(history.calls)
    for s in stretches:
        verdicts.forbid("physics", "no change unasked", s, (s.scale != 1) | (s.enrolled != opening), ~asked & s.listed)
        driven = np.maximum(abs(s.cmd_kw), abs(s.cmd_kvar)) > s.rounding_kw
        driven &= ~s.on_own_curve | is_beyond_own_curves(s)
        verdicts.forbid("durability", "not driven unless enrolled", s, driven, ~s.enrolled & s.listed)
    for earlier, later in pairwise(stretches):
        lower = (later.epoch < earlier.epoch.max(axis=0)) & later.accepted
        verdicts.forbid("epochs", "outlive the grid simulator", later, lower, np.cumsum(later.accepted, 0) == 1)
    for column in np.flatnonzero(asked):
        name = world.devices.index[column]
        calls = history.calls[name]
        changes, repeats = changes_of(name, calls, world.devices.kva.iloc[column], verdicts)
        sightings = [*in_answers(calls, history.clock), *in_record(stretches, column, history.clock)]
        judge_order(name, (1.0, bool(opening[column])), changes, repeats, sightings, verdicts)
        judge_versions(name, calls, verdicts)
        judge_acknowledged_cuts(stretches, column, calls, verdicts)


def changes_of(name, calls, installed_kva, verdicts):
    """One change for each id, and apart from them the changes that its repeats must not be."""
    by_id, changes, repeats = defaultdict(list), [], []
    for call in calls:
        if "id" in call["request"] and call["code"] not in (307, 400, 401, 404):
            by_id[call["request"]["id"]].append(call)
    for request_id, attempts in by_id.items():
        request = attempts[0]["request"]
        for other in (call for call in attempts if call["request"] != request):
            words = f"{name}, id {request_id}: {other['answer']}"
            verdicts.expect("idempotence", "an id serves one request", other["code"] != 200, words)
        attempts = [call for call in attempts if call["request"] == request]
        acknowledged_s = min((call["answered_s"] for call in attempts if call["code"] == 200), default=inf)
        refused_s = min((call["sent_s"] for call in attempts if call["code"] == 409), default=inf)
        since = {c["request"]["id"] for c in calls if "new_scale" in c["answer"] and acknowledged_s < c["answered_s"]}
        forgotten = acknowledged_s < refused_s and len(since) >= REMEMBERED_IDS
        if refused_s < inf and not forgotten:
            verdicts.expect("idempotence", "refused is final", acknowledged_s == inf, f"{name}, id {request_id}")
            continue
        kind, number = request["kind"], 0
        if kind == "capacity":
            kind, number = (
                ("multiply", request["scale"]) if "scale" in request else ("set", request["kva"] / installed_kva)
            )
        changes.append(Change(attempts[0]["sent_s"], acknowledged_s, kind, number))
        if len(attempts) > 1:
            repeats.append(Change(attempts[1]["sent_s"], inf, kind, number))
    return changes, repeats


def in_answers(calls, clock):
    for call in calls:
        answer = call["answer"]
        if call["code"] == 200 and "version" in answer:
            start_s = min(call["sent_s"], clock.earliest_s(answer["tick"]))  # a host that was frozen may show old news
            yield shown_in(call, start_s)


def shown_in(call, start_s):
    answer = call["answer"]
    scale = answer.get("new_scale", answer.get("scale"))
    enrolled = answer.get("enrolled", answer.get("state") == "enrolled")
    return Sighting(start_s, call["answered_s"], scale, enrolled, f"the answer {answer}")


def in_record(stretches, column, clock):
    """The first and the last tick of each state that the inverter shows."""
    for s in stretches:
        scale, enrolled = s.scale[:, column], s.enrolled[:, column]
        moves = np.flatnonzero((scale[1:] != scale[:-1]) | (enrolled[1:] != enrolled[:-1]))
        for row in {0, *moves, *moves + 1, len(scale) - 1}:
            tick, state = s.tick[row], (float(scale[row]), bool(enrolled[row]))
            yield Sighting(
                clock.earliest_s(tick), clock.latest_s(tick), *state, f"the record at {tick / 10} s: {state}"
            )


def judge_order(name, opening, changes, repeats, sightings, verdicts):
    stuck = unexplained(opening, changes, sightings)
    twice = stuck and any(not unexplained(opening, [*changes, repeat], sightings) for repeat in repeats)
    words = stuck and f"{name}: no order of its requests explains {stuck.source}"
    for _ in repeats:
        verdicts.cases["idempotence", "an id takes effect once"] += 1
    verdicts.cases["durability", "acknowledged changes hold"] += sum(change.end_s < inf for change in changes)
    if twice:
        verdicts.expect("idempotence", "an id takes effect once", False, words)
    if stuck:
        verdicts.expect("durability", "acknowledged changes hold", False, words)


def judge_versions(name, calls, verdicts):
    contents = defaultdict(set)
    for answer in (call["answer"] for call in calls if "version" in call["answer"]):
        enrolled = answer.get("enrolled", answer.get("state") == "enrolled")
        contents[answer["version"]].add((round(answer.get("new_scale", answer.get("scale")), 4), enrolled))
    for version, seen in contents.items():
        scales = [scale for scale, _ in seen]
        same = np.ptp(scales) < 2e-4 and len({enrolled for _, enrolled in seen}) == 1
        verdicts.expect("epochs", "a version has one content", same, f"{name}, version {version}: {seen}")


def judge_acknowledged_cuts(stretches, column, calls, verdicts):
    for answer in (call["answer"] for call in calls if "new_scale" in call["answer"]):
        for s in stretches:
            for row in np.flatnonzero(s.tick == answer["tick"]):
                scale = answer["new_scale"] * (
                    answer["enrolled"] or s.world.has_own_curve[column]
                )  # which it then follows
                outside = outside_rating(s, s.p_kw[row], s.q_kvar[row], scale, as_command=False)[column]
                words = f"{s.p_kw[row, column]} kW and {s.q_kvar[row, column]} kvar at {answer}"
                verdicts.expect("safety", "acknowledged only inside the new rating", not outside, words)

                scales, enrolled = s.scale[row:, column], s.enrolled[row:, column]
                rows = row + np.flatnonzero(np.cumprod((scales == scales[0]) & (enrolled == enrolled[0])))
                left = outside_rating(s, s.p_kw[rows], s.q_kvar[rows], scale, as_command=False)[:, column]
                words = f"at {s.tick[rows[left.argmax()]] / 10} s, after {answer}"
                verdicts.expect("safety", "stays inside an acknowledged rating", not left.any(), words)

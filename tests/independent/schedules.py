"""Judges each PV system's limit and each response by IEEE 2030.5's rules, from a history of two gateways.

It imports nothing of fairvolt. Each line has its time `t` and a `kind`:
  facts     each gateway's `polls_s`
  control   its number, its `shares` by mode, its `start` and `end`, and when it was `created`
  cancel    of a `control`, also by dropping it
  default   its `shares` by mode
  limit     a person's or a set-point: `began`, `name`, `share`, `in_s`, `for_s`, and whether it `is_sure`
  resume    `began`, the `name` of a limit, and whether it `is_sure`
  latch     `began`, whether it `is_on`, and whether it `is_sure`
  fault     `began`, and the `device` that failed
  response  to a `control`: its `status`, and the time that it is dated `at`
  roofs     `began`, and as `seen` each PV system's limit and whether it is paused

    python tests/independent/schedules.py HISTORY
"""

import json
import math
import sys
from collections import Counter, defaultdict
from operator import itemgetter
from pathlib import Path

FOLLOWING_S = 10  # after a poll. CSIP-AUS allows 15
EDGE_S = 3.5  # about 2 s, and a controller looks at its limits once a second
STARTED, COMPLETED, CANCELLED, SUPERSEDED, OVERRIDDEN = 2, 3, 6, 7, 13


class Judge:
    def __init__(self, lines):
        self.untrue, self.checked, self._of = [], Counter(), defaultdict(list)
        for line in sorted(lines, key=itemgetter("t")):
            self._of[line["kind"]].append(line)
        self._controls = {each["control"]: each for each in self._of["control"]}
        self._cancelled = {each["control"]: each["t"] for each in reversed(self._of["cancel"])}
        self._unsettled = self._unsettled_spans()
        for line in self._of["roofs"]:
            self._roofs(line)
        for line in self._of["response"]:
            self._response(line)
        for control in self._controls.values():
            self._answered(control)

    def _unsettled_spans(self):
        """From each change until a gateway has had the time to follow it. Ordered limits need no gateway."""
        changes = [(each["t"], each["t"], True) for kind in ("control", "cancel", "default") for each in self._of[kind]]
        changes += [
            (e["began"], e["t"], False) for e in (*self._of["limit"], *self._of["resume"], *self._faults("grid"))
        ]
        return [(began, self._followed(t, needs_a_poll)) for began, t, needs_a_poll in changes]

    def _followed(self, t, needs_a_poll):
        ends = []
        for gateway, poll_s in self._of["facts"][0]["polls_s"].items():
            from_s, length_s = t, FOLLOWING_S + (poll_s if needs_a_poll else 2)
            for fault in self._faults(gateway, "server", "grid", "host"):
                if fault["began"] < from_s + length_s:
                    from_s = max(from_s, fault["t"])
            ends.append(from_s + length_s)
        return min(ends)

    def _faults(self, *names):
        return sorted((each for each in self._of["fault"] if each["device"].startswith(names)), key=itemgetter("began"))

    def _is_settled(self, began, end):
        return not any(first <= end and began <= last for first, last in self._unsettled)

    def _asked_for(self, t, known=math.inf):
        """The limit, and the controls that set it, by the lists of `known`. In each mode the latest wins."""
        known = min(t, known)
        shares = next((each["shares"] for each in reversed(self._of["default"]) if each["t"] <= known), {})
        winners = {}
        for mode in {mode for each in self._controls.values() for mode in each["shares"]}:
            running = [
                each for each in self._controls.values() if mode in each["shares"] and self._runs(each, t, known)
            ]
            if running:
                winners[mode] = max(
                    running, key=lambda each: (each["created"], -each["shares"][mode], -each["control"])
                )
        shares = shares | {mode: each["shares"][mode] for mode, each in winners.items()}
        return min(shares.values(), default=None), [*winners.values()]

    def _runs(self, control, t, known):
        return control["start"] <= t < control["end"] and control["t"] <= known < self._cancel_s(control)

    def _cancel_s(self, control):
        return self._cancelled.get(control["control"], math.inf)

    def _spans(self, limit, t):
        """When it may be in force, and when it surely is. A grid that is down holds its clock back."""
        stood_s = sum(e["t"] - e["began"] for e in self._faults("grid") if limit["began"] < e["t"] and e["began"] < t)
        first, last = limit["began"] + limit["in_s"] - 1, limit["t"] + limit["in_s"] + stood_s + 1
        resumes = [each for each in self._of["resume"] if each["name"] == limit["name"]]
        may_end = min([first + limit["for_s"], *(each["began"] for each in resumes)])
        has_ended = min([last + limit["for_s"], *(each["t"] for each in resumes if each["is_sure"])])
        return (first, has_ended), (last, may_end if limit["is_sure"] else -math.inf)

    def _possible(self, t, known):
        """A limit that began after the running controls holds until the next control or limit begins."""
        share, winners = self._asked_for(t, known)
        since = max((max(each["start"], each["created"]) for each in winners), default=-math.inf)
        spans = [(each, *self._spans(each, t)) for each in self._of["limit"]]
        starts = [max(e["start"], e["created"]) for e in self._controls.values() if e["t"] < t]
        # A control that goes on after another has a limit of its own, which only a gateway can hold back.
        starts += [e["end"] for e in self._controls.values() if not self._is_settled(e["end"], e["end"])]
        for limit, (first, _), (last, may_end) in spans:
            rivals = [(at, at) for at in starts] + [(may[0], sure[0]) for e, may, sure in spans if e is not limit]
            if last <= t < may_end and not any(first - EDGE_S < late and early < t + EDGE_S for early, late in rivals):
                return {limit["share"]}
        return {share, *(e["share"] for e, may, sure in spans if may[0] <= t < may[1] and sure[0] + EDGE_S > since)}

    def _roofs(self, line):
        began, t = line["began"], line["t"]
        if self._is_settled(began - EDGE_S, t) and not any(
            e["began"] < t and began < e["t"] for e in self._faults("host")
        ):
            moments = [began - EDGE_S + step / 2 for step in range(round(2 * (t - began + 2 * EDGE_S)) + 1)]
            possible = set().union(*(self._possible(at, known=t) for at in moments))
            claim = "a PV system keeps to the limit of the schedule"
            if possible.isdisjoint(self._asked_for(at, t)[0] for at in moments):
                claim = "a PV system keeps to a later limit of a person or the master"
            for name, (share, _) in line["seen"].items():
                self._expect(claim, share in possible, f"{name} has {share} at {t:.1f}, and not one of {possible}")
        tries = [each for each in self._of["latch"] if each["began"] < t]
        if sure := [each for each in tries if each["is_sure"] and each["t"] < began - FOLLOWING_S]:
            possible = {each["is_on"] for each in tries if each["t"] >= sure[-1]["t"]}
            for name, (_, is_paused) in line["seen"].items() if self._is_settled(began, t) else ():
                self._expect("the last confirmed latch holds", is_paused in possible, f"{name} at {t:.1f}")

    def _response(self, line):
        control, at, status = self._controls[line["control"]], line["at"], line["status"]
        if status == STARTED:
            self._expect("a control has started only in its time", control["start"] - 2 < at < control["end"] + 2, line)
            near = [each for each in self._of["roofs"] if each["began"] < at + EDGE_S and at - EDGE_S < each["t"]]
            # A look was taken at some moment of its span, and the date is in whole seconds.
            if any(each["seen"] and at + 1 <= each["began"] and each["t"] < at + EDGE_S for each in near):
                shares = [share for each in near for share, _ in each["seen"].values()]
                is_kept = any(share is not None and share <= min(control["shares"].values()) for share in shares)
                is_rivalled = len(control["shares"]) > 1 and any(share is not None for share in shares)
                self._expect("a control has started only if it is in force", is_kept or is_rivalled, line)
        elif status == COMPLETED:
            is_known = self._followed(self._cancel_s(control), True) + 40 < control["end"]
            self._expect("a control is completed only at its end", at > control["end"] - 2 and not is_known, line)
        elif status == CANCELLED:
            self._expect("a control is cancelled only by the server", self._cancel_s(control) < at + 2, line)
        elif status == SUPERSEDED:
            later = [e for e in self._controls.values() if e is not control and e["created"] >= control["created"]]
            modes = {mode for e in later if e["t"] < at + 2 and e["start"] < control["end"] for mode in e["shares"]}
            self._expect("a control is superseded only in all of its modes", modes >= {*control["shares"]}, line)
        elif status == OVERRIDDEN:
            spans = (self._spans(each, at) for each in self._of["limit"])
            is_true = any(
                may[0] - 2 < at < may[1] + FOLLOWING_S and sure[0] + EDGE_S > control["start"] for may, sure in spans
            )
            self._expect("a control is overridden only by a later limit", is_true, line)

    def _answered(self, control):
        told = {each["status"] for each in self._of["response"] if each["control"] == control["control"]}
        for t in (each["t"] for each in self._of["roofs"]):
            moments = t - FOLLOWING_S, t - FOLLOWING_S / 2, t
            is_well = not any(e["began"] < t and moments[0] < e["t"] for e in self._faults("gateway0", "grid", "host"))
            if is_well and self._is_settled(t, t) and all(control in self._asked_for(at)[1] for at in moments):
                self._expect("a control that runs is answered", bool(told & {STARTED, OVERRIDDEN}), control)
                return

    def _expect(self, claim, holds, evidence):
        self.checked[claim] += 1
        if not holds and all(each != claim for each, _ in self.untrue):
            self.untrue.append((claim, evidence))


def main(path):
    judge = Judge([*map(json.loads, Path(path).read_text().splitlines())])
    for claim, count in judge.checked.items():
        print(f"{count:7,} times: {claim}")
    for claim, evidence in judge.untrue:
        print(f"UNTRUE: {claim}. {json.dumps(evidence)}")
    print(f"{len(judge.untrue)} claims were untrue")
    return bool(judge.untrue or not judge.checked)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))

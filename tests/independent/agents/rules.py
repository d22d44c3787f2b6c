"""The promises for agents, held against one drill's calls, writes and outputs. All are on one clock."""

from bisect import bisect
from collections import defaultdict
from itertools import pairwise
from math import hypot, inf
from typing import NamedTuple

from ..durability import changes_of, judge_order, judge_versions, shown_in
from ..history import SETTLED
from ..linear import Sighting, unexplained
from ..verdicts import Verdicts
from .clients import ENGAGEMENTS
from .commands import CONTROLS, commands_in, share_of_rating
from .opening import leaving_spans, leaving_steps
from .street import CEILING, FLOOR, Home, Pace

ROUNDING = 0.001  # of a rating: a register holds whole watts
MOST_LAG_S = 0.5  # of the plant behind the clock
JITTER_S = 0.25  # between a controller's tick and its write
FENCED_EXIT = 3
TAKE_BACK_S = 2
EXCUSE_S = 3  # beyond what the ramp needs
LAPSES = "a command outlives its controller by the revert time and no longer"
TAKEN_BACK = "a thawed twin lands one write at most, and no second to undo it"
AS_FOUND = "a release leaves the settings as found"
INSIDE_NEW_RATING = "acknowledged only inside the new rating"
RAMP, FIRST_RAMP = "ramp", "ramp from the output after a restart"


class Needs(Sighting):
    """A command or an output, which any rating that is large enough explains."""

    def shows(self, scale, enrolled):
        return enrolled and scale >= self.scale - ROUNDING


class Opens(Needs):
    """A step of a limit while a retirement is under way, which that explains too."""

    def shows(self, scale, enrolled):
        return not enrolled or super().shows(scale, enrolled)


class WindsDown(Needs):
    """A step of the vars meanwhile, which must still fit the rating."""

    def shows(self, scale, enrolled):
        return super().shows(scale, True)


class Asked(NamedTuple):
    kind: str
    sent_s: float
    settled_s: float
    acknowledged_s: float


def judge_street(seen):
    verdicts = Verdicts()
    for row in range(len(seen["homes"])):
        box = Box(seen, row, verdicts)
        for rule in (box.changes, box.cuts, box.engagement, box.twins, box.lapses, box.ramp, box.charge, box.service):
            rule()
        box.orders()
    for away in seen.get("not_caught_up", []):
        verdicts.expect("operation", "a box catches up while over half of its neighbors are up", not away, f"{away}")
    verdicts.sums.update(calls=len(seen["calls"]), writes=len(seen["writes"]), starts=len(seen["starts"]))
    verdicts.note_most("plant_lag_s", round(seen["worst_lag_s"], 2))
    if seen["worst_lag_s"] > MOST_LAG_S:
        verdicts.unproven |= dict.fromkeys(["timing"], f"the plant was {seen['worst_lag_s']:.1f} s behind the clock")
    return verdicts


class Box:
    def __init__(self, seen, row, verdicts):
        self.seen, self.row, self.verdicts = seen, row, verdicts
        self.home, self.pace, self.revert_s = Home(*seen["homes"][row]), Pace(*seen["pace"]), seen["revert_s"]
        self.calls, self.writes, self.samples, self.starts = (
            [each for each in seen[name] if each["row"] == row] for name in ("calls", "writes", "samples", "starts")
        )
        self.calls.sort(key=lambda call: call["sent_s"])
        self._sampled_s = [sample["t_s"] for sample in self.samples]
        self.commands = commands_in(self.writes, self.home)
        self.in_flight = [write for start in self.starts for write in self._in_flight(start)]
        self.of_rating = [call for call in self.calls if call["request"].get("kind") not in ENGAGEMENTS]
        self.acknowledgments = [call for call in self.of_rating if "new_scale" in call["answer"]]

    def _in_flight(self, start):
        """The first write that lands after a freeze began, if it was held, or lands at once or with the thaw."""
        for from_s, until_s in start["frozen"]:
            first = next((w for w in self.writes if w["start"] == start["number"] and w["t_s"] > from_s), None)
            if first and (first.get("held") or first["t_s"] < (until_s or inf) + MOST_LAG_S):
                yield first

    def _takes_back(self, write):
        """Whether it only puts back as found what its sender's last write, in flight, changed after a release."""
        last = [each for each in self.writes if each["start"] == write["start"] and each["t_s"] < write["t_s"]][-1:]
        if not (last and last[0] in self.in_flight and set(write["points"]) <= set(last[0]["points"])):
            return False
        is_value = any(point in control.values for control in CONTROLS for point in write["points"])
        if is_value or write["t_s"] - last[0]["t_s"] > TAKE_BACK_S:  # a value alone puts nothing in force
            return False
        as_found = self.seen["as_found"][self.row]
        restored = all(write["after"][point] == as_found[point] != last[0]["after"][point] for point in write["points"])
        return restored and any(
            from_s < last[0]["t_s"] and write["t_s"] < to_s for from_s, to_s in self._spans("release")
        )

    def _asks(self, rule, start):
        return rule not in self.seen["not_asked"] or start["is_todays"]

    def at(self, t_s):
        return f"{self.home.name} at {t_s - self.seen['starts'][0]['started_s']:.2f} s"

    def describe(self, write):
        values = {point: write["after"].get(point) for point in write["points"]}
        return f"{self.at(write['t_s'])}: start {write['start']} wrote {values}"

    def start_of(self, call):
        return [
            each for each in self.starts if each["port"] == call["port"] and each["started_s"] < call["answered_s"]
        ][-1]

    def known_from_s(self, call):
        """A box that keeps running cannot know at once that it has been replaced, and may answer as things then stood.
        One that was frozen meanwhile can."""
        start = self.start_of(call)
        replaced_s = min((each["started_s"] for each in self.starts if each["number"] > start["number"]), default=inf)
        if call["sent_s"] < replaced_s or any(until_s > replaced_s for _, until_s in start["frozen"]):
            return call["sent_s"]
        self.verdicts.note_most("answers_after_replacement_s", round(call["sent_s"] - replaced_s, 1))
        return replaced_s

    def outputs(self, from_s, until_s):
        return self.samples[max(bisect(self._sampled_s, from_s) - 1, 0) : bisect(self._sampled_s, until_s) + 1]

    def shown(self, calls):
        for call in (call for call in calls if "version" in call["answer"]):
            source = f"{self.at(call['answered_s'])}: {call['answer']}"
            yield shown_in(call, self.known_from_s(call))._replace(source=source)

    def changes(self):
        """Every answer, whichever start gave it and on whatever disk."""
        name = self.home.name
        self.asked_changes, repeats = changes_of(name, self.of_rating, self.home.kva, self.verdicts)
        judge_order(name, (1.0, True), self.asked_changes, repeats, list(self.shown(self.of_rating)), self.verdicts)
        judge_versions(name, self.of_rating, self.verdicts)
        self.verdicts.sums["acknowledged"] += len({call["request"]["id"] for call in self.acknowledgments})
        for later in self.acknowledgments:
            raised = later["answer"]["new_scale"] > max(self.home.nameplate, 1) + ROUNDING
            self.verdicts.expect("safety", "no rating above the nameplate", not raised, f"{name}: {later['answer']}")

    def _fits_some_order(self, rule, needs):
        acknowledged = list(self.shown(self.acknowledgments))
        self.verdicts.cases["safety", rule] += len(needs)
        stuck = unexplained((1.0, True), self.asked_changes, acknowledged + needs)
        if stuck and not unexplained((1.0, True), self.asked_changes, acknowledged):  # else durability is broken
            self.verdicts.breach("safety", rule, 1, stuck.source)

    def cuts(self):
        home, needs, pace = self.home, [], (self.home.ramp_kw_s, self.pace.poll_s, self.revert_s)
        retiring, releasing = (
            [*leaving_steps(self.commands, self.writes, leaving_spans(self.calls, kind), *pace)]
            for kind in ("retire", "release")
        )
        for command in self.commands:
            control, amount, write = command
            share = share_of_rating(control.name, amount, home)
            fits = share <= home.nameplate + ROUNDING
            self.verdicts.expect("safety", "no write passes the nameplate", fits, self.describe(write))
            is_limit = control.name == "limit"
            if write not in self.in_flight and not (is_limit and command in releasing):
                share = min(share, 1) if is_limit else share  # an inverter that is not cut may have its limit at 100%
                kind = Needs if command not in retiring else Opens if is_limit else WindsDown
                needs.append(kind(write["t_s"], write["t_s"], share, True, self.describe(write)))
        self._fits_some_order("no write passes an acknowledged cut or retirement", needs)

        for call in (call for call in self.acknowledgments if self._asks(INSIDE_NEW_RATING, self.start_of(call))):
            in_force = call["answer"].get("in_force", True)  # b27fd7b did not say
            if in_force and call["answer"]["enrolled"] and call["answer"]["new_scale"] < 1:
                lately = self.outputs(call["sent_s"] - self.pace.poll_s, call["answered_s"])
                share = min(map(self._share_of_output, lately))
                words = f"{self.at(call['answered_s'])}: the output is {share:.3f} of the rating at {call['answer']}"
                fits = share <= call["answer"]["new_scale"] + ROUNDING
                self.verdicts.expect("safety", INSIDE_NEW_RATING, fits, words)

    def _share_of_output(self, sample):
        shares = (share_of_rating(name, sample[unit], self.home) for name, unit in (("var", "kvar"), ("limit", "kw")))
        return max(*shares, hypot(sample["kw"], sample["kvar"]) / self.home.kva)

    def _asked(self):
        attempts = defaultdict(list)
        for call in (call for call in self.calls if "id" in call["request"]):
            attempts[call["request"]["kind"], call["request"]["id"]].append(call)
        for (kind, _), calls in attempts.items():
            ends_s = (
                min((c["answered_s"] for c in calls if c["code"] in codes), default=inf) for codes in (SETTLED, [200])
            )
            yield Asked(kind, calls[0]["sent_s"], *ends_s)

    def _spans(self, kind):
        """When an acknowledged engage or release must hold: until one of the other kind may come after it."""
        asked = [each for each in self._asked() if each.kind in ENGAGEMENTS]
        for one in [Asked("release", -inf, -inf, -inf), *asked]:
            rivals_s = [other.sent_s for other in asked if other.kind != kind and other.settled_s > one.sent_s]
            if one.kind == kind and one.acknowledged_s < (until_s := min(rivals_s, default=inf)):
                yield one.acknowledged_s, until_s

    def engagement(self):
        expect = self.verdicts.expect
        with_modes = [c for c in self.calls if c["answer"].get("mode", "recovering") != "recovering"]
        for kind, mode in ("release", "watching"), ("engage", "engaged"):
            for from_s, until_s in self._spans(kind):
                self.verdicts.sums[f"{kind}s"] += from_s > -inf
                for call in (c for c in with_modes if from_s < self.known_from_s(c) and c["answered_s"] < until_s):
                    holds = call["answer"]["mode"] == mode
                    words = (
                        f"{self.at(call['answered_s'])}: start {self.start_of(call)['number']}: {call['answer']}"
                        if not holds
                        else ""
                    )
                    expect("durability", f"an acknowledged {kind} shows in every answer", holds, words)
        for from_s, until_s in self._spans("release"):
            late = [w for w in self.writes if from_s < w["t_s"] < until_s and w not in self.in_flight]
            late = [write for write in late if not self._takes_back(write)]  # `twins` reports those
            expect("durability", "nothing is written after a release", not late, late and self.describe(late[0]))
            if last := [write for write in self.writes if write["t_s"] < from_s and write not in self.in_flight]:
                left = {k: v for k, v in last[-1]["after"].items() if v != self.seen["as_found"][self.row][k]}
                if self._asks(AS_FOUND, self.starts[0]):  # the one that probed
                    expect("durability", AS_FOUND, not left, f"{self.at(from_s)}: {left}")

    def twins(self):
        for write in filter(self._takes_back, self.writes if self.in_flight else []):
            self.verdicts.breach("safety", TAKEN_BACK, 1, self.describe(write))  # apart, so that it hides no other
        epochs = defaultdict(list)
        for call in (call for call in self.calls if "epoch" in call["answer"] and "version" in call["answer"]):
            epochs[self.start_of(call)["number"]].append((call["answered_s"], call["answer"]["epoch"]))
        for start in self.starts:
            before = [epoch for shown in epochs.values() for t_s, epoch in shown if t_s < start["started_s"]]
            for t_s, epoch in epochs.get(start["number"], [])[:1]:
                words = f"{self.at(t_s)}: start {start['number']} has epoch {epoch}"
                self.verdicts.expect("epochs", "higher after a restart", epoch > max(before, default=0), words)
            replaced_s = min((shown[0][0] for number, shown in epochs.items() if number > start["number"]), default=inf)
            for from_s, _ in (span for span in start["frozen"] if span[0] < replaced_s < (span[1] or inf)):
                landed = [w for w in self.writes if w["start"] == start["number"] and w["t_s"] > from_s + MOST_LAG_S]
                landed = [write for write in landed if not self._takes_back(write)]
                self.verdicts.sums["writes in flight"] += len(landed[:1])
                words = landed[1:] and self.describe(landed[1])
                self.verdicts.expect("safety", "a thawed twin lands one write at most", not landed[1:], words)
            is_last, words = start is self.starts[-1], f"{self.home.name}: start {start['number']}, {start['exit']}"
            if is_last:
                self.verdicts.expect("operation", "the latest start runs on", start["exit"] is None, words)
            elif not start["killed"]:
                self.verdicts.expect("epochs", "a twin that was replaced exits", start["exit"] == FENCED_EXIT, words)

    def lapses(self):
        """A probe is there to find out whether its own reads keep a command alive."""
        probing_s = sorted(call["answered_s"] for call in self.calls if call["answer"].get("mode") == "probing")
        for control in CONTROLS:
            own = [command.write for command in self.commands if command.control == control]
            written_s = [write["t_s"] for write in own]
            for t_s in (sample["t_s"] for sample in self.samples if control.enable in sample["on"] and own):
                write = own[max(bisect(written_s, t_s + 0.05) - 1, 0)]
                tended_s = max([write["t_s"], *probing_s[: bisect(probing_s, t_s)][-1:]])
                is_neutral = control.name == "var" and not write["after"][control.values[0]]
                life_s = max(self.revert_s, write["after"][control.timer] * is_neutral)
                if t_s - tended_s > life_s + self.pace.poll_s + JITTER_S:  # it lived up to a poll after that write
                    words = f"{self.describe(write)}, still in force at {self.at(t_s)}"
                    self.verdicts.breach("timing", LAPSES, 1, words)
                self.verdicts.cases["timing", LAPSES] += 1

    def ramp(self):
        for name, unit in ("var", "kvar"), ("battery", "kw"):
            commands = [command for command in self.commands if command.control.name == name]
            for last, (control, amount, write) in pairwise([None, *commands]):
                if write in self.in_flight or (name == "battery" and self._fills_too_fast(write["t_s"])):
                    continue
                ways = []  # from where, in how long
                if last and last.write["start"] == write["start"]:
                    ways.append(([last.amount], write["t_s"] - last.write["t_s"]))
                was_on = control.enable in self.outputs(write["t_s"] - 0.05, write["t_s"])[0]["on"]
                if not (was_on and ways):  # a cut outranks the ramp, so it may also begin nearer to zero
                    lately = self.outputs(write["t_s"] - 2 * self.pace.poll_s, write["t_s"])
                    ways.append(([0, *(sample[unit] for sample in lately)], self.pace.poll_s))
                beyond = min(
                    max(min(origins) - amount, amount - max(origins)) - self.home.ramp_kw_s * (took_s + JITTER_S)
                    for origins, took_s in ways
                )
                words = f"{self.describe(write)}: {amount:.3f} {unit}, which is {beyond:.3f} too far"
                if self._asks(rule := RAMP if was_on else FIRST_RAMP, self.seen["starts"][write["start"]]):
                    self.verdicts.expect("timing", rule, beyond <= ROUNDING, words)

    def _fills_too_fast(self, t_s):
        """A quick inverter also charges more quickly than its agent can know, and is then stopped short."""
        return self.pace.speed > 1 and not FLOOR + 0.01 < self.outputs(t_s, t_s)[0]["soc"] < CEILING - 0.01

    def charge(self):
        if self.home.kind == "battery" and self.pace.speed == 1:
            worst = max(self.samples, key=lambda sample: max(sample["soc"] - CEILING, FLOOR - sample["soc"]))
            inside = FLOOR - 1e-4 <= worst["soc"] <= CEILING + 1e-4  # as finely as its register shows
            self.verdicts.expect(
                "safety", "charge inside its range", inside, f"{self.at(worst['t_s'])}: {worst['soc']}"
            )

    def orders(self):
        """Each is followed by its resume."""
        given, expect = self.seen.get("orders", []), self.verdicts.expect
        for order, resume in zip(given[::2], given[1::2], strict=True):
            for answer in order["answer"], resume["answer"]:
                is_taken = answer["status"] == "acknowledged" and self.home.name in answer["in_force"]
                expect("orders", "a box that is up takes an order", is_taken, f"{self.home.name}: {answer}")
            from_s = order["answered_s"] + self._excuse_s
            during = [each for each in self.commands if from_s < each.write["t_s"] < resume["sent_s"]]
            for control, amount, write in during:
                if order["verb"] == "pause" and control.name != "limit":  # which holds a cut
                    is_neutral = abs(amount) <= ROUNDING or (control.name == "var" and self._lets_go(amount, write))
                    expect("orders", "a paused device is neutral", is_neutral, self.describe(write))
                elif control.name == "battery":
                    expect("orders", "no battery spends a reserve", amount <= ROUNDING, self.describe(write))
            if order["verb"] == "pause" and self.home.name not in order["answer"].get("may_hold_curve", ()):
                self._has_curve_as_found(order["answered_s"], resume["sent_s"])

    @property
    def _excuse_s(self):
        return EXCUSE_S + self.home.kw / self.home.ramp_kw_s

    def _has_curve_as_found(self, from_s, until_s):
        times_s, as_found = [write["t_s"] for write in self.writes], self.seen["as_found"][self.row]["curves"]
        for write in self.writes[max(bisect(times_s, from_s) - 1, 0) : bisect(times_s, until_s)]:
            rule = "a paused inverter holds only its installer's curve"
            self.verdicts.expect("orders", rule, write["after"]["curves"] == as_found, self.describe(write))

    def _lets_go(self, kvar, write):
        """After a lapse it ramps down from the vars that the installer's curve gave, as promise 1 demands."""
        earlier = [each for each in self.commands if each.control.name == "var" and each.write["t_s"] < write["t_s"]]
        times_s = [-inf, *(each.write["t_s"] for each in earlier), write["t_s"]]
        since_s = max(t_s for last_s, t_s in pairwise(times_s) if t_s - last_s >= self.revert_s)
        if since_s < write["t_s"]:
            return abs(kvar) <= abs(earlier[-1].amount) and write["t_s"] - since_s < self._excuse_s
        return abs(kvar) - ROUNDING <= max(abs(each["kvar"]) for each in self.outputs(since_s - self.revert_s, since_s))

    def service(self):
        expect, calm_s = self.verdicts.expect, self.seen["calm_s"]
        for each in self._asked():
            words = f"{self.at(each.sent_s)}: {each.kind}"
            expect("operation", "every request is settled", each.settled_s < inf, words)
        if any(from_s < calm_s - 2 * self.revert_s and calm_s <= until_s for from_s, until_s in self._spans("engage")):
            drives = any(0 < calm_s - command.write["t_s"] < self.revert_s for command in self.commands)
            expect("operation", "an engaged box drives again after the faults", drives, self.at(calm_s))

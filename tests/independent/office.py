"""Judges what an office was told through one box, from a history that was taken behind its back.

It imports nothing of fairvolt. Each line has its time `t` and a `kind`:
  command   `began`, `words`, `code`, and `answers` as JSON or else `text`
  box       one box's own status, asked at `began`
  inverter  its true `w` and `var`, the `writes` that it has taken, and its `source_pu`
  facts     for each device its `kva`

    python -m tests.independent.office HISTORY
"""

import math
import sys
from collections import defaultdict

from .claims import Claims

CLAIMS = 14
SLACK = 0.02  # of a rating
SETTLING_S = 10  # for vars to follow an order


class Judge(Claims):
    def __init__(self, lines):
        super().__init__()
        self._of, self._void = defaultdict(list), []
        for line in sorted(lines, key=lambda line: line["t"]):
            self._of[line["kind"], line.get("device")].append(line)
        self._commands = self._of["command", None]
        for command in self._commands:
            getattr(self, command["words"][0].replace("-", "_"), lambda command: None)(command)
        self._nothing_unasked()

    def install(self, command):
        if command["code"] == 0:
            self._some("an installed box works", command["words"][1], command["t"], math.inf, lambda seen: True)

    def engage(self, command):
        for name in self._acknowledged(command):
            span = command["t"], self._next(command, "release")
            self._every("an engaged box stays so", name, *span, lambda seen: seen["mode"] == "engaged")
            self._expect("its inverter was written to", name, self._inverter(name, *span)[0]["writes"] > 0)

    def release(self, command):
        for name in self._acknowledged(command):
            span = command["t"], self._next(command, "engage")
            self._every("a released box stays so", name, *span, lambda seen: seen["mode"] == "watching")
            writes = [each["writes"] for each in self._inverter(name, *span)]
            self._expect("nothing is written after a release", name, len(writes) > 5 and len({*writes}) == 1)

    def set_capacity(self, command):
        for answer in command["answers"]:
            if answer["status"] == "acknowledged":
                name, scale, began = answer["device"], answer["new_scale"], command["t"]
                self._every("a cut is kept", name, began, math.inf, lambda seen, most=scale: seen["scale"] <= most)
                most_w = 1000 * self._facts(name)["kva"] * (scale + SLACK)
                for each in self._inverter(name, began, self._next(command, "release")) * answer["in_force"]:
                    self._expect("an inverter keeps to its cut", name, abs(each["w"]) <= most_w, each)

    def pause(self, command):
        """Those that it names are paused by then. Once it is acknowledged, so soon is every other."""
        named = [name for answer in command["answers"] for name in answer.get("in_force", ())]
        every = [name for kind, name in self._of if kind == "facts"]
        for name in named if command["code"] else every:
            began, end = command["t"] + SETTLING_S * (name not in named), self._next(command, "resume")
            self._every("a paused box stays idle", name, began, end, lambda seen: seen["why"] in ("paused", "waiting"))
            if name not in named or any(name in answer.get("may_hold_curve", ()) for answer in command["answers"]):
                bare = (seen for seen in self._seen(name, began, end) if seen.get("standby", "no").startswith("no"))
                began = next((seen["t"] for seen in bare), end)  # only its box takes a curve off
            most_var = 1000 * SLACK * self._facts(name)["kva"]
            for each in self._inverter(name, began + SETTLING_S, end):
                self._expect("a paused inverter gives no vars", name, abs(each["var"]) <= most_var, each)

    def resume(self, command):
        for name in (name for answer in command["answers"] for name in answer.get("in_force", ())):
            span = command["t"], self._next(command, "pause")
            self._some("a resumed box has no pause", name, *span, lambda seen: not seen.get("orders"))
            if self._was_engaged(name, command):
                self._expect("its vars return", name, any(each["var"] < -100 for each in self._inverter(name, *span)))

    def revoke(self, command):
        """A try that a death has cut short may end in doubt, but changes nothing either."""
        name = command["words"][1]
        tries = [each for each in self._commands if each["began"] > command["t"] and each.get("by") == name]
        if command["code"] == 0 and tries:
            codes, self._void = [each["code"] for each in tries], self._void + tries
            self._expect("a revoked key is refused", name, codes[-1] == 1 and {*codes} <= {1, 3}, codes)

    def status(self, command):
        """A version never has two contents, and the box has been seen in that mode."""
        for answer in (each for each in command["answers"] if "version" in each):
            near = self._seen(answer["device"], command["began"] - SETTLING_S, command["t"] + SETTLING_S)
            said = [(each["scale"], each["mode"]) for each in (answer, *near)]
            self._expect("a status is the box's own", answer["device"], said[0] in said[1:], answer)

    def _nothing_unasked(self):
        """Each id halves one box once at most, and never if it was refused or its key revoked."""
        cuts = [each for each in self._commands if each["words"][0] == "set-capacity" and each not in self._void]
        asked = {tuple(each["words"]) for each in cuts if each["code"] != 1}
        for kind, name in [*self._of]:
            if kind == "box":
                least = 0.5 ** sum(words[1] == name for words in asked)
                self._every("no cut is unasked", name, 0, math.inf, lambda seen, least=least: seen["scale"] >= least)

    def _acknowledged(self, command):
        return [each["device"] for each in command["answers"] if each["status"] == "acknowledged"]

    def _was_engaged(self, name, command):
        earlier = (each for each in self._commands if each["t"] < command["t"] and each["words"][0] == "engage")
        return any(name in self._acknowledged(each) for each in earlier)

    def _next(self, command, verb):
        """When the next such command began."""
        later = (each for each in self._commands if each["began"] > command["t"] and each["words"][0] == verb)
        return next((each["began"] for each in later), math.inf)

    def _facts(self, name):
        return self._of["facts", name][-1]

    def _seen(self, name, began, end):
        """Only once it has caught up does a box give its version."""
        return [each for each in self._of["box", name] if began < each["began"] < each["t"] < end and "version" in each]

    def _inverter(self, name, began, end):
        return [each for each in self._of["inverter", name] if began < each["t"] < end]

    def _every(self, claim, name, began, end, holds):
        for seen in self._seen(name, began, end):
            self._expect(claim, name, holds(seen), seen)

    def _some(self, claim, name, began, end, holds):
        self._expect(claim, name, any(map(holds, self._seen(name, began, end))))


if __name__ == "__main__":
    sys.exit(Judge.report(sys.argv[1], CLAIMS))

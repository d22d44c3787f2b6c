"""Judges what a control room was told by its gateways, from a history that was taken behind their backs.

It imports nothing of fairvolt. Each line has its time `t` and a `kind`:
  control   `began`, the gateway that it went `by`, the `control`, its `value`, and the master's `status`
  command   `began`, `words`, the key that it was given `by`, `code`, and `answers` as JSON or else `text`
  fault     `began`, and `how` that box or gateway failed
  box       one box's own status, asked at `began`
  inverter  its true `w` and `var`, and the `told_var` and `told_percent` of the commands in force
  points    what one gateway's master shows
  facts     for each device its `kw`, its `sun`, and whether it `is_solar`

    python -m tests.independent.gateways HISTORY
"""

import math
import sys
from bisect import bisect_left
from collections import defaultdict
from operator import itemgetter

from .claims import Claims

CLAIMS = 13
HEARING_S = 20  # the longest that the known issues give a box to hear of an order by a crowded radio
RAMP_S = 5
FRESH_S = 45  # for a figure to come through the entry box
SLACK = 0.02  # of a rating
ONLINE = 1
REFUSALS = "BLOCKED", "NOT_AUTHORIZED", "NOT_SUPPORTED", "OUT_OF_RANGE"


class Judge(Claims):
    def __init__(self, lines):
        super().__init__()
        self._of = defaultdict(list)
        for line in sorted(lines, key=itemgetter("t")):
            self._of[line["kind"], line.get("device")].append(line)
        self._commands, self._controls = self._of["command", None], self._of["control", None]
        self._facts = {name: own[0] for (kind, name), own in self._of.items() if kind == "facts"}
        self._steady = {name: self._steady_spans(name) for name in self._facts}
        self._void = self._revoked_keys()
        for name in self._facts:
            self._limits(name)
            self._pauses(name)
            self._settings(name)
        for gateway in {each["by"] for each in self._controls}:
            self._figures(gateway)

    def _revoked_keys(self):
        """Returns what was tried with them."""
        void = []
        for revocation in self._done("revoke"):
            name = revocation["words"][1]
            tries = [e for e in self._commands + self._controls if e["by"] == name and e["began"] > revocation["t"]]
            if said := [each.get("status", each.get("code")) for each in tries]:
                self._expect("a revoked key is refused", name, said[-1] in (1, "BLOCKED") and 0 not in said, said)
                self._expect("a revoked key succeeds in nothing", name, "SUCCESS" not in said, said)
            void += tries
        return void

    def _limits(self, name):
        for seen in self._steady_lines("box", name):
            percent = next((round(100 * each["share"]) for each in seen.get("orders", ()) if each.get("binds")), 100)
            possible = self._possible("limit", seen["t"], 100)
            self._expect("a box keeps to the limit that was confirmed last", name, percent in possible, seen)
        facts = self._facts[name]
        for seen in self._steady_lines("inverter", name) * facts["is_solar"]:
            shares = [percent / 100 for percent in self._possible("limit", seen["t"], 100, RAMP_S)]
            share, (least, most) = seen["w"] / 1000 / facts["kw"], self._scales(name, seen["t"])
            self._expect("a PV system gives no more than its limit", name, share < max(shares) * most + SLACK, seen)
            near = self._between("box", name, seen["t"] - RAMP_S, seen["t"] + RAMP_S)
            if not any(each.get("cmd_kw") for each in near):  # control curtails none for the voltage
                most_w = max(each["w"] for each in self._between("inverter", name, seen["t"] - 2, seen["t"] + 2))
                is_free = most_w / 1000 / facts["kw"] > min(min(shares) * least, facts["sun"]) - SLACK
                self._expect("a PV system is held no lower than its limit", name, is_free, seen)

    def _pauses(self, name):
        for seen in self._steady_lines("box", name):
            pauses = [each for each in seen.get("orders", ()) if each["order"] == "pause"]
            own = [each for each in pauses if each.get("name", "").startswith("gateway:")]
            is_true = bool(own) in self._possible("pause", seen["t"], False)
            self._expect("a box is paused as the control room last had confirmed", name, is_true, seen)
            is_kept = self._crews(seen["t"], surely=True) <= {each.get("name") for each in pauses}
            self._expect("a crew's pause outlasts its key and any latching off", name, is_kept, seen)
        for seen in self._steady_lines("inverter", name):
            latched = self._possible("pause", seen["t"], False, RAMP_S)
            if latched == {True} or self._crews(seen["t"], surely=True):
                is_idle = abs(seen["var"]) < 1000 * SLACK * self._facts[name]["kw"] and not seen["told_var"]
                self._expect("a paused inverter gives no vars", name, is_idle, seen)
            elif latched == {False} and not self._crews(seen["t"], surely=False):
                self._expect("an inverter that is not paused is commanded", name, seen["told_var"] is not None, seen)

    def _settings(self, name):
        for seen in (each for each in self._of["box", name] if "version" in each):
            least, most = self._scales(name, seen["began"], seen["t"])
            self._expect("each derating is kept, once", name, least - 1e-4 < seen["scale"] < most + 1e-4, seen)
        # An answer has a `reason` if only commands hold the derating. `_limits` judges that while its box runs.
        answers = [(each["t"], answer) for each in self._done("set-capacity") for answer in each["answers"]]
        lasting = [(t, each["new_scale"]) for t, each in answers if each["device"] == name and "reason" not in each]
        for seen in self._of["inverter", name] * self._facts[name]["is_solar"]:
            most_w = 1000 * self._facts[name]["kw"] * (min([1, *(s for t, s in lasting if t < seen["t"])]) + SLACK)
            self._expect("an inverter keeps to its derating, also with no box", name, seen["w"] < most_w, seen)

    def _figures(self, gateway):
        frozen = [(each["began"], each["t"] + FRESH_S) for each in self._of["fault", gateway]]
        for seen in self._of["points", gateway][::8]:
            if not seen["is_open"] or any(began < seen["t"] < end for began, end in frozen):
                continue
            span = seen["t"] - FRESH_S, seen["t"]
            (counts, kw_flags), (is_paused, flags) = (seen["points"].get(e, (0, 0)) for e in ("Analog 3", "Binary 1"))
            if kw_flags == ONLINE and seen["t"] > self._of["points", gateway][0]["t"] + FRESH_S:
                outputs = [[e["w"] for e in self._between("inverter", name, *span)] for name in self._facts]
                is_true = sum(map(min, outputs)) - 1100 < 100 * counts < sum(map(max, outputs)) + 1100  # a deadband
                self._expect("a figure that is called good is true", gateway, is_true, seen)
            if flags == kw_flags == ONLINE:
                boxes = [[e.get("why") == "paused" for e in self._between("box", name, *span)] for name in self._facts]
                is_true = any(map(any, boxes)) if is_paused else not any(map(all, boxes))
                self._expect("a zone is shown as paused if it is", gateway, is_true, seen)

    def _possible(self, control, t, at_first, more_s=0):
        """The last value that was confirmed in time to be heard, and any that may have been given since."""
        tries = [e for e in self._controls if e["control"] == control and e["began"] < t and e not in self._void]
        sure = [each for each in tries if each["status"] == "SUCCESS" and each["t"] < t - HEARING_S - more_s]
        last = sure[-1] if sure else {"t": 0, "value": at_first}
        later = (each for each in tries if each["t"] > last["t"] and each["status"] not in REFUSALS)
        return {last["value"], *(each["value"] for each in later)}

    def _crews(self, t, surely):
        """The ids of the crews' pauses that are in force, or that may be."""
        delay_s = HEARING_S + RAMP_S
        if surely:
            given = {each["words"][-1] for each in self._done("pause") if each["t"] < t - delay_s}
            return given - {each["words"][1] for each in self._tried("resume") if each["began"] < t}
        given = {each["words"][-1] for each in self._tried("pause") if each["began"] < t}
        return given - {each["words"][1] for each in self._done("resume") if each["t"] < t - delay_s}

    def _scales(self, name, t, until=None):
        """The least and the most that its deratings may have left it."""

        def product(cuts):
            return math.prod({e["words"][-1]: float(e["words"][3]) for e in cuts if e["words"][1] == name}.values())

        tried = (each for each in self._tried("set-capacity") if each["began"] < (until or t))
        return product(tried), product(each for each in self._done("set-capacity") if each["t"] < t)

    def _steady_spans(self, name):
        """In which it has run, caught up, for long enough to have heard of every order."""
        spans, faults_s = [], [each["began"] for each in self._of["fault", name]]
        for seen in (each for each in self._of["box", name] if each.get("mode") == "engaged" and "version" in each):
            if not spans or seen["t"] > spans[-1][1] + 2 or any(spans[-1][1] <= t < seen["t"] for t in faults_s):
                spans.append([seen["t"] + HEARING_S + RAMP_S, 0])
            spans[-1][1] = seen["t"]
        return spans

    def _steady_lines(self, kind, name):
        lines = [line for span in self._steady[name] for line in self._between(kind, name, *span)]
        return [line for line in lines if kind != "box" or "version" in line]

    def _between(self, kind, name, began, end):
        lines = self._of[kind, name]
        return lines[slice(*(bisect_left(lines, t, key=itemgetter("t")) for t in (began, end)))]

    def _tried(self, verb):
        return [each for each in self._commands if each["words"][0] == verb]

    def _done(self, verb):
        return [each for each in self._tried(verb) if each["code"] == 0]


if __name__ == "__main__":
    sys.exit(Judge.report(sys.argv[1], CLAIMS))

"""A roof that is retired or released keeps its ramp, so its limit opens in steps before that is acknowledged."""

from itertools import pairwise
from math import inf


def leaving_spans(calls, kind):
    """Of each such request that was not refused: from its first try to its acknowledgment."""
    by_id = {}
    for call in (call for call in calls if call["request"].get("kind") == kind):
        by_id.setdefault(call["request"]["id"], []).append(call)
    return [
        (
            min(call["sent_s"] for call in own),
            min((call["answered_s"] for call in own if call["code"] == 200), default=inf),
        )
        for own in by_id.values()
        if {call["code"] for call in own} & {200, 409} != {409}
    ]


def leaving_steps(commands, writes, spans, ramp_kw_s, poll_s):
    """The commands within those spans that open a limit along the ramp or wind vars down, with no break between."""
    for name in ("limit", "var"):
        for last, command in pairwise(command for command in commands if command.control.name == name):
            control, amount, write = command
            between = (each for each in writes if last.write["t_s"] < each["t_s"] < write["t_s"])
            is_on = control.enable not in write["points"] and all(each["after"][control.enable] for each in between)
            most_kw = last.amount + ramp_kw_s * (write["t_s"] - last.write["t_s"] + poll_s)
            is_step = amount <= most_kw if name == "limit" else abs(amount) <= abs(last.amount)
            is_asked = any(from_s < write["t_s"] < until_s for from_s, until_s in spans)
            if is_on and is_step and is_asked and last.write["start"] == write["start"]:
                yield command

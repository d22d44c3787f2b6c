"""A roof that is retired or released keeps its ramp, so its limit opens in steps before that is acknowledged."""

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


def leaving_steps(commands, writes, spans, ramp_kw_s, poll_s, revert_s):
    """The commands within those spans that open a limit along the ramp or wind vars down, with no break between."""
    for name in ("limit", "var"):
        own = [command for command in commands if command.control.name == name]
        for place, command in enumerate(own[1:], 1):
            amount, t_s, origins = command.amount, command.write["t_s"], _origins(own[max(place - 3, 0) : place + 1])
            origins = [last for last in origins if _goes_on(last, command, writes, revert_s)]
            if name == "limit":
                is_step = any(
                    amount <= last.amount + ramp_kw_s * (t_s - last.write["t_s"] + poll_s) for last in origins
                )
            else:
                is_step = any(abs(amount) <= abs(last.amount) for last in origins)
            if is_step and any(from_s < t_s < until_s for from_s, until_s in spans):
                yield command


def _origins(lately):
    """Of the last of these. A limit is a percentage of `WMax`, so it dips between the writes of the two."""
    return lately[:-1] if any("WMax" in each.write["points"] for each in lately) else lately[-2:-1]


def _goes_on(last, command, writes, revert_s):
    """Nobody has ended it. Some inverters need the enable at each poll, and a late write finds its timer just fired."""
    enable, from_s, until_s = command.control.enable, last.write["t_s"], command.write["t_s"]
    between = (each for each in writes if from_s < each["t_s"] < until_s)
    was_ended = any(enable in each["points"] and not each["after"][enable] for each in between)
    return last.write["start"] == command.write["start"] and until_s - from_s < 2 * revert_s and not was_ended

"""The audit's summary in the words of the pages."""

from collections.abc import Mapping, Sequence
from typing import Any

from fairvolt.audit.results.table import rows
from fairvolt.audit.results.tally import NAMES_SHOWN
from fairvolt.audit.stream.real_time import NOT_REAL_TIME

Summary = Mapping[str, Any]

_PROMISES = {
    "safety": "No command passes a rating, a ramp limit or a battery's range.",
    "voltage": "No bus stays out of band for over 10 s.",
    "fairness": "Devices that hear each other use the same share of their headroom, 30 s after a disturbance.",
    "durability": "An acknowledged change survives any crash.",
    "fallback": "A controller that hears nobody acts safely on its own voltage.",
    "harm": "Control puts no bus out of band, overloads nothing, and curtails no PV needlessly.",
}
# The audit's terms, for a reader who has no manual. A term that is not here speaks for itself.
_MEANINGS = {
    "short of capacity": "Even all that these devices can give would not bring the buses back",
    "conflict": "The group has high and low buses at once, so helping one hurts the other",
    "held upstream": "A source or a regulator's setting holds these buses there, and inverters cannot move them",
    "paused": "An operator had paused control in this zone",
    "order not obeyed": "A controller that had been given an order, or could hear one that had, acted against it",
    "uncorroborated": "Only one device sees this voltage, so it looks like a bad sensor",
    "new group": "These devices came together under 10 s ago",
    "broken promise": "These buses stayed out of band for over 10 s, though the devices could have brought them back",
    "out too often": "Short excursions out of band added up to over 10 s in a calm minute",
    "nobody running": "No controller of these buses' zone was running",
    "not real time": "The machines did not keep real time, so the run cannot show this",
    "late": "Still out of band after 10 s, though the devices could have brought it back",
    "not at limit": "The devices are too small to fix this, yet they did not give all they have",
    "undecided": "The audit could not work out whether the devices could have fixed this",
    "unfair": "Devices of one group used different shares of their headroom",
    "too often silent": "Too many devices heard nobody",
    "pushed out of band": "Control put these buses out of band; without it they would be inside",
    "needless curtailment": "PV was curtailed though no bus needed that",
    "futile curtailment": "PV was curtailed though that did no better than no control",
    "curtailed past its limit": "A PV system was curtailed by more than its owner allows",
    "more time out of band": "Buses were out of band for over 10% longer than with no control",
    "overloaded": "Control kept a line or transformer over its rating for 150 s",
    "widened by recharging": "Returning the batteries to their charge took a bus further out of band",
    "pushes away": "A device that heard nobody moved its voltage the wrong way",
    "oscillates": "A device that heard nobody kept changing its output in steady weather",
    "rating": "A command was past the inverter's rating",
    "ramp": "A command changed faster than the inverter may",
    "expiry": "A command stayed in force for over 2 s",
    "charge": "A battery left its range of charge",
    "crossing": "The radio cannot cross the group in time",
    "inverters": "The inverters cannot get there in time",
    "unseen": "No working sensor can see it",
}


def standing_for_page(summary: Summary) -> dict[str, Any]:
    promises = summary["promises"]
    remarks = [*summary["notes"], *(problem["detail"] for problem in summary["record"]["problems"])]
    if behind := summary.get("real_time", {}).get("reason"):
        behind = ", and ".join(dict.fromkeys(behind.split(", and ")))
        remarks.append(f"The machines did not keep real time: {behind}. So the promises about time are unproven.")
    if summary.get("verdicts_left_out"):
        remarks.append("There were more verdicts than are listed; summary.json counts them all.")
    remarks += [f"Overloaded: {text}." for _, state, text in rows(summary) if state == "overloaded"]
    cases = [
        _breach(name, state, breach)
        for name, promise in promises.items()
        for state, key in (("broken", "breaches"), ("unproven", "undecided"))
        for breach in _with_lateness_once(promise.get(key, ()))
    ]
    return {
        "promises": [
            {"name": name, "state": promise["state"], "detail": promise["detail"], "meaning": _PROMISES.get(name, "")}
            for name, promise in promises.items()
        ],
        "extremes": extremes(summary),
        "figures": [(subject, text) for subject, _, text in rows(summary) if subject not in promises],
        "remarks": remarks,
        "verdicts": [*cases, *(_verdict(verdict) for verdict in summary["verdicts"] if not _is_out_too_often(verdict))],
    }


def extremes(summary: Summary) -> list[dict[str, Any]]:
    """The lowest voltage and the highest. The verdict kept in an earlier light record names neither."""
    return [
        {"v_pu": summary[f"{name}_pu"], "bus": summary[f"{name}_bus"], "t_s": summary[f"{name}_s"]}
        for name in ("v_min", "v_max")
        if summary.get(f"{name}_pu") is not None
    ]


def _with_lateness_once(breaches: Sequence[Summary]) -> list[Summary]:
    """The audit has it for hosts and grid processes, and for each region and period."""
    late = sorted((breach for breach in breaches if breach["rule"] == NOT_REAL_TIME), key=lambda breach: breach["t_s"])
    detail = ", and ".join(dict.fromkeys(breach["detail"] for breach in late))
    return [*({**first, "detail": detail} for first in late[:1]), *(each for each in breaches if each not in late)]


def _is_out_too_often(verdict: Summary) -> bool:
    """Its breach says so, and none of its buses stayed out."""
    return verdict["verdict"] == "broken promise" and verdict.get("added_up", False)


def _in_words(term: str) -> str:
    return _MEANINGS.get(term, term.capitalize())


def _breach(promise: str, state: str, breach: Summary) -> dict[str, Any]:
    text = f"{_in_words(breach['rule'])}: {breach['detail']}."
    if breach["crossing_s"] is not None:
        text += f" A message needs {breach['crossing_s']} s to cross the group."
    if breach["out_of_reach"]:
        text += f" No design could do better: {_in_words(breach['out_of_reach']).lower()}."
    return {
        "promise": promise,
        "state": state,
        "term": breach["rule"],
        "text": text,
        **dict.fromkeys(("from_s", "shown_s"), breach["t_s"]),
        **{key: breach[key] for key in ("zone", "buses", "devices")},
        "bus_count": _count(breach, "buses", "bus_count"),
        "device_count": _count(breach, "devices", "device_count"),
    }


def _count(breach: Summary, names: str, count: str) -> int | None:
    """None where the list may have been cut, and the audit does not say by how much."""
    return breach.get(count) or (len(breach[names]) if len(breach[names]) < NAMES_SHOWN else None)


def _verdict(verdict: Summary) -> dict[str, Any]:
    holder = f" ({verdict['held_by']})" if verdict.get("held_by") else ""
    text = f"{_in_words(verdict['verdict'])}{holder}. The worst was at {verdict['worst_pu']:.4f} pu."
    if verdict.get("cut_off"):
        text += " They are cut off from the rest of their zone, which would have had enough."
    if zones := verdict.get("enough_with"):
        text += f" With zone{'s' * (len(zones) > 1)} {', '.join(zones)} there would have been enough."
    if not verdict["right"] and verdict["verdict"] != "broken promise":
        text += " That is no excuse, since the devices did not act as this case demands."
    return {
        "promise": "voltage",
        "state": "excused" if verdict["right"] else "broken",
        "term": verdict["verdict"],
        "text": text,
        "shown_s": verdict.get("worst_s", verdict["from_s"]),
        **{key: verdict[key] for key in ("zone", "from_s", "to_s", "buses", "bus_count")},
        "devices": [],
        "device_count": 0,
    }

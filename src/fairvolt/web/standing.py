"""The audit's summary in the words of the pages."""

from collections.abc import Mapping
from typing import Any

from fairvolt.audit.table import rows

Summary = Mapping[str, Any]


def standing_for_page(summary: Summary) -> dict[str, Any]:
    promises = summary["promises"]
    remarks = [*summary["notes"], *(problem["detail"] for problem in summary["record"]["problems"])]
    return {
        "promises": [
            {"name": name, "state": promise["state"], "detail": promise["detail"]} for name, promise in promises.items()
        ],
        "figures": [(subject, text) for subject, _, text in rows(summary) if subject not in promises],
        "remarks": remarks,
        "verdicts": [
            *(_breach(name, breach) for name, promise in promises.items() for breach in promise["breaches"]),
            *map(_verdict, summary["verdicts"]),
        ],
    }


def _breach(promise: str, breach: Summary) -> dict[str, Any]:
    text = f"{breach['rule']}: {breach['detail']}"
    if breach["crossing_s"] is not None:
        text += f"; crossing time {breach['crossing_s']} s"
    if breach["out_of_reach"]:
        text += f"; beyond any design ({breach['out_of_reach']})"
    named = {"buses": breach["buses"], "devices": breach["devices"], "more": 0}
    return {"promise": promise, "broken": True, "text": text, "zone": breach["zone"], "from_s": breach["t_s"], **named}


def _verdict(verdict: Summary) -> dict[str, Any]:
    return {
        "promise": "voltage",
        "broken": not verdict["right"],
        "text": f"{verdict['verdict']}: worst {verdict['worst_pu']:.4f} pu",
        **{key: verdict[key] for key in ("zone", "from_s", "to_s", "buses")},
        "devices": [],
        "more": verdict["bus_count"] - len(verdict["buses"]),
    }

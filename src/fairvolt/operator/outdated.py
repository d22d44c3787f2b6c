"""Whether a copy of the cluster's folder is the current one. Every answer of a machine says what that runs on."""

import json
from collections.abc import Mapping
from contextlib import suppress

from fairvolt.keys.machine import Machine
from fairvolt.operator.log import Json
from fairvolt.wire.folder import edition_id

OUTDATED = "the cluster's folder is outdated"


def outdated(machine: Machine, reason: str) -> str:
    return f"{OUTDATED}: {machine.name} {reason}. Use a copy of the one that was last prepared"


def why_outdated(plan: Json, runs_on: Mapping[Machine, str]) -> str:
    """Empty unless one of those machines knows of something that the plan lacks."""
    boxes = {basis["id"] for basis in plan.get("bases", {}).values()}  # also those that were left out since
    for machine, text in sorted(dict(runs_on).items()):
        with suppress(ValueError, TypeError, KeyError):  # an earlier release says nothing
            if reason := _difference(plan, boxes, json.loads(text)):
                return outdated(machine, reason)
    return ""


def _difference(plan: Json, boxes: set[int], theirs: Json) -> str:
    if not plan["grids"]:
        if unknown := {*theirs["boxes"]} - boxes:
            return f"knows of agent-{min(unknown)}"
        return "was prepared with a box that it lacks" * (theirs["roster"] not in ("", *plan.get("rosters", ())))
    if theirs["edition"] > plan["edition"] or theirs["edition_id"] != edition_id(plan, theirs["edition"]):
        return "runs an edition that it lacks"
    return "has been through a handover" * (theirs["placement"] > plan["placement"])

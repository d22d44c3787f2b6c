"""Whether a copy of the cluster's folder is the current one. Every answer of a machine says what that runs on."""

import json
from collections.abc import Collection, Mapping
from contextlib import suppress

from fairvolt.host.api_client import Access
from fairvolt.keys.machine import Machine
from fairvolt.operator.log import Json
from fairvolt.wire import installed
from fairvolt.wire.folder import ClusterFolder, edition_id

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


def why_list_is_outdated(folder: ClusterFolder, access: Access, running: Collection[int] = ()) -> str:
    """Empty unless a box that the folder has as not yet installed is `running`, or a witness of one that has answered.

    One that says that it still waits for `fairvolt install` commands nothing, so it is rightly left out.
    """
    from fairvolt.operator.asking_keys import ask_keys  # that imports the client, which imports this

    if not (absent := folder.absent()):
        return ""
    known = {*running}
    for text in dict(access.runs_on).values():
        with suppress(ValueError, TypeError, KeyError):  # 0.4.0 does not say
            known.update(json.loads(text)["witnesses"])
    unlisted = [box for at, box in enumerate(folder.machines()) if at in absent and box.number in known]
    states = ask_keys(access, unlisted)
    if not (box := next((each for each in unlisted if not states[each].get("waits")), None)):
        return ""
    return (
        f"{OUTDATED}: {box.name} has been started, and {installed.FILE_NAME} lacks it. "
        "Copy that file from the folder that installed it, or run `fairvolt install` for it"
    )


def _difference(plan: Json, boxes: set[int], theirs: Json) -> str:
    if not plan["grids"]:
        if unknown := {*theirs["boxes"]} - boxes:
            return f"knows of agent-{min(unknown)}"
        return "was prepared with a box that it lacks" * (theirs["roster"] not in ("", *plan.get("rosters", ())))
    if theirs["edition"] > plan["edition"] or theirs["edition_id"] != edition_id(plan, theirs["edition"]):
        return "runs an edition that it lacks"
    return "has been through a handover" * (theirs["placement"] > plan["placement"])

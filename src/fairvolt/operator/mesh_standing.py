"""The zones' figures from a mesh's entry boxes, which have them added up on the way."""

import time
from typing import NamedTuple

from fairvolt.host.api_client import call
from fairvolt.host.api_messages import FIGURES_PATH
from fairvolt.host.mesh_access import MeshAccess

_ENTRY_BOX_S, _ASK_AGAIN_S, _LONGEST_ROUND_S = 5.0, 0.2, 90.0


class MeshFigures(NamedTuple):
    parts: list[tuple[str, dict[str, float]]]  # each with its zone
    boxes: set[int]  # that those are of
    age_s: float  # of the oldest
    problems: list[str]


def mesh_figures(access: MeshAccess, may_wait: bool) -> MeshFigures:
    """Unless it `may_wait` for a round, it takes the last one that is not stale."""
    found = MeshFigures([], set(), 0.0, [])
    for entry_box in (each for each in access.entry_boxes if each.number not in found.boxes):
        until_s = time.monotonic() + _LONGEST_ROUND_S
        while "zones" in (reply := call(entry_box.address, access.direct, FIGURES_PATH, None, _ENTRY_BOX_S)[1]):
            if reply["is_current"] or (reply["zones"] and not may_wait) or time.monotonic() > until_s:
                break
            time.sleep(_ASK_AGAIN_S)
        if "zones" not in reply:
            found.problems.append(f"the entry box {entry_box.name}: {reply.get('reason')}")
        for zone in (each for each in reply.get("zones", ()) if found.boxes.isdisjoint(each["boxes"])):
            found.parts.append((zone["zone"], zone["figures"] | {"airtime_seconds_total": zone["figures"]["airtime"]}))
            found.boxes.update(zone["boxes"])
            found = found._replace(age_s=max(found.age_s, reply["age_s"]))
    return found

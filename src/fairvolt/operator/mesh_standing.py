"""The zones' figures from a mesh's entry boxes, which have them added up on the way."""

import time
from collections.abc import Collection
from typing import NamedTuple

from fairvolt.host.api_client import call
from fairvolt.host.api_messages import FIGURES_PATH, KEYS_PATH
from fairvolt.host.mesh_access import Call, MeshAccess
from fairvolt.host.mesh_figures import is_well
from fairvolt.operator.log import Json

_ENTRY_BOX_S, _ASK_AGAIN_S, _LONGEST_ROUND_S = 5.0, 0.2, 90.0
_UNVOUCHED = (
    "its boxes have not all vouched for these good figures. Either this folder lacks their keys, which "
    "`status --summary` fetches, or a box still runs 0.4.0, or a box has falsified them on the way"
)


class MeshFigures(NamedTuple):
    parts: list[tuple[str, dict[str, float]]]  # each with its zone
    boxes: set[int]  # that those are of
    age_s: float  # of the oldest
    problems: list[str]
    overdue: set[str]  # zones, some of whose boxes should have given new figures by now


def mesh_figures(access: MeshAccess, may_wait: bool, expected: Collection[int] = ()) -> MeshFigures:
    """Unless it `may_wait` for a round, it takes the last one that is not stale.

    An entry box ends a round once it has as many answers as it knows of boxes. One that was added may answer later.
    """
    found, late_s = _read(access, may_wait)
    until_s = time.monotonic() + late_s * may_wait
    while not found.boxes.issuperset(expected) and time.monotonic() < until_s:
        time.sleep(_ASK_AGAIN_S)
        found, _ = _read(access, may_wait)
    return found


def _read(access: MeshAccess, may_wait: bool) -> tuple[MeshFigures, float]:
    """With the time for which more answers may come."""
    found, late_s, unanswered = MeshFigures([], set(), 0.0, [], set()), 0.0, dict[int, str]()
    for entry_box in (each for each in access.entry_boxes if each.number not in found.boxes):
        until_s = time.monotonic() + _LONGEST_ROUND_S
        while "zones" in (reply := call(entry_box.address, access.direct, FIGURES_PATH, None, _ENTRY_BOX_S)[1]):
            if reply["is_current"] or (reply["zones"] and not may_wait) or time.monotonic() > until_s:
                break
            time.sleep(_ASK_AGAIN_S)
        late_s = max(late_s, reply.get("late_s", 0))
        if "zones" not in reply:
            unanswered[entry_box.number] = f"the entry box {entry_box.name}: {reply.get('reason')}"
        for zone in (each for each in reply.get("zones", ()) if found.boxes.isdisjoint(each["boxes"])):
            figures = zone["figures"] | {"airtime_seconds_total": zone["figures"]["airtime"]}
            if is_well(figures) and not _is_vouched_for(access, bytes.fromhex(reply.get("key", "")), zone, may_wait):
                found.problems.append(f"{zone['zone']}: {_UNVOUCHED}")
                figures = {"devices": len(zone["boxes"])}
            found.overdue.update({zone["zone"]}.intersection(reply.get("overdue", ())))
            found.parts.append((zone["zone"], figures))
            found.boxes.update(zone["boxes"])
            found = found._replace(age_s=max(found.age_s, reply["age_s"]))
    found.problems[:0] = [why for number, why in unanswered.items() if number not in found.boxes]
    return found, late_s


def _is_vouched_for(access: MeshAccess, key: bytes, zone: Json, may_ask: bool) -> bool:
    if not key:  # an entry box of 0.4.0 collects no vouchers
        return False

    def adds_up() -> bool:
        return access.vouchers(key, zone["number"], {*zone["boxes"]}) == zone["figures"]["vouchers"]

    if (is_true := adds_up()) or not (may_ask and (boxes := access.boxes({*zone["boxes"]}))):
        return is_true
    access.ask([Call(box, KEYS_PATH, None) for box in boxes], _ENTRY_BOX_S)  # any answer brings a new badge
    return adds_up()

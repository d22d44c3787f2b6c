"""Lets boxes start before all their neighbors exist, by the folder's list of those that do."""

import time
from collections.abc import Collection

from fairvolt.keys.first_start import FirstStart
from fairvolt.keys.machine import Machine
from fairvolt.operator.keeping_keys import KeyKeeper
from fairvolt.operator.log import Json
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.installed import Installed, read_installed, write_installed

_ROUND_S = 0.5
_REPLACEMENT = "an earlier box at that home had all of its neighbors, so this one must hear them too"


def install(
    folder: ClusterFolder, keeper: KeyKeeper, boxes: Collection[Machine], deadline_s: float
) -> dict[Machine, Json]:
    """An answer for each. The list is written before any box is told, so it never lacks a box's witness."""
    names = {keeper.machines[at].number: name for name, at in folder.placement().items()}
    answers, left = dict[Machine, Json](), [*boxes]
    while left:
        keeper.look_for(left)
        listed, states = read_installed(folder.path) or Installed(), keeper.states
        present = listed.devices | {names[each] for each in keeper.present if each in names}
        waiting = [box for box in left if states[box].get("waits")]
        barred = [
            box for box in waiting if states[box]["is_replacement"] and names[box.number] not in listed.started_early
        ]
        told = [box for box in waiting if box not in barred]
        if present:
            write_installed(folder.path, Installed(present, listed.started_early | {names[box.number] for box in told}))
        words = {}
        for box in told:
            witnesses = sorted(
                each for each in keeper.store.neighbors(box) if each not in names or names[each] in present
            )
            words[box] = keeper.authority.permitting(FirstStart(box.number, states[box]["boot"], tuple(witnesses)))
        keeper.tell_first_starts(words)
        answers |= {box: _answer(states[box], box in barred) for box in left}
        left = [box for box in left if answers[box]["status"] == "retry" and time.monotonic() < deadline_s]
        time.sleep(_ROUND_S * bool(left))
    return answers


def _answer(state: Json, is_barred: bool) -> Json:
    if is_barred:
        return {"status": "refused", "reason": _REPLACEMENT}
    if state["status"] != "heard":
        return {"status": "retry", "reason": state.get("reason", "no answer")}
    if state.get("waits") or "waits" not in state:
        return {
            "status": "retry",
            "reason": "it has yet to start again" if "waits" in state else "it is starting, or runs 0.3.0",
        }
    return {"status": "acknowledged", "witnesses": state["witnesses"]}

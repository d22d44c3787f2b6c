"""Lets boxes start before all their neighbors exist, by the folder's list of those that do."""

import time
from collections.abc import Collection, Mapping

from fairvolt.keys.first_start import FirstStart
from fairvolt.keys.machine import Machine
from fairvolt.operator.briefing import Briefing
from fairvolt.operator.keeping_keys import KeyKeeper
from fairvolt.operator.log import Json
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.installed import Installed, read_installed, write_installed

_ROUND_S = 0.5
_REPLACEMENT = "an earlier box at that home had all of its neighbors, so this one must hear them too"


def install(
    folder: ClusterFolder, keeper: KeyKeeper, boxes: Collection[Machine], deadline_s: float, without_silent: bool
) -> dict[Machine, Json]:
    """An answer for each.

    A box is listed before it is briefed, so that no order falls in between. It is briefed before it may start.
    """
    names = {keeper.machines[at].number: name for name, at in folder.placement().items()}
    answers, left = dict[Machine, Json](), [*boxes]
    briefing, briefed = Briefing(folder, keeper, without_silent), set[Machine]()
    while left:
        keeper.look_for(left)
        listed, states = _listed_with_those_present(folder, keeper, names), keeper.states
        witnesses = {
            box: sorted(each for each in _neighbors(keeper, box) if each not in names or names[each] in listed.devices)
            for box in left
            if states[box].get("waits")
        }
        barred = [
            box for box in witnesses if states[box]["is_replacement"] and names[box.number] not in listed.started_early
        ]
        due = [box for box in left if "waits" in states[box] and box not in briefed and box not in barred]
        new = {box for box in keeper.machines if names.get(box.number) in listed.unbriefed}
        whys = briefing.why_unbriefed(due, new)
        briefed |= {box for box in due if not whys[box]}
        # One that has lost its disk learns from its record which orders it had, and from its witnesses the rest.
        held_up = {box: why for box, why in whys.items() if why and (box in new or witnesses.get(box) == [])}
        told = [box for box in witnesses if box not in barred and box not in held_up]
        if listed.devices:
            started_early = listed.started_early | {names[box.number] for box in told}
            unbriefed = listed.unbriefed - {names[box.number] for box in briefed}
            write_installed(folder.path, Installed(listed.devices, started_early, unbriefed))
        words = {box: FirstStart(box.number, states[box]["boot"], tuple(witnesses[box])) for box in told}
        keeper.tell_first_starts({box: keeper.authority.permitting(word) for box, word in words.items()})
        answers |= {box: _answer(states[box], box in barred) for box in left}
        answers |= {box: {"status": "retry", "reason": why} for box, why in held_up.items()}
        left = [box for box in left if answers[box]["status"] == "retry" and time.monotonic() < deadline_s]
        time.sleep(_ROUND_S * bool(left))
    return answers


def _listed_with_those_present(folder: ClusterFolder, keeper: KeyKeeper, names: Mapping[int, str]) -> Installed:
    """The list is written before any box is told, so it never lacks a box's witness."""
    earlier, present = read_installed(folder.path), {names[each] for each in keeper.present if each in names}
    if earlier:
        new = present - earlier.devices
    else:  # so far every box was taken to exist, and was sent each order
        new = {names[box.number] for box, state in keeper.states.items() if state.get("waits")}
    earlier = earlier or Installed()
    listed = earlier._replace(devices=earlier.devices | present, unbriefed=earlier.unbriefed | new)
    if listed != earlier:
        write_installed(folder.path, listed)
    return listed


def _neighbors(keeper: KeyKeeper, box: Machine) -> set[int]:
    """The folder may lack the box's file, or have another edition of it. So the box itself is asked too."""
    return keeper.store.neighbors(box).union(keeper.states[box]["peers"])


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

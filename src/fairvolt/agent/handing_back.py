"""A release: every agent's command ends, and all that is not another client's goes back to how the probe found it."""

from collections.abc import Callable
from dataclasses import replace

from fairvolt.agent.controls import READS_RENEW, Controls
from fairvolt.agent.pace import Pace
from fairvolt.agent.registers import InverterError, Values
from fairvolt.agent.standby import put_back
from fairvolt.agent.state import ReplicatedState, State
from fairvolt.agent.unit import Unit
from fairvolt.logs import log


def hand_back(unit: Unit, state: State, pace: Pace, climb: Callable[[Unit], None]) -> Values:
    """Returns the part of `lasting` that is still owed, since it shows 0."""
    owed = {point: state.lasting[point] for point in unit.caps.zeroed(state.overwritten)}
    shown = {point: entry for point, entry in state.lasting.items() if point not in owed}
    _hand_back(unit, replace(state, to_restore=state.with_lasting(shown)), pace, climb)
    return owed


def _hand_back(unit: Unit, state: State, pace: Pace, climb: Callable[[Unit], None]) -> None:
    controls = unit.controls
    if state.is_put_back and not controls.is_set_up(controls.read()):
        return _report(put_back(unit, state, climb))
    if not (seen := controls.read()).keys() >= state.as_found.keys():
        raise InverterError("it does not show the controls that were probed")
    timers_fire = bool(state.habits) and READS_RENEW not in state.habits  # it has none until a probe has passed
    seen = _end_commands(controls, seen, timers_fire, pace)
    if others := controls.asking(seen):
        log("left_to_another_client", level="warning", controls=others)
    problems = put_back(unit, state, climb)
    _report(problems + controls.restore(controls.read() if state.lasting else seen))


def put_controls_back(controls: Controls, state: ReplicatedState) -> list[str]:
    """For a retirement, once no agent's command is left. Returns what it would not take back."""
    if controls.perhaps_agents(seen := controls.read()):
        return []
    is_whole = False
    try:
        _report(problems := controls.restore(seen))
        is_whole = not problems
    finally:
        if is_whole or not state.now.is_partly_back:
            state.save(is_put_back=is_whole, is_partly_back=not is_whole)
    return problems


def take_controls_again(controls: Controls, seen: Values, state: ReplicatedState) -> None:
    """For an enrollment. Its installer may have changed them since the retirement, so they are noted anew."""
    # A note of the retirement that timed out may have been stored only after they were set up again.
    is_back = state.now.is_put_back and not controls.is_set_up(seen)
    found = seen if is_back else state.now.as_found | {point: seen[point] for point in controls.set_by_others(seen)}
    to_restore = [[*point, value] for point, value in (found | state.now.lasting).items()]
    state.save(is_put_back=False, is_partly_back=False, to_restore=to_restore)
    controls.put_vars_first(controls.read())
    if not controls.enabled(seen := controls.read()):
        controls.set_up(seen)


def _report(problems: list[str]) -> None:
    for problem in problems:
        log("not_restored", level="warning", problem=problem)


def _end_commands(controls: Controls, seen: Values, timers_fire: bool, pace: Pace) -> Values:
    """Every agent's. Whatever asks for something in what it returns is another client's."""
    if not controls.has_twin(seen, timers_fire):
        controls.disable(seen, controls.own(seen))
        pace.await_beat()  # a twin may have had a write in flight
        seen = controls.read()
        is_timed = set(controls.perhaps_agents(seen)) & set(controls.asking(seen))
        if is_timed and not controls.has_twin(seen, timers_fire):
            seen = _outwait(controls, pace)  # what is left of an agent's command lapses, unlike what is renewed
            if controls.has_twin(seen):  # it renews only its vars while its zone needs no power
                controls.stop_twins(seen, controls.points)
                pace.await_lapse()  # those timers are longer
                seen = _outwait(controls, pace)
    if controls.has_twin(seen, timers_fire) or controls.own(seen):
        names = controls.perhaps_agents(seen)
        controls.stop_twins(controls.disable(seen, names), names)
        if again := set(names) & set(controls.perhaps_agents(seen := _outwait(controls, pace))):
            controls.disable(seen, again)
            seen = _outwait(controls, pace)  # whoever enables them once more is no agent
    return seen


def _outwait(controls: Controls, pace: Pace) -> Values:
    """Looks again after a silence in which an agent's command lapses, and any write that it had begun lands."""
    pace.await_lapse()
    return controls.read()

"""Which unit the settings in a record belong to.

Only the unit that the record names is written to. Any other is watched, as it may be that one under a stand-in.
If an operator moves on meanwhile, the settings are not forgotten: they are owed, and go back when their unit shows.
"""

from typing import Any

from fairvolt.agent.identity import Match
from fairvolt.agent.registers import Values
from fairvolt.agent.state import Debt, ReplicatedState, State
from fairvolt.agent.unit import Unit
from fairvolt.logs import log

SHOWS_SERIAL = "it shows a serial"  # a habit

_MOST_OWED = 3  # a record has no room for many
_OWN = (Match.SAME, Match.NEW_FIRMWARE)


class Custody:
    """Other threads read `stranger`, and set `stranger_wanted`."""

    def __init__(self, state: ReplicatedState, revert_s: int) -> None:
        self.stranger = ""  # the identity that shows in place of the engaged unit's
        self.stranger_wanted = False  # the operator engages it
        self.doubt = ""  # why the unit that shows must not be written to
        self._state, self._revert_s = state, revert_s
        self._named_own = False  # the last unit that this start could name was the recorded one

    def follow(self, unit: Unit, hands_back: bool) -> str:
        """At each poll. Returns why it has ended the engagement, if it has."""
        identity, state = unit.inverter.identity, self._state.now
        if state.to_restore is None:
            self._trust()
            if owed := _reclaiming(unit, state.owed):
                self._state.save(**owed)  # which a box that was replaced cannot
            return ""
        match = identity.match(state.identity)
        if identity.shows_serial or match == Match.SAME:
            self._named_own = match in _OWN
        if match == Match.SAME or (hands_back and self._only_hides_serial(unit)):
            self._trust()
            return ""
        reason = f"{str(identity)!r} is not the inverter or firmware that was probed"
        if match == Match.NEW_FIRMWARE and (identity.shows_serial or self._only_hides_serial(unit)):
            self._state.save(engaged=False, rises_w=[], **_payable(unit, self._debt))
        elif hands_back or self.stranger_wanted:
            self._set_aside(unit)
        else:
            is_partial = match == Match.PARTIAL
            self.stranger = "" if is_partial else str(identity)
            advice = f"{reason}: unless that one returns, engage it again"
            self.doubt = "it does not say which inverter it is" if is_partial else advice
            return ""
        self._trust()
        return reason

    def release(self, owed_caps: Values) -> None:
        """Once all else is handed back."""
        debt: Debt = {**self._debt, "to_restore": State().with_lasting(owed_caps)}
        owed = self._state.now.owed + [debt] * bool(owed_caps)
        self._state.save(engaged=False, to_restore=None, rises_w=[], owed=owed[-_MOST_OWED:])

    @property
    def _debt(self) -> Debt:
        state = self._state.now
        revert_s = state.revert_s or self._revert_s
        return Debt(identity=state.identity, to_restore=state.with_lasting(state.lasting_with_rises), revert_s=revert_s)

    def _trust(self) -> None:
        self.stranger, self.stranger_wanted, self.doubt = "", False, ""

    def _only_hides_serial(self, unit: Unit) -> bool:
        """It may do so for good, and must be handed back all the same."""
        if unit.inverter.identity.shows_serial:
            return False
        return (self._named_own or SHOWS_SERIAL not in self._state.now.habits) and _was_set_up(unit, self._debt)

    def _set_aside(self, unit: Unit) -> None:
        debt = self._debt
        owed = [*self._state.now.owed, debt]
        changes = _reclaiming(unit, owed) or {"to_restore": None, "owed": owed[-_MOST_OWED:]}
        self._state.save(engaged=False, rises_w=[], **changes)
        log("settings_owed", level="warning", identity=debt["identity"])


def before_a_probe(unit: Unit, state: State, seen: Values) -> dict[str, Any]:
    """What its record must hold. A unit that an earlier probe set up, under whatever name, was not found so."""
    identity = unit.inverter.identity
    earlier = next((State(**debt) for debt in reversed(state.owed) if _was_set_up(unit, debt)), State())
    found = {point: earlier.as_found.get(point, value) for point, value in seen.items()} | earlier.lasting
    return {
        "identity": str(identity),
        "is_put_back": False,
        "is_partly_back": False,
        "level_kw": 0,
        "spent_writes": 0 if identity.match(state.identity) == Match.OTHER else state.spent_writes,
        "to_restore": [[*point, value] for point, value in found.items()],
        "owed": [debt for debt in state.owed if identity.match(debt["identity"]) not in _OWN],
    }


def _reclaiming(unit: Unit, owed: list[Debt]) -> dict[str, Any]:
    """The changes to the record that have this unit handed back, if it is owed that."""
    for debt in owed:
        may_hold_agents = State(**debt).overwritten  # those outlast a power cut
        if not State(**debt).as_found and unit.caps.zeroed(may_hold_agents):
            continue
        if unit.inverter.identity.match(debt["identity"]) in _OWN and (may_hold_agents or any(_traces(unit, debt))):
            # Those with the same settings may be its stand-ins.
            alike = [other for other in owed if other is not debt and State(**other).as_found == State(**debt).as_found]
            others = [
                other for other in owed if other is not debt and (other not in alike or State(**other).overwritten)
            ]
            return {**_payable(unit, _with_written(debt, alike)), "habits": [], "is_put_back": False, "owed": others}
    return {}


def _with_written(debt: Debt, stand_ins: list[Debt]) -> Debt:
    lasting = (own := State(**debt)).lasting
    for point, entry in (pair for other in stand_ins for pair in State(**other).lasting.items()):
        lasting[point] = lasting.get(point, entry[:1]) + entry[1:]
    return {**debt, "to_restore": own.with_lasting(lasting)}


def _payable(unit: Unit, debt: Debt) -> Debt:
    """New firmware keeps the old settings, but may lack some of their points."""
    kept = debt["to_restore"]
    if not unit.controls.lacking:  # or it may still be starting
        unit.inverter.read_nameplate()
        shown = {*unit.controls.read(), *unit.lasting_points, *unit.caps.zeroed(State(**debt).overwritten)}
        kept = [[model, name, value] for model, name, value in kept if (model, name) in shown]
    return Debt(identity=str(unit.inverter.identity), to_restore=kept, revert_s=debt["revert_s"])


def _was_set_up(unit: Unit, debt: Debt) -> bool:
    """By that probe. No replacement comes with just an agent's timers and modes."""
    return unit.inverter.identity.is_model_of(debt["identity"]) and set(_traces(unit, debt)) == {True}


def _traces(unit: Unit, debt: Debt) -> list[bool]:
    """For each timer and mode that the probe changed, whether this unit has it so."""
    seen, found = unit.controls.read(), State(**debt).as_found
    made = unit.controls.setup | dict.fromkeys(unit.controls.timers, debt["revert_s"])
    return [seen[point] == value for point, value in made.items() if found.get(point, value) != value]

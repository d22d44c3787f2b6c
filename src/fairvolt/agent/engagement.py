"""The operator's `engage` and `release`: each changes the record, and is answered once the driver has followed."""

from concurrent.futures import Future
from dataclasses import dataclass

from fairvolt.agent.driver import Driver
from fairvolt.agent.state import ReplicatedState, State, engagement_id
from fairvolt.control.registry.owner import REQUEST_TIMEOUT_TICKS
from fairvolt.control.registry.records import LATEST_VERSION, Answer, Engagement, EngagementKind, Request
from fairvolt.host.api_messages import ID_LIMIT, refuse_unknown_fields, seen_version_field, text_field
from fairvolt.host.api_server import Json

_ANSWER_TICKS = REQUEST_TIMEOUT_TICKS + 5
_NOT_WITHDRAWN = "the refusal of an `engage` is not stored yet"
_NOT_FORGOTTEN = "it is still engaged with another inverter than the one that shows"


@dataclass(frozen=True, eq=False)
class EngagementRequest(Request):
    alone: bool = True  # no neighbor is probed meanwhile
    replace_curve: bool = False  # its installer's volt-var curve may give way to the standby curve


def parse_engagement(kind: EngagementKind, message: Json, device: int) -> Request:
    refuse_unknown_fields(message, {"id", "device", "alone", "replace_curve", "seen_version"})
    request_id = engagement_id(kind, text_field(message, "id", ID_LIMIT))
    # A release that says nothing of its age, and cannot be told from a forgotten one, is carried out.
    is_ageless = kind == "release" and message.get("seen_version") is None
    seen_version = LATEST_VERSION if is_ageless else seen_version_field(message)
    alone, replace_curve = message.get("alone") is not False, message.get("replace_curve") is True
    return EngagementRequest(
        request_id, device, kind, seen_version=seen_version, alone=alone, replace_curve=replace_curve
    )


class Engager:
    def __init__(self, driver: Driver, state: ReplicatedState) -> None:
        self._driver, self._state = driver, state
        self._engagement: Engagement | None = None
        self._probed_for = b""  # a request's hash: repeating it must not repeat the probe
        self._withdrawal: Future[None] | None = None  # of an `engage` that has come to nothing
        self._until_tick: dict[Request, int] = {}
        self._recorded: list[Answer] = []

    @property
    def mode(self) -> str:
        if self._engagement is None:
            return "recovering"
        if self._driver.probe_wanted:
            return "probing"
        if self._state.now.engaged:
            return "watching" if self._driver.custody.stranger else "engaged"
        return "watching" if self._state.now.to_restore is None else "releasing"

    def _is_suspended(self, mode: str) -> bool:
        """It only watches another unit, and drives again if the engaged one returns."""
        return mode == "watching" and self._state.now.engaged

    @property
    def _is_withdrawing(self) -> bool:
        return self._withdrawal is not None and not self._withdrawal.done()

    def follow(self, engagement: Engagement | None) -> None:
        self._engagement = engagement
        if engagement:
            self._state.follow(engagement)
            self._driver.release_wanted = not engagement.asked_by

    def admit(self, tick: int, request: Request, is_new: bool) -> Answer | None:
        """An answer if it must not reach the record yet. Unless the record shows that it `is_new`, it does nothing."""
        if request.kind == "engage" and self.mode == "releasing":
            return Answer(request, "retry", self._driver.problem or "it is still being released")
        if request.kind == "engage" and is_new and self._is_suspended(self.mode):
            self._driver.custody.stranger_wanted = True
            return Answer(request, "retry", _NOT_FORGOTTEN)
        if request.kind == "engage" and self._is_withdrawing:
            return Answer(request, "retry", _NOT_WITHDRAWN)
        self._until_tick[request] = tick + _ANSWER_TICKS
        return None

    def hear(self, answer: Answer) -> None:
        """The registry's, after `follow`."""
        request, engagement = answer.request, self._engagement
        self._recorded.append(answer)
        if answer.status != "acknowledged" or not engagement or not isinstance(request, EngagementRequest):
            return
        if request.kind == "release":
            self._driver.refusal = ""
        elif engagement.asked_by not in (b"", self._probed_for) and not self._is_withdrawing:
            self._probed_for = engagement.asked_by  # this one, or a later one that has joined it
            if self.mode == "watching" and not self._state.now.engaged:
                self._driver.standby.may_replace_curve = request.replace_curve
                self._driver.ask_for_probe(request.alone)

    def answers(self, tick: int, why_silent: str) -> list[Answer]:
        """Given `why_silent`, a replacement may have undone what the driver has come to."""
        outcomes = [(answer, self._outcome(answer)) for answer in self._recorded]
        self._recorded, given = [], []
        for answer, outcome in outcomes:
            if why_silent and outcome.status != "retry":
                outcome = Answer(answer.request, "retry", why_silent)
            if outcome.status == "retry" != answer.status and tick < self._until_tick[answer.request]:
                self._recorded.append(answer)
            else:
                del self._until_tick[answer.request]
                given.append(outcome)
        return given

    def _outcome(self, answer: Answer) -> Answer:
        request, mode, driver = answer.request, self.mode, self._driver
        if request.kind == "release":
            if answer.status == "retry":
                return Answer(request, "retry", f"the release is not stored yet: {answer.reason}")
            if mode == "engaged" or self._is_suspended(mode):
                return Answer(request, "refused", "it was engaged again since this was first asked")
            if mode != "watching":
                doing = "it is still ending its commands, and" if driver.writing else "it has stopped commanding, but"
                return Answer(request, "retry", f"{doing} cannot hand back yet: {driver.problem or 'slow'}")
            if answer.status == "acknowledged" and (owed := self._state.now.owed):
                is_cap = State(**owed[-1]).overwritten and not State(**owed[-1]).as_found
                what = "a power limit that reads 0" if is_cap else "its revert timers and modes"
                reason = f"{owed[-1]['identity']!r} gets {what} back if it shows again"
                if overwritten := [repr(debt["identity"]) for debt in owed if State(**debt).overwritten]:
                    reason += f". Until then, an agent's curve or power limits stay in {' and '.join(overwritten)}"
                return answer._replace(reason=reason)
        elif answer.status == "acknowledged" and mode == "probing":
            return Answer(request, "retry", driver.problem or "its inverter is being probed")
        elif answer.status == "acknowledged" and self._is_suspended(mode):
            return answer._replace(reason=_NOT_FORGOTTEN)
        elif answer.status == "acknowledged" and mode != "engaged":
            if self._engagement and (asked_by := self._engagement.asked_by):
                # While the record names one, a repeat after a restart would be probed for again.
                if mode == "watching" and asked_by == self._probed_for and not self._is_withdrawing:
                    self._withdrawal = self._state.begin_saving(engaged=False)
                return Answer(request, "retry", _NOT_WITHDRAWN)
            return Answer(
                request, "refused", driver.refusal or "it was released or restarted since this was first asked"
            )
        return answer

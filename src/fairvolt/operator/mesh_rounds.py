"""An errand's rounds over a mesh, where each costs seconds of airtime. So a box is asked only what it has not said."""

import time
from collections.abc import Callable, Mapping
from http import HTTPStatus
from typing import TYPE_CHECKING

from fairvolt.host.api_messages import without_focus
from fairvolt.host.mesh_access import Call, MeshAccess, Outcome
from fairvolt.keys.machine import Machine
from fairvolt.operator.counting import UNASKED
from fairvolt.operator.log import Json

if TYPE_CHECKING:
    from fairvolt.operator.spreading import Errand

_SAMPLE = 5
_WAIT_S = 2.0
_UNSETTLED = "may_hold_curve", "ramping_down", "in_doubt"
_NOT_ASKED = {"status": "retry", "reason": "it has not been asked yet", UNASKED: True}
_NOT_CONCERNED = {"status": "heard", "devices": []}


class MeshRounds:
    def __init__(
        self,
        access: MeshAccess,
        boxes: Mapping[int, Machine],
        is_urgent: bool,
        understood: Callable[[int, Json, bool], Json],
    ) -> None:
        """`boxes` are by their places. An urgent one is drafted on the word of the first box that answers."""
        self._access, self._boxes, self._may_sample, self._understood = access, boxes, is_urgent, understood
        self._message: Json = {}
        self._has_asked, self._may_focus = False, True
        self._replies: dict[int, tuple[float, Json]] = {}  # to that message, by the box's place, with their times

    def replies(self, errand: "Errand") -> list[Json]:
        """Of every box, in their order. One that the errand does not name answers only if it is concerned."""
        message, named, places = {**errand.message}, {*errand.hosts}, [*self._boxes]
        if is_new := message != self._message:
            self._message, self._replies = message, {}
        is_durable = errand.answer["status"] == "acknowledged" and not is_new
        late = {*errand.answer.get("not_yet", ())}
        open_ = {at for at in places if self._is_open(at, is_durable, late)}
        asked = [at for at in places if at in named and at in open_]
        others = [at for at in places if at not in named and at in open_]
        is_sample, self._may_sample = self._may_sample and bool(asked) and not errand.is_drafted, False
        if is_sample:
            # An answer brings all the zone's old orders, and a pause must not wait while those cross the radio.
            asked, others = self._entry_boxes(asked) if errand.needs_no_word else self.sample(asked), []
        if asked or (asked := others[:1]):
            self._ask(errand, asked, others, is_sample)
        return [self._reply(at) or (_NOT_ASKED if at in named else _NOT_CONCERNED) for at in places]

    def sample(self, places: list[int]) -> list[int]:
        """The entry boxes among them, which need no radio, or else a few."""
        return self._entry_boxes(places) or places[:: max(len(places) // _SAMPLE, 1)]

    def _entry_boxes(self, places: list[int]) -> list[int]:
        entry_boxes = {each.number for each in {*self._access.entry_boxes} - self._access.silent_entry_boxes}
        return [at for at in places if at in self._boxes and self._boxes[at].number in entry_boxes]

    def _ask(self, errand: "Errand", asked: list[int], others: list[int], is_sample: bool) -> None:
        def is_enough(outcome: Outcome) -> bool:
            return is_sample and any(state["running"] for state in outcome[1].get("devices", ()))

        message = self._message if self._may_focus else without_focus(self._message)
        calls = [Call(self._boxes[at], errand.path, message) for at in asked]
        places = {self._boxes[at]: at for at in (*asked, *others)}
        outcomes = self._access.ask(calls, _WAIT_S, [self._boxes[at] for at in others if at not in asked], is_enough)
        if any(code == HTTPStatus.BAD_REQUEST for code, _ in outcomes.values()) and message != without_focus(message):
            self._may_focus = False  # it has met an earlier release
            return self._ask(errand, asked, others, is_sample)
        may_have_changed, self._has_asked = errand.is_drafted and self._has_asked, True
        for box, (code, reply) in outcomes.items():
            if code or not self._reply(places[box]).get("devices"):
                self._replies[places[box]] = time.monotonic(), self._understood(code, reply, may_have_changed)

    def _is_open(self, at: int, is_durable: bool, late: set[str]) -> bool:
        if "devices" not in (reply := self._reply(at)):
            return not is_durable  # it will hear from its neighbors
        states = reply["devices"]
        return not is_durable or any(
            each["device"] in late or not each["saved"] or any(map(each.get, _UNSETTLED)) for each in states
        )

    def _reply(self, at: int) -> Json:
        came_s, reply = self._replies.get(at, (0, {}))
        clock = {"clock_s": reply["clock_s"] + time.monotonic() - came_s} if "clock_s" in reply else {}
        devices = {"devices": [state | {"host": at} for state in reply["devices"]]} if "devices" in reply else {}
        return reply | clock | devices

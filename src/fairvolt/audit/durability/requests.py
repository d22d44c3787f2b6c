"""Promise 4 from the operator's side: what was acknowledged is what the inverters held, once and for good."""

import math
import re
from collections import defaultdict
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field
from itertools import pairwise
from typing import Any

import numpy as np

from fairvolt.audit.durability.promise import State
from fairvolt.audit.results.tally import Breach, Tally
from fairvolt.errors import InputError, require_format
from fairvolt.record.starts import Restore
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICKS_PER_S

FORMAT = 1

_IN_FLIGHT_S = 1.0
_SCRIPTED_ID = re.compile(r"event-\d+(\.\d+)?-\d+")  # a later edition may add to a label
_UNTOUCHED = State(0, 0, 1.0, True)

# What it is worth to pair a request with a step.
_EXPLAINS_A_CHANGE = 6
_EXPLAINS_AN_ANSWER = 4  # the step changes nothing, but without it the answer would be a breach
_MERELY_FITS = 2
_LAST_RESORT = 1  # a change, out of the request's time: it may have been sent before, by a client that keeps no log


@dataclass(eq=False)
class Request:
    id: str
    device: str
    kind: str
    scale: float | None
    kva: float | None
    sent_s: float = math.inf
    announced: bool = False  # it was logged before it was sent
    refused: bool = False
    answer: State | None = None  # the first acknowledgment, with the tick that it cites
    answers: list[State] = field(default_factory=list)  # those of its repeats too
    acknowledged_s: float = math.inf
    last_logged_s: float = -math.inf
    by_hand: bool = False
    tries: list[tuple[float, str]] = field(default_factory=list)  # when each was sent, and its last status

    @property
    def is_scripted(self) -> bool:
        """The scenario's own operator sent it, for one of its events."""
        return not self.by_hand and _SCRIPTED_ID.fullmatch(self.id) is not None

    def was_sent_by(self, tick: int) -> bool:
        """A client's clock counts unless it is shown to be ahead of the record's."""
        first = (self.sent_s - _IN_FLIGHT_S) * TICKS_PER_S
        return first <= tick or not self.announced or (self.answer is not None and first > self.answer.tick)

    def applied(self, state: State, table_kva: float) -> tuple[float, bool]:
        if self.kind != "capacity":
            return state.scale, self.kind == "enroll"
        if self.scale is not None:
            return state.scale * self.scale, state.enrolled
        return (self.kva or 0) / max(table_kva, 1e-9), state.enrolled


def parse(lines: Iterable[Mapping[str, Any]]) -> list[Request]:
    """An id that was refused may be used again, so what is asked is part of a request's identity."""
    requests: dict[tuple[object, ...], Request] = {}
    for number, line in enumerate(lines, 1):
        where = f"requests.jsonl, line {number}"
        require_format(where, line.get("format"), FORMAT)
        try:
            scale, kva = (None if line.get(name) is None else float(line[name]) for name in ("scale", "kva"))
            new = Request(str(line["id"]), str(line["device"]), line["kind"], scale, kva)
            request, t_s = requests.setdefault((new.id, new.device, new.kind, scale, kva), new), float(line["t_s"])
            request.sent_s, request.last_logged_s = min(request.sent_s, t_s), max(request.last_logged_s, t_s)
            request.announced |= line["status"] == "sent"
            request.by_hand |= bool(line.get("by_hand"))
            is_answer = line["status"] != "sent" and request.tries and request.tries[-1][1] == "sent"
            request.tries.append((request.tries.pop()[0] if is_answer else t_s, line["status"]))
            request.refused |= line["status"] == "refused"
            if line["status"] == "acknowledged":
                answer = State(int(line["tick"]), int(line["version"]), float(line["new_scale"]), line["enrolled"])
                request.answers.append(answer)
                if t_s < request.acknowledged_s:
                    request.acknowledged_s, request.answer = t_s, answer
        except KeyError as error:
            raise InputError(f"{where}: has no field {error}") from error
        except (TypeError, ValueError, OverflowError) as error:
            raise InputError(f"{where}: {error}") from error
    return list(requests.values())


def unsent(scenario: Scenario, requests: list[Request], ticks: int) -> int:
    """The scenario's changes that were due, but never sent: its operator sends a device one at a time."""
    due = 0
    for event in scenario.events:
        if event.kind in ("enroll", "retire", "capacity") and event.tick < ticks:
            # A device that was installed during the run has an event at 0 s, which nobody asked for.
            due += len(event.devices) if event.tick else int(scenario.in_table[event.devices].sum())
    return max(due - sum(request.is_scripted for request in requests), 0)


class Ledger:
    """Holds the requests against the states that the record shows."""

    def __init__(self, every_request_is_logged: bool, recorded_ticks: int, from_tick: int = 0) -> None:
        """What came before `from_tick` has been judged already."""
        self._from_tick = from_tick
        self._restores: Sequence[Restore] = ()  # of the device that is being judged
        self.safety, self.durability = Tally(), Tally()
        self.unlogged: list[tuple[str, int]] = []  # device and tick
        self._closed, self._recorded_ticks = every_request_is_logged, recorded_ticks

    def judge(
        self,
        requests: list[Request],
        states: Mapping[str, list[State]],
        table_kva: Mapping[str, float],
        restores_of: Callable[[str], Sequence[Restore]] = lambda device: (),
    ) -> None:
        by_device = defaultdict(list)
        for request in sorted(requests, key=_order_of_commits):
            by_device[request.device].append(request)
        for device in sorted(by_device.keys() | states.keys()):
            self._restores = restores_of(device)
            self._judge_device(device, by_device[device], states.get(device, [_UNTOUCHED]), table_kva.get(device, 0))

    def _judge_device(self, device: str, requests: list[Request], states: list[State], kva: float) -> None:
        causes = _causes(requests, states, kva, self._closed)
        done = {request: states[step + 1] for step, request in causes.items()}
        changes: list[tuple[State, Request | None]] = []  # since the last break
        for step, (old, new) in enumerate(pairwise(states)):
            change = f"scale {old.scale:.6g} became {new.scale:.6g}, enrolled {old.enrolled} became {new.enrolled}"
            earlier = (r for r, commit in done.items() if commit.tick < new.tick and _same(r.applied(old, kva), new))
            if new.unseen_from is not None:
                self._judge_break(device, requests, changes, new)
                changes = []
            elif new.version <= old.version:
                self._broken(
                    "change undone", new.tick, device, f"{change}, as version {old.version} became {new.version}"
                )
            elif _same((old.scale, old.enrolled), new):
                continue
            elif step in causes:
                changes.append((new, causes[step]))
            elif repeat := next((r for r in earlier if self._repeats(r, done[r], new)), None):
                self._broken("applied twice", new.tick, device, f"{change}, by request {repeat.id} again")
            elif self._closed:
                self._broken("change undone", new.tick, device, f"{change}, which no request asked for")
            else:
                self.unlogged.append((device, new.tick))
                changes.append((new, None))
        for request in requests:
            if request.answer and self._from_tick <= max(request.answer.tick, 0) < self._recorded_ticks:
                self._judge_answer(request, request.answer, done.get(request), states, kva)

    def _judge_break(
        self, device: str, requests: list[Request], changes: list[tuple[State, Request | None]], after: State
    ) -> None:
        """Whatever a break in the record hides, it takes back nothing that was acknowledged.

        Only a logged acknowledgment proves that a change had reached the disks of a backup. Any other is in doubt.
        """

        def is_lost(state: State) -> bool:
            is_gone = state.tick < after.tick and not _includes(after, state)
            return is_gone and not self._is_taken_back(state.tick, after.tick)

        held = f"its inverter then held {after.version}, at scale {after.scale:.6g}"
        for request in requests:
            if answer := next(filter(is_lost, request.answers), None):
                detail = f"request {request.id} had version {answer.version}; {held}"
                return self._broken("change undone", after.tick, device, detail)
        for change, cause in changes if after.tick >= self._from_tick else ():
            may_be_promised = not cause or (cause.answer and cause.answer.tick < after.tick)
            is_restored = any(change.tick < restore.first_tick <= after.tick for restore in self._restores)
            if may_be_promised and is_restored and is_lost(change):
                detail = f"the change of {change.tick / TICKS_PER_S:g} s had version {change.version}; {held}"
                self.durability.doubt(Breach("change undone", after.tick / TICKS_PER_S, detail, devices=(device,)))

    def _is_taken_back(self, tick: int, by_tick: int) -> bool:
        return any(restore.takes_back(tick) and restore.first_tick <= by_tick for restore in self._restores)

    def _repeats(self, request: Request, first: State, second: State) -> bool:
        """An unlogged client may have asked for the same again, so a live run needs a retry or a restart as a cause."""
        if self._is_taken_back(first.tick, second.tick):
            return False
        retried = request.answer is None or second.tick <= (request.last_logged_s + _IN_FLIGHT_S) * TICKS_PER_S
        return request.scale is not None and (self._closed or retried or second.epoch > first.epoch)

    def _judge_answer(
        self, request: Request, answer: State, commit: State | None, states: list[State], kva: float
    ) -> None:
        self.durability.exercised = True
        breaks = [(state.unseen_from, state.tick) for state in states if state.unseen_from is not None]
        if any(first <= answer.tick < end for first, end in breaks):
            return
        held = _held_at(answer, states)
        took_effect = commit.tick <= answer.tick if commit else _same(request.applied(held, kva), held)
        if not took_effect and any(end <= answer.tick for _, end in breaks):
            took_effect, commit = True, None  # it may repeat a request that the break hides
        if not took_effect or held.version < answer.version or not _same((answer.scale, answer.enrolled), held):
            detail = (
                f"request {request.id} ({request.kind}) was acknowledged with version {answer.version} and scale"
                f" {answer.scale:.6g}; its inverter held version {held.version}, scale {held.scale:.6g},"
                f" enrolled {held.enrolled}"
            )
            rule = "acknowledged but not held"
            if not commit and self._is_taken_back(answer.tick, self._recorded_ticks):  # its ticks may be on a shelf
                self.durability.doubt(Breach(rule, answer.tick / TICKS_PER_S, detail, devices=(request.device,)))
            else:
                self._broken(rule, answer.tick, request.device, detail)
        if request.kind == "capacity" and commit and commit.last_outside_tick >= answer.tick:
            until_s = commit.last_outside_tick / TICKS_PER_S
            detail = f"request {request.id} was acknowledged, but the output was past the new rating until {until_s} s"
            self.safety.add(
                Breach("cut acknowledged early", answer.tick / TICKS_PER_S, detail, devices=(request.device,))
            )

    def _broken(self, rule: str, tick: int, device: str, detail: str) -> None:
        if max(tick, 0) >= self._from_tick:
            self.durability.add(Breach(rule, tick / TICKS_PER_S, detail, devices=(device,)))


def _causes(requests: list[Request], states: list[State], kva: float, closed: bool) -> dict[int, Request]:
    """For steps from one state to the next, the requests behind them: the pairing that explains the most.

    A step that changes nothing may be a stored refusal, or a request that asked for what already held.
    """
    asking = [request for request in requests if request.answer or not request.refused]
    worth = np.zeros((len(asking), len(states) - 1))
    for row, request in enumerate(asking):
        answer = request.answer
        needs_one = answer and not _same(request.applied(held := _held_at(answer, states), kva), held)
        for step, (old, new) in enumerate(pairwise(states)):
            if new.version <= old.version or not _same(request.applied(old, kva), new):
                continue
            changes, was_sent = not _same((old.scale, old.enrolled), new), request.was_sent_by(new.tick)
            if closed and not was_sent:
                continue
            # A cell may lag its client's clock, so a step can seem older than the request whose answer cites it.
            was_sent |= answer is not None and answer.version == new.version
            if was_sent and (not answer or new.tick <= answer.tick):
                gain = _EXPLAINS_A_CHANGE if changes else _EXPLAINS_AN_ANSWER if needs_one else _MERELY_FITS
            else:
                gain = _LAST_RESORT if changes else 0
            if gain:
                # Among equals, the first request goes with the first step.
                worth[row, step] = gain + (1 - row / len(asking)) * (1 - step / len(states)) / len(states)
    from scipy.optimize import linear_sum_assignment  # slow to load, and most runs have no request

    pairs = zip(*linear_sum_assignment(worth, maximize=True), strict=True)
    return {int(step): asking[row] for row, step in pairs if worth[row, step]}


def _held_at(answer: State, states: list[State]) -> State:
    return [state for state in states if state.tick <= max(answer.tick, 0)][-1]


def _order_of_commits(request: Request) -> tuple[float, ...]:
    """By the version that its answer cites. Clients log by clocks of their own, which only break ties."""
    version = request.answer.version if request.answer else math.inf
    return version, request.acknowledged_s, request.sent_s


def _includes(held: State, answer: State) -> bool:
    return held.version > answer.version or (
        held.version == answer.version and _same((answer.scale, answer.enrolled), held)
    )


def _same(wanted: tuple[float, bool], state: State) -> bool:
    return math.isclose(wanted[0], state.scale, rel_tol=1e-5, abs_tol=1e-9) and wanted[1] == state.enrolled

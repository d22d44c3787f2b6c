"""The scenario's operator: turns its events into requests, and repeats each until it is settled."""

import heapq
import itertools
import threading
from collections import deque
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import TYPE_CHECKING, Any, NamedTuple

from fairvolt.control.registry.records import Request
from fairvolt.host.api_messages import answer_message, parse_request
from fairvolt.operator.client import CONCURRENT_REQUESTS, Client
from fairvolt.operator.log import Json, log_line
from fairvolt.operator.request_labels import REQUEST_KINDS, labeled
from fairvolt.operator.scripted_orders import give_in_real_time, scripted_orders
from fairvolt.scenario.model import Devices, Event, Scenario
from fairvolt.units import TICK_S, TICKS_PER_S

if TYPE_CHECKING:
    from fairvolt.host.hosted_node import HostedNode
    from fairvolt.wire.folder import ClusterFolder

_RETRY_TICKS = 3
_FRESH_TICKS = 5 * TICKS_PER_S  # too few for a record to be lost and reseeded


class _Pending(NamedTuple):
    device: int
    message: Json
    event_tick: int
    sent_before: bool = False


class _Schedule:
    """One request at a time for each device, in the order of the events."""

    def __init__(self, scenario: Scenario, plan: Mapping[str, Any] = {}, first_tick: int = 0) -> None:
        self._latecomers, self._first_tick = plan.get("latecomers", {}), first_tick
        self._devices = scenario.devices
        self._labels = {place: each.label for place, each in labeled(scenario, plan.get("requests", ())).items()}
        self._order = itertools.count()
        self._timed: list[tuple[int, int, _Pending]] = []
        self._queues: dict[int, deque[_Pending]] = {}
        self._versions: dict[int, int] = {}  # the latest that each device acknowledged
        for event in scenario.events:
            self.add(event)

    def add(self, event: Event, devices: Devices | None = None) -> None:
        """Its rows are of these `devices`, or else of the scenario's."""
        devices = self._devices if devices is None else devices
        if event.kind in REQUEST_KINDS:
            label = self._labels.get(event.number, event.number)
            asks = {"scale": float(event.fields["scale"])} if event.kind == "capacity" else {}
            is_past = event.tick + _FRESH_TICKS < self._first_tick
            missed = set(self._latecomers.get(label, ()) if is_past else ())
            for row in event.devices:
                device, name = int(devices.id[row]), str(devices.name[row])
                message = {"id": f"event-{label}-{device}", "device": name, "kind": event.kind, **asks}
                if device not in missed:
                    self._at(event.tick, _Pending(device, message, event.tick))

    def due(self, tick: int) -> list[_Pending]:
        due = []
        while self._timed and self._timed[0][0] <= tick:
            pending = heapq.heappop(self._timed)[2]
            queue = self._queues.setdefault(pending.device, deque())
            if queue and queue[0].message is pending.message:
                due.append(pending)
            else:
                queue.append(pending)
                due += [pending] * (len(queue) == 1)
        for pending in due:
            if not pending.sent_before:
                pending.message["seen_version"] = self._versions.get(pending.device, 0)
        return due

    def answered(self, tick: int, pending: _Pending, answer: Json) -> None:
        queue = self._queues[pending.device]
        if answer["status"] == "retry":
            self._at(tick + _RETRY_TICKS, pending._replace(sent_before=True))
            return
        queue.popleft()
        self._versions[pending.device] = answer.get("version", self._versions.get(pending.device, 0))
        if queue:
            self._at(tick, queue[0])

    def _at(self, tick: int, pending: _Pending) -> None:
        heapq.heappush(self._timed, (tick, next(self._order), pending))


class Operator:
    """In virtual time, straight into the node."""

    def __init__(self, scenario: Scenario) -> None:
        self.log: list[Json] = []
        self._schedule = _Schedule(scenario)
        self._out: dict[Request, _Pending] = {}

    def add(self, event: Event) -> None:
        self._schedule.add(event)

    def step(self, tick: int, node: "HostedNode") -> None:
        """Call it before the node's step."""
        for answer in node.answers():
            pending, message = self._out.pop(answer.request), answer_message(answer)
            self.log.append(log_line(pending.message, tick / TICKS_PER_S, message))
            self._schedule.answered(tick, pending, message)
        for pending in self._schedule.due(tick):
            if not pending.sent_before:
                self.log.append(log_line(pending.message, tick / TICKS_PER_S))
            request = parse_request(pending.message, pending.device)
            self._out[request] = pending
            node.submit(request)


class HttpOperator:
    """In real time, over the hosts' API, from threads of its own."""

    def __init__(
        self,
        scenario: Scenario,
        cluster: "ClusterFolder",
        log: Callable[[Json], None],
        now_s: Callable[[], float],
    ) -> None:
        self.client, self._log, self._now_s = Client(cluster), log, now_s
        self._schedule = _Schedule(scenario, cluster.plan(), self._tick())
        self._lock = threading.Lock()
        self._closed = threading.Event()
        self._senders = ThreadPoolExecutor(CONCURRENT_REQUESTS, "operator")
        self._thread = threading.Thread(target=self._dispatch, name="operator", daemon=True)
        self._thread.start()
        if orders := scripted_orders(scenario):
            task = orders, cluster, self.client, now_s, self._closed
            threading.Thread(target=give_in_real_time, args=task, name="orders", daemon=True).start()

    def add(self, event: Event, devices: Devices) -> None:
        with self._lock:
            self._schedule.add(event, devices)

    def close(self) -> None:
        """Answers that come later are not logged."""
        with self._lock:
            self._closed.set()
        self._thread.join()
        self._senders.shutdown(wait=False, cancel_futures=True)

    def _tick(self) -> int:
        return int(self._now_s() * TICKS_PER_S // 1)

    def _dispatch(self) -> None:
        while not self._closed.wait(TICK_S / 2):
            with self._lock:
                for pending in self._schedule.due(self._tick()):
                    self._senders.submit(self._send, pending)

    def _send(self, pending: _Pending) -> None:
        if not pending.sent_before:
            self._write(pending, None)
        answer = self.client.attempt(pending.message)
        if answer["status"] == "refused" and (version := self._version_at_event(pending)):
            pending.message["seen_version"] = version
            answer = self.client.attempt(pending.message)
        self._write(pending, answer)
        with self._lock:
            self._schedule.answered(self._tick(), pending, answer)

    def _version_at_event(self, pending: _Pending) -> int:
        """For a device that lacks old ids. 0 for an event long past, which an earlier start may have sent."""
        state = self.client.status(pending.message["device"])
        return state["version"] if "version" in state and state["tick"] < pending.event_tick + _FRESH_TICKS else 0

    def _write(self, pending: _Pending, answer: Json | None) -> None:
        with self._lock:
            if not self._closed.is_set():
                self._log(log_line(pending.message, self._now_s(), answer))

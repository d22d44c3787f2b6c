"""Takes the state of a line switch from an operator, and answers once a controller has it on its disk."""

import time
from concurrent.futures import Future
from typing import NamedTuple

from fairvolt.control.facts.fact import Fact
from fairvolt.control.node import Node
from fairvolt.host.api_messages import SwitchRequest
from fairvolt.host.api_server import Json

_ON_AIR_S = 0.3  # by then it has been sent, so that it does not go down with this host
_SAVING_S = 3.0


class _Waiting(NamedTuple):
    since_s: float
    devices: list[int]
    fact: Fact
    future: Future[Json]


class SwitchDesk:
    def __init__(self) -> None:
        self._waiting: list[_Waiting] = []

    def submit(self, node: Node, request: SwitchRequest, version: int, future: Future[Json]) -> None:
        """If no device is named, all here that it concerns are told: any one of them might be cut off."""
        facts = {wires: wires.report(request.switch, request.closed, version) for wires in node.fleet.maps}
        concerned = {
            device: fact
            for device in (node.ids.tolist() if request.device < 0 else [request.device])
            if (wires := node.following.map_of(device)) and (fact := facts[wires])
        }
        if not concerned:
            whom = "any controller" if request.device < 0 else "this device"
            future.set_result({"status": "refused", "reason": f"no switch {request.switch[:80]!r} concerns {whom}"})
        elif not (devices := sorted(concerned.keys() & node.ids[node.running].tolist())):
            future.set_result({"status": "retry", "reason": "the controller is not running"})
        else:
            fact = max(node.facts.outranking(device, concerned[device]) for device in devices)
            node.facts.give(devices, fact)
            self._waiting.append(_Waiting(time.monotonic(), devices, fact, future))

    def answer(self, node: Node) -> None:
        for since_s, devices, fact, future in self._waiting:
            waited_s, saved = time.monotonic() - since_s, [each for each in devices if node.facts.is_saved(each, fact)]
            if saved and waited_s > _ON_AIR_S:
                future.set_result({"status": "acknowledged", "device": saved[0], "version": fact.version})
            elif waited_s > _SAVING_S:
                future.set_result({"status": "retry", "reason": "it is not on the controller's disk yet"})
        self._waiting = [each for each in self._waiting if not each.future.done()]

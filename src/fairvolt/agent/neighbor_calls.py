"""A box's own question to one neighbor, carried as the office's are. Its link says who may ask."""

import json
import os
import threading
import time
from collections.abc import Callable
from contextlib import suppress

from fairvolt.host.api_server import Json
from fairvolt.host.mesh_texts import deflated, inflated, json_bytes
from fairvolt.units import TICK_S
from fairvolt.wire.relay.haul import PIECE_BYTES, Haul, Piece
from fairvolt.wire.relay.packets import pieces_of, whole_of
from fairvolt.wire.relay.relay import QUIET_HOPS, Relay, name_of

TO_A_NEIGHBOR = b"N"  # a question's first byte

_NONCE_BYTES = 8


class NeighborCalls:
    def __init__(self, relay: Relay, lock: threading.Lock) -> None:
        self.answer: Callable[[Json], Json] = lambda message: {}
        self._relay, self._lock = relay, lock

    def ask(self, neighbor: int, message: Json) -> Json:
        """It waits. The answer is empty if none came."""
        text = TO_A_NEIGHBOR + os.urandom(_NONCE_BYTES) + deflated(json_bytes(message))
        with self._lock:
            self._relay.ask_neighbor(began_s := time.monotonic(), text, neighbor)
        while time.monotonic() < began_s + QUIET_HOPS * self._relay.pace.hop_s:
            time.sleep(TICK_S)
            with self._lock:
                pieces = {data for _, data in (self._relay.collected(name_of(text)) or Haul()).pieces}
            with suppress(ValueError):
                if (whole := whole_of(pieces)) and isinstance(answer := json.loads(inflated(whole)), dict):
                    return answer
        return {}

    def haul_for(self, question: bytes) -> Haul:
        """Raises ValueError, KeyError or TypeError."""
        text = deflated(json_bytes(self.answer(json.loads(inflated(question[1 + _NONCE_BYTES :])))))
        return Haul([Piece(name_of(text), piece) for piece in pieces_of(text, PIECE_BYTES)])

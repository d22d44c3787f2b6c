"""Signed settings cross a mesh in pieces. The taker says how much it has, so a sender may stop and go on."""

from collections.abc import Callable
from typing import Any

from fairvolt.keys.edition import MOST_BYTES, SignedSettings
from fairvolt.wire.relay.relay import name_of

_PIECE_BYTES = 1800  # twice that fits a request's body

Json = dict[str, Any]


def piece_of(signed: SignedSettings, at: int) -> Json:
    data = signed.encode()
    piece = data[at : at + _PIECE_BYTES].hex()
    return {"box": signed.box, "name": name_of(data).hex(), "size": len(data), "at": at, "piece": piece}


def hand_over(signed: SignedSettings, send: Callable[[Json], Json]) -> Json:
    """Returns the first answer that asks for no more, or that has got no further."""
    at = 0
    while (wanted := (answer := send(piece_of(signed, at))).get("wants_from", at)) > at:
        at = wanted
    return answer


class Pieces:
    """Of one box's settings at a time."""

    def __init__(self) -> None:
        self._name, self.data = "", b""

    def whole_with(self, piece: Json) -> bytes | None:
        """Raises ValueError, KeyError or TypeError."""
        if piece["name"] != self._name:
            self._name, self.data = piece["name"], b""
        if piece["at"] == len(self.data):
            self.data += bytes.fromhex(piece["piece"])
        if len(self.data) < min(piece["size"], MOST_BYTES):
            return None
        whole, self.data = self.data, b""
        return whole

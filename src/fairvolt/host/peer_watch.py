"""Warns in the log of each peer that falls silent, and tells when it is back."""

from collections.abc import Callable

from fairvolt.logs import log
from fairvolt.wire.addresses import grid_number

HEARS_NOBODY = "it hears none of its neighbors"

_WARN_AFTER_S = 8.0  # of being missing, which takes 2 s, or longer with broadcast


class PeerWatch:
    def __init__(self, missing: Callable[[], list[int]], role: str) -> None:
        self._missing, self._role = missing, role
        self._missing_since_s: dict[int, float] = {}
        self._warned: set[int] = set()

    def tend(self, now_s: float) -> None:
        since_s = {peer: self._missing_since_s.get(peer, now_s) for peer in self._missing()}
        silent = {peer for peer, then_s in since_s.items() if now_s - then_s >= _WARN_AFTER_S}
        for peer in sorted(silent - self._warned):
            log("peer_silent", level="warning", peer=self._name(peer))
        for peer in sorted(self._warned - silent):
            log("peer_back", peer=self._name(peer), missed_s=round(now_s - self._missing_since_s[peer]))
        self._missing_since_s, self._warned = since_s, silent

    def _name(self, peer: int) -> str:
        return f"{self._role} {peer}" if peer < grid_number(0) else f"grid {peer - grid_number(0)}"

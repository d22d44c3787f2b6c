"""A folder cannot say whether its handover has taken place, and neither can an old or empty disk. The new hosts can."""

import threading
from concurrent.futures import ThreadPoolExecutor

from fairvolt.host.access import machines_access
from fairvolt.host.api_client import call
from fairvolt.host.changeover import HANDOVER_PATH
from fairvolt.keys.keyring import Keyring
from fairvolt.wire.folder import ClusterFolder, edition_id
from fairvolt.wire.generations import Generations

_TIMEOUT_S = 2.0
_GAP_S = 0.5
_AT_ONCE = 16


class Scout:
    """Asks the hosts of the following placement until one has moved, or a majority has not."""

    def __init__(self, folder: ClusterFolder, keyring: Keyring | None, generations: Generations) -> None:
        self._closed, self._generations = threading.Event(), generations
        self._unasked: set[int] = set()
        # With more hosts, each quorum has a second disk, whose host tells of the handover in its greeting.
        self._has_one_host = len(folder.addresses().serving) == 1
        if following := folder.following():
            self._plan, addresses = following.plan(), following.addresses()
            self._hosts, self._access = addresses.serving, machines_access(following, addresses, keyring)
            self._unasked = set(self._hosts)
            threading.Thread(target=self._ask_around, daemon=True).start()

    def awaited(self) -> set[int]:
        """The hosts without whose word nobody may command."""
        return self._unasked if self._has_one_host else set()

    def close(self) -> None:
        self._closed.set()

    def _ask_around(self) -> None:
        while 2 * len(self._unasked) >= len(self._hosts):
            with ThreadPoolExecutor(_AT_ONCE) as pool:
                placements = dict(zip(self._unasked, pool.map(self._placement_of, self._unasked), strict=True))
            if self._plan["placement"] in placements.values():
                self._generations.latest_placement = max(self._generations.latest_placement, self._plan["placement"])
                return
            self._unasked = {host for host, placement in placements.items() if placement is None}
            if self._closed.wait(_GAP_S):
                return
        self._unasked = set()

    def _placement_of(self, host: int) -> int | None:
        """One of another history, or of a later edition, cannot say."""
        stand = call(self._hosts[host], self._access, HANDOVER_PATH, None, _TIMEOUT_S)[1]
        if "placement" not in stand or stand["edition"] > self._plan["edition"]:
            return None
        return stand["placement"] if stand.get("edition_id", "") == edition_id(self._plan, stand["edition"]) else None

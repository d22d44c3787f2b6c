"""A folder cannot say whether its handover has taken place, nor can an old or empty disk.

So the new hosts are asked.
"""

import threading
from pathlib import Path

from fairvolt.host.access import machines_access
from fairvolt.host.placements import placements_of, shows_handover
from fairvolt.keys.keyring import Keyring
from fairvolt.store.quorums import is_majority
from fairvolt.wire.addresses import Address
from fairvolt.wire.folder import ClusterFolder
from fairvolt.wire.generations import Generations
from fairvolt.wire.taken_up import TakenUp

_GAP_S = 0.5


class Scout:
    """Asks the hosts of the following placement until they show that it is in force, or a majority has not moved."""

    def __init__(self, folder: ClusterFolder, keyring: Keyring, generations: Generations, data: Path) -> None:
        self._closed, self._generations, self._data = threading.Event(), generations, data
        self._unasked: set[int] = set()
        # With more hosts, each quorum has a second disk, whose host tells of the handover in its greeting.
        self._has_one_host = len(earlier := folder.in_own_cell()[0]) == 1
        if following := folder.following():
            self._plan, addresses = following.plan(), following.addresses()
            self._hosts, self._access = following.in_own_cell()[0], machines_access(following, addresses, keyring)
            self._unasked = set(self._hosts)
            threading.Thread(target=self._ask_around, args=[earlier], daemon=True).start()

    def awaited(self) -> set[int]:
        """The hosts that must answer before anybody may command."""
        return self._unasked if self._has_one_host else set()

    def close(self) -> None:
        self._closed.set()

    def _ask_around(self, earlier: dict[int, Address]) -> None:
        later = self._plan["placement"]
        while not is_majority(len(self._hosts) - len(self._unasked), len(self._hosts)):
            words = dict(placements_of(earlier | self._hosts, self._access, self._plan))
            runs = TakenUp.read(self._data).runs_in(self._plan["edition"])
            if shows_handover(words, later, earlier.keys(), self._hosts.keys(), runs):
                self._generations.latest_placement = max(self._generations.latest_placement, later)
                return
            self._unasked = self._unasked - {host for host, word in words.items() if word.placement != later}
            if self._closed.wait(_GAP_S):
                return
        self._unasked = set()

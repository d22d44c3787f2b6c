"""A host with no devices has no peers to tell it which tokens were revoked while it was off. So it asks the others."""

import itertools
import threading
from collections.abc import Iterator
from contextlib import contextmanager

from fairvolt.host.access import machines_access
from fairvolt.host.api_client import call
from fairvolt.host.api_gate import revocations_told
from fairvolt.host.api_messages import KEYS_PATH
from fairvolt.keys.keyring import Keyring
from fairvolt.wire.folder import ClusterFolder

_TIMEOUT_S, _FIRST_REST_S, _LONGEST_REST_S = 3.0, 0.1, 5.0


@contextmanager
def asking_for_revocations(folder: ClusterFolder, keyring: Keyring) -> Iterator[None]:
    """Until enough have answered, it refuses what any host refuses just after its start."""
    addresses, is_over = folder.addresses(), threading.Event()
    access, hosts = machines_access(folder, addresses, keyring), addresses.serving
    keyring.linked.update(hosts)

    def ask() -> None:
        rest_s = _FIRST_REST_S
        for number, address in itertools.cycle(hosts.items()):
            try:
                _, answer = call(address, access, KEYS_PATH, None, _TIMEOUT_S)
                for signed in revocations_told(answer, keyring.credential.trusted):
                    keyring.take_revocations(signed)
                keyring.consulted.add(number)
            except ValueError:
                rest_s = min(2 * rest_s, _LONGEST_REST_S)
            if keyring.has_caught_up or is_over.wait(rest_s):
                return

    threading.Thread(target=ask, daemon=True).start()
    try:
        yield
    finally:
        is_over.set()

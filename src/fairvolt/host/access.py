"""The `Access` that a cluster's folder gives to a person, or to one of its machines."""

import time
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

from fairvolt.errors import InputError
from fairvolt.host.api_client import Access
from fairvolt.host.mesh_access import MeshAccess
from fairvolt.keys.badge import Secret
from fairvolt.keys.box_badges import BoxBadges
from fairvolt.keys.keyring import Keyring
from fairvolt.keys.machine import Machine
from fairvolt.keys.revocations import Revocations
from fairvolt.keys.store import token_in
from fairvolt.wire.addresses import Address, Addresses
from fairvolt.wire.entry_boxes import THROUGH, entry_boxes_of
from fairvolt.wire.folder import ClusterFolder

_READ_AGAIN_S = 0.05


def persons_access(folder: ClusterFolder, addresses: Addresses, token_path: Path | None = None) -> Access:
    """By default with the operator's token, or with the read-only one if the folder has only that."""
    store = folder.keys
    usual = [path for name in ("operator", "reader") if (path := folder.keys.token_path(name)).exists()]
    token = _latest_token(token_path or next(iter(usual), folder.path / "token"), authority := store.authority_key())
    revocations = store.revocations(authority)
    return offices_access(folder, _finder(folder, addresses), lambda: revocations, token)


def offices_access(
    folder: ClusterFolder,
    machine_at: Callable[[Address], Machine],
    revocations: Callable[[], Revocations],
    token: Callable[[], Secret],
) -> Access:
    """It goes through the folder's entry boxes, if the folder has any."""
    certificate, entry_boxes, names = folder.keys.authority_certificate(), [], {}
    if folder.through or (folder.path / THROUGH).exists():
        machines = folder.machines()
        names = {machines[at]: name for name, at in folder.placement().items()} if machines[0].is_box else {}
        entry_boxes = entry_boxes_of(folder.path, folder.through, names)
    if not entry_boxes:
        return Access(certificate, machine_at, revocations, token)
    direct = Access(certificate, {each.address: each for each in entry_boxes}.__getitem__, revocations, token)
    return MeshAccess(direct, entry_boxes, names, BoxBadges(folder.keys))


def machines_access(folder: ClusterFolder, addresses: Addresses, keyring: Keyring) -> Access:
    def certificates() -> bytes:
        return lineage.certificates if (lineage := keyring.credential.lineage) else first

    first, finder = folder.keys.authority_certificate(), _finder(folder, addresses)
    return Access(certificates, finder, lambda: keyring.revocations, lambda: keyring.credential.api)


def _finder(folder: ClusterFolder, addresses: Addresses) -> Callable[[Address], Machine]:
    machines = folder.machines()
    return lambda address: machines[(addresses.hosts + addresses.grids).index(address)]


def _latest_token(path: Path, authority: bytes) -> Callable[[], Secret]:
    """A rotation may replace the token while its caller runs. So the file is read again."""
    latest, read_s = token_in(path, authority), time.monotonic()

    def token() -> Secret:
        nonlocal latest, read_s
        if time.monotonic() - read_s > _READ_AGAIN_S:
            with suppress(InputError):
                latest, read_s = token_in(path, authority), time.monotonic()
        return latest

    return token

"""Replaces the operator's key of a running fleet. Each step may be cut short, and repeated.

All machines first learn of the new key, then get credentials under it, and only then stop trusting the old one.
"""

import secrets
import ssl
from pathlib import Path

from fairvolt.control.orders.signatures import KEY_BYTES, public_key_of
from fairvolt.errors import InputError
from fairvolt.keys.credential_file import write_secret
from fairvolt.keys.machine import Machine
from fairvolt.operator.keeping_keys import KeyKeeper
from fairvolt.saving import write_whole
from fairvolt.wire.folder import PUBLIC_KEY, ClusterFolder, key_in

MOST_REPLACEMENTS = 10  # each credential carries every key, and must fit a request


def appoint_next_key(folder: ClusterFolder, key_path: Path, keeper: KeyKeeper) -> list[Machine]:
    """Returns the machines that do not know of the new key yet. If there are none, it has replaced the file's key."""
    authority, next_path = keeper.authority, key_path.with_name(f"{key_path.name}.next")
    lineage = authority.lineage
    if not lineage or lineage.retirement:
        if unable := keeper.unable_to_replace_key():  # 0.3.0 cannot even read a credential that names a second key
            return unable
        if lineage and len(lineage.keys) > MOST_REPLACEMENTS:
            raise InputError(f"the operator's key has been replaced {MOST_REPLACEMENTS} times, which is the limit")
        write_secret(next_path, secrets.token_hex(KEY_BYTES))
        folder.keys.write_lineage(lineage := authority.appointing(key_in(next_path)))
    elif authority.public_key != lineage.keys[-1] and public_key_of(key_in(next_path)) != lineage.keys[-1]:
        raise InputError(f"{next_path}: is not the key that this folder has appointed")
    if not (unaware := keeper.tell_lineage(lineage)):
        keeper.note_in_credentials(lineage)  # once the earlier key is gone, nobody can tell a machine that lacks it
        if authority.public_key != lineage.keys[-1]:
            write_secret(key_path, key_in(next_path).hex())
        next_path.unlink(missing_ok=True)
    return unaware


def retire_former_key(folder: ClusterFolder, keeper: KeyKeeper) -> list[Machine]:
    """Call it once every machine has a credential under the keeper's key. Returns those that still trust the former."""
    lineage = keeper.authority.retiring()
    if not (unaware := keeper.tell_lineage(lineage)):
        keeper.note_in_credentials(lineage)
        certificate = lineage.generations[-1].certificate
        write_whole(folder.path / PUBLIC_KEY, f"{lineage.keys[-1].hex()}\n".encode())
        write_whole(folder.keys.authority_path, ssl.DER_cert_to_PEM_cert(certificate).encode())
        folder.keys.write_lineage(lineage)
    return unaware

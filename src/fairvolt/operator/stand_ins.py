"""A stand-in serves as a token at one machine alone, until either is revoked or rotated."""

from collections.abc import Sequence
from pathlib import Path

from fairvolt.errors import CutShort, InputError
from fairvolt.host.access import persons_access
from fairvolt.keys.machine import Machine
from fairvolt.keys.store import REVOCATIONS, token_in
from fairvolt.operator.asking_keys import known_revocations
from fairvolt.wire.folder import ClusterFolder


def stand_ins(folder: ClusterFolder, token_path: Path, machines: Sequence[Machine]) -> dict[Machine, str]:
    store = folder.keys
    token, proofs = token_in(token_path, authority := store.authority_key()), {}
    asked = folder.machines() if store.revocations(authority).is_older_than(token.badge) else machines
    revocations = known_revocations(persons_access(folder, folder.addresses(), token_path), asked, authority)
    if revocations.voids(token.badge):
        raise InputError(f"{token_path}: was revoked or rotated out; `fairvolt token` writes a new one")
    if revocations.is_older_than(token.badge):
        raise CutShort(
            f"{token_path}: is from a rotation that neither this folder nor any machine that answers knows of. "
            f"See that through, or copy `{REVOCATIONS}` from the folder that made it"
        )
    for machine in machines:
        serial = revocations.least(machine.number)
        # A thief of a revoked machine must not get the proof that its replacement would take.
        proofs[machine] = token.proof_for(machine.name, serial - store.is_revoked(machine, revocations))
    return proofs

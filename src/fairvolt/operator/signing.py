"""The key with which a command signs its orders, and what their bylines say."""

from collections.abc import Mapping
from pathlib import Path

from fairvolt.control.orders.byline import NAME_LIMIT_BYTES, REASON_LIMIT_BYTES
from fairvolt.errors import InputError
from fairvolt.keys.credential_file import text_in
from fairvolt.keys.signer import Signer
from fairvolt.keys.store import token_in
from fairvolt.operator.log import Json
from fairvolt.wire.folder import PRIVATE_KEY, ClusterFolder
from fairvolt.wire.zones import Zone

_NEEDS_A_KEY = "An order needs a personal key, which `fairvolt token NAME --may VERBS` writes"


def signer_for(folder: ClusterFolder, key: Path | None = None, token: Path | None = None) -> tuple[Signer, Path | None]:
    """The signer, and the token to call with. A personal key serves as both, whichever it is given as."""
    if key and "." in text_in(key):
        if not (secret := token_in(key, folder.keys.authority_key())).badge.scope:
            raise InputError(f"{key}: is only a token. {_NEEDS_A_KEY}")
        return Signer.of(secret), token or key
    if token and not key and (secret := token_in(token, folder.keys.authority_key())).badge.scope:
        return Signer.of(secret), token
    if folder.public_key() and not (key or (folder.path / PRIVATE_KEY).exists()):
        raise InputError(f"{folder.path}: has no {PRIVATE_KEY}. {_NEEDS_A_KEY}; give that as --key")
    return Signer(folder.operator_key(key)), token


def require_scope(signer: Signer, kind: str, zones: Mapping[str, Zone]) -> None:
    """The machines would refuse it too, but this does so before anything is sent."""
    if not signer.scope.may(verb := kind.replace("_", "-")):
        raise InputError(f"the key of {signer.name} does not allow `{verb}`: only {', '.join(signer.scope.verb_names)}")
    if barred := [name for name, zone in zones.items() if not signer.scope.reaches(zone.number)]:
        raise InputError(f"the key of {signer.name} is not for zone {barred[0]!r}")


def byline_fields(name: str, reason: str, reason_title: str = "--reason") -> Json:
    """Every box of the zone has to hear and keep these texts, so they must be short."""
    reason = " ".join(reason.split())
    for option, text, most_bytes in (("--id", name, NAME_LIMIT_BYTES), (reason_title, reason, REASON_LIMIT_BYTES)):
        if not text.isprintable() or len(text.encode()) > most_bytes:
            raise InputError(f"{option}: must be printable, and at most {most_bytes} bytes long")
    return {"reason": reason} if reason else {}

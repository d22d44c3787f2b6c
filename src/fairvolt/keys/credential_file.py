"""A host's credential is a file of its own, and a box's is one line of its settings."""

import codecs
import re
from pathlib import Path

from fairvolt.errors import InputError
from fairvolt.keys.credential import Credential, credential_in
from fairvolt.saving import write_whole

_IN_SETTINGS = re.compile(r"""^\s*credential\s*=\s*["']+([^"']*)""", re.MULTILINE)


def read_credential(path: Path) -> Credential:
    found = _IN_SETTINGS.search(text := text_in(path))
    try:
        return credential_in(found[1] if found else text)
    except ValueError:
        raise InputError(f"{path}: holds no whole credential; `fairvolt reissue` writes it again") from None


def write_credential(path: Path, credential: Credential) -> None:
    """The rest of a box's settings stays as it is."""
    text = credential.text()
    if credential.frame_key:
        if not (found := _IN_SETTINGS.search(settings := text_in(path))):
            raise InputError(f"{path}: has no `credential`; repeat `fairvolt prepare --agents`")
        text = settings[: found.start(1)] + text + settings[found.end(1) :]
    write_secret(path, text)


def write_secret(path: Path, text: str) -> None:
    path.parent.mkdir(exist_ok=True)
    write_whole(path.resolve(), f"{text}\n".encode(), secret=True)


def text_in(path: Path) -> str:
    try:
        return path.read_bytes().removeprefix(codecs.BOM_UTF8).decode(errors="replace").strip()
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error

"""Where this user last prepared each scenario's boxes, and each box. So either may move, and they are still known."""

import hashlib
import os
import re
from collections.abc import Collection, Iterable
from contextlib import suppress
from pathlib import Path

from fairvolt.saving import write_whole
from fairvolt.wire.addresses import Address

Box = tuple[str, Address]  # its device's name, and where it listens or where its inverter does

_LOOPBACK = re.compile(r"127\.|::1$|localhost$")


def last_pilot(tables: Path, scenario: str) -> list[Path]:
    return _noted(_keys_of_tables(tables, scenario))


def pilots_with(boxes: Collection[Box]) -> list[Path]:
    return _noted(_keys_of_boxes(boxes))


def note_pilot(tables: Path, scenario: str, boxes: Collection[Box], out: Path) -> None:
    for key in (*_keys_of_tables(tables, scenario), *_keys_of_boxes(boxes)):
        if _noted([key]) != [out.resolve()]:
            (note := _note(key)).parent.mkdir(parents=True, exist_ok=True)
            write_whole(note, bytes(out.resolve()))


def _keys_of_tables(tables: Path, scenario: str) -> list[bytes]:
    """An embedded scenario has no folder."""
    return [bytes(tables.resolve()) + scenario.encode()] * tables.is_dir()


def _keys_of_boxes(boxes: Collection[Box]) -> list[bytes]:
    """Those on loopback are a rehearsal's, whose addresses any other may have too."""
    return [f"{name} {host} {port}".encode() for name, (host, port) in boxes if not _LOOPBACK.match(host)]


def _noted(keys: Iterable[bytes]) -> list[Path]:
    found = set()
    for key in keys:
        with suppress(OSError):
            found.add(Path(os.fsdecode(_note(key).read_bytes())))
    return sorted(found)


def _note(key: bytes) -> Path:
    state = Path(os.environ.get("XDG_STATE_HOME") or Path.home() / ".local" / "state")
    return state / "fairvolt" / "pilots" / hashlib.sha256(key).hexdigest()

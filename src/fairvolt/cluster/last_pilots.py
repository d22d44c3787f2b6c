"""Where this user last prepared each scenario's boxes, and each box. So either may move, and they are still known."""

from collections.abc import Collection
from pathlib import Path

from fairvolt.user_notes import is_rehearsed, note, noted
from fairvolt.wire.addresses import Address

Box = tuple[str, Address]  # its device's name, and where it listens or where its inverter does


def last_pilot(tables: Path, scenario: str) -> list[Path]:
    return noted(_keys_of_tables(tables, scenario))


def pilots_with(boxes: Collection[Box]) -> list[Path]:
    return noted(_keys_of_boxes(boxes))


def note_pilot(tables: Path, scenario: str, boxes: Collection[Box], out: Path) -> None:
    for key in (*_keys_of_tables(tables, scenario), *_keys_of_boxes(boxes)):
        note(key, out)


def _keys_of_tables(tables: Path, scenario: str) -> list[bytes]:
    """An embedded scenario has no folder."""
    return [bytes(tables.resolve()) + scenario.encode()] * tables.is_dir()


def _keys_of_boxes(boxes: Collection[Box]) -> list[bytes]:
    return [f"{name} {host} {port}".encode() for name, (host, port) in boxes if not is_rehearsed(host)]

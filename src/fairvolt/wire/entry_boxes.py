"""The boxes through which an office reaches the rest of a mesh."""

from collections.abc import Mapping, Sequence
from pathlib import Path

from fairvolt.errors import InputError
from fairvolt.keys.credential_file import text_in
from fairvolt.keys.machine import Machine
from fairvolt.wire.addresses import parse_address

THROUGH = "through.txt"
DIRECT = "none"


def entry_boxes_of(folder: Path, given: Sequence[str], names: Mapping[Machine, str]) -> list[Machine]:
    """By `--through`, or else by the folder's file. Each has the address at which the office reaches it."""
    where, path = "--through" if given else str(folder / THROUGH), folder / THROUGH
    lines = [line.strip() for line in given or (text_in(path).splitlines() if path.exists() else ())]
    boxes = {box.name: box for box in names} | {name: box for box, name in names.items()}
    entry_boxes = []
    for line in (line for line in lines if line in boxes or (line not in ("", DIRECT) and not line.startswith("#"))):
        name, _, address = (line, "", "") if line in boxes or "@" not in line else line.rpartition("@")
        if not (box := boxes.get(name.strip())):
            raise InputError(f"{where}: there is no box {name!r}" if boxes else f"{where}: is only for agents")
        entry_boxes.append(
            box._replace(address=parse_address(address.strip(), box.address[1], where)) if address else box
        )
    return list(dict.fromkeys(entry_boxes))

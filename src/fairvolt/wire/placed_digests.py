"""Ties the files of a placement to its plan. They name no edition, so a copy that missed one would pass for whole."""

import hashlib
import json
from collections.abc import Mapping
from typing import Any

from fairvolt.wire.cells import Cells
from fairvolt.wire.moves import Moves

_FIELD = "placed_digests"


def with_digests(plan: dict[str, Any], placement_file: bytes, moves: Moves | None) -> dict[str, Any]:
    """Each cell has its own, since another cell's handover replaces the file while this one runs."""
    cells = Cells.in_plan(plan)
    digests = {f"cell {n}": _digest(own) for n, own in enumerate(_by_cell(json.loads(placement_file), cells))}
    digests["file"] = hashlib.sha256(placement_file).hexdigest()
    return plan | {_FIELD: {str(plan.get("edition", 0)): digests | ({"moves": _of_moves(moves)} if moves else {})}}


def is_as_written(plan: dict[str, Any], placement_file: bytes) -> bool:
    """Byte for byte, which is quick to tell."""
    return _noted(plan, "file") == hashlib.sha256(placement_file).hexdigest()


def has_placement(plan: dict[str, Any], placement: Mapping[str, int], grid: int) -> bool:
    """Whether that is the plan's, in this grid process's cell."""
    cells = Cells.in_plan(plan)
    number = cells.of_grids[grid]
    return _noted(plan, f"cell {number}") in (None, _digest(_by_cell(placement, cells)[number]))


def has_moves(plan: dict[str, Any], moves: Moves) -> bool:
    return _noted(plan, "moves") in (None, _of_moves(moves))


def _noted(plan: dict[str, Any], name: str) -> str | None:
    """None if 0.4.0 has prepared this edition."""
    return plan.get(_FIELD, {}).get(str(plan["edition"]), {}).get(name)


def _by_cell(placement: Mapping[str, int], cells: Cells) -> list[dict[str, int]]:
    found: list[dict[str, int]] = [{} for _ in cells]
    of_host = {host: found[cell] for host, cell in enumerate(cells.of_hosts)}
    for name, host in placement.items():
        of_host.get(host, {})[name] = host
    return found


def _of_moves(moves: Moves) -> str:
    return _digest([each.tolist() for each in (moves.ids, moves.before, moves.after)])


def _digest(content: object) -> str:
    return hashlib.blake2b(json.dumps(content).encode(), digest_size=8).hexdigest()

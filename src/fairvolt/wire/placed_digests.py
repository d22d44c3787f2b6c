"""Ties the files of a placement to its plan. They name no edition, so a copy that missed one would pass for whole."""

import hashlib
import json
from collections.abc import Mapping
from typing import Any

from fairvolt.wire.cells import Cells
from fairvolt.wire.moves import Moves

_FIELD = "placed_digests"


def with_digests(plan: dict[str, Any], placement: Mapping[str, int], moves: Moves | None) -> dict[str, Any]:
    """Each cell has its own, since another cell's handover replaces the file while this one runs."""
    cells = Cells.in_plan(plan)
    digests = {f"cell {cell.number}": _of_cell(placement, cells, cell.number) for cell in cells}
    return plan | {_FIELD: {str(plan.get("edition", 0)): digests | ({"moves": _of_moves(moves)} if moves else {})}}


def has_placement(plan: dict[str, Any], placement: Mapping[str, int], grid: int) -> bool:
    """Whether that is the plan's, in this grid process's cell."""
    cells = Cells.in_plan(plan)
    number = cells.of_grids[grid]
    return _noted(plan, f"cell {number}") in (None, _of_cell(placement, cells, number))


def has_moves(plan: dict[str, Any], moves: Moves) -> bool:
    return _noted(plan, "moves") in (None, _of_moves(moves))


def _noted(plan: dict[str, Any], name: str) -> str | None:
    """None if 0.4.0 has prepared this edition."""
    return plan.get(_FIELD, {}).get(str(plan["edition"]), {}).get(name)


def _of_cell(placement: Mapping[str, int], cells: Cells, number: int) -> str:
    hosts = {*cells[number].hosts}
    return _digest({name: host for name, host in placement.items() if host in hosts})


def _of_moves(moves: Moves) -> str:
    return _digest([each.tolist() for each in (moves.ids, moves.before, moves.after)])


def _digest(content: object) -> str:
    return hashlib.blake2b(json.dumps(content).encode(), digest_size=8).hexdigest()

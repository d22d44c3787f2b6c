"""The blocks that wait for the live audit. It may fall behind, and the recorder must not."""

import threading
from collections import defaultdict
from collections.abc import Iterator

from fairvolt.grid.block import Block
from fairvolt.record.write import PIECE_TICKS

_OWN_BLOCKS = 4  # that any region may keep
_SPARE_CELLS = 5_000_000  # ticks times devices, of 80 bytes each


def is_recorded(block: Block, latest: Block) -> bool:
    """Whether the record is sure to hold a block by the time that `latest` arrives."""
    return _end_tick(block) < latest.first_tick - PIECE_TICKS


class Backlog:
    """It leaves out what does not fit. The blocks after such a gap are held back until the record has filled it.

    To be live again, a region must keep all its blocks for that long. So the regions take turns at the room for that.
    """

    def __init__(self, spare_cells: int = _SPARE_CELLS) -> None:
        self._waiting: dict[int, list[Block]] = {}  # with no gap among them
        self._latest_tick: dict[int, int] = {}
        self._given_tick: dict[int, int] = defaultdict(int)  # the end of those that were handed on
        self._spare_cells, self._lent_cells = spare_cells, dict[int, int]()
        self._changed, self._closed = threading.Condition(), False

    def put(self, part: int, block: Block) -> None:
        with self._changed:
            waiting = self._waiting.setdefault(part, [])
            self._latest_tick[part] = block.first_tick
            follows = not waiting or _end_tick(waiting[-1]) >= block.first_tick
            if follows and (len(waiting) < _OWN_BLOCKS or self._borrow(part, block)):
                waiting.append(block)
                while is_recorded(waiting[0], block):
                    del waiting[0]
            self._changed.notify()

    def close(self) -> None:
        with self._changed:
            self._closed = True
            self._changed.notify()

    def __iter__(self) -> Iterator[tuple[int, list[Block]]]:
        """The region that has waited longest, with all its blocks, until it is closed and empty."""
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._closed or any(map(self._is_ready, self._waiting)))
                if not self._waiting:
                    return
                blocks = self._waiting.pop(part := next(filter(self._is_ready, self._waiting)))
                self._given_tick[part] = _end_tick(blocks[-1])
                self._lent_cells.pop(part, None)
            yield part, blocks

    def _borrow(self, part: int, block: Block) -> bool:
        if sum(self._lent_cells.values()) < self._spare_cells:
            self._lent_cells[part] = PIECE_TICKS * block.v_pu.shape[1]
        return part in self._lent_cells

    def _is_ready(self, part: int) -> bool:
        first_tick = self._waiting[part][0].first_tick
        return self._closed or first_tick <= max(self._given_tick[part], self._latest_tick[part] - PIECE_TICKS - 1)


def _end_tick(block: Block) -> int:
    return block.first_tick + len(block)

"""The blocks that wait for the live audit. It may fall behind, and the recorder must not."""

import threading
from collections import defaultdict, deque
from collections.abc import Iterator

from fairvolt.grid.block import Block
from fairvolt.record.write import PIECE_TICKS


def is_recorded(block: Block, latest: Block) -> bool:
    """Whether the record is sure to hold a block by the time that `latest` arrives."""
    return block.first_tick + len(block) < latest.first_tick - PIECE_TICKS


class Backlog:
    def __init__(self) -> None:
        self._waiting: dict[int, deque[Block]] = defaultdict(deque)
        self._changed, self._closed = threading.Condition(), False

    def put(self, part: int, block: Block) -> None:
        with self._changed:
            (waiting := self._waiting[part]).append(block)
            while is_recorded(waiting[0], block):
                waiting.popleft()
            self._changed.notify()

    def close(self) -> None:
        with self._changed:
            self._closed = True
            self._changed.notify()

    def __iter__(self) -> Iterator[tuple[int, list[Block]]]:
        """The region that has waited longest, with all its blocks, until it is closed and empty."""
        while True:
            with self._changed:
                self._changed.wait_for(lambda: self._waiting or self._closed)
                if not self._waiting:
                    return
                part = next(iter(self._waiting))
                blocks = list(self._waiting.pop(part))
            yield part, blocks

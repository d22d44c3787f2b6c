"""The blocks that wait for the live audit. It may fall behind, and the recorder must not."""

import threading
from collections import defaultdict, deque
from collections.abc import Iterator

from fairvolt.grid.block import Block
from fairvolt.record.write import PIECE_TICKS


def forget_recorded(blocks: deque[Block]) -> None:
    """Keeps only those that the record may not hold yet."""
    while blocks[0].first_tick + len(blocks[0]) < blocks[-1].first_tick - PIECE_TICKS:
        blocks.popleft()


class Backlog:
    def __init__(self) -> None:
        self._waiting: dict[int, deque[Block]] = defaultdict(deque)
        self._changed, self._closed = threading.Condition(), False

    def put(self, part: int, block: Block) -> None:
        with self._changed:
            self._waiting[part].append(block)
            forget_recorded(self._waiting[part])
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

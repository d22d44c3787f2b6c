"""Writing the pieces of a record that rolls. They are not on the folder's list of files, which would grow for ever."""

from collections.abc import Callable
from pathlib import Path

from fairvolt.grid.block import Block
from fairvolt.record import layout, rolling
from fairvolt.record.write import Recorder
from fairvolt.scenario.model import Scenario
from fairvolt.units import TICKS_PER_S

_LIGHT_GROUP_TICKS = 30


class DetailRecorder(Recorder):
    has_checksums = True

    def __init__(self, out: Path, region: Scenario, origin_unix_s: Callable[[], float]) -> None:
        super().__init__(out, region)
        self._origin_unix_s = origin_unix_s  # of tick 0, by the present beat

    def _publish(self, drafts: tuple[Path, Path], first_tick: int, end_tick: int) -> None:
        unix_s = round(self._origin_unix_s() + first_tick / TICKS_PER_S)
        _shelve(drafts, rolling.Piece(first_tick, end_tick, unix_s, self._prefix, self._out / rolling.DETAIL))

    def __call__(self, block: Block) -> None:
        if block.first_tick != self._end_tick:  # a piece's name must not hide a hole
            self.close()
        super().__call__(block)


class LightRecorder(Recorder):
    """Writes one piece, in place of any that a killed process has left of the same period."""

    has_checksums = True

    def __init__(self, piece: rolling.Piece, region: Scenario) -> None:
        super().__init__(piece.shelf, region, light=True, piece_ticks=2 * rolling.PERIOD_TICKS)
        self._named, self._group_ticks = piece, _LIGHT_GROUP_TICKS

    def _publish(self, drafts: tuple[Path, Path], first_tick: int, end_tick: int) -> None:
        piece = self._named
        for path in (piece.findings_path, *piece.paths):
            for earlier in path.parent.glob(f"{piece.stem.partition('-to')[0]}-*"):
                earlier.unlink()
        _shelve(drafts, piece)


def _shelve(drafts: tuple[Path, Path], piece: rolling.Piece) -> None:
    for draft, path in zip(drafts, layout.piece_paths(piece.shelf, piece.stem), strict=True):
        path.parent.mkdir(parents=True, exist_ok=True)
        draft.replace(path)

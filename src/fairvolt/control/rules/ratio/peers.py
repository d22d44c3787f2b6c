"""What an averaging rule keeps about each link: when it last heard from the other end, and which frame is news."""

import numpy as np

from fairvolt.control.batch.rows import RowState
from fairvolt.control.rule import Heard, Lanes
from fairvolt.control.settings import NOBODY
from fairvolt.units import Array

PEER_FIELDS: list[tuple] = [("step", "<u4"), ("degree", "u1")]
NEVER = -(2**20)

_REORDER_TICKS = 30  # after this long a lower step number means that the sender has restarted


class Peers(RowState):
    """Link tables are (lanes, slots), in the order of `Lanes.neighbors`; a link's number is its flat index."""

    def __init__(self, lanes: Lanes) -> None:
        self.ids = np.ascontiguousarray(lanes.neighbors)
        self.degree = np.minimum((self.ids != NOBODY).sum(axis=1), 255).astype(np.uint8)
        self.now = np.zeros(len(self.ids), np.int64)  # steps since it started, so no clock is trusted
        self.heard_at = np.full(self.ids.shape, NEVER, np.int64)
        self.their_degree = np.ones(self.ids.shape, np.uint8)
        self._their_step = np.zeros(self.ids.shape, np.uint32)

    def lane_of(self, links: Array) -> Array:
        return links // max(self.ids.shape[1], 1)

    def stamp(self, frames: Array, lanes: Array) -> None:
        frames["step"], frames["degree"] = self.now[lanes], self.degree[lanes]

    def news(self, heard: Heard, sound: Array) -> tuple[Array, Array]:
        """Advance a step. Of the `sound` frames, the newest on each link if it is new: links, ascending, and frames."""
        self.now += 1
        if not len(heard.lane) or not self.ids.size:
            return np.empty(0, np.intp), heard.frames[:0]
        sender, step = np.ascontiguousarray(heard.frames["sender"]), heard.frames["step"]
        link = heard.lane * self.ids.shape[1] + (self.ids.take(heard.lane, axis=0) == sender[:, None]).argmax(axis=1)
        fresh = step > self._their_step.take(link)
        fresh |= self.now[heard.lane] - self.heard_at.take(link) > _REORDER_TICKS
        picked = np.flatnonzero(sound & fresh & (self.ids.take(link) == sender) & (sender != NOBODY))
        picked = picked[(link[picked] << 32 | step[picked]).argsort()]
        picked = picked[np.diff(link[picked], append=-1) != 0]
        link, frames = link[picked], heard.frames.take(picked)
        self.heard_at.put(link, self.now[heard.lane[picked]])
        self._their_step.put(link, frames["step"])
        self.their_degree.put(link, np.maximum(frames["degree"], 1))
        return link, frames

    def larger_degree(self, links: Array) -> Array:
        """Both ends of a link work out the same number, which is what makes weights symmetric."""
        return np.maximum(self.degree[self.lane_of(links)], self.their_degree.take(links))

"""Whether a device's silence goes on. The radio's log counts from 0 again at a start, as it does at a frame."""

import numpy as np

from fairvolt.audit.physics.plant import SILENT_TICKS
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.units import Array


class Solitude:
    lasting = ("_alone", "_frames")

    def __init__(self, count: int) -> None:
        self._alone = np.zeros(count, bool)
        self._frames = np.zeros(count, int)  # since it was last silent: fresh counts in its log, less its starts

    def feed(self, stretch: Stretch) -> Array:
        """For each device, whether it is silent, or was and may only have stopped or restarted since."""
        if not (stretch.any_silent or np.count_nonzero(self._alone)):
            return self._alone
        silent, block = stretch.silent.all(axis=0), stretch.block
        if (self._alone & ~silent).any():
            self._frames += (block.silent_ticks < np.maximum(stretch.before("silent_ticks"), 1)).sum(axis=0)
            self._frames -= (block.epoch > stretch.before("epoch")).sum(axis=0)
        # A start shows in the log before its epoch does.
        all_shown = stretch.groups.member & (block.silent_ticks[-1] + 1 >= SILENT_TICKS)
        heard = self._alone & (self._frames > np.where(all_shown, 0, 1))
        self._alone = (self._alone | silent) & ~heard
        self._frames *= self._alone & ~silent
        return self._alone

"""What each link does to each message: loses it, or delivers it once or twice after a delay."""

from collections.abc import Iterable

import numpy as np

from fairvolt import chance
from fairvolt.control.settings import NOBODY
from fairvolt.radio.links import LinkStates, RadioEvent, both_ways_names, link_names
from fairvolt.radio.spans import spans
from fairvolt.scenario.model import RadioSettings
from fairvolt.units import TICK_S, TICKS_PER_S, Array

_DIE_FACES = 2**16  # one hash gives four dice: loss, duplication and two delays
_TICK_MS = 1000 // TICKS_PER_S
_LONGEST_DELAY_TICKS = 2**16 - 1
# A fading link's time is cut into eras, and each era into one of these numbers of equal slots.
# That spreads the lengths of outages about as widely as a two-state Markov chain does, yet needs no state.
_SLOTS_IN_ERA = np.array([2, 3, 3, 3, 4, 4, 5, 5, 6, 7, 8, 9, 11, 14, 20, 36])
_MEAN_SLOTS = float(_SLOTS_IN_ERA.mean())


class Fates:
    """The links into a batch of rows. A message's fate depends only on the seed, the link, the tick and its tag."""

    def __init__(
        self, ids: Array, neighbors: Array, radio: RadioSettings, events: Iterable[RadioEvent], seed: int
    ) -> None:
        row, slot = np.nonzero(neighbors != NOBODY)
        self.names, first = np.unique(link_names(neighbors[row, slot], ids[row]), return_index=True)
        self.row = row[first]  # that hears each link
        src, dst = neighbors[self.row, slot[first]], ids[self.row]
        # A last entry with no links ends every search inside the table.
        self._senders, self._first = np.unique(np.append(src, NOBODY), return_index=True)
        self._count = np.diff(self._first, append=len(src))
        self.states = LinkStates(src, dst, radio, events, seed)
        self._keys = chance.keys(seed, "message", self.names)
        self._fade_keys = chance.keys(seed, "fade", both_ways_names(src, dst))

    def links_of(self, sender: Array, to: Array) -> tuple[Array, Array]:
        """The first link that each message crosses into this batch, and how many it crosses."""
        place = self._senders.searchsorted(sender)
        first, count = self._first[place], self._count[place] * (self._senders[place] == sender)
        addressed = ((to != NOBODY) & (count > 0)).nonzero()[0]
        if len(addressed):
            first[addressed], count[addressed] = self.named(link_names(sender[addressed], to[addressed]))
        return first, count

    def named(self, names: Array) -> tuple[Array, Array]:
        """The link of each name, and whether there is one."""
        link = self.names[:-1].searchsorted(names)
        return link, self.names[link] == names if len(self.names) else np.zeros(len(names), bool)

    def copies(self, tick: int, first: Array, count: Array, tag: Array) -> tuple[Array, Array, Array]:
        """The message, link and delay in ticks of each copy that gets through. Tags tell messages apart."""
        up = self.states.up(tick)
        message, link = spans(first, count)
        draw = tag.astype(np.uint64) << np.uint64(32) | np.uint64(tick)
        dice = chance.bits(self._keys[link], draw[message]).view(np.uint16)
        through = self._survives(tick, link, dice[0::4])
        if not self.states.all_up:
            through &= up[link]
        twice = through & (dice[1::4] < self.states.setting("duplicate", link) * _DIE_FACES)
        once, again = through.nonzero()[0], twice.nonzero()[0]
        copy = np.concatenate([once, again])
        link = link[copy]
        return message[copy], link, self._delay_ticks(link, dice[np.concatenate([4 * once + 2, 4 * again + 3])])

    def _survives(self, tick: int, link: Array, die: Array) -> Array:
        loss, burst_s = self.states.setting("loss", link), self.states.setting("burst_s", link)
        alone = die >= loss * _DIE_FACES
        if not isinstance(burst_s, np.ndarray) and burst_s == 0:
            return alone
        # Each slot is out with probability `loss`, so an outage runs for 1 / (1 - loss) slots.
        era_s = np.maximum(_MEAN_SLOTS * burst_s * (1 - loss), 1e-6)
        keys = self._fade_keys[link]
        eras = tick * TICK_S / era_s + keys.view(np.uint32)[::2] * 2.0**-32
        era = eras.astype(np.int64)
        era_keys = chance.bits(keys, era)
        slot = (eras - era) * _SLOTS_IN_ERA[era_keys.view(np.int64) & len(_SLOTS_IN_ERA) - 1]
        return np.where(burst_s > 0, chance.uniform(era_keys, slot.astype(np.int64)) >= loss, alone)

    def _delay_ticks(self, link: Array, die: Array) -> Array:
        least, most = self.states.setting("least_delay_ms", link), self.states.setting("most_delay_ms", link)
        ticks = np.ceil((die + 0.5) * ((most - least) / _TICK_MS / _DIE_FACES) + least / _TICK_MS)
        return np.minimum(np.maximum(ticks, 1), _LONGEST_DELAY_TICKS).astype(np.uint16)

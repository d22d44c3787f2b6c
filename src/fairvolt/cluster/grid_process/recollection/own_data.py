"""Whether a grid process's own data is from the end of its last run. Only a host that has run on can confirm that."""

from dataclasses import dataclass

from fairvolt.units import TICKS_PER_S

_MOST_APART_TICKS = 5 * TICKS_PER_S  # it is saved each second, on a disk that may be slow


@dataclass(frozen=True)
class OwnData:
    tick: int
    caught_up_tick: int  # up to this tick, it may hold only what hosts have told it
    recorded_ticks: int
    doubted: frozenset[int] = frozenset()  # hosts of which it may lack a change that no tally shows
    is_blank: bool = False  # it has lost installations, or was lost itself and no run since has learned whom to doubt
    provisional: frozenset[int] = frozenset()  # hosts that went on only because others were given up
    is_last_save: bool = False  # its machine knows this for certain, so it lacks no acknowledged change

    def is_confirmed_by(self, seen_tick: int, reached_tick: int) -> bool:
        """Whether a host that ran on, and last saw `seen_tick`, confirms this data. Some host saw `reached_tick`."""
        end_tick = max(self.tick, self.recorded_ticks, reached_tick)
        return seen_tick > self.caught_up_tick and end_tick - min(self.tick, seen_tick) <= _MOST_APART_TICKS

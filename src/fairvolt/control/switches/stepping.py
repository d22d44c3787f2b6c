"""When a member regulator or capacitor takes a step.

A regulator steps at once for a bus at the limit, if the other side has room. Otherwise it steps once the inverters have
covered for it a while. A capacitor switches only to relieve the inverters. Either first asks the regulators below it
to make room.
"""

from dataclasses import dataclass

import numpy as np

from fairvolt.control.rows import RowState
from fairvolt.control.switches.envelope import COMING, FREE, NOTHING_PU, READ, is_known
from fairvolt.control.switches.settings import NO_SECTION
from fairvolt.units import TICK_S, TICKS_PER_S, Array

SILENCE_S = 1.95

_RAISES = np.array([-1, 1], np.float32)  # what a rise does to the low and to the high side
_HISTORY_TICKS = 1024
_AT_LIMIT_PU = -0.0015
_ROOM_PU = -0.003  # no step that can wait takes a bus nearer to a limit
_BALANCE_STEPS = 1.5
_URGENT_BALANCE_STEPS = 1.2
_LETTING_GO_PU_S = 0.0007  # how fast it believes that a section has more room
_FORGETTING_S = 600.0
_MOST_NEED_STEPS = 10.0
_MAKING_ROOM_S = 2.0
_COVER_S = 30.0
_CAPACITOR_S = 60.0
_CAPACITOR_CALM_S = 15.0
_TURN_S = 5.0
_JUMP_PU = 0.004


@dataclass(frozen=True)
class Known:
    """What each switch knows this tick."""

    now_s: Array  # the time that its sections share
    passed_s: Array
    able: Array  # it is a member, measures, and hears the radio
    terminal_pu: Array
    position: Array
    still_ticks: Array
    value_pu: Array  # (switches, lanes, entries), as in `Envelope`
    age_s: Array


class Stepping(RowState):
    """A row for each switch. Where an array has two columns, they relieve the low and the high side."""

    def __init__(self, settings: Array) -> None:
        count, lanes = len(settings), settings["lanes"]
        self._settings = settings
        self._heeded = lanes["heeded"] & (lanes["section"] != NO_SECTION)
        self._served = lanes["served"] & self._heeded
        least_pu, most_pu = lanes["step_pu"][..., 0], lanes["step_pu"][..., 1]
        self._mean_step_pu = (least_pu + most_pu) / 2
        largest_pu = np.take_along_axis(self._mean_step_pu, abs(self._mean_step_pu).argmax(axis=1)[:, None], 1)[:, 0]
        self._ways = (np.where(largest_pu < 0, -1, 1)[:, None] * -_RAISES).astype(np.int16)
        # (switches, column, lanes, side): the most that a step adds to each side of each section.
        ways = self._ways[:, :, None]
        self._adds_pu = np.stack(
            [np.maximum(-ways * least_pu[:, None], -ways * most_pu[:, None]),
             np.maximum(ways * least_pu[:, None], ways * most_pu[:, None])], axis=-1
        ) * self._heeded[:, None, :, None]  # fmt: skip
        own_pu = np.maximum(abs(self._mean_step_pu), lanes["shared_step_pu"]) * self._served
        self._size_pu = np.where(self._served.any(axis=1), own_pu.max(axis=1), abs(largest_pu)).clip(1e-4)[:, None]
        self._mainly = self._heeded & (self._mean_step_pu * largest_pu[:, None] > 0.3 * largest_pu[:, None] ** 2)

        self._history = np.zeros((count, _HISTORY_TICKS, 2), np.float32)  # terminal and position, in a ring
        self._head = np.zeros(count, np.int64)
        self._able_s, self._calm_s = np.zeros((2, count), np.float32)
        self._crowding_pu = np.full((*self._heeded.shape, 2), NOTHING_PU)
        self._owed_s, self._owed_below_s, self._relief_s = np.zeros((3, count, 2), np.float32)
        self._target = np.zeros(count, np.int16)
        self._target_s = np.zeros(count, np.float32)  # for which it goes on asking for that position

    def step(self, known: Known) -> tuple[Array, Array, Array]:
        """Whether each switch is leased, the position that it wants, and its `COMING` entries for each lane."""
        settings, position = self._settings, known.position
        moved = self._remember(known)
        value_pu = self._brought_up_to_date(known)
        measured = is_known(known.value_pu[..., READ]).all(axis=2) & self._heeded
        self._able_s = (self._able_s + known.passed_s) * known.able
        starting = self._able_s < settings["crossing_s"]
        own = np.where(self._served.any(axis=1)[:, None], self._served, self._mainly)
        informed = (measured & own).any(axis=1)
        leased = known.able & settings["takes_lease"] & (informed | starting)

        read_pu, worst_pu = value_pu[..., READ], np.maximum(value_pu[..., READ], value_pu[..., FREE])
        eased_pu = self._crowding_pu - _LETTING_GO_PU_S * known.passed_s[:, None, None]
        self._crowding_pu = np.maximum(eased_pu + (moved[:, None] * self._mean_step_pu)[..., None] * _RAISES, read_pu)
        after_pu = np.where(measured[:, None, :, None], self._crowding_pu[:, None] + self._adds_pu, NOTHING_PU)
        crowded = ((after_pu > _ROOM_PU) & (self._adds_pu > 0)).any(axis=3)  # (switches, column, lanes)
        coming_pu = known.value_pu[..., COMING].clip(0, 0.1)

        is_capacitor = settings["is_capacitor"][:, None]
        tap_wish, tap_due = self._regulate(known, read_pu, worst_pu, coming_pu, measured, crowded)
        bank_wish, bank_due = self._relieve(known, read_pu, worst_pu, measured, crowded)
        goal = position[:, None] + self._ways
        possible = (goal >= settings["range"][:, :1]) & (goal <= settings["range"][:, 1:])
        possible &= (leased & informed & ~starting)[:, None]
        wait_ticks = np.where(self._ways > 0, *settings["wait_ticks"].T[..., None])
        due = np.where(is_capacitor, bank_due, tap_due) & possible & (known.still_ticks[:, None] >= wait_ticks)

        # A command may be lost, so it asks again until the position shows.
        self._target_s = (self._target_s - known.passed_s) * ((self._target != position) & leased & (moved == 0))
        at = np.flatnonzero(due.any(axis=1) & (self._target_s <= 0))
        self._target[at], self._target_s[at] = goal[at, due[at].argmax(axis=1)], 1.0
        self._owed_s[moved != 0] = self._owed_below_s[moved != 0] = self._relief_s[moved != 0] = 0

        wish = np.where(is_capacitor, bank_wish, tap_wish) & possible
        wish &= known.still_ticks[:, None] >= wait_ticks - 5 * TICKS_PER_S
        return leased, np.where(self._target_s > 0, self._target, position), self._announced(wish, read_pu, measured)

    def _remember(self, known: Known) -> Array:
        """Notes its terminal and position, and returns how far the position has just moved."""
        rows = np.arange(len(self._head))
        terminal_pu = known.terminal_pu - known.position * self._settings["terminal_step_pu"]
        present = np.stack([terminal_pu, known.position], axis=1)
        # After a start or a freeze it knows only the present, and when its position last changed.
        anew = (self._able_s == 0) | (known.passed_s > 1)
        self._history[anew], self._able_s[anew] = present[anew, None], 0
        before = self._history[rows, self._head]
        self._head = (self._head + 1) % _HISTORY_TICKS
        self._history[rows, self._head] = present
        jumped = abs(terminal_pu - self._history[rows, self._head - 10, 0]) > _JUMP_PU
        self._calm_s = (self._calm_s + known.passed_s) * ~(jumped | anew)
        return (present[:, 1] - before[:, 1]).astype(np.int16)

    def _brought_up_to_date(self, known: Known) -> Array:
        """The sections' extremes, with its own steps and the change at its source side since each was read."""
        age_s = known.age_s[..., :4] + self._settings["reading_lag_s"][:, None, None]
        rows, head = np.arange(len(self._head))[:, None, None], self._head[:, None, None]
        then, then_read = (
            (head - np.minimum(np.rint(age / TICK_S), _HISTORY_TICKS - 1).astype(int)) % _HISTORY_TICKS
            for age in (age_s, known.age_s[..., :4])
        )
        change_pu = (self._history[rows, head, 1] - self._history[rows, then, 1]) * self._mean_step_pu[..., None]
        terminal_pu = self._history[rows, head, 0] - self._history[rows, then_read, 0]
        change_pu += terminal_pu * self._settings["lanes"]["follows_terminal"][..., None]
        return known.value_pu[..., :4] + change_pu * np.tile(_RAISES, 2)

    def _regulate(
        self, known: Known, read_pu: Array, worst_pu: Array, coming_pu: Array, measured: Array, crowded: Array
    ) -> tuple[Array, Array]:
        """For each column, whether a regulator means to step soon, and whether it should now."""
        size_pu, margin_pu = self._size_pu, self._settings["margin_pu"][:, None]
        patience_s, passed_s = self._settings["patience_s"][:, None], known.passed_s[:, None]
        own, below = measured & self._served, measured & ~self._served
        read, coming = _highest(read_pu, own), _highest(coming_pu, own).clip(0)
        worst = _highest(worst_pu, own) + coming - coming[:, ::-1]
        urgent = (read > _AT_LIMIT_PU) & (read - read[:, ::-1] > _URGENT_BALANCE_STEPS * size_pu)
        urgent &= read > _highest(read_pu, below)[:, ::-1] + 0.5 * size_pu

        need_steps = ((worst + margin_pu) / size_pu).clip(0, _MOST_NEED_STEPS)
        wanted = (need_steps > 0) & (worst - worst[:, ::-1] > _BALANCE_STEPS * size_pu)
        in_the_way = (coming > 0) & (worst + margin_pu > 0)
        gained_s = np.where(in_the_way, np.maximum(patience_s / _MAKING_ROOM_S, need_steps), need_steps) * passed_s
        self._owed_s = self._owed_s * (1 - passed_s / _FORGETTING_S) + gained_s * wanted
        blocked = (crowded & own[:, None]).any(axis=2)
        blocked_below = (crowded & below[:, None]).any(axis=2)
        worst_below = _highest(worst_pu, below)
        blocked_below |= worst_below[:, ::-1] + size_pu > np.maximum(worst - 0.5 * size_pu, -margin_pu)
        wish = wanted & ~blocked & (self._owed_s >= patience_s / 2)

        # A regulator below may be at the end of its range, slow, or without its controller.
        whole = np.maximum(worst, worst_below)
        need_steps = ((worst_below + margin_pu) / size_pu - 0.5).clip(0, _MOST_NEED_STEPS)
        covering = (need_steps > 0) & (worst_below - whole[:, ::-1] > _BALANCE_STEPS * size_pu)
        self._owed_below_s = (self._owed_below_s + need_steps.clip(0, 2) * passed_s) * covering
        covering &= (self._owed_below_s > _COVER_S + 2 * patience_s) & ~crowded.any(axis=2)
        return wish, urgent | covering | (wish & ~blocked_below & (self._owed_s >= patience_s))

    def _relieve(
        self, known: Known, read_pu: Array, worst_pu: Array, measured: Array, crowded: Array
    ) -> tuple[Array, Array]:
        """The same for a capacitor. It leaves to the regulators what they can do, by waiting longer than they do."""
        settings = self._settings
        mainly = (measured & self._mainly)[..., None]
        needy = mainly & (worst_pu > 0.003 - settings["margin_pu"][:, None, None])
        covered = (worst_pu - read_pu > 0.4 * abs(self._mean_step_pu)[..., None]) | (read_pu > _AT_LIMIT_PU)
        wanted = (needy & covered).any(axis=1) & (measured == self._heeded).all(axis=1)[:, None]
        wanted &= ~wanted[:, ::-1] & settings["is_capacitor"][:, None]
        self._relief_s = (self._relief_s + known.passed_s[:, None]) * wanted
        wish = self._relief_s > _CAPACITOR_S + settings["patience_s"][:, None]
        place, count = settings["turn"].T
        its_turn = (known.now_s % (_TURN_S * np.maximum(count, 1)) - _TURN_S * place) // 1 == 0
        return wish, wish & ~crowded.any(axis=2) & (its_turn & (self._calm_s > _CAPACITOR_CALM_S))[:, None]

    def _announced(self, wish: Array, read_pu: Array, measured: Array) -> Array:
        """The step that it wishes for, told to the sections that others regulate, if they all can make room for it."""
        others = (self._heeded & ~self._served)[:, None, :, None]
        adds_pu = self._adds_pu * others
        width_pu = np.where(measured, read_pu.sum(axis=2), NOTHING_PU)[:, None]
        fits = (width_pu + adds_pu.max(axis=3) < 2 * _ROOM_PU - 0.008).all(axis=2) | ~self._settings["is_capacitor"][
            :, None
        ]
        coming_pu = (adds_pu * (wish & fits)[..., None, None]).max(axis=1)
        return np.where(coming_pu > 0, coming_pu, NOTHING_PU)


def _highest(values_pu: Array, lanes: Array) -> Array:
    return np.where(lanes[..., None], values_pu, NOTHING_PU).max(axis=1)

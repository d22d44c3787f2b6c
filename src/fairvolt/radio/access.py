"""When each radio gets to send: a finite queue, and unslotted CSMA as in IEEE 802.15.4, in continuous time.

A frame's tries are fixed once it heads its queue. Time moves in steps no longer than a frame, so a carrier that begins
in a step outlasts it. Each radio then has one try in a step that could succeed, and only those are taken one by one.
"""

from collections import Counter, deque

import numpy as np

from fairvolt import chance
from fairvolt.radio.places import Places
from fairvolt.scenario.channels import Channel
from fairvolt.units import Array

NO_TOPIC = -1

# What a controller hands its radio. The ticket is the caller's name for it, and `dice` its stream of chance.
# A frame takes the place of a waiting one of its radio that has the same topic.
OFFER = np.dtype(
    [
        ("at_s", "f8"),
        ("radio", "i8"),
        ("ticket", "i8"),
        ("place", "i8"),
        ("airtime_s", "f8"),
        ("topic", "i8"),
        ("dice", "u8"),
    ]
)
TRANSMISSION = np.dtype([("start_s", "f8"), ("end_s", "f8"), ("place", "i8"), ("ticket", "i8")])


class _Carriers:
    """Until when each place senses one."""

    def __init__(self, channel: Channel, places: Places) -> None:
        self.until_s = np.full(len(places.at_m), -np.inf)
        self._turnaround_s, self._in_range = channel.turnaround_s, list(places.within(channel.range_m))
        self._unsensed: deque[tuple[float, float, int]] = deque()  # start, end and place
        self._last_end_s = -np.inf

    def contend(self, at_s: Array, places: Array, airtimes_s: Array) -> list[int]:
        """Which of these tries, in order of time, find the channel clear. They begin to send."""
        winners, unsensed, until_s = [], self._unsensed, self.until_s.item
        for index, (now_s, place) in enumerate(zip(at_s.tolist(), places.tolist(), strict=True)):
            if unsensed and unsensed[0][0] <= now_s:
                self.sense(now_s)
            if until_s(place) <= now_s:
                start_s = now_s + self._turnaround_s
                unsensed.append((start_s, start_s + airtimes_s.item(index), place))
                winners.append(index)
        return winners

    def shortest_unsensed_s(self) -> float:
        return min((end_s - start_s for start_s, end_s, _ in self._unsensed), default=np.inf)

    def sense(self, now_s: float) -> None:
        while self._unsensed and self._unsensed[0][0] <= now_s:
            _, end_s, place = self._unsensed.popleft()
            if end_s >= self._last_end_s:
                self.until_s[self._in_range[place]] = self._last_end_s = end_s
            else:
                np.maximum.at(self.until_s, self._in_range[place], end_s)


class Access:
    def __init__(self, channel: Channel, places: Places) -> None:
        self.counts: Counter[str] = Counter()  # "sent", "queue_full", "gave_up", "replaced"
        self._channel, self._carriers = channel, _Carriers(channel, places)
        self._frames = np.empty(0, OFFER)  # all that wait, queue after queue
        # When each will try. Until it heads its queue, that counts from then.
        self._tries_s = np.empty((0, len(channel.backoff_slots)))
        self._heads = np.empty(0, bool)
        self._sends_until_s: dict[int, float] = {}  # of the radios that were sending when the last run ended

    def run(self, offers: Array, until_s: float) -> tuple[Array, Array]:
        """The TRANSMISSIONs that are decided by then, by their start, and the tickets that will never be sent.

        The offers join their queues at once. None may be ready before the last run's `until_s`.
        """
        refused = self._enqueue(offers)
        frames = self._frames
        start_s, gave_up = self._contend(until_s)
        rows = np.flatnonzero(start_s < np.inf)
        rows = rows[start_s[rows].argsort(kind="stable")]
        sent = np.empty(len(rows), TRANSMISSION)
        sent["start_s"], sent["end_s"] = start_s[rows], start_s[rows] + frames["airtime_s"][rows]
        sent["place"], sent["ticket"] = frames["place"][rows], frames["ticket"][rows]

        going_on = sent["end_s"] > until_s
        self._sends_until_s = {radio: end_s for radio, end_s in self._sends_until_s.items() if end_s > until_s}
        self._sends_until_s |= zip(frames["radio"][rows[going_on]].tolist(), sent["end_s"][going_on], strict=True)
        self._keep(np.flatnonzero((start_s == np.inf) & ~gave_up))
        self.counts.update(sent=len(sent), gave_up=int(gave_up.sum()))
        return sent, np.r_[refused, frames["ticket"][gave_up]]

    def _enqueue(self, offers: Array) -> Array:
        """Returns the tickets that were replaced, or found no room."""
        channel = self._channel
        luck = chance.uniform(offers["dice"][:, None], 1 + np.arange(len(channel.backoff_slots)))
        waits_s = np.floor(luck * channel.backoff_slots) * channel.slot_s + channel.sensing_s
        self._frames = np.concatenate([self._frames, offers])
        self._tries_s = np.concatenate([self._tries_s, waits_s.cumsum(axis=1)])
        self._heads = np.concatenate([self._heads, np.zeros(len(offers), bool)])
        self._keep(self._frames["radio"].argsort(kind="stable"))
        replaced = self._replace()
        radio = self._frames["radio"].copy()
        fits = np.arange(len(radio)) - radio.searchsorted(radio) < channel.queue_frames
        refused = self._frames["ticket"][~fits]
        if len(refused):
            self._keep(np.flatnonzero(fits))
        self.counts.update(replaced=len(replaced), queue_full=len(refused))
        return np.concatenate([replaced, refused])

    def _replace(self) -> Array:
        """The newest frame of a topic takes the oldest one's turn."""
        frames = self._frames
        if not len(rows := np.flatnonzero(frames["topic"] != NO_TOPIC)):
            return rows
        rows = rows[np.lexsort((frames["topic"][rows], frames["radio"][rows]))]
        differs = (np.diff(frames["topic"][rows]) != 0) | (np.diff(frames["radio"][rows]) != 0)
        oldest, newest = np.r_[True, differs], np.r_[differs, True]
        replaced = frames["ticket"][rows[~newest]]
        for name in ("ticket", "airtime_s"):
            frames[name][rows[oldest]] = frames[name][rows[newest]]
        self._keep(np.delete(np.arange(len(frames)), rows[~oldest]))
        return replaced

    def _keep(self, rows: Array) -> None:
        self._frames, self._heads = self._frames.take(rows), self._heads[rows]
        self._tries_s = self._tries_s.take(rows, axis=0)

    def _contend(self, until_s: float) -> tuple[Array, Array]:
        """For each frame: its start, or infinity; and whether it found the channel busy at its last try."""
        radio, place, airtime_s = (self._frames[name].copy() for name in ("radio", "place", "airtime_s"))
        carriers, tries_s = self._carriers, self._tries_s
        is_first, is_followed = np.diff(radio, prepend=-1) != 0, np.diff(radio, append=-1) == 0
        new = np.flatnonzero(is_first & ~self._heads)
        self._promote(new, np.array([self._sends_until_s.get(each, -np.inf) for each in radio[new].tolist()]))
        next_s = np.where(is_first, tries_s[:, 0], np.inf)  # no earlier try can succeed
        start_s, gave_up = np.full(len(radio), np.inf), np.zeros(len(radio), bool)

        def finish(rows: Array, free_s: Array) -> None:
            next_s[rows] = np.inf
            if (followed := is_followed[rows]).any():
                self._promote(rows := rows[followed] + 1, free_s[followed])
                next_s[rows] = tries_s[rows, 0]

        step_s = min(airtime_s.min(initial=np.inf), carriers.shortest_unsensed_s())
        now_s = -np.inf
        while (first_s := next_s.min(initial=np.inf)) < until_s:
            step_ends_s = min(max(first_s, now_s) + step_s, until_s)
            due = np.flatnonzero(next_s < step_ends_s)
            failed = (tries_s[due] < np.minimum(carriers.until_s[place[due]], until_s)[:, None]).sum(axis=1)
            spent = failed == tries_s.shape[1]
            next_s[due] = tries_s[due, failed - spent]
            if spent.any():
                gave_up[due[spent]] = True
                finish(due[spent], tries_s[due[spent], -1])
                continue  # the frames behind those may try in this very step
            due = due[next_s[due] < step_ends_s]
            due = due[next_s[due].argsort(kind="stable")]
            won = due[carriers.contend(next_s[due], place[due], airtime_s[due])]
            start_s[won] = next_s[won] + self._channel.turnaround_s
            finish(won, start_s[won] + airtime_s[won])
            carriers.sense(now_s := step_ends_s)
        carriers.sense(until_s)
        return start_s, gave_up

    def _promote(self, rows: Array, free_s: Array) -> None:
        """These frames now head their queues, and their radios are free from then."""
        channel, frames = self._channel, self._frames.take(rows)
        self._heads[rows] = True
        ready_s = np.maximum(frames["at_s"], free_s)[:, None]
        if channel.open_s == channel.cycle_s:
            self._tries_s[rows] += ready_s
            return
        # Its waits run only while it would fit an opening. If it has missed one, they begin anywhere in the next.
        usable_s = (channel.open_s - channel.turnaround_s - frames["airtime_s"])[:, None]
        cycle, into_s = np.divmod(ready_s, channel.cycle_s)
        into_s = np.where(into_s < usable_s, into_s, usable_s * (1 + chance.uniform(frames["dice"], 0)[:, None]))
        later, into_s = np.divmod(into_s + self._tries_s[rows], usable_s)
        self._tries_s[rows] = (cycle + later) * channel.cycle_s + into_s

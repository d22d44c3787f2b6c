"""When each radio gets to send: a finite queue, whose head contends for the channel."""

from collections import Counter

import numpy as np

from fairvolt.radio.contention import NO_TOPIC, OFFER, TRANSMISSION, Air, Queues, contend
from fairvolt.radio.places import Places
from fairvolt.scenario.channels import Channel
from fairvolt.units import Array

__all__ = ["NO_TOPIC", "OFFER", "TRANSMISSION", "Access"]


class Access:
    def __init__(self, channel: Channel, places: Places) -> None:
        self.counts: Counter[str] = Counter()  # "sent", "queue_full", "gave_up", "replaced"
        self._channel, self._air = channel, Air.of(channel, places)
        self._queues = self._unheaded(np.empty(0, OFFER))
        self._unsensed = np.empty(0, TRANSMISSION)
        self._sends_until_s: dict[int, float] = {}  # of the radios that were sending when the last run ended

    def run(self, offers: Array, until_s: float) -> tuple[Array, Array]:
        """The TRANSMISSIONs that are decided by then, by their start, and the tickets that will never be sent.

        The offers join their queues at once. None may be ready before the last run's `until_s`.
        """
        refused = self._enqueue(offers)
        frames = self._queues.frames
        free_s = np.array([self._sends_until_s.get(radio, -np.inf) for radio in frames["radio"].tolist()], float)
        start_s, gave_up, self._unsensed = contend(self._air, self._queues, free_s, self._unsensed, until_s)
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

    def _unheaded(self, offers: Array) -> Queues:
        return Queues(offers, np.zeros(len(offers), bool), np.empty((len(offers), len(self._channel.backoff_slots))))

    def _enqueue(self, offers: Array) -> Array:
        """Returns the tickets that were replaced, or found no room."""
        self._queues = Queues(*map(np.concatenate, zip(self._queues, self._unheaded(offers), strict=True)))
        self._keep(self._queues.frames["radio"].argsort(kind="stable"))
        replaced = self._replace()
        radio, depth = self._queues.frames["radio"], self._channel.queue_frames
        too_many = depth + np.flatnonzero(radio[depth:] == radio[:-depth])
        refused = self._queues.frames["ticket"][too_many]
        if len(refused):
            self._keep(np.delete(np.arange(len(radio)), too_many))
        self.counts.update(replaced=len(replaced), queue_full=len(refused))
        return np.concatenate([replaced, refused])

    def _replace(self) -> Array:
        """The newest frame of a topic takes the oldest one's turn."""
        frames = self._queues.frames
        shares_queue = np.r_[False, frames["radio"][1:] == frames["radio"][:-1], False]
        if not len(rows := np.flatnonzero((frames["topic"] != NO_TOPIC) & (shares_queue[1:] | shares_queue[:-1]))):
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
        self._queues = self._queues.take(rows)

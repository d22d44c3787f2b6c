"""When each radio gets to send: a finite queue, whose head contends for the channel."""

import numpy as np

from fairvolt.radio.contention import TRANSMISSION, TRY, Air, contend
from fairvolt.radio.places import Places
from fairvolt.radio.queues import NO_TOPIC, OFFER, WAITING, enqueue
from fairvolt.scenario.channels import Channel
from fairvolt.units import Array

__all__ = ["NO_TOPIC", "OFFER", "TRANSMISSION", "Access"]


class Access:
    def __init__(self, channel: Channel, places: Places) -> None:
        self._depth, self._air = channel.queue_frames, Air.of(channel, places)
        self._queues, self._carriers = np.empty(0, WAITING), np.empty(0, TRANSMISSION)
        self._now_s = -np.inf

    def run(self, offers: Array, until_s: float) -> tuple[Array, Array]:
        """The TRANSMISSIONs that are decided by then, by their start, and the tickets that will never be sent.

        The offers join their queues at once. None may be ready before the last run's `until_s`.
        """
        most = len(self._queues) + len(offers)
        queues, dropped = np.empty(most, WAITING), np.empty(most, np.intp)
        count, refused = enqueue(
            self._queues, offers, offers["radio"].argsort(kind="stable"), self._depth, queues, dropped
        )
        carriers, heap = np.empty(len(self._carriers) + count, TRANSMISSION), np.empty(count, TRY)
        going_on, decided, waiting, gave_up = contend(
            self._air, queues[:count], self._carriers, self._now_s, until_s, heap, carriers, dropped[refused:]
        )
        self._queues, self._carriers, self._now_s = queues[:waiting], carriers[:decided], until_s
        return carriers[going_on:decided], dropped[: refused + gave_up]

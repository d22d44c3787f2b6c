"""The reference radio between agents, which can also be cut. Twins of a box share one address on it."""

import random
import socket
from contextlib import suppress

from ..relay import LOOPBACK

LOSS, DUPLICATE, DELAY_S = 0.2, 0.05, (0.02, 0.4)


class Air:
    def __init__(self, loop, boxes, seed):
        self.rows, self.cut_off = {}, set()  # by the port of a start
        self._loop, self._chance = loop, random.Random(seed)
        self._public = [socket.socket(type=socket.SOCK_DGRAM) for _ in range(boxes)]
        for row, public in enumerate(self._public):
            public.bind((LOOPBACK, 0))
            public.setblocking(False)
            loop.call_soon_threadsafe(loop.add_reader, public, self._carry, row)
        self.ports = [public.getsockname()[1] for public in self._public]

    def _carry(self, to):
        with suppress(OSError, KeyError):
            datagram, (_, sender) = self._public[to].recvfrom(65536)
            for port, row in list(self.rows.items()):
                if row == to and (sender in self.cut_off) == (port in self.cut_off) and self._chance.random() > LOSS:
                    for _ in range(1 + (self._chance.random() < DUPLICATE)):
                        delay_s = self._chance.uniform(*DELAY_S)
                        self._loop.call_later(delay_s, self._deliver, self.rows[sender], datagram, port)

    def _deliver(self, sender, datagram, port):
        with suppress(OSError):
            self._public[sender].sendto(datagram, (LOOPBACK, port))

    def close(self):
        for public in self._public:
            public.close()

"""A UDP relay on loopback between a cluster's processes, to cut them apart or to let twins share an address."""

import selectors
import socket
import threading
import time
from collections import deque
from contextlib import suppress

LOOPBACK = "127.0.0.1"


class Relay:
    """Each node has a public port, which the others are given, and a private port for each of its processes."""

    def __init__(self, nodes):
        self.private = {node: [] for node in nodes}
        self.cut_off = set()  # these hosts reach each other and the grid processes, and no other host
        self.unplugged = set()  # private ports that reach nobody
        self.delay_to_grid_s, self._held_up = 0, deque()
        self.copies = None  # or a list that gets all that is carried
        self._public, self._selector = {}, selectors.DefaultSelector()
        for node in nodes:
            self._public[node] = public = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
            public.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
            public.bind((LOOPBACK, 0))
            self._selector.register(public, selectors.EVENT_READ, node)
        self._closing = threading.Event()
        self._thread = threading.Thread(target=self._carry, daemon=True)
        self._thread.start()

    def public_port(self, node):
        return self._public[node].getsockname()[1]

    def _carry(self):
        while not self._closing.is_set():
            while self._held_up and self._held_up[0][0] + self.delay_to_grid_s < time.monotonic():
                with suppress(OSError):
                    self.forward(*self._held_up.popleft()[1:])
            for key, _ in self._selector.select(0.005 if self._held_up else 0.1):
                with suppress(OSError):
                    while True:
                        datagram, (_, port) = key.fileobj.recvfrom(65536, socket.MSG_DONTWAIT)
                        if self.delay_to_grid_s and key.data == "grid":
                            self._held_up.append((time.monotonic(), datagram, port, key.data))
                        else:
                            self.forward(datagram, port, key.data)
                        if (copies := self.copies) is not None:
                            copies.append((datagram, port, key.data))

    def forward(self, datagram, from_port, to):
        sender = next((node for node, ports in self.private.items() if from_port in ports), None)
        if sender is None or from_port in self.unplugged:
            return
        if isinstance(sender, str) or isinstance(to, str) or (sender in self.cut_off) == (to in self.cut_off):
            for port in set(self.private[to]) - self.unplugged:
                self._public[sender].sendto(datagram, (LOOPBACK, port))

    def close(self):
        self._closing.set()
        self._thread.join()
        self._selector.close()
        for public in self._public.values():
            public.close()

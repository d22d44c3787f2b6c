"""A Modbus connection that never delivers a request late."""

import functools
import socket
import struct
from collections.abc import Callable
from typing import Any

from pymodbus.client import ModbusTcpClient

from fairvolt.wire.addresses import Address

_DROP_AT_CLOSE = struct.pack("ii", 1, 0)
_HEADER = {"transaction id": slice(0, 2), "unit id": slice(6, 7)}


class Connection(ModbusTcpClient):
    """By default the kernel resends a lost write for minutes, even once its process has closed, died or frozen."""

    def __init__(self, address: Address, timeout_s: float) -> None:
        super().__init__(address[0], port=address[1], timeout=timeout_s, retries=0, trace_packet=self._note)
        self.timeout_s = timeout_s  # of each answer
        self.resend_s = timeout_s  # for how long the kernel may resend the next request
        self.check: Callable[[], None] = lambda: None  # raises if the next request must not leave
        self.checked_models: set[int] = set()  # seen in their places since it last broke
        self._transport: Any = None
        self._request = self._answer = b""

    @property
    def flaw(self) -> str:
        """Of what has come back for the last request, if anything has. pymodbus drops such an answer unseen."""
        if not self._answer:
            return ""
        wrong = (name for name, field in _HEADER.items() if self._answer[field] not in (b"", self._request[field]))
        return next(
            (f"another {name} than its request" for name in wrong), "a frame that is not whole or not Modbus TCP"
        )

    def connect(self) -> bool:
        """pymodbus calls it before each request."""
        if not (super().connect() and self._async_client):
            return False
        self._async_client.ctx.low_level_send = functools.partial(self._send_checked, self._async_client.ctx)
        return True

    def _note(self, is_sent: bool, packet: bytes) -> bytes:
        self._request, self._answer = (packet, b"") if is_sent else (self._request, packet)
        return packet

    def _send_checked(self, link: Any, request: bytes, addr: None = None) -> None:
        """A process may freeze between a check and a send, so the kernel holds the request for a check after it.

        If it freezes then, the kernel sends it by itself after about 0.2 s, which is too soon for a takeover.
        """
        if not link.transport:
            raise ConnectionError
        if link.transport is not self._transport:  # pymodbus connects again by itself
            self._transport, self.checked_models = link.transport, set()
        own = link.transport.get_extra_info("socket")
        own.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _DROP_AT_CLOSE)
        own.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, round(1000 * self.resend_s))
        self.check()
        own.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, True)
        link.send(request)
        try:
            self.check()
        except Exception:
            link.transport.abort()
            raise
        own.setsockopt(socket.IPPROTO_TCP, socket.TCP_CORK, False)

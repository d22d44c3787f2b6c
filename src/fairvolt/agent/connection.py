"""A Modbus connection that never delivers a request late."""

import socket
import struct

from pymodbus.client import ModbusTcpClient

from fairvolt.wire.addresses import Address

_DROP_AT_CLOSE = struct.pack("ii", 1, 0)


class Connection(ModbusTcpClient):
    """By default the kernel resends a lost write for minutes, even once its process has closed, died or frozen."""

    def __init__(self, address: Address, timeout_s: float) -> None:
        super().__init__(address[0], port=address[1], timeout=timeout_s, retries=0)
        self.resend_s = timeout_s  # for how long the kernel may resend the next request

    def connect(self) -> bool:
        """pymodbus calls it before each request."""
        if not (super().connect() and self._async_client and (transport := self._async_client.ctx.transport)):
            return False
        own = transport.get_extra_info("socket")
        own.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, _DROP_AT_CLOSE)
        own.setsockopt(socket.IPPROTO_TCP, socket.TCP_USER_TIMEOUT, round(1000 * self.resend_s))
        return True

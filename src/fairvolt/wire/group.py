"""A UDP socket on a multicast or broadcast address, at which one datagram reaches every box in range."""

import errno
import ipaddress
import math
import socket
import struct
from typing import Any

from fairvolt.errors import InputError
from fairvolt.wire.addresses import (
    NOT_THERE_YET,
    Address,
    address_text,
    family,
    for_socket,
    is_numeric,
    listening,
    parse_address,
)

GROUP_PORT = 7398

_CHECK_S = 1.0
_BUSY = errno.EAGAIN, errno.ENOBUFS
_HOPS = {4: (socket.IPPROTO_IP, socket.IP_MULTICAST_TTL), 6: (socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_HOPS)}


def parse_group(text: str, where: str) -> Address:
    address = parse_address(text, GROUP_PORT, where)
    ip = ipaddress.ip_address(address[0]) if is_numeric(address) else None
    if isinstance(ip, ipaddress.IPv6Address) and ip.is_multicast and not ip.scope_id:
        raise InputError(f"{where}: {address[0]!r} needs its interface, as in [ff02::fa%wpan0]")
    # The broadcast address of even the smallest subnet ends in two ones.
    if not ip or not (ip.is_multicast or (ip.version == 4 and int(ip) % 4 == 3)):
        raise InputError(f"{where}: {text!r} is no multicast or broadcast address, such as 239.255.74.1")
    return address


class Group:
    """It outlasts its interface, which may come late, or be made anew when the radio restarts."""

    def __init__(self, address: Address, own_ip: str) -> None:
        """An IPv4 group is joined on the interface that has `own_ip`."""
        self.problem: str | None = None  # why it is not in its group
        self._address, self._ip = address, ipaddress.ip_address(address[0])
        self._own_ip = bytes(4) if ":" in own_ip else socket.inet_aton(own_ip)
        self._checked_s, self._has_heard, self._awaits_echo = -math.inf, False, False
        self._has_failed = False  # to send, since the last check
        with listening(address):
            self._open(NOT_THERE_YET)

    def send(self, data: bytes) -> bool:
        """Never waits. What cannot go at once is lost, as on any radio."""
        try:
            self.socket.sendto(data, self._to)
        except OSError as error:
            self._has_failed |= error.errno not in _BUSY
            return False
        return True

    def receive(self, most: int) -> list[bytes]:
        """What has arrived, its own datagrams too."""
        arrived = []
        for _ in range(most):
            try:
                arrived.append(self.socket.recv(2048))
            except OSError:
                break
        self._has_heard |= bool(arrived)
        return [*filter(None, arrived)]

    def tend(self, now_s: float) -> None:
        """After each `receive`. No error tells a socket that it has lost its membership, so a quiet one tests that.

        One that hears may still be sending to an interface that is gone.
        """
        if now_s - self._checked_s < _CHECK_S:
            return
        has_failed, self._has_failed = self._has_failed, False
        if self._has_heard and not has_failed:
            self.problem = None
        elif has_failed or self._awaits_echo or self.socket.fileno() < 0:
            self.socket.close()  # first, or that could end the new one's membership
            self._open()
        self._awaits_echo = self._ip.is_multicast and not self._has_heard
        self._checked_s, self._has_heard = now_s, False
        if self._awaits_echo and self.socket.fileno() >= 0:
            self._call_itself()

    def close(self) -> None:
        self.socket.close()

    def _open(self, passing: tuple[int, ...] | None = None) -> None:
        """A failure leaves the socket closed. If `passing` errors are given, any other is raised."""
        self.socket = socket.socket(family(self._address), socket.SOCK_DGRAM)
        self._to: Any = self._address
        try:
            self._join(self.socket)
            self.problem = None
        except OSError as error:
            self.socket.close()
            if passing and error.errno not in passing:
                raise
            self._note(error)

    def _join(self, sock: socket.socket) -> None:
        self._to = for_socket(self._address)
        sock.setblocking(False)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        sock.bind(self._to)
        if self._ip.version == 6:
            interface = struct.pack("I", self._to[3])
            sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_JOIN_GROUP, self._ip.packed + interface)
            sock.setsockopt(socket.IPPROTO_IPV6, socket.IPV6_MULTICAST_IF, interface)
        elif self._ip.is_multicast:
            sock.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, self._ip.packed + self._own_ip)
            sock.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, self._own_ip)
        else:
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)

    def _call_itself(self) -> None:
        """An empty datagram that may take no hop comes back from the kernel, and costs no airtime."""
        level, hops = _HOPS[self._ip.version]
        self.socket.setsockopt(level, hops, 0)
        try:
            self.socket.sendto(b"", self._to)
        except OSError as error:
            self._note(error)
        self.socket.setsockopt(level, hops, 1)

    def _note(self, error: OSError) -> None:
        self.problem = f"its radio cannot reach {address_text(self._address)}: {error.strerror}"

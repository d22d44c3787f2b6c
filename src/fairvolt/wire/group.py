"""A UDP socket on a multicast or broadcast address, at which one datagram reaches every box in range."""

import ipaddress
import socket
import struct

from fairvolt.errors import InputError
from fairvolt.wire.addresses import Address, family, for_socket, is_numeric, listening, parse_address, resolve

GROUP_PORT = 7398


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
    def __init__(self, address: Address, own_ip: str) -> None:
        """An IPv4 group is joined on the interface that has `own_ip`."""
        address = resolve(address)
        self._to, (name, _, interface) = for_socket(address), address[0].partition("%")
        ip, sock = ipaddress.ip_address(name), socket.socket(family(address), socket.SOCK_DGRAM)
        with listening(address), sock:
            sock.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            sock.bind(self._to)
            if ip.version == 6:
                sock.setsockopt(
                    socket.IPPROTO_IPV6, socket.IPV6_JOIN_GROUP, ip.packed + struct.pack("I", int(interface))
                )
            elif ip.is_multicast:
                own = bytes(4) if ":" in own_ip else socket.inet_aton(own_ip)
                sock.setsockopt(socket.IPPROTO_IP, socket.IP_ADD_MEMBERSHIP, ip.packed + own)
                sock.setsockopt(socket.IPPROTO_IP, socket.IP_MULTICAST_IF, own)
            else:
                sock.setsockopt(socket.SOL_SOCKET, socket.SO_BROADCAST, 1)
            self.socket = sock.dup()
        self.socket.setblocking(False)

    def send(self, data: bytes) -> bool:
        """Never waits. What cannot go at once is lost, as on any radio."""
        try:
            self.socket.sendto(data, self._to)
        except OSError:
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
        return arrived

    def close(self) -> None:
        self.socket.close()

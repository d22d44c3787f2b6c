"""The rows in which processes tell each other where a third one was last heard."""

import socket
from collections.abc import Iterator, Mapping

import numpy as np

from fairvolt.units import Array
from fairvolt.wire.addresses import Address, family, lacks_interface

NUMBER = np.dtype("<u2")
PLACE = np.dtype([("number", NUMBER), ("port", "<u2"), ("ip", "V16")])  # IPv4 takes the first four bytes


def places(addresses: Mapping[int, Address], kind: socket.AddressFamily) -> Array:
    rows = [
        (number, port, socket.inet_pton(kind, ip.partition("%")[0]).ljust(16, b"\0"))
        for number, (ip, port) in addresses.items()
    ]
    return np.array(rows, PLACE)


def addresses_in(rows: bytes, teller: Address) -> Iterator[tuple[int, Address]]:
    """Each machine numbers its own interfaces, so a link-local address is sought on the link to the `teller`."""
    kind, interface = family(teller), teller[0].partition("%")[2]
    for number, port, packed in np.frombuffer(rows, PLACE).tolist():
        ip = socket.inet_ntop(kind, packed[:4] if kind == socket.AF_INET else packed)
        yield number, (f"{ip}%{interface}" if interface and lacks_interface(ip) else ip, port)

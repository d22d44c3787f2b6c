"""The rows in which processes tell each other where a third one was last heard."""

import socket
from collections.abc import Iterator, Mapping

import numpy as np

from fairvolt.units import Array
from fairvolt.wire.addresses import Address

NUMBER = np.dtype("<u2")
PLACE = np.dtype([("number", NUMBER), ("port", "<u2"), ("ip", "V16")])  # IPv4 takes the first four bytes


def places(addresses: Mapping[int, Address], family: socket.AddressFamily) -> Array:
    rows = [(number, port, socket.inet_pton(family, ip).ljust(16, b"\0")) for number, (ip, port) in addresses.items()]
    return np.array(rows, PLACE)


def addresses_in(rows: bytes, family: socket.AddressFamily) -> Iterator[tuple[int, Address]]:
    for number, port, ip in np.frombuffer(rows, PLACE).tolist():
        yield number, (socket.inet_ntop(family, ip[:4] if family == socket.AF_INET else ip), port)

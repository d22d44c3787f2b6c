"""Where each process of a cluster listens."""

import random
import socket
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path

from fairvolt.errors import InputError

Address = tuple[str, int]

LOOPBACK = "127.0.0.1"
HOST_PORT = 7400
GRID_PORT = 7399
MOST_HOSTS = 50_000
_FREE_PORTS = range(10_000, 32_000)  # below the ports that the kernel hands out, so a dead host's port stays free


@dataclass(frozen=True)
class Addresses:
    hosts: list[Address]
    grids: list[Address]

    def __post_init__(self) -> None:
        seen = set()
        for address in self.hosts + self.grids:
            if address in seen:
                raise InputError(f"address {address[0]}:{address[1]} is given to two processes; give each its own port")
            seen.add(address)

    def text(self) -> str:
        roles = (("grid", self.grids), ("host", self.hosts))
        return "".join(f"{role} {name}:{port}\n" for role, addresses in roles for name, port in addresses)


def grid_number(index: int) -> int:
    """A grid process's number on the wire. A host's is its index."""
    return MOST_HOSTS + index


def url(address: Address) -> str:
    """A process serves HTTP on the TCP port with the number of its UDP port."""
    return f"http://{address[0]}:{address[1]}"


@contextmanager
def listening(address: Address) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        raise InputError(f"cannot listen on {address[0]}:{address[1]}: {error.strerror}") from error


def parse_address(text: str, default_port: int, where: str) -> Address:
    name, colon, port = text.strip().partition(":")
    if not name or (colon and not (port.isdecimal() and len(port) <= 5 and 0 < int(port) < 65536)):
        raise InputError(f"{where}: {text!r} is not NAME or NAME:PORT, with a port from 1 to 65535")
    return name, int(port) if colon else default_port


def read_addresses(path: Path) -> Addresses:
    """Lines of `host NAME[:PORT]` and `grid NAME[:PORT]`; each role is numbered from 0 in the file's order."""
    try:
        lines = path.read_text(encoding="utf-8-sig").splitlines()
    except (OSError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: cannot read the addresses: {error}") from error
    found: dict[str, list[Address]] = {"host": [], "grid": []}
    for number, line in enumerate(lines, 1):
        match line.partition("#")[0].split():
            case []:
                pass
            case [role, text] if role in found:
                port = HOST_PORT if role == "host" else GRID_PORT
                found[role].append(parse_address(text, port, f"{path}, line {number}"))
            case _:
                raise InputError(f"{path}, line {number}: expected 'host NAME[:PORT]' or 'grid NAME[:PORT]'")
    return Addresses(found["host"], found["grid"])


def resolve(address: Address) -> Address:
    try:
        return socket.gethostbyname(address[0]), address[1]
    except (OSError, UnicodeError) as error:
        raise InputError(f"cannot find the IPv4 address of {address[0]!r}: {error}") from error


def loopback_addresses(hosts: int, grids: int) -> Addresses:
    """Ports of this machine that are free now, for UDP and TCP."""
    free: list[Address] = []
    for port in random.sample(_FREE_PORTS, len(_FREE_PORTS)):
        with socket.socket(type=socket.SOCK_DGRAM) as udp, socket.socket() as tcp:
            try:
                udp.bind((LOOPBACK, port))
                tcp.bind((LOOPBACK, port))
            except OSError:
                continue
        free.append((LOOPBACK, port))
        if len(free) == hosts + grids:
            return Addresses(free[:hosts], free[hosts:])
    raise InputError(f"this machine has only {len(free)} free ports for {hosts + grids} processes")

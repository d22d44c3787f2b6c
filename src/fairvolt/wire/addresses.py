"""Where each process of a cluster listens."""

import errno
import ipaddress
import os
import random
import re
import socket
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from fairvolt.errors import InputError

Address = tuple[str, int]

LOOPBACK = "127.0.0.1"
HOST_PORT = 7400
GRID_PORT = 7399
MOST_HOSTS = 50_000  # or boxes
MOST_STORES = 2**14  # hosts of a grid process, which each keep a store. A disk's keys have room for no more
NOT_THERE_YET = errno.EADDRNOTAVAIL, errno.ENODEV  # an address or an interface, as early in a boot
# Below the ports that the kernel hands out, so a dead host's port stays free. Tests that run side by side each name
# a share to take first, since a port is reserved for only a minute. journal/decisions/steady-tests.md
FREE_PORTS, PORTS_VARIABLE = range(10_000, 32_000), "FAIRVOLT_TEST_PORTS"


@dataclass(frozen=True)
class Addresses:
    hosts: list[Address]
    grids: list[Address]
    spare: frozenset[int] = frozenset()  # hosts that have no devices, and only keep their numbers

    def __post_init__(self) -> None:
        if self.grids:
            require_room_for(len(self.hosts))
        seen = set()
        for address in self.hosts + self.grids:
            if address in seen:
                raise InputError(f"address {address_text(address)} is given to two processes; give each its own port")
            seen.add(address)

    @property
    def serving(self) -> dict[int, Address]:
        return {number: address for number, address in enumerate(self.hosts) if number not in self.spare}

    def follow(self, moved: Mapping[int, Address]) -> None:
        """By number on the wire. The lists change in place, for all who hold them."""
        for number, address in moved.items():
            (self.hosts if number < MOST_HOSTS else self.grids)[number % MOST_HOSTS] = address

    def text(self) -> str:
        lines = [("grid", address) for address in self.grids]
        lines += [("drained" if number in self.spare else "host", address) for number, address in enumerate(self.hosts)]
        return "".join(f"{role} {address_text(address)}\n" for role, address in lines)


def require_room_for(hosts: int) -> None:
    if hosts > MOST_STORES:
        raise InputError(f"hosts: a cluster can have at most {MOST_STORES:,}, with those drained, not {hosts:,}")


def grid_number(index: int) -> int:
    """A grid process's number on the wire. A host's is its index."""
    return MOST_HOSTS + index


def address_text(address: Address) -> str:
    name, port = address
    return f"[{name}]:{port}" if ":" in name else f"{name}:{port}"


def url(address: Address) -> str:
    """A process serves HTTP on the TCP port with the number of its UDP port."""
    return f"http://{address_text(address).replace('%', '%25')}"


@contextmanager
def listening(address: Address) -> Iterator[None]:
    try:
        yield
    except OSError as error:
        failure = SystemExit if error.errno in NOT_THERE_YET else InputError  # a supervisor tries again after 1, not 2
        raise failure(f"cannot listen on {address_text(address)}: {error.strerror}") from error


def parse_address(text: str, default_port: int, where: str) -> Address:
    parts = re.fullmatch(r"(?:\[([^][]+)\]|([^][:]+))(?::([0-9]{1,5}))?", text.strip())
    if not parts or not 0 < int(parts[3] or default_port) < 65536:
        raise InputError(f"{where}: {text!r} is not NAME, NAME:PORT or [IPv6]:PORT, with a port from 1 to 65535")
    name = (parts[1] or parts[2]).strip()
    # The resolver would read 020 as octal, and fill in the missing parts of 192.168.20.
    if all(re.fullmatch(r"0x[0-9a-f]+|[0-9]*", part) for part in name.lower().split(".")):
        if not re.fullmatch(r"([0-9]{1,3}\.){3}[0-9]{1,3}", name) or max(map(int, name.split("."))) > 255:
            raise InputError(f"{where}: {name!r} is not an IPv4 address, which is four numbers from 0 to 255")
        name = ".".join(str(int(part)) for part in name.split("."))
    if lacks_interface(name):
        raise InputError(f"{where}: {name!r} is link-local, so it needs its interface, as in [{name}%eth0]")
    return name, int(parts[3] or default_port)


def read_addresses(path: Path) -> Addresses:
    """Lines of `host NAME[:PORT]` and `grid NAME[:PORT]`; each role is numbered from 0 in the file's order."""
    try:
        lines = path.read_text(encoding="utf-8-sig").splitlines()
    except (OSError, UnicodeDecodeError) as error:
        raise InputError(f"{path}: cannot read the addresses: {error}") from error
    hosts, grids, spare = list[Address](), list[Address](), set[int]()
    for number, line in enumerate(lines, 1):
        match line.partition("#")[0].split():
            case []:
                pass
            case [word, text] if (role := word.lower()) in ("host", "drained", "grid"):
                spare.update([len(hosts)] * (role == "drained"))
                found, port = (grids, GRID_PORT) if role == "grid" else (hosts, HOST_PORT)
                found.append(parse_address(text, port, f"{path}, line {number}"))
            case _:
                raise InputError(f"{path}, line {number}: expected 'host NAME[:PORT]' or 'grid NAME[:PORT]'")
    return Addresses(hosts, grids, frozenset(spare))


def family(address: Address) -> socket.AddressFamily:
    """Of a resolved address."""
    return socket.AF_INET6 if ":" in address[0] else socket.AF_INET


def resolve(address: Address, wanted: socket.AddressFamily = socket.AF_UNSPEC) -> Address:
    """A name that has both kinds of address gives its IPv4 one, unless the other is wanted."""
    name, percent, interface = address[0].partition("%")
    if interface:
        with suppress(OSError):  # it may come later
            interface = socket.if_indextoname(interface_index(interface))
    try:
        found = socket.getaddrinfo(name, None, wanted, socket.SOCK_DGRAM)
    except (OSError, UnicodeError) as error:
        kind = {socket.AF_INET: "IPv4 ", socket.AF_INET6: "IPv6 "}.get(wanted, "")
        raise InputError(f"cannot find the {kind}address of {address[0]!r}: {error}") from error
    ip = from_socket(min(found, key=lambda one: one[0] != socket.AF_INET)[4])[0]
    return ip + (percent + interface) * ipaddress.ip_address(ip).is_link_local, address[1]


def from_socket(found: tuple[Any, ...]) -> Address:
    """A link-local address keeps its interface after a %. By name, since a radio that restarts gets another index."""
    return (f"{found[0]}%{socket.if_indextoname(found[3])}", found[1]) if len(found) > 2 and found[3] else found[:2]


def for_socket(address: Address) -> Address | tuple[str, int, int, int]:
    """Of a resolved address, as the interfaces are now. From a pair, Python would drop the interface."""
    ip, _, interface = address[0].partition("%")
    return (ip, address[1], 0, interface_index(interface)) if interface else address


def interface_index(name: str) -> int:
    try:
        return socket.if_nametoindex(socket.if_indextoname(int(name)) if name.isdecimal() else name)
    except (OSError, OverflowError):
        raise OSError(errno.ENODEV, f"this machine has no interface {name}") from None


def lacks_interface(name: str) -> bool:
    try:
        ip = ipaddress.IPv6Address(name)
    except ValueError:
        return False
    return ip.is_link_local and not ip.scope_id


def is_numeric(address: Address) -> bool:
    """Resolving it asks nobody."""
    try:
        ipaddress.ip_address(address[0])
    except ValueError:
        return False
    return True


def own_address(address: Address) -> Address:
    """While no name server answers, as early in a boot, it exits with 1: a service manager then tries again."""
    try:
        return resolve(address)
    except InputError as error:
        if isinstance(error.__cause__, socket.gaierror) and error.__cause__.errno == socket.EAI_AGAIN:
            raise SystemExit(str(error)) from error
        raise


def loopback_addresses(hosts: int, grids: int) -> Addresses:
    """Ports of this machine that are free now, for UDP and TCP. No other call gets them for a minute."""
    free: list[Address] = []
    require_room_for(hosts * bool(grids))
    own = range(*map(int, os.environ.get(PORTS_VARIABLE, "0").split(":")))
    for port in random.sample(own, len(own)) + random.sample(FREE_PORTS, len(FREE_PORTS)):
        with socket.socket(type=socket.SOCK_DGRAM) as udp, socket.socket() as tcp:
            try:
                udp.bind((LOOPBACK, port))
                tcp.bind((LOOPBACK, port))
                _reserve(tcp)
            except OSError:
                continue
        free.append((LOOPBACK, port))
        if len(free) == hosts + grids:
            return Addresses(free[:hosts], free[hosts:])
    raise InputError(f"this machine has only {len(free)} free ports for {hosts + grids} processes")


def _reserve(tcp: socket.socket) -> None:
    """Leaves its port in TIME_WAIT. A plain bind then fails, but not that of a server, which sets SO_REUSEADDR."""
    tcp.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
    tcp.listen()
    with socket.create_connection(tcp.getsockname()):
        tcp.accept()[0].close()

"""The least DNP3 master, from IEEE 1815: one request on a connection of its own, for one point."""

import socket
import struct
from itertools import count

from ..relay import LOOPBACK

MASTER, OUTSTATION = 1, 1024
READ, DIRECT_OPERATE = 1, 5
SUCCESS, ONLINE = 0, 1  # a control's status; and a point's flags, if nothing is wrong with it
_TO_OUTSTATION, _WHOLE, _BLOCK = 0xC4, 0xC0, 16
_sequence = count()


def latch(port, index, is_on):
    return _operate(port, (12, 1), index, struct.pack("<BBII", 3 if is_on else 4, 1, 0, 0))


def set_point(port, index, value):
    return _operate(port, (41, 3), index, struct.pack("<f", value))


def analog(port, index):
    """Its flags and its value, or None."""
    answer = _ask(port, struct.pack("<BBBBHH", READ, 30, 1, 0x01, index, index))
    return answer and struct.unpack("<Bi", answer[-5:])


def _operate(port, variation, index, value):
    """The status, or None."""
    answer = _ask(port, struct.pack("<BBBBHH", DIRECT_OPERATE, *variation, 0x28, 1, index) + value + b"\0")
    return answer and answer[-1]


def _ask(port, request):
    data = bytes([_WHOLE, _WHOLE | next(_sequence) % 16]) + request
    header = struct.pack("<BBBBHH", 5, 0x64, len(data) + 5, _TO_OUTSTATION, OUTSTATION, MASTER)
    try:
        with socket.create_connection((LOOPBACK, port), timeout=10) as link, link.makefile("rb") as answer:
            link.sendall(b"".join(block + crc(block) for block in (header, *_blocks(data, _BLOCK))))
            size = answer.read(10)[2] - 5
            return b"".join(block[:-2] for block in _blocks(answer.read(size + 2 * -(-size // _BLOCK)), _BLOCK + 2))
    except (OSError, IndexError):
        return None


def _blocks(data, size):
    return [data[at : at + size] for at in range(0, len(data), size)]


def crc(block):
    register = 0
    for byte in block:
        register ^= byte
        for _ in range(8):
            register = register >> 1 ^ 0xA6BC * (register & 1)
    return struct.pack("<H", register ^ 0xFFFF)

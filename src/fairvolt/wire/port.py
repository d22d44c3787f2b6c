"""UDP sockets that share one port, and move a whole train of datagrams in one system call where the kernel can."""

import contextlib
import errno
import functools
import socket
import struct
import sys

from fairvolt.wire.addresses import LOOPBACK, Address, family, for_socket, from_socket, listening
from fairvolt.wire.datagram import HEADER_BYTES

_BUFFER_BYTES = 4 << 20
_KERNEL_BYTES_PER_DATAGRAM = 904  # beside its own
_SHARE_PORT = socket.SO_REUSEADDR if sys.platform == "linux" else socket.SO_REUSEPORT
_UDP_SEGMENT, _UDP_GRO = 103, 104  # Linux's options to split a buffer into datagrams, and to join them again
_LONGEST_TRAIN, _TRAIN_BYTES = 46, 65_000
_NO_TRAINS_HERE = (errno.EIO, errno.EINVAL, errno.EMSGSIZE)
_READ_BYTES = 1 << 16  # the most that one call gives
_NOTE_BYTES = socket.CMSG_SPACE(4)


class Port:
    def __init__(self, address: Address) -> None:
        # Our own sockets share the port, so ask first, with one that does not, whether another process has it.
        with listening(address), socket.socket(family(address), socket.SOCK_DGRAM) as probe:
            probe.bind(for_socket(address))
            self.address = from_socket(probe.getsockname())
        self._trains = _kernel_splits_trains()
        self._buffer = memoryview(bytearray(2 * _READ_BYTES))

    def new_socket(self) -> socket.socket:
        sock = socket.socket(family(self.address), socket.SOCK_DGRAM)
        sock.setsockopt(socket.SOL_SOCKET, _SHARE_PORT, 1)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, _BUFFER_BYTES)
        sock.setsockopt(socket.SOL_SOCKET, socket.SO_SNDBUF, _BUFFER_BYTES)
        if self._trains:
            sock.setsockopt(socket.SOL_UDP, _UDP_GRO, 1)
        sock.setblocking(False)
        try:
            sock.bind(for_socket(self.address))
        except OSError:
            sock.close()
            raise
        return sock

    def has_new_interface(self, sock: socket.socket) -> bool:
        """A socket on a link-local address is deaf for good once its interface has been made anew."""
        with contextlib.suppress(OSError):
            return "%" in self.address[0] and for_socket(self.address) != sock.getsockname()
        return False

    def has_other_route(self, sock: socket.socket, peer: Address) -> bool:
        """Whether a new socket would send to that peer from another address or interface of this machine."""
        with contextlib.suppress(OSError), socket.socket(family(self.address), socket.SOCK_DGRAM) as probe:
            probe.bind(for_socket((self.address[0], 0)))
            probe.connect(for_socket(peer))
            (ip, _, *scope), (old_ip, _, *old_scope) = probe.getsockname(), sock.getsockname()
            return (ip, scope) != (old_ip, old_scope)
        return False

    def send(self, sock: socket.socket, datagrams: list[bytes]) -> int:
        """All but the last have one length. Returns how many went."""
        sent, longest = 0, min(_LONGEST_TRAIN, _TRAIN_BYTES // len(datagrams[0]))
        while sent < len(datagrams):
            train = datagrams[sent : sent + (longest if self._trains else 1)]
            try:
                sock.sendmsg(train, _split_every(len(train[0])) if len(train) > 1 else [])
                sent += len(train)
            except ConnectionRefusedError:  # news of an earlier datagram; this one has not been tried
                continue
            except OSError as error:
                if len(train) == 1 or error.errno not in _NO_TRAINS_HERE:
                    break
                self._trains = False
        return sent

    def read(self, sock: socket.socket, most_reads: int) -> tuple[list[tuple[bytes, int, Address]], bool]:
        """Trains, each with the length of all its datagrams but the last, and its source. And whether more may wait.

        Where the kernel has not joined a train, this does, since a train is checked far more quickly than its parts.
        """
        buffer, trains, end, has_more = self._buffer, list[list](), 0, True
        like, each_bytes = None, 0
        for _ in range(most_reads):
            try:
                length, notes, _, sender = sock.recvmsg_into([buffer[end:]], _NOTE_BYTES)
                source = from_socket(sender)
            except OSError:  # nothing more to read, word that a peer's port is closed, or its interface has gone
                has_more = False
                break
            start, end = end, end + length
            marks = buffer[start : min(start + HEADER_BYTES, end)].tobytes(), source
            own_bytes = int.from_bytes(notes[0][2], sys.byteorder) if notes else length
            if marks == like and (own_bytes == each_bytes or (length < each_bytes and not notes)):
                trains[-1][1] = end
            else:
                trains.append([start, end, each_bytes := own_bytes, source])
            like = marks if length and length % each_bytes == 0 else None
            if end > _READ_BYTES:
                break
        return [(buffer[at:to].tobytes(), each, source) for at, to, each, source in trains], has_more


def datagrams_held(sock: socket.socket, each_bytes: int) -> int:
    return sock.getsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF) // (each_bytes + _KERNEL_BYTES_PER_DATAGRAM)


def _split_every(size_bytes: int) -> list[tuple[int, int, bytes]]:
    return [(socket.SOL_UDP, _UDP_SEGMENT, struct.pack("H", size_bytes))]


@functools.cache
def _kernel_splits_trains() -> bool:
    """Tried on a socket of our own, since some sandboxes take the option and ignore it."""
    try:
        with socket.socket(type=socket.SOCK_DGRAM) as sock:
            sock.settimeout(0.1)
            sock.bind((LOOPBACK, 0))
            sock.sendmsg([b"ab"], _split_every(1), 0, sock.getsockname())
            splits = sock.recv(2) == b"a"
            sock.setsockopt(socket.SOL_UDP, _UDP_GRO, 1)
            return splits and sys.platform == "linux"
    except OSError:
        return False

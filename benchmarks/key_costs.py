"""Processor time for own credentials against one shared key: a datagram, meeting a peer, and a call to the API.

python benchmarks/key_costs.py
"""

import ssl
import time
from contextlib import closing
from functools import cache, partial

import numpy as np
from arguments import arguments

from fairvolt.host.api_client import Access, call
from fairvolt.host.api_server import JsonServer, Reply
from fairvolt.keys.authority import Authority
from fairvolt.keys.badge import Right
from fairvolt.keys.keyring import Keyring
from fairvolt.keys.machine import Machine
from fairvolt.keys.revocations import Revocations
from fairvolt.signals import MEASUREMENT
from fairvolt.wire.addresses import loopback_addresses
from fairvolt.wire.datagram import Kind, from_bare
from fairvolt.wire.endpoint import Endpoint
from fairvolt.wire.seals import Seals

AUTHORITY = Authority(bytes(32))
ADDRESSES = loopback_addresses(2, 0).hosts


def machine(number):
    return Machine("host", number, number, ADDRESSES[number % 2])


def keyring(number):
    return Keyring(AUTHORITY.credential(machine(number), 1, Revocations()))


def least_us(work, times):
    def once():
        began_s = time.process_time()
        for _ in range(times):
            work()
        return (time.process_time() - began_s) / times * 1e6

    return min(once() for _ in range(5))


def datagram_us(keys, rows):
    with closing(Endpoint(0, ADDRESSES[0], keys(0))) as sender, closing(Endpoint(1, ADDRESSES[1], keys(1))) as receiver:
        for number, end in enumerate((sender, receiver)):
            end.add_peer(1 - number, ADDRESSES[1 - number], {Kind.MEASUREMENTS: MEASUREMENT})
        while not sender.reaches(1):
            for end in (sender, receiver):
                end.greet_silent()
                end.receive(0.01)

        def tick(measured=np.zeros(rows, MEASUREMENT)):  # noqa: B008
            sender.send(1, Kind.MEASUREMENTS, 0, measured)
            while receiver.receive(0):
                pass

        return least_us(tick, 1000) * 5000 / receiver.counts["received"]


def meeting_us():
    own, others = Seals(0, keyring(0)), (Seals(number, keyring(number)) for number in range(1, 501))
    introductions = [from_bare(other.introduction(0, 0)) for other in others]
    return least_us(lambda: own.meet(introductions.pop(), 0), 100)


def call_us(keys, access):
    with closing(JsonServer(ADDRESSES[0], keys, lambda *_: Reply(200, {}))):
        assert call(ADDRESSES[0], access(), "/", {}, 5)[0] == 200
        return least_us(lambda: call(ADDRESSES[0], access(), "/", {}, 5), 100)


if __name__ == "__main__":
    arguments(__doc__)
    for rows in (11, 2850):
        print(f"a datagram of a tick with {rows} rows, both ends: {datagram_us(keyring, rows):.1f} µs")
    print(f"meeting a peer, at each end: {meeting_us():.0f} µs")
    token = AUTHORITY.token("operator", Right.CHANGE, 1)
    access = partial(
        Access,
        ssl.PEM_cert_to_DER_cert(AUTHORITY.certificate().decode()),
        lambda _: machine(0),
        Revocations,
        lambda: token,
    )
    print("a call, both ends")
    print(f"  over TLS: {call_us(keyring(0), access):.0f} µs first, {call_us(keyring(0), cache(access)):.0f} later")

"""Processor time to send and receive one tick's measurements on loopback, a datagram at a time or in trains.

python -m benchmarks.trials.datagrams
"""

import hashlib
import hmac
import time
import timeit
from unittest.mock import patch

import numpy as np
from arguments import arguments
from key_costs import keyring

from fairvolt.signals import MEASUREMENT
from fairvolt.wire import port
from fairvolt.wire.addresses import loopback_addresses
from fairvolt.wire.datagram import MOST_BYTES, Kind
from fairvolt.wire.endpoint import Endpoint

KEY, ROWS, TICKS = bytes(32), np.zeros(2850, MEASUREMENT), 500


def each_datagram_us():
    addresses = loopback_addresses(2, 0).hosts
    ends = sender, receiver = [Endpoint(number, address, keyring(number)) for number, address in enumerate(addresses)]
    for number, end in enumerate(ends):
        end.add_peer(1 - number, addresses[1 - number], {Kind.MEASUREMENTS: MEASUREMENT})
    while not sender.reaches(1):
        for end in ends:
            end.receive(0.01)
    began_s = time.process_time()
    for tick in range(TICKS):
        sender.send(1, Kind.MEASUREMENTS, tick, ROWS)
        while receiver.receive(0):
            pass
    return (time.process_time() - began_s) / receiver.counts["received"] * 1e6


def mac_us(keyed):
    def sign(text=bytes(MOST_BYTES)):
        mac = keyed.copy()
        mac.update(text)
        return mac.digest()

    return min(timeit.repeat(sign, number=10_000, repeat=5)) * 100


if __name__ == "__main__":
    arguments(__doc__)
    print(f"in trains:      {each_datagram_us():.1f} µs a datagram, both ends")
    with patch.object(port, "_kernel_splits_trains", lambda: False):
        print(f"one at a time:  {each_datagram_us():.1f} µs")
    print(f"keyed BLAKE2b:  {mac_us(hashlib.blake2b(key=KEY, digest_size=16)):.1f} µs at each end")
    print(f"HMAC-SHA-256:   {mac_us(hmac.new(KEY, digestmod='sha256')):.1f} µs")

"""What a machine's cores get from memory together, and what that does to the cost of a tick.

Each of N processes at once rewrites an array, does arithmetic within its cache, and simulates 7,500 devices.

python benchmarks/trials/memory_wall.py 1 8 16 32
"""

import multiprocessing
import sys
import time
from dataclasses import replace

import numpy as np

import fairvolt
from fairvolt.host.hosted_node import HostedNode
from fairvolt.scenario.load import load_scenario

SECONDS = 1.5


def gigabytes_per_s(work, count_bytes, together):
    values, passes = np.ones(count_bytes // 8, np.int64), 0
    together.wait()
    began_s = time.monotonic()
    while (passed_s := time.monotonic() - began_s) < SECONDS:
        work(values)
        passes += 1
    return passes * count_bytes / passed_s / 1e9


def host_us(world, together):
    """For a device and tick, in `HostedNode.step` alone."""
    step, used_s = HostedNode.step, []

    def timed_step(node, *inputs):
        together.wait()
        began_s = time.process_time()
        output = step(node, *inputs)
        used_s.append((time.process_time() - began_s) / len(node.fleet))
        return output

    HostedNode.step = timed_step
    fairvolt.simulate(world, jobs=1, record="light")
    return np.median(used_s) * 1e6


def measure(world, together, results):
    read = gigabytes_per_s(np.bitwise_or.reduce, 1 << 26, together)
    rewritten = gigabytes_per_s(lambda values: np.negative(values, out=values), 1 << 26, together)
    cached = gigabytes_per_s(lambda values: np.remainder(values, 7, out=values), 1 << 17, together)
    results.put((read, rewritten, cached, host_us(world, together)))


def main(counts):
    world = replace(load_scenario("noon:7500"), duration_s=10, events=())
    fairvolt.simulate(replace(world, duration_s=1), jobs=1, record="light")  # compiles
    context = multiprocessing.get_context("fork")
    print("processes, GB/s read, GB/s rewritten, GB/s of arithmetic for each, us for a controller's tick")
    for count in counts:
        together, results = context.Barrier(count), context.Queue()
        processes = [context.Process(target=measure, args=(world, together, results)) for _ in range(count)]
        [process.start() for process in processes]
        read, rewritten, cached, us = np.array([results.get() for _ in processes]).T
        [process.join() for process in processes]
        print(f"{count} {read.sum():.0f} {rewritten.sum():.0f} {cached.mean():.2f} {us.mean():.2f}", flush=True)


if __name__ == "__main__":
    main([*map(int, sys.argv[1:])])

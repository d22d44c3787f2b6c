"""The pilot's record: outputs and voltages from OpenDER and OpenDSS, beside the set-points that the agents traced."""

import socket
from collections import defaultdict
from collections.abc import Iterator
from contextlib import suppress

import numpy as np

from fairvolt.grid.block import Block
from fairvolt.grid.reports import Reports
from fairvolt.launch.pilot.air import corrected
from fairvolt.scenario.model import Scenario
from fairvolt.signals import COMMAND, REPORT
from fairvolt.units import COMMAND_LIFE_TICKS, TICK_S, TICKS_PER_S, Array
from fairvolt.wire.addresses import LOOPBACK

_NEVER = -(2**30)
_TICK_BYTES = 4


class Traces:
    """What each agent reported and commanded, by the machine's tick."""

    def __init__(self) -> None:
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 22)
        self.socket.bind((LOOPBACK, 0))
        self.socket.setblocking(False)
        self.port = self.socket.getsockname()[1]
        self._by_tick: dict[int, list[bytes]] = defaultdict(list)

    def read(self) -> None:
        with suppress(BlockingIOError):
            while data := self.socket.recv(256):
                self._by_tick[int.from_bytes(data[:_TICK_BYTES])].append(data[_TICK_BYTES:])

    def at(self, tick: int) -> tuple[Array, Array]:
        traces = self._by_tick.get(tick, ())
        return (
            np.frombuffer(b"".join(trace[: REPORT.itemsize] for trace in traces), REPORT),
            np.frombuffer(b"".join(trace[REPORT.itemsize :] for trace in traces), COMMAND),
        )


def blocks(
    scenario: Scenario, physics: list[dict[str, Array]], traces: Traces | None, first_tick: int
) -> Iterator[Block]:
    """`physics` has the columns of each tick. A set-point that is not renewed expires as `signals.Action` says."""
    devices, count = scenario.devices, len(scenario.devices)
    reports, step_kw = Reports(devices.id, 0), (devices.ramp_kw_s * TICK_S).astype(np.float32)
    held, cited = np.zeros(count, COMMAND), np.full(count, _NEVER)
    held["scale"], held["enrolled"] = 1, scenario.enrolled_at_start
    own_control, rows = np.zeros(count, REPORT), []  # without agents, each inverter is its own controller
    own_control["device"], own_control["soc_estimate"], own_control["total_kvar"] = devices.id, np.nan, np.nan
    for tick, columns in enumerate(physics):
        reported, commands = traces.at(first_tick + tick - 1) if traces else (own_control, np.empty(0, COMMAND))
        reports.accept(reported, tick - 1)
        held[commands["device"]], cited[commands["device"]] = commands, tick - 1
        for name, aim in (("kw", 0), ("kvar", columns["curve_kvar"])):
            held[name] -= np.clip(held[name] - aim, -step_kw, step_kw) * (tick - cited > COMMAND_LIFE_TICKS)
        row = columns | reports.take(tick) | {name: held[name] for name in ("epoch", "version", "scale")}
        row |= {"cmd_kw": held["kw"], "cmd_kvar": held["kvar"], "enrolled": held["enrolled"].astype(bool)}
        del row["curve_kvar"]
        row |= {"command_age_ticks": np.minimum(tick - cited, 255).astype(np.uint8)}
        rows.append({name: np.array(values) for name, values in corrected(row).items()})
        if len(rows) == TICKS_PER_S or tick + 1 == len(physics):
            yield Block(tick + 1 - len(rows), **{name: np.array([row[name] for row in rows]) for name in rows[0]})
            rows = []

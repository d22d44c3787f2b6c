"""Controllers, their radio and the grid in lockstep, with no registry, so that a test can script every tick."""

from dataclasses import replace

import numpy as np
from rigs.runs.one_part import delivered

from fairvolt.commissioning.commission import commission
from fairvolt.control.controllers import Controllers, Standing
from fairvolt.control.rules import find_rule
from fairvolt.grid.simulator import Grid
from fairvolt.radio.medium import Medium, radio_events
from fairvolt.scenario.events import with_events
from fairvolt.scenario.generate import harrowmere
from fairvolt.signals import COMMAND, REPORT, Action
from fairvolt.units import KVAR_SHARE, TICK_S, TICKS_PER_S


def sunny_feeder(devices, events=(), feeders=1, **changes):
    """A small co-op whose far ends are above the band unless it is controlled."""
    weather = {"source_pu": 1.03, "solar": 1.0, "load": 0.25, "duration_s": 3600.0}
    world = replace(harrowmere(devices, feeders=feeders), **weather | changes)
    return with_events(world, [event(world) if callable(event) else event for event in events])


class Lockstep:
    """`running` and `member` are the test's to change; `meddle(heard_rows, frames)` may rewrite what a batch hears."""

    def __init__(self, scenario, rule, batches=None):
        self.scenario, self.fleet = scenario, commission(scenario)
        count = len(self.fleet)
        self.running, self.member = np.ones(count, bool), np.ones(count, bool)
        self.meddle = lambda heard_rows, frames: (heard_rows, frames)
        self.hosts = []
        for rows in batches or [np.arange(count)]:
            fleet = self.fleet.take(rows)
            controllers = Controllers(fleet, find_rule(rule) if isinstance(rule, str) else rule)
            radio = scenario.radio, radio_events(scenario), scenario.seed, controllers.frame_type
            self.hosts.append((rows, controllers, Medium(fleet.settings["id"], fleet.neighbors, *radio)))
        self.grid = Grid(scenario, self._keep, block_ticks=1)
        self.commands, self.reports = np.zeros(count, COMMAND), np.zeros(count, REPORT)
        self.reports["device"] = self.commands["device"] = scenario.devices.id
        for name in ("epoch", "start", "scale", "enrolled"):
            self.commands[name] = 1
        self.commands["action"] = Action.START
        self.grid.step()
        self.grid.accept(self.commands, self.reports)

    def _keep(self, block):
        self.block = block

    def restart(self, rows):
        for own, controllers, medium in self.hosts:
            if len(hit := np.flatnonzero(np.isin(own, rows))):
                controllers.restart(hit)
                medium.log.restart(hit)

    def step(self):
        self.measured = measured = self.grid.step()
        tick, sent = self.grid.tick, []
        for rows, controllers, medium in self.hosts:
            running = self.running[rows]
            heard = medium.deliver(tick, running)
            heard = delivered(*self.meddle(heard.rows, heard.frames), heard.hearing)
            member, scale = self.member[rows], np.ones(len(rows), np.float32)
            standing = Standing(member, scale, self.block.soc[0, rows].astype(float), scale, member)
            clock_s = np.full(len(rows), 1_700_000_000 + tick * TICK_S)
            outcome = controllers.step(clock_s, measured[rows], running, standing, heard)
            speaks = running[outcome.sender_rows]
            sent.append(outcome.frames[speaks])
            medium.log.count(outcome.sender_rows[speaks], sent[-1])
            reports = self.reports[rows]
            medium.log.fill(reports)
            reports["ratio"], reports["why"] = outcome.ratio, outcome.why
            reports["total_kvar"] = np.nan if outcome.total_kvar is None else outcome.total_kvar
            self.reports[rows] = reports
            self.commands["kw"][rows], self.commands["kvar"][rows] = outcome.kw, outcome.kvar
            self.commands["action"][rows] = np.where(outcome.usable, Action.SET, Action.NOTHING)
        self.frames = np.concatenate(sent)
        for _, _, medium in self.hosts:
            medium.arrive(tick, self.frames)
        self.commands["tick"] = tick
        self.grid.accept(self.commands, self.reports)

    def run(self, seconds):
        for _ in range(round(seconds * TICKS_PER_S)):
            self.step()

    def total_error(self, rows=slice(None)):
        """How far the shares that these rows hold are from adding up to their true headroom, as a fraction of it."""
        true_kvar = (KVAR_SHARE * self.scenario.devices.kva * self.member)[rows].sum()
        return self.reports["total_kvar"][rows].sum(dtype=float) / true_kvar - 1

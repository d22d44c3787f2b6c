"""Holds a drill to the promises from outside: what the inverters did, what was sent to them, and what was answered."""

import numpy as np

from fairvolt.signals import Action
from fairvolt.units import BATTERY, COMMAND_LIFE_TICKS, KVAR_SHARE, SOLAR, TICK_S

ROUNDING = 1e-4


class Judge:
    def __init__(self, scenario):
        self.devices, self.block = scenario.devices, None
        self.acknowledged = np.zeros(len(self.devices), np.int64)  # the highest version
        self.commits = np.zeros(len(self.devices), int)
        self._contents, self._owners = {}, {}

    def see_block(self, block):
        before, self.block = self.block or block, block
        own = self.devices
        kw, kvar, scale = block.cmd_kw[0], block.cmd_kvar[0], block.scale[0] * block.enrolled[0]
        battery = own.kind == BATTERY
        self._demand(abs(kvar) <= KVAR_SHARE * own.kva * scale + ROUNDING, "a command is past the kvar limit")
        self._demand(abs(kw) <= own.kw * scale + ROUNDING, "a command is past the kW limit")
        self._demand(np.hypot(kw * battery, kvar) <= own.kva * scale + ROUNDING, "a command is past the rating")
        self._demand((kw <= 0) | (own.kind != SOLAR), "solar is asked for more than the sun gives")
        moved = np.maximum(abs(kw - before.cmd_kw[0]), abs(kvar - before.cmd_kvar[0]))
        # After a restart the ramp counts from the output. A standby curve's set-point runs ahead of that.
        took_over = block.epoch[0] > before.epoch[0]
        output_kw = np.where(battery, before.p_kw[0], before.cmd_kw[0])  # a roof's also shows what its vars displace
        from_output = np.maximum(abs(kw - output_kw), abs(kvar - before.q_kvar[0]))
        from_output = np.maximum(from_output, moved * (before.command_age_ticks[0] <= COMMAND_LIFE_TICKS))
        from_output = np.maximum(from_output, abs(kw - before.cmd_kw[0]))
        moved = np.where(took_over, from_output, moved)
        self._demand(moved <= own.ramp_kw_s * TICK_S + ROUNDING, "a command is past the ramp limit")
        inside = (block.soc[0] >= own.soc_min - 1e-6) & (block.soc[0] <= own.soc_max + 1e-6)
        self._demand(inside | ~battery, "the charge has left its range")
        self._demand(block.epoch[0] >= before.epoch[0], "a command of an older epoch was obeyed")
        self._demand(block.version[0] >= self.acknowledged, "the inverter lacks an acknowledged change")
        changed = (block.scale[0] != before.scale[0]) | (block.enrolled[0] != before.enrolled[0])
        self._demand(~changed | (block.version[0] > before.version[0]), "the record changed under one version")
        self.commits += block.version[0] != before.version[0]

    def see_commands(self, commands, sender):
        for device, epoch, version, scale, enrolled in commands[commands["action"] == Action.SET][
            ["device", "epoch", "version", "scale", "enrolled"]
        ].tolist():
            content = self._contents.setdefault((device, version), (scale, enrolled))
            assert content == (scale, enrolled), f"device {device}: version {version} has two contents"
            assert self._owners.setdefault((device, epoch), sender) is sender, f"device {device}: an epoch is shared"

    def see_speakers(self, speakers):
        """The outputs of the processes that were measured this tick."""
        acting = np.zeros(len(self.devices), int)
        for _, output in speakers:
            commands = output.commands[output.commands["action"] == Action.SET]
            acting[commands["device"]] += 1
            known = output.reports[~np.isnan(output.reports["soc_estimate"])]
            error = abs(known["soc_estimate"] - self.block.soc[0, known["device"]])
            assert (error < 0.001).all(), f"tick {self.block.first_tick}: a charge estimate is {error.max():.4f} off"
            current = commands["version"] >= self.block.version[0, commands["device"]]
            assert current.all(), f"tick {self.block.first_tick}: a controller acts on an outdated record"
        self._demand(acting <= 1, "a device is counted twice")

    def see_answer(self, answer):
        if answer.status != "acknowledged":
            return
        record, block, own = answer.record, self.block, self.devices
        row, scale = record.device, record.scale * record.enrolled
        in_force = block.version[0, row], block.scale[0, row], block.enrolled[0, row]
        assert in_force == (record.version, record.scale, record.enrolled), f"{answer} is not in force"
        kw, kvar = abs(block.p_kw[0, row]), abs(block.q_kvar[0, row])
        most_kw = max(own.kw[row] * scale, block.sun_kw[0, row] * (record.enrolled or not own.takes_part[row]))
        limits = np.array([most_kw, KVAR_SHARE * own.kva[row] * scale, own.kva[row] * record.scale]) + ROUNDING
        assert ([kw, kvar, np.hypot(kw, kvar)] <= limits).all(), f"{answer} came before the output was inside"
        self.acknowledged[row] = record.version

    def _demand(self, holds, breach):
        assert holds.all(), f"tick {self.block.first_tick}, device {np.flatnonzero(~holds)[0]}: {breach}"

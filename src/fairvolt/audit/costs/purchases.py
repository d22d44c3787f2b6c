"""What each home buys from the grid, beyond what it would have bought had its devices been left alone all along."""

import numpy as np

from fairvolt.array_types import DoubleTable
from fairvolt.audit.physics.plant import Plant
from fairvolt.audit.stream.stretch import Stretch
from fairvolt.compiled import Doubles, Indices, kernel, maximum
from fairvolt.grid.backup import Backup
from fairvolt.grid.homes import Homes
from fairvolt.grid.programs import Programs
from fairvolt.units import TICK_S, Array


class Purchases:
    """Meters net over a stretch. A battery's job depends on its charge, so the charge that control gave it is kept."""

    lasting = ("_gained_soc",)

    def __init__(self, plant: Plant) -> None:
        self._plant, self._homes = plant, Homes(plant.scenario)
        self._programs = Programs(plant.scenario) if plant.has_jobs else None
        self._gained_soc, self._backup = np.zeros(len(plant.kind)), Backup(plant.scenario)
        self.undone_job_kw = np.zeros(len(plant.kind))  # in the latest stretch, for the charge that control has moved

    def feed(self, stretch: Stretch, curtailed_kw: Array, added_kw: Array) -> Array | float:
        """All in mean kW for each device. A home's roofs answer for their curtailment, its batteries for the rest."""
        if not (added_kw.any() or curtailed_kw.any() or self._gained_soc.any()):
            return 0.0
        block, homes, at = stretch.block, self._homes, len(stretch) // 2
        if self._programs:
            self.undone_job_kw = -self._job_beyond_alone_kw(self._programs, stretch, at, added_kw)
            added_kw = added_kw - self.undone_job_kw
            self._carry_homes(stretch)
        drawn_kw = homes.load_kw(stretch.skies[at][1]) - homes.total(np.add.reduce(block.p_kw) / len(block))
        bought_kw = np.zeros(len(drawn_kw))
        for own_kw in (added_kw, -curtailed_kw):
            _buy(homes.of_device, np.asarray(own_kw, float), np.zeros((len(drawn_kw), 2)), drawn_kw, bought_kw)
        return bought_kw

    def _carry_homes(self, stretch: Stretch) -> None:
        """In an outage the fuller of the two batteries goes on when the other is empty."""
        plant, block = self._plant, stretch.block
        if not self._gained_soc[islanded := plant.off_grid & plant.connected(block.enrolled[0])].any():
            return
        socs = block.soc[0].astype(float), block.soc[0] - self._gained_soc
        kwh_per_soc = np.maximum(plant.kwh * plant.scenario.devices.efficiency, 1e-9)
        for soc in socs:
            for (_, load, _), scale in zip(stretch.skies, block.scale, strict=True):
                soc -= self._backup.drawn_kwh(islanded, load, scale, soc) / kwh_per_soc
        self._gained_soc = socs[0] - socs[1]

    def _job_beyond_alone_kw(self, programs: Programs, stretch: Stretch, at: int, added_kw: Array) -> Array:
        plant, block = self._plant, stretch.block
        scale = block.scale[at] * plant.connected(block.enrolled[at]) * stretch.able[at]
        sun_kw = stretch.capped(block.sun_kw[at], at)
        wanted_kw = stretch.capped(programs.wanted_kw(stretch.first_tick + at, sun_kw, stretch.skies[at][1], scale), at)
        now_kw, alone_kw = (programs.within_charge(wanted_kw, block.soc[at] - less) for less in (0, self._gained_soc))
        kw, efficiency = block.p_kw.mean(axis=0), np.maximum(plant.scenario.devices.efficiency, 1e-9)
        drained_kw, drained_alone_kw = (
            np.maximum(each / efficiency, each * efficiency) for each in (kw, kw - added_kw - (now_kw - alone_kw))
        )
        soc_per_kw = len(stretch) * TICK_S / 3600 / np.maximum(plant.kwh, 1e-9) * plant.has_job
        self._gained_soc += (drained_alone_kw - drained_kw) * soc_per_kw
        return now_kw - alone_kw


@kernel
def _buy(home: Indices, own_kw: Doubles, total_kw: DoubleTable, drawn_kw: Doubles, bought_kw: Doubles) -> None:
    """`drawn_kw` becomes what each home would draw without `own_kw`. `total_kw` comes as zeros."""
    for d in range(len(home)):
        total_kw[home[d], 0] += own_kw[d]
        total_kw[home[d], 1] += abs(own_kw[d])
    for d in range(len(home)):
        else_kw, share = drawn_kw[d] + total_kw[home[d], 0], abs(own_kw[d]) / maximum(total_kw[home[d], 1], 1e-12)
        bought_kw[d] += (maximum(drawn_kw[d], 0) - maximum(else_kw, 0)) * share
        drawn_kw[d] = else_kw

"""The voltages of a balanced network, for any outputs of its devices."""

import numpy as np


class BalancedWires:
    error_pu = 2e-6  # how far a record's voltages may be from these
    edge_pu = 0  # a bus counts as out of band once it is this far out
    stride_ticks = 1  # how often a question of what would have happened is asked

    def __init__(self, s):
        self.world = world = s.world
        load = world.weather("load", s.tick)
        moves = np.r_[True, (load[1:] != load[:-1]).any(axis=1)]
        kw, kvar = (load[moves] * world.buses[name].to_numpy() for name in ("load_kw", "load_kvar"))
        self._dark_pu = world.source_pu(s.tick)[:, None] - world.rise_pu(kw, kvar, of="buses")[np.cumsum(moves) - 1]

    def voltages(self, rows, kw, kvar):
        return (self._dark_pu[rows] + self.world.rise_pu(kw, kvar)).astype(np.float32)

    def as_recorded(self, s):
        """Every tick's voltages at the buses, and at the devices."""
        bus_pu = self.voltages(slice(None), s.p_kw, s.q_kvar)
        return bus_pu, bus_pu[:, self.world.bus_of]

    def weather_pu(self, uncontrolled_pu, kw):
        return uncontrolled_pu

    def sensitivities(self, row, members):
        """What a kW and a kvar of each member add to each bus, as members by buses."""
        each = np.eye(len(self.world.devices))[members]
        return self.world.rise_pu(each, 0 * each), self.world.rise_pu(0 * each, each)

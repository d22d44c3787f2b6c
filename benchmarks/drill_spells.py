"""For change_drill.py: bounds on the longest spell at any bus, through all the records of a cluster.

Only what is recorded counts as in band. So a tick that no record has counts as out of band everywhere, as does one
that any start of a grid process found so. In wall time, so does the time for which a grid process stood still.
"""

from collections import defaultdict

import numpy as np
from rigs.processes.changing_fleet import longest_of
from rigs.processes.real_cluster import logged

from fairvolt.grid.network import build_network
from fairvolt.grid.weather import Weather
from fairvolt.record import layout, rolling
from fairvolt.record.read import Record
from fairvolt.units import TICK_S, TICKS_PER_S

_STANDSTILL_S = 0.5  # of one tick


def spell_bounds_s(fleet, paused_zone, paused_s, resumed_s):
    """In the grid's time, and in wall time. The pause excuses that zone's feeder, between these times of the grid."""
    seen, out, paused, grid_of = defaultdict(list), defaultdict(list), set(), {}
    for record in map(Record, fleet.records):
        for region, grid in zip(record.regions(), record.info["region_grids"], strict=True):
            buses, (ticks, is_in) = region.buses, _solved(record, region)
            in_zone = np.array(region.zones)[region.devices.zone] == paused_zone
            paused.update(buses.name[np.isin(buses.feeder, buses.feeder[region.devices.bus[in_zone]])])
            for bus in np.flatnonzero(buses.watched):
                seen[name := buses.name[bus]].append(ticks)
                out[name].append(ticks[~is_in[:, bus]])
                grid_of[name] = grid
    clocks, spells = {grid: _clock(fleet.log(f"grid-{grid}")) for grid in set(grid_of.values())}, []
    first_buses = set(Record(fleet.records[0]).scenario.buses.name)
    for name, grid in grid_of.items():
        wall_s, ticks, stood_still = clocks[grid]
        recorded = np.concatenate(seen[name])
        counts = stood_still | ~np.isin(ticks, recorded) | np.isin(ticks, np.concatenate(out[name]))
        counts &= (ticks >= recorded.min()) | (name in first_buses)
        counts &= (ticks < paused_s * TICKS_PER_S) | (ticks > resumed_s * TICKS_PER_S) | (name not in paused)
        spells.append([longest_of([times_s[counts]]) for times_s in (ticks / TICKS_PER_S, wall_s)])
    return np.max(spells, axis=0)


def _clock(log):
    """For each tenth of a second of a grid process's lives and between them: the time, the tick, and if it stood."""
    stepped_s = {entry["tick"] - 1: entry["time"] for entry in logged(log, "progress")}  # the last life's counts
    noted = sorted(stepped_s)
    began_s = np.interp(np.arange(noted[-1] + 1), noted, np.maximum.accumulate([stepped_s[tick] for tick in noted]))
    wall_s = np.union1d(np.arange(began_s[0], began_s[-1], TICK_S), began_s)
    ticks = began_s.searchsorted(wall_s, side="right") - 1
    return wall_s, ticks, np.diff(began_s, append=0)[ticks] > _STANDSTILL_S


def _solved(record, region):
    """Its ticks, and whether each bus was in band at each."""
    network, weather, ticks, rows = build_network(region), Weather(region), [], []
    prefix = layout.region_prefix(region)
    pieces = rolling.pieces_on(record.folder / rolling.BREACHES)[prefix] + record.detail[prefix]
    for block in record.blocks_of(region, pieces):
        for row in range(len(block)):
            ticks.append(block.first_tick + row)
            v_pu = network.voltages(block.p_kw[row], block.q_kvar[row], *weather.at(ticks[-1])[1:])
            assert np.allclose(network.at_devices(v_pu), block.v_pu[row], atol=1e-4)
            rows.append((region.band_pu[0] <= v_pu) & (v_pu <= region.band_pu[1]))
    return np.array(ticks, np.int32), np.array(rows, bool).reshape(len(ticks), len(region.buses))

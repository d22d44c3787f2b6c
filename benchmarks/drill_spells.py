"""For change_drill.py: a bound on the longest spell at any bus, through all the records of a cluster.

The audit proves nothing from a record with a hole. Here a tick that no record has counts as out of band everywhere.
"""

from collections import defaultdict

import numpy as np
from changing_fleet import longest_of

from fairvolt.grid.network import build_network
from fairvolt.grid.weather import Weather
from fairvolt.record.read import Record
from fairvolt.units import TICKS_PER_S


def spell_bound_s(folders, paused_zone, paused_s, resumed_s):
    """The pause excuses that zone's feeder."""
    in_band, paused, end_tick = defaultdict(list), set(), 0
    for record in map(Record, folders):
        for region in record.regions():
            buses, (ticks, is_in) = region.buses, _solved(record, region)
            in_zone = np.array(region.zones)[region.devices.zone] == paused_zone
            paused.update(buses.name[np.isin(buses.feeder, buses.feeder[region.devices.bus[in_zone]])])
            for bus in np.flatnonzero(buses.watched) if len(ticks) else ():
                in_band[buses.name[bus]].append((ticks[0], ticks[is_in[:, bus]]))
            end_tick = max(end_tick, ticks.max(initial=0))
    times_s = []
    for name, parts in in_band.items():
        first_ticks, ticks = zip(*parts, strict=True)
        own_s = np.setdiff1d(np.arange(min(first_ticks), end_tick), np.concatenate(ticks)) / TICKS_PER_S
        times_s.append(own_s[(own_s < paused_s) | (own_s > resumed_s) | (name not in paused)])
    return longest_of(times_s)


def _solved(record, region):
    """Its ticks, and whether each bus was in band at each."""
    network, weather, ticks, rows = build_network(region), Weather(region), [], []
    for block in record.blocks(region):
        for row in range(len(block)):
            ticks.append(block.first_tick + row)
            v_pu = network.voltages(block.p_kw[row], block.q_kvar[row], *weather.at(ticks[-1])[1:])
            assert np.allclose(network.at_devices(v_pu), block.v_pu[row], atol=1e-4)
            rows.append((region.band_pu[0] <= v_pu) & (v_pu <= region.band_pu[1]))
    return np.array(ticks, np.int32), np.array(rows, bool).reshape(len(ticks), len(region.buses))

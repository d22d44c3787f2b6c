"""A switch's subject is a checksum of its name, so two switches far apart may share one."""

import numpy as np
import pytest
from rigs.grids.switched_grids import two_feeders, with_switches

from fairvolt.cluster.continued_scenario import continued
from fairvolt.commissioning.area_map import switch_key
from fairvolt.commissioning.commission import commission
from fairvolt.control.facts.gossip import Facts
from fairvolt.errors import InputError
from fairvolt.scenario.generate import Feeder, lay_out
from fairvolt.scenario.tie_links import with_tie_links

NAMES = "SW-28535596", "SW-91968262"


def test_a_switchs_state_is_widened_to_its_own_zones_and_to_no_others():
    world = lay_out([Feeder(30, 8, 4.0)] * 4, np.random.default_rng(2))
    row, switches = world.buses.name.tolist().index, {}
    for name, n in zip(NAMES, (1, 3), strict=True):
        switches[f"S{n}"] = world.buses.parent[bus := row(f"F{n:02}p8")], bus, True
        switches[name] = row(f"F{n:02}p13"), row(f"F{n + 1:02}p6"), False
    fleet = commission(with_tie_links(with_switches(world, **switches)))
    facts = Facts(fleet, overhears=False)
    reports = sorted({fact for name in NAMES for wires in fleet.maps if (fact := wires.report(name, True, 1))})
    assert switch_key(NAMES[0]) == switch_key(NAMES[1]) and {*reports[0].zones}.isdisjoint(reports[1].zones)
    assert [facts.widened(fact._replace(zones=fact.zones[:1])) for fact in reports] == reports
    far = reports[0]._replace(zones=(90, 91))  # of a map that this host does not have
    assert facts.widened(far) == far


def test_new_tables_bring_no_switch_that_would_inherit_anothers_state():
    earlier, later = (with_switches(two_feeders(), **{name: (2, 3, True)}) for name in NAMES)
    assert continued(earlier, earlier, []).line_switches.name.tolist() == [NAMES[0]]
    with pytest.raises(InputError, match=f"'{NAMES[1]}' has the same checksum as this cluster's '{NAMES[0]}'"):
        continued(later, earlier, [])

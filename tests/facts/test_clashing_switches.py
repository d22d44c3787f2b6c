"""A switch's subject is a checksum of its name, so two switches far apart may share one."""

import numpy as np
import pytest
from rigs.grids.switched_grids import two_feeders, with_switches
from rigs.grids.tiny_grids import fitted

from fairvolt.cluster.earlier_agents import EarlierAgents
from fairvolt.cluster.prepare import prepare
from fairvolt.cluster.prepare_again import Edition, prepare_again
from fairvolt.cluster.prepare_agents import prepare_agents, site
from fairvolt.commissioning.area_map import switch_key
from fairvolt.commissioning.commission import commission
from fairvolt.control.facts.gossip import Facts
from fairvolt.errors import InputError
from fairvolt.scenario.generate import Feeder, lay_out
from fairvolt.scenario.tie_links import with_tie_links
from fairvolt.units import BATTERY
from fairvolt.wire.addresses import loopback_addresses
from fairvolt.wire.folder import ClusterFolder, edition_id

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


def with_switch(name):
    """Without one if `name` is None."""
    world = two_feeders(poll_s=0.3)
    world = fitted(world, {"kwh": world.devices.kwh * (world.devices.kind == BATTERY)})
    return with_switches(world, S1=(1, 2, True), **{name: (2, 3, True)} if name else {})


@pytest.fixture(params=["hosts", "boxes"])
def prepared(request, tmp_path, monkeypatch):
    """Prepares one cluster, of which nothing runs, with each of these switches in turn."""

    def on_hosts(tables):
        if not path.exists():
            return prepare(tables, path, "corridor", 3)
        return prepare_again(tables, earlier := Edition(path), earlier.addresses)

    def on_boxes(tables):
        sites = {row: site(tables, row, at, at) for row, at in enumerate(addresses)}
        return prepare_agents(tables, path, "corridor", sites, earlier=EarlierAgents(path) if path.exists() else None)

    def ask(*_):
        number = (plan := ClusterFolder(path).plan())["edition"]
        return {"joins": [], "edition": number, "edition_id": edition_id(plan, number), "closed_until": 0, "tick": 100}

    path, addresses = tmp_path / "cluster", loopback_addresses(6, 0).hosts
    monkeypatch.setattr(Edition, "_ask", ask)
    return lambda *names: [(on_hosts if request.param == "hosts" else on_boxes)(with_switch(name)) for name in names]


@pytest.mark.parametrize("between", [[], [None], [None, "other"]], ids=["at once", "after its removal", "much later"])
def test_new_tables_bring_no_switch_that_would_inherit_anothers_state(prepared, between):
    prepared(NAMES[0], *between)
    with pytest.raises(InputError, match=f"'{NAMES[1]}' has the same checksum as this cluster's '{NAMES[0]}'"):
        prepared(NAMES[1])
    prepared(NAMES[0])

"""Signatures, clocks and storage."""

import numpy as np
import pytest
from rigs.grids.switched_grids import two_feeders
from rigs.runs.ordered_zones import NAMES, NOON, ZONE, order, sunny

from fairvolt.control.facts.letters import first_letters
from fairvolt.control.orders.order import Order, OrderKind, order_in
from fairvolt.control.orders.signatures import public_key_of, signed
from fairvolt.errors import InputError
from fairvolt.host.order_desk import parse_orders
from fairvolt.operator.drafting import KEPT_S
from fairvolt.operator.giving import Giving
from fairvolt.scenario.load import load_scenario
from fairvolt.scenario.write import write_scenario
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.web.events import events_for_page
from fairvolt.wire.zones import zones_of

KEY, OTHER_KEY, DAY_S, NOW_S = b"k" * 32, b"o" * 32, 86_400, 1_800_000_000


class Bench:
    """Controllers that go by a wall clock, as agents do."""

    def __init__(self):
        scenario, hosts = two_feeders(duration_s=3600), np.arange(6) % 3
        cluster = VirtualCluster(scenario, "corridor", hosts, 3)
        self.node, self.orders, self.facts = cluster.node, cluster.node.core.orders, cluster.node.core.facts
        self._run = RegionRun(scenario, cluster, lambda block: None)
        self.node.open_store(public_key_of(KEY))
        self._zone = zones_of(scenario, dict(enumerate(hosts.tolist())))[scenario.zones[0]]
        self._ids = {name: id_ for id_, name in enumerate(scenario.devices.name)}
        self.wait(1)

    def wait(self, seconds):
        for _ in range(round(10 * seconds)):
            self._run.step()

    def set_clock(self, now_s):
        self.orders.set_clock(now_s - self._run.grid.tick / 10)

    def give(self, kind, now_s=NOW_S, key=KEY, **fields):
        giving = Giving({"order": kind, **fields}, self._zone, key)
        for wait_s in (0, 0.4, 0, 0):
            giving.take([self.node.take_orders(parse_orders(giving.message), self._ids)], now_s)
            self.wait(wait_s)
        return giving.answer


def test_an_order_fits_one_letter_and_any_change_voids_its_signature():
    bench, given = Bench(), Order(0, 0xFFFFFFFF, OrderKind.PAUSE, 0, NOW_S, 36_000)
    fact = signed(given.fact(), KEY)
    assert (order_in(fact), len(first_letters([fact])[0])) == (given, 1)
    changes = {"version": fact.version | 1 << 63}, {"subject": 1}, {"zones": (0, 1)}, {"value": fact.value[:20]}
    for wrong in (signed(given.fact(), OTHER_KEY), given.fact(), *(fact._replace(**change) for change in changes)):
        bench.facts.give([0], wrong)
    assert not bench.facts.held_by(0)
    assert "not signed" in bench.give("pause", id="a", key=OTHER_KEY)["reason"]


def test_a_repeat_is_the_same_order_and_cannot_undo_a_resume():
    bench = Bench()
    bench.set_clock(NOW_S)
    first = bench.give("pause", id="a", for_s=100)
    assert bench.give("pause", NOW_S + 5, id="a", for_s=100)["orders"] == first["orders"]
    assert "different" in bench.give("pause", id="a")["reason"]
    assert "no controller" in bench.give("resume", ends=["b"])["reason"]
    assert bench.give("resume", NOW_S - DAY_S, ends=[first["orders"][0]["id"]])["status"] == "acknowledged"
    assert "has ended" in bench.give("pause", id="a", for_s=100)["reason"]
    assert not bench.orders.in_force(0)


def test_two_years_of_orders_leave_a_few_facts_and_none_comes_back():
    bench, most = Bench(), 0
    bench.set_clock(NOW_S)
    bench.give("pause", id="old")
    (old,) = filter(order_in, bench.facts.held_by(0).values())
    bench.give("resume", ends=["old"])
    bench.give("reserve", id="for good", soc=0.5)
    for day in range(2, 730, 2):
        bench.set_clock(now_s := NOW_S + day * DAY_S)
        assert bench.give("pause", now_s, id=str(day))["status"] == "acknowledged"
        assert bench.give("resume", now_s, ends=[])["status"] == "acknowledged"
        most = max(most, len(bench.node.disk.load([0])))
    assert most <= KEPT_S / (2 * DAY_S) + 4  # with the note of its home zone
    bench.facts.give([0], old)
    bench.wait(1)
    assert [each.kind for each in bench.orders.in_force(0)] == [OrderKind.RESERVE]


@pytest.mark.parametrize(
    ("clock_s", "then_s", "lasts_s"),
    [(NOW_S, NOW_S + DAY_S, 10), (NOW_S, NOW_S - DAY_S, 10), (0, 2, 10), (0, NOW_S + 6, 6)],
    ids=["leaps ahead", "leaps back", "never set", "set late"],
)
def test_a_wrong_clock_neither_cuts_a_pause_short_nor_leaves_it_for_good(clock_s, then_s, lasts_s):
    bench = Bench()
    bench.set_clock(clock_s)
    assert bool(bench.give("pause", id="a", for_s=10)["wrong_clock"]) == (clock_s == 0)
    bench.wait(1.6)
    bench.set_clock(then_s)
    bench.wait(lasts_s - 2.5)
    assert bench.orders.in_force(0)
    bench.wait(1)
    assert not bench.orders.in_force(0)


def test_a_box_whose_clock_is_past_the_end_is_not_said_to_be_paused():
    bench = Bench()
    bench.set_clock(NOW_S + DAY_S)
    answer = bench.give("pause", id="a", for_s=10)
    assert (answer["in_force"], answer["not_yet"]) == ([], answer["wrong_clock"])


@pytest.mark.parametrize(
    ("table", "words"),
    [
        (order(1, "pause", "nowhere"), "no zone 'nowhere'"),
        (order(1, "band"), "needs band_pu"),
        (order(1, "band", band_pu=[1.0, 1.05]), "at least 0.98 to 1.02"),
        (order(1, "pause", soc=0.5), "takes no soc"),
        (order(1, "pause", devices=NAMES[:1]), "devices"),
        (order(1, "opt_out", member="nobody"), "no device of that zone"),
        (order(1, "resume", ends=["a"]), "no earlier order"),
        (order(1, "stop"), "pause"),
    ],
)
def test_a_wrong_event_is_named(table, words):
    with pytest.raises(InputError, match=words):
        sunny(10, table)


def test_events_are_written_read_and_shown(tmp_path):
    scenario = sunny(10, order(2, "band", band_pu=[0.96, 1.04], id="a", for_s=60), order(3, "resume", ends=["a"]))
    write_scenario(scenario, tmp_path / "again")
    shown = events_for_page([NOON], [load_scenario(tmp_path / "again").events[1:]])
    assert [event["text"] for event in shown] == [
        f"An order to hold zone {ZONE} from 0.96 to 1.04 pu for 60 s (order a)",
        f"An order to end a in zone {ZONE}",
    ]

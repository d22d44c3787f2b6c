"""What becomes of a record's orders in a later run: one of new tables, or a simulation of the same."""

from dataclasses import replace

import numpy as np
import pytest
from known_faults import assert_kept
from rigs.audits.runs import audit, broken, feeder, steps
from rigs.runs.ordered_zones import NAMES, NOON, order, sunny

import fairvolt
from fairvolt.cluster.grid_process.shelving import carry_events
from fairvolt.record.read import Record
from fairvolt.record.rolling import SHELF
from fairvolt.record.write import append_event, finish_record
from fairvolt.scenario.events import with_events
from fairvolt.scenario.order_events import order_id
from fairvolt.simulation.simulate import simulate
from fairvolt.units import SOLAR


def by_hand(at_s, kind, **fields):
    answers = [order(at_s + 0.5, kind, held_by=[name], **fields) for name in NAMES[:2]]
    return [order(at_s, kind, held_by=[], **fields), *answers]


def test_a_simulation_gives_the_orders_that_were_acknowledged(tmp_path):
    simulate(sunny(60), tmp_path, jobs=1)
    lines = [
        *by_hand(2, "limit", share=0.3, id="cap"),
        order(3, "pause", id="refused", held_by=[]),
        *by_hand(25, "pause", id="crew"),
        *by_hand(35, "resume", ends=[f"{order_id('crew'):08x}"]),
        *by_hand(45, "pause", id="crew"),
    ]
    for line in lines:
        append_event(tmp_path, line)
    again = fairvolt.simulate(fairvolt.Run(tmp_path).scenario, jobs=1)
    given = [(event.at_s, event.fields["order"]) for event in again.scenario.events if event.kind == "order"]
    assert given == [(2, "limit"), (25, "pause"), (35, "resume"), (45, "pause")]
    assert_kept(again.summary)
    roofs = NOON.devices.kind == SOLAR
    assert again.accounts().limited_kwh[roofs].min() > 0
    assert again.summary["promises"]["durability"]["exercised"]


def test_a_new_record_names_the_devices_that_take_an_order_into_another_zone(tmp_path):
    simulate(sunny(1), shelf := tmp_path / SHELF / "first", jobs=1)
    finish_record(shelf, complete=True, cluster="town")
    for line in (*by_hand(0.1, "pause", id="crew"), order(0.2, "opt_out", member=NAMES[1], held_by=[])):
        append_event(shelf, line)
    zone = np.where(np.arange(len(NAMES)) == 0, len(NOON.zones), NOON.devices.zone)
    moved = replace(NOON, zones=(*NOON.zones, "new"), devices=replace(NOON.devices, zone=zone))
    simulate(sunny(1), out := tmp_path / "out", jobs=1)
    shelf.parent.rename(out / SHELF)
    carry_events(out, moved, {"cluster": "town", "edition": 1, "placement": 0, "former_homes": [(0, 0)]}, 10)
    assert [line.get("inherited_by") for line in Record(out).added_events()] == [NAMES[:1]] * 3 + [None]


@pytest.mark.parametrize(
    ("heirs", "ratio", "rules"), [([], 0, {"unfair"}), (["d3"], 0, set()), (["d3"], 0.3, {"order not obeyed"})]
)
def test_a_moved_device_is_held_to_the_pause_of_its_former_zone(heirs, ratio, rules):
    line = feeder(duration_s=40)
    line = replace(line, zones=(*line.zones, "former"))
    pause = order(0, "pause", "former", held_by=["d3"], inherited_by=heirs)
    summary = audit(with_events(line, [pause]), ratio=steps((0, [0.3, 0.3, 0.3, ratio])))
    assert broken(summary, "fairness") | broken(summary, "durability") == rules


@pytest.mark.parametrize(
    ("weather", "ratio", "rules"),
    [
        pytest.param({"kind": "load", "to": 1.6}, 0, {"order not obeyed"}, id="idle"),
        pytest.param({"kind": "source", "to": 1.05}, -1.3, set(), id="curtails for it"),
    ],
)
@pytest.mark.parametrize("is_inherited", [False, True])
def test_an_inherited_band_is_judged_as_its_new_zones_would_be(is_inherited, weather, ratio, rules):
    line, names = feeder(duration_s=45), ["d0", "d1", "d2", "d3"]
    line = replace(line, zones=(*line.zones, "former"))
    whose = {"zone": "former", "inherited_by": names} if is_inherited else {"zone": line.zones[0]}
    band = order(0, "band", band_pu=[0.98, 1.02], held_by=names, **whose)
    summary = audit(with_events(line, [{"at_s": 0} | weather, band]), ratio=steps((0, ratio)))
    assert broken(summary, "durability") | broken(summary, "harm") == rules

"""The list of boxes that `prepare --agents` reads. Its addresses are only text: nothing here connects."""

import json
import shutil
from dataclasses import replace
from itertools import combinations, pairwise
from pathlib import Path

import numpy as np
import pytest

from fairvolt.agent.settings import read_settings
from fairvolt.cli import main
from fairvolt.scenario.generate import harrowmere
from fairvolt.scenario.model import InverterSettings
from fairvolt.scenario.write import write_scenario

WORLD = replace(harrowmere(40, seed=1, feeders=1), inverters=InverterSettings(lag_s=2.2, poll_s=1, step_pu=0.0004))
NAMES, ROWS = WORLD.devices.name.tolist(), [3, 4, 17, 30, 39]
FIVE = [f"{NAMES[row]},[fd00::{row}],192.168.1.20" for row in ROWS]


@pytest.fixture
def prepare(tmp_path, capsys, addresses_are_only_text):
    def prepare(lines, header="device,agent,inverter", rows=ROWS, links=None, options=(), **radio):
        devices = replace(WORLD.devices, takes_part=np.isin(np.arange(40), rows))
        write_scenario(replace(WORLD, devices=devices, radio=replace(WORLD.radio, **radio)), tmp_path / "feeder")
        (tmp_path / "feeder" / "links.csv").unlink(missing_ok=True)
        if links:
            (tmp_path / "feeder" / "links.csv").write_text(
                "a,b\n" + "".join(f"{NAMES[a]},{NAMES[b]}\n" for a, b in links)
            )
        (tmp_path / "boxes.csv").write_text("\n".join([header, *lines]))
        words = ["prepare", tmp_path / "feeder", "--agents", tmp_path / "boxes.csv", "--out", tmp_path / "out"]
        code, agents = main([*map(str, words), *options]), map(read_settings, (tmp_path / "out").glob("agents/*.toml"))
        return code, {settings.id: settings for settings in agents}, capsys.readouterr().err

    return prepare


def test_five_boxes_among_other_roofs_may_each_have_the_same_private_address(prepare, tmp_path):
    code, agents, _ = prepare(FIVE[::-1])
    assert (code, sorted(agents)) == (0, ROWS)
    for row, settings in agents.items():
        assert (settings.name, settings.mesh_size, settings.inverter.address) == (NAMES[row], 5, ("192.168.1.20", 502))
        assert dict(settings.neighbors) == {other: (f"fd00::{other}", 7400) for other in ROWS if other != row}
    assert json.loads((tmp_path / "out" / "placement.json").read_text()) == {NAMES[r]: at for at, r in enumerate(ROWS)}


def test_listed_links_to_devices_without_a_box_are_left_out_and_a_lonely_box_is_named(prepare):
    code, agents, warned = prepare(FIVE, links=[(3, 4), (4, 5), (5, 17), (30, 39)], options=["--few-neighbors"])
    assert {row: [*dict(each.neighbors)] for row, each in agents.items()} == {
        3: [4],
        4: [3],
        17: [],
        30: [39],
        39: [30],
    }
    assert (code, f"1 of the boxes, such as {NAMES[17]!r}, have no link" in warned) == (0, True)


@pytest.mark.parametrize("neighbors", [0, 1])
def test_boxes_that_the_map_gives_a_single_neighbor_get_more(prepare, neighbors):
    _, few, _ = prepare(FIVE, neighbors=neighbors, options=["--few-neighbors"])
    ends = [row for row, each in few.items() if len(each.neighbors) == 1]
    code, agents, warned = prepare(FIVE, neighbors=neighbors)
    assert (code, {len(agents[row].neighbors) for row in ends}) == (0, {4})
    assert f"{NAMES[ends[0]]!r} had too few neighbors" in warned
    for row, each in agents.items():
        assert set(each.neighbors) >= set(few[row].neighbors)
        assert all(row in dict(agents[other].neighbors) for other, _ in each.neighbors)


@pytest.mark.parametrize("mesh", [{"range_m": 1}, {"links": [*combinations(ROWS[1:], 2), (3, 4), (3, 5)]}])
def test_it_is_refused_if_they_reach_no_more_boxes(prepare, mesh):
    code, agents, error = prepare(FIVE, **mesh)
    assert (code, agents) == (2, {})
    assert f"such as {NAMES[3]!r}, would have under 2 neighbors" in error


@pytest.mark.parametrize(("rows", "links"), [(ROWS[:2], None), (ROWS, [*pairwise(ROWS)])])
def test_a_pair_or_a_line_that_the_user_has_listed_is_made_with_a_warning(prepare, rows, links):
    code, _, warned = prepare(listed(rows), rows=rows, links=links)
    assert (code, f"2 of the boxes, such as {NAMES[3]!r}, have a single neighbor" in warned) == (0, True)


@pytest.mark.parametrize(
    ("lines", "message"),
    [
        (FIVE[1:], "give a device without a box `takes_part = no`"),
        ([*FIVE, f"{NAMES[0]},[fd00::99],192.168.1.20"], "row 7, device: has `takes_part = no`"),
        ([*FIVE[:4], f"{NAMES[39]},[fd00::3]:7401,192.168.001.020"], "row 6: has the same inverter and unit as row 2"),
        *(
            ([*FIVE[:4], f"{NAMES[39]},[fd00::39],{text}"], f"row 6, inverter: {text!r} is not an IPv4 address")
            for text in ("192.168.20", "192.168.1.300", "0xc0.168.1.20", "3232235796", "192.168.1.20.")
        ),
    ],
)
def test_a_wrong_list_is_refused_with_its_row(prepare, lines, message):
    code, agents, error = prepare(lines)
    assert (code, agents) == (2, {})
    assert message in error


def test_a_padded_address_is_decimal_as_an_inverters_display_means_it(prepare):
    settings = prepare([f"{NAMES[3]},127.000.000.010:17411,127.000.000.020:15502"], rows=[3])[1][3]
    assert (settings.listen, settings.inverter.address) == (("127.0.0.10", 17411), ("127.0.0.20", 15502))


@pytest.mark.parametrize(
    ("column", "code"), [("Unit ID", 2), ("Slave", 2), ("Modbus address", 2), ("Port", 2), ("Volts", 2), ("Owner", 0)]
)
def test_a_column_that_is_not_read_is_named_and_refused_if_it_may_be_a_setting(prepare, column, code):
    got, _, said = prepare([f"{line},126" for line in FIVE], header=f"device,agent,inverter,{column}")
    assert got == code
    assert f"the column {column.lower().replace(' ', '_')!r} is not read" in said


def listed(rows):
    return [f"{NAMES[row]},[fd00::{row}],192.168.1.20" for row in rows]


def move_files_to_the_boxes(tmp_path):
    shutil.rmtree(tmp_path / "out" / "agents")


@pytest.mark.parametrize("files_moved", [False, True])
def test_a_pilot_that_grows_keeps_a_copy_of_each_record_among_its_boxes_neighbors(prepare, tmp_path, files_moved):
    _, before, _ = prepare(FIVE)
    if files_moved:
        move_files_to_the_boxes(tmp_path)
    plan = (tmp_path / "out" / "cluster.json").read_text()
    code, _, said = prepare(listed(range(40)), rows=range(40))
    assert (code, (tmp_path / "out" / "cluster.json").read_text()) == (2, plan)
    assert "of the 4 neighbors that hold its copies" in said
    ring = [*zip(ROWS, [*ROWS[1:], ROWS[0]], strict=True)]
    code, after, _ = prepare(listed(range(40)), rows=range(40), links=[*ring, *((0, row) for row in range(1, 40))])
    assert code == 0
    for row in ROWS:
        for majority in combinations(dict(before[row].neighbors), 3):
            assert dict(after[row].neighbors).keys() & majority


def test_boxes_that_are_gone_for_good_may_be_most_of_a_boxs_neighbors(prepare):
    prepare(FIVE)
    code, agents, _ = prepare(FIVE[:2], rows=ROWS[:2])
    assert (code, [*dict(agents[3].neighbors)]) == (0, [4])


def test_a_rating_is_known_although_the_files_were_moved_to_the_boxes(prepare, tmp_path, monkeypatch):
    prepare(FIVE)
    move_files_to_the_boxes(tmp_path)
    with monkeypatch.context() as larger:
        larger.setitem(globals(), "WORLD", replace(WORLD, devices=replace(WORLD.devices, kva=2 * WORLD.devices.kva)))
        code, _, said = prepare(FIVE)
    assert code == 2 and "had another kind or rating" in said
    code, _, said = prepare(FIVE)
    assert (code, said.count("repeat any edit")) == (0, 5)


def test_boxes_share_a_channel_only_if_they_broadcast_and_keep_their_group(prepare):
    def prepared(*options):
        code, agents, said = prepare(FIVE, options=options, channel="fsk150")
        return code, {(each.broadcast, each.controller["call_gap_s"].any()) for each in agents.values()}, said

    code, boxes, said = prepared()
    assert (code, boxes) == (0, {(None, False)}) and "without --broadcast" in said
    for options in (["--broadcast", " [ff02::fa%wpan0] "], []):
        assert prepared(*options) == (0, {(("ff02::fa%wpan0", 7398), True)}, "")
    assert prepared("--broadcast", "192.168.1.20")[0] == 2
    assert prepared("--broadcast", "none")[1] == {(None, False)}


@pytest.mark.parametrize("returns", [False, True], ids=["as it is left out", "as it returns"])
def test_a_prepare_that_is_cut_short_loses_no_boxs_edits(prepare, tmp_path, monkeypatch, returns):
    def cut_short(path, target, replace=Path.replace):
        if Path(target).name == "agent-3.toml":
            raise SystemExit
        return replace(path, target)

    prepare(FIVE)
    file, count = tmp_path / "out" / "agents" / "agent-39.toml", 4 + returns
    file.write_text(file.read_text().replace("meter_var_sign = 1", "meter_var_sign = -1"))
    if returns:
        assert prepare(FIVE[:4], rows=ROWS[:4])[0] == 0
    with monkeypatch.context() as dying, pytest.raises(SystemExit):
        dying.setattr(Path, "replace", cut_short)
        prepare(FIVE[:count], rows=ROWS[:count])
    assert prepare(FIVE[:count], rows=ROWS[:count])[0] == 0
    assert prepare(FIVE)[1][39].inverter.meter_var_sign == -1

"""The changelog's upgrade steps, on what real agents of the earlier releases left behind.

In each sample roof0 is engaged and halved, roof1 is retired, and roof2 was engaged, cut to a quarter and released.
Their addresses are only text here: the agents run in virtual time.
"""

import json
import re
import shutil
import socket
import time
from contextlib import closing
from dataclasses import replace
from pathlib import Path
from types import SimpleNamespace

import pytest
from known_faults import assert_mended, still_broken

pytest.importorskip("pymodbus", reason="needs fairvolt[sunspec]")
pytest.importorskip("sunspec2", reason="needs fairvolt[sunspec]")

from drill_agents import Standing, Street, copy_of
from rigs.drills.inverter import REVERT_S
from rigs.processes.credentials import credential_of

from fairvolt.agent.data_folder import claim_folder, owner_of
from fairvolt.agent.driver import Driver
from fairvolt.agent.process import AgentProcess
from fairvolt.agent.settings import read_settings
from fairvolt.cli import main
from fairvolt.control.registry.recovery import Inheritance
from fairvolt.errors import InputError
from fairvolt.host.peer_link import PeerLink
from fairvolt.host.store_sqlite import SqliteDisk
from fairvolt.wire.addresses import LOOPBACK, loopback_addresses

ACKNOWLEDGED = [Standing(0.5, engaged=True), Standing(enrolled=False), Standing(0.25), Standing()]


@pytest.fixture(params=["b27fd7b", "00ae572"])
def site(request, tmp_path, addresses_are_only_text):
    return shutil.copytree(Path(__file__).parent / f"agents_of_{request.param}", tmp_path / "site")


def prepare(site, out, table="boxes.csv", *options):
    return main([*map(str, ["prepare", site / "street", "--agents", site / table, "--out", site / out]), *options])


def settings_in(folder, device):
    return read_settings(folder / "agents" / f"agent-{device}.toml")


def with_own_key(settings):
    return replace(settings, credential=credential_of(settings.id, "agent"))


def edit(path, old, new):
    assert old in path.read_text()
    path.write_text(path.read_text().replace(old, new))


def contents(folder):
    return {path: path.read_bytes() for path in folder.rglob("*") if path.is_file()}


def upgraded(site, out):
    street = Street()
    street.acknowledged = ACKNOWLEDGED.copy()
    for device, inverter in enumerate(street.inverters):
        inverter.found_timer_s, inverter.timer_s = 0, REVERT_S * ACKNOWLEDGED[device].engaged
        data = site / "pilot" / "agents" / f"agent-{device}-data"
        inherited = claim_folder(data, owner_of(settings_in(site / out, device)))
        with closing(SqliteDisk(data)) as disk:
            street.kill(device, copy_of(disk, device))
        street.start(device, inherited)
    street.settle()
    return street


@pytest.mark.parametrize("out", ["pilot", "another"])
def test_every_cut_retirement_and_engagement_outlasts_preparing_again(site, out):
    before = settings_in(site / "pilot", 0)
    assert prepare(site, out) == 0
    after = settings_in(site / out, 0)
    assert after.cluster == before.cluster and after.credential and not (after.key or after.token)
    street = upgraded(site, out)
    assert street.insist(0, "capacity", id="cut", scale=0.5)["new_scale"] == 0.5
    street.ask(0, "release")
    street.ask(0, "engage")
    for device in street.devices:
        street.kill(device, "lost", down_ticks=1)
        street.settle()
    assert street.acknowledged == ACKNOWLEDGED


@pytest.mark.parametrize("site", ["b27fd7b"], indirect=True)
def test_an_engage_from_before_the_upgrade_is_not_carried_out_again(site):
    assert prepare(site, "pilot") == 0
    street = upgraded(site, "pilot")
    assert street.insist(0, "engage", id="75d17ec7")["mode"] == "engaged"
    street.ask(0, "release")
    street.kill(2, "lost", down_ticks=1)
    street.settle()
    for device, last_id in (0, "75d17ec7"), (2, "88611c1c"):
        assert street.insist(device, "engage", id=last_id)["status"] == "refused"


def test_an_installers_settings_outlast_preparing_again(site):
    path = site / "pilot" / "agents" / "agent-2.toml"
    edit(path, "nominal_v = 240.0", "nominal_v = 208.0")
    edit(path, "revert_s = 3", "revert_s = 9")
    edit(path, "meter_var_sign = 1", "meter_var_sign = -1")
    before = read_settings(path).inverter
    assert prepare(site, "pilot") == 0
    assert read_settings(path).inverter == before


def test_a_box_refuses_the_shared_key(site):
    with pytest.raises(InputError, match="prepare --agents"):
        AgentProcess(settings_in(site / "pilot", 0), site / "data")


def test_so_does_a_shorter_revert_time(site):
    edit(site / "pilot" / "agents" / "agent-2.toml", "revert_s = 3", "revert_s = 2")
    assert prepare(site, "pilot") == 0
    assert settings_in(site / "pilot", 2).inverter.revert_s == 2


def test_so_does_the_rule_until_another_is_named(site):
    words = [*map(str, ["prepare", site / "street", "--agents", site / "boxes.csv", "--out", site / "pilot"])]
    for option, rule in (["--control", "local"], "local"), ([], "local"), (["--control", "corridor"], "corridor"):
        assert main(words + option) == 0
        assert settings_in(site / "pilot", 0).control == rule


def test_a_box_of_which_nothing_is_known_without_its_file_is_refused(site, capsys):
    (site / "pilot" / "agents" / "agent-2.toml").unlink()
    before = contents(site)
    assert prepare(site, "pilot") == 2
    assert "the file of 'roof2' is missing" in capsys.readouterr().err
    assert contents(site) == before


def prepared_nominal_v(site, listed=""):
    rows = [line.split(",")[:3] for line in (site / "boxes.csv").read_text().splitlines()]
    (site / "boxes.csv").write_text(
        "".join(f"{','.join(row)},{listed if at else 'nominal_v'}\n" for at, row in enumerate(rows))
    )
    assert prepare(site, "pilot") == 0
    return settings_in(site / "pilot", 0).inverter.nominal_v


def test_a_nominal_voltage_that_is_corrected_in_the_table_or_at_the_bus_is_taken(site, capsys):
    assert [prepared_nominal_v(site, listed) for listed in ("", 208, 240, 230, "")] == [240, 208, 240, 230, 240]
    edit(site / "street" / "buses.csv", ",0.24,", ",0.23,")
    assert prepared_nominal_v(site) == 230
    assert "nominal_v" not in capsys.readouterr().err


@pytest.mark.parametrize(("listed", "corrected"), [("", 240), (240, 230), (230, 240)])
def test_one_that_an_installer_has_set_stands_until_the_table_changes(site, capsys, listed, corrected):
    prepared_nominal_v(site)
    found_v = prepared_nominal_v(site, listed)
    edit(site / "pilot" / "agents" / "agent-0.toml", f"nominal_v = {found_v}", "nominal_v = 208.0")
    assert [prepared_nominal_v(site, each) for each in (listed, listed, corrected)] == [208, 208, corrected]
    assert capsys.readouterr().err.count("'roof0' keeps the `nominal_v` of 208 V") == 2


def test_so_does_one_in_a_file_of_an_earlier_release(site, capsys):
    edit(site / "pilot" / "agents" / "agent-0.toml", "nominal_v = 240.0", "nominal_v = 208.0")
    assert [prepared_nominal_v(site, 240) for _ in range(2)] == [208, 208]
    assert "'roof0' keeps the `nominal_v` of 208 V" in capsys.readouterr().err


@pytest.mark.parametrize("out", ["pilot", "another"])
@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("roof0,b0,solar,7.6", "roof0,b0,solar,9.9", "'roof0' had another kind or rating"),
        (
            "roof0,b0,solar,7.6,6.8,1.0,,,,,\nroof1,b1",
            "roof1,b1,solar,7.6,6.8,1.0,,,,,\nroof0,b0",
            "'roof0' was device 0",
        ),
    ],
)
def test_devices_that_their_records_would_no_longer_fit_are_refused(site, capsys, out, old, new, message):
    edit(site / "street" / "devices.csv", old, new)
    before = contents(site)
    assert prepare(site, out) == 2
    assert message in capsys.readouterr().err
    assert contents(site) == before


@pytest.mark.parametrize("out", ["pilot", "another"])
def test_a_box_that_was_left_out_for_a_while_is_still_known(site, capsys, out):
    table, devices = site / "boxes.csv", site / "street" / "devices.csv"
    boxes, rows = table.read_text(), devices.read_text()
    edit(site / "pilot" / "agents" / "agent-3.toml", "nominal_v = 240.0", "nominal_v = 208.0")
    table.write_text(boxes[: boxes.index("roof3")])
    words = ["takes_part", "yes", "yes", "yes", "no"]
    devices.write_text("".join(f"{row},{word}\n" for row, word in zip(rows.splitlines(), words, strict=True)))
    assert prepare(site, out) == prepare(site, out) == 0
    table.write_text(boxes)
    devices.write_text(rows.replace("roof3,b3,solar,7.6", "roof3,b3,solar,9.9"))
    assert prepare(site, out) == 2
    assert "'roof3' had another kind or rating" in capsys.readouterr().err
    devices.write_text(rows)
    assert prepare(site, out) == 0
    assert settings_in(site / out, 3).inverter.nominal_v == 208
    assert not (site / out / "left-out").exists()


@pytest.mark.parametrize("out", ["pilot", "another"])
@pytest.mark.parametrize("damage", ["a line of addresses.txt", "addresses.txt", "placement.json"])
def test_boxes_are_known_by_their_settings_files_alone(site, out, damage):
    before, addresses = settings_in(site / "pilot", 0), site / "pilot" / "addresses.txt"
    if "line" in damage:
        edit(addresses, addresses.read_text().splitlines()[-1], "")
    else:
        (site / "pilot" / damage).unlink()
    assert prepare(site, out) == 0
    assert settings_in(site / out, 0).cluster == before.cluster


@pytest.mark.parametrize("out", ["pilot", "another"])
@pytest.mark.parametrize("damage", [Path.unlink, lambda path: path.write_text("")], ids=["gone", "empty"])
def test_boxes_whose_cluster_file_is_damaged_do_not_begin_anew(site, capsys, out, damage):
    damage(site / "pilot" / "cluster.json")
    before = contents(site)
    assert prepare(site, out) == 2
    assert f"prepared in {site / 'pilot'}, and their records rest on that" in capsys.readouterr().err
    assert contents(site) == before


def test_an_agent_that_is_started_away_from_its_data_says_where_that_is(site):
    prepare(site, "another")
    with pytest.raises(InputError, match=r"data is in .*pilot.agents.agent-0-data"):
        claim_folder(site / "another" / "agents" / "agent-0-data", owner_of(settings_in(site / "another", 0)))


@pytest.mark.parametrize("out", ["pilot", "another"])
def test_credentials_and_tokens_outlast_preparing_again(site, out):
    assert prepare(site, "pilot") == 0
    before = settings_in(site / "pilot", 0).credential, (site / "pilot" / "token").read_text()
    assert prepare(site, out) == 0
    assert before[0] and (settings_in(site / out, 0).credential, (site / out / "token").read_text()) == before


def test_boxes_that_have_all_moved_are_known_by_their_inverters(site):
    table = site / "boxes.csv"
    table.write_text(re.sub(r":\d+,", lambda port: f":{int(port[0][1:-1]) + 1},", table.read_text()))
    assert prepare(site, "another") == 0
    before, after = (settings_in(site / out, 0) for out in ("pilot", "another"))
    assert (after.cluster, after.listen == before.listen) == (before.cluster, False)


@pytest.mark.parametrize("moved", [False, True])
def test_boxes_of_another_scenario_are_not_known_by_their_inverters_alone(site, moved):
    table, toml = site / "boxes.csv", site / "street" / "scenario.toml"
    table.write_text(re.sub(r":\d+,", lambda port: f":{int(port[0][1:-1]) + moved},", table.read_text()))
    toml.write_text('name = "south"\n' + re.sub(r"(?m)^name = .*", "", toml.read_text()))
    assert prepare(site, "another") == 0
    before, after = (settings_in(site / out, 0) for out in ("pilot", "another"))
    assert (after.cluster != before.cluster) == moved and not after.key


@pytest.mark.parametrize("out", ["far/away", "pilot/new"])
def test_a_folder_from_which_agents_would_not_find_their_data_is_refused(site, capsys, out):
    before = contents(site)
    assert prepare(site, out) == 2
    assert f"prepared in {site / 'pilot'}; give the folder that they run on as --out" in capsys.readouterr().err
    assert contents(site) == before


def test_a_box_that_no_longer_takes_part_leaves_the_others_their_cluster_and_numbers(site):
    before, devices, table = settings_in(site / "pilot", 3), site / "street" / "devices.csv", site / "boxes.csv"
    head, *rows = devices.read_text().splitlines()
    devices.write_text("\n".join([f"{head},takes_part", *(f"{r},{'no' if 'roof1' in r else 'yes'}" for r in rows)]))
    table.write_text(re.sub(r"roof1.*\n", "", table.read_text()))
    assert prepare(site, "pilot") == 0
    after = settings_in(site / "pilot", 3)
    assert (after.cluster, after.name, {id_ for id_, _ in after.neighbors}) == (before.cluster, before.name, {0, 2})


@pytest.mark.parametrize("slip", ["moved table", "new addresses"])
def test_a_scenarios_boxes_begin_a_new_cluster_only_when_that_is_asked_for(site, capsys, slip):
    assert prepare(site, "pilot") == 0
    table = site / "boxes.csv"
    if slip == "moved table":
        (site / "far").mkdir()
        table = table.rename(site / "far" / "boxes.csv")
    else:
        table.write_text(re.sub(r":(\d+)", lambda port: f":{int(port[1]) + 100}", table.read_text()))
    assert prepare(site, out := table.with_name("away"), table) == 2 and not out.exists()
    assert f"prepared in {site / 'pilot'}" in capsys.readouterr().err
    assert main([*map(str, ["prepare", site / "street", "--agents", table, "--out", out, "--new"])]) == 0
    assert settings_in(out, 0).cluster != settings_in(site / "pilot", 0).cluster


def test_boxes_of_an_earlier_release_begin_no_new_cluster_when_their_table_has_moved(site):
    (site / "far").mkdir()
    (site / "boxes.csv").rename(site / "far" / "boxes.csv")
    assert prepare(site, "far/away", "far/boxes.csv") == 2


def moved_tables(site):
    (far := site.parent / "far" / "away").mkdir(parents=True)
    for name in ("street", "boxes.csv"):
        (site / name).rename(far / name)
    return far


def test_boxes_begin_no_new_cluster_when_all_tables_have_moved(site, tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_STATE_HOME", str(tmp_path / "state"))
    edit(site / "boxes.csv", LOOPBACK, "192.0.2.1")
    assert prepare(site, "pilot") == 0
    assert prepare(moved_tables(site), "pilot") == 2


def test_two_pilots_may_have_the_same_names_and_the_same_address_for_every_inverter(site):
    other = shutil.copytree(site / "street", site.parent / "other" / "street").parent
    for net, each in enumerate((site, other)):
        rows = (f"roof{n},[fd00:{net}::{n + 1}],192.168.1.20\n" for n in range(4))
        (each / "boxes.csv").write_text("device,agent,inverter\n" + "".join(rows))
        assert prepare(each, "pilot") == 0


@still_broken("nothing that `prepare` can read or reach tells of them")
def test_silent_boxes_that_were_prepared_on_another_machine_begin_no_new_cluster(site):
    assert_mended(prepare(moved_tables(site), "pilot") == 2, "they are a new cluster")


def test_boxes_prepared_elsewhere_are_told_how_to_keep_their_data(site, capsys):
    (site / "far").mkdir()
    shutil.copy(site / "boxes.csv", site / "far")
    assert prepare(site, "far/away", "far/boxes.csv", "--new") == 0
    cluster = settings_in(site / "pilot", 0).cluster
    with pytest.raises(InputError, match=f'set `cluster = "{cluster}"`'):
        claim_folder(site / "pilot" / "agents" / "agent-0-data", owner_of(settings_in(site / "far" / "away", 0)))
    (site / "far" / "away").rename(site / "near")
    assert prepare(site, "third") == 2
    assert "give the folder that they run on as --out" in capsys.readouterr().err


@pytest.mark.parametrize("site", ["00ae572"], indirect=True)
@pytest.mark.parametrize("found", [2, 3])
def test_a_folder_that_this_release_has_used_is_one_that_the_earlier_refuses(site, found):
    path = site / "pilot" / "agents" / "agent-0-data" / "agent.json"
    before = json.loads(path.read_text()) | {"format": found}
    path.write_text(json.dumps(before))
    assert claim_folder(path.parent, before["owner"]) == Inheritance()
    assert json.loads(path.read_text()) == before | {"format": 4}


@pytest.mark.parametrize("site", ["b27fd7b"], indirect=True)
def test_the_old_engagement_is_not_inherited_a_second_time(site):
    data, until_s = site / "pilot" / "agents" / "agent-0-data", time.monotonic() + 30

    class Stop:
        @property
        def asked(self):
            return json.loads((data / "agent.json").read_text())["format"] > 1 or time.monotonic() > until_s

    with socket.socket() as deaf_inverter:
        deaf_inverter.bind((LOOPBACK, 0))
        settings = settings_in(site / "pilot", 0)
        inverter = replace(settings.inverter, address=deaf_inverter.getsockname())
        settings = replace(settings, neighbors=[], listen=loopback_addresses(1, 0).hosts[0], inverter=inverter)
        assert claim_folder(data, owner_of(settings)).engagement.engaged
        AgentProcess(with_own_key(settings), data).serve(Stop())
    assert claim_folder(data, owner_of(settings)) == Inheritance()
    street = Street(1)
    street.acknowledged[0], street.inverters[0].timer_s = ACKNOWLEDGED[0], REVERT_S
    with closing(SqliteDisk(data)) as disk:
        street.kill(0, copy_of(disk, 0), down_ticks=1)
    street.settle()


@pytest.mark.parametrize("site", ["00ae572"], indirect=True)
@pytest.mark.parametrize(("seconds", "code"), [(2, 0), (20, 3)])
def test_a_box_outwaits_a_replaced_twin_that_has_taken_its_place_on_the_radio(site, monkeypatch, seconds, code):
    stop, since_s = SimpleNamespace(asked=False), []

    def displaced_at(link, peers):
        if process._node.registry.is_current:
            since_s.append(time.monotonic())
            stop.asked = since_s[-1] - since_s[0] > seconds
        return len(since_s)

    monkeypatch.setattr(PeerLink, "displaced_at", displaced_at)
    with socket.socket() as deaf_inverter:
        deaf_inverter.bind((LOOPBACK, 0))
        settings = settings_in(site / "pilot", 3)
        inverter = replace(settings.inverter, address=deaf_inverter.getsockname())
        settings = replace(settings, neighbors=[], listen=loopback_addresses(1, 0).hosts[0], inverter=inverter)
        process = AgentProcess(with_own_key(settings), site / "pilot" / "agents" / "agent-3-data")
        assert process.serve(stop) == code


@pytest.mark.filterwarnings("ignore::pytest.PytestUnhandledThreadExceptionWarning")
@pytest.mark.parametrize("site", ["00ae572"], indirect=True)
@pytest.mark.parametrize("part", [(Driver, "_run"), (AgentProcess, "_step")], ids=["inverter", "controller"])
def test_a_box_that_crashes_asks_for_a_restart_unlike_a_fenced_one(site, monkeypatch, part):
    monkeypatch.setattr(*part, lambda *_: 1 / 0)
    settings = replace(settings_in(site / "pilot", 3), neighbors=[], listen=loopback_addresses(1, 0).hosts[0])
    process = AgentProcess(with_own_key(settings), site / "pilot" / "agents" / "agent-3-data")
    assert process.serve(SimpleNamespace(asked=False)) == 1

import re

import pytest
from rigs.grids.scenario_folders import edited, load, write_folder

from fairvolt.cli import main
from fairvolt.commissioning.preflight import concern as found
from fairvolt.commissioning.preflight.airtime import airtime
from fairvolt.commissioning.preflight.checks import preflight, warn
from fairvolt.scenario.load import load_scenario

BUSES = "bus,parent,feeder,kv,r_ohm,x_ohm,x_m,y_m,load_kw,load_kvar\ngrid,,,1,0,0,0,0,0,0\n"
DEVICES = "device,bus,kind,zone,kva,kw,kwh,soc,soc_min,soc_max,ramp_kw_s\n"
STEP = "[[event]]\nat_s = 5\nkind = 'load'\nto = 1\n"


def bus(name, parent, load_kw):
    """A kW or a kvar through its branch is 0.001 pu."""
    return f"{name},{parent},F,1,1,1,0,0,{load_kw},0\n"


def solar(name, at, kva, kw=0, ramp=100):
    return f"{name},{at},solar,,{kva},{kw},,,,,{ramp}\n"


def concerns(folder, buses, devices, toml=STEP, **more):
    files = {"buses.csv": BUSES + buses, "devices.csv": DEVICES + devices, "scenario.toml": f"load = 0\n{toml}"}
    result = preflight(load(folder, files | more))
    return {concern.topic: concern for concern in result}


def chain(count, kva, delay_ms, load_kw):
    """Devices in a radio line; the first is at the loaded bus, and all of them help it alike."""
    links = "a,b\n" + "".join(f"d{i},d{i + 1}\n" for i in range(count - 1))
    toml = f"[radio]\nloss = 0\ndelay_ms = {delay_ms}\n{STEP}"
    return (bus("a", "grid", load_kw), "".join(solar(f"d{i}", "a", kva) for i in range(count)), toml), {
        "links.csv": links
    }


def test_enough_capacity_is_no_concern_and_too_little_is_measured(tmp_path):
    assert not concerns(tmp_path, bus("a", "grid", 72), solar("d", "a", 51))
    (short,) = concerns(tmp_path, bus("a", "grid", 72), solar("d", "a", 25)).values()
    assert str(short) == (
        "too little capacity: zone 'F': at 5 s, 'a' is at 0.928 pu, and 0.939 with every device at its limit; "
        "it takes about 2 times the capacity"
    )


def test_a_brief_peak_in_a_long_profile_is_found(tmp_path):
    profile = [[t, 1 if t == 77 else 0.1] for t in range(200)]
    result = concerns(
        tmp_path, bus("a", "grid", 72), solar("d", "a", 25), STEP.replace("to = 1", f"profile = {profile}")
    )
    assert "at 82 s" in result[found.CAPACITY].text


def test_high_and_low_together(tmp_path):
    buses = bus("up", "grid", -60) + bus("down", "grid", 60)
    result = concerns(tmp_path, buses, solar("u", "up", 50) + solar("d", "down", 50))
    assert list(result) == [found.CONFLICT]
    assert "'down' is at 0.940 pu and 'up' is at 1.060 pu" in result[found.CONFLICT].text


def test_the_suggested_sensor_ends_the_concern(tmp_path):
    buses, devices = bus("a", "grid", 0) + bus("far", "a", 30), solar("d", "a", 50)
    (unseen,) = concerns(tmp_path, buses, devices).values()
    assert (unseen.topic, unseen.bus) == (found.UNSEEN, "far")
    assert not concerns(tmp_path, buses, devices + "eye,far,sensor\n")


def test_wires_with_no_device(tmp_path):
    assert "no device on its circuit" in concerns(tmp_path, bus("a", "grid", 72), "")[found.CAPACITY].text


@pytest.mark.parametrize(
    ("count", "kva", "load_kw", "message"),
    [
        (21, 2, 65, "only 11 of 21 devices can hear of it in 10 s"),
        (21, 2, 80, "news from 'a' takes 20 s to reach the last"),
        (41, 10, 60, "news takes 40 s to cross it"),
    ],
)
def test_slow_radio(tmp_path, count, kva, load_kw, message):
    tables, links = chain(count, kva, 1000, load_kw)
    assert message in concerns(tmp_path, *tables, **links)[found.SLOW_RADIO].text
    tables, links = chain(count, kva, 100, load_kw)
    assert found.SLOW_RADIO not in concerns(tmp_path, *tables, **links)


def test_slow_inverters_islands_and_idle_events(tmp_path):
    toml = STEP + "[[event]]\nat_s = 500\nkind = 'heal'"
    devices = solar("d", "a", 100, ramp=1) + solar("e", "a", 100)
    result = concerns(tmp_path, bus("a", "grid", 72), devices, toml, **{"links.csv": "a,b"})
    assert list(result) == [found.SLOW_INVERTERS, found.ISLANDS, found.IDLE_EVENT]


def test_on_the_embedded_scenarios_only_the_overloaded_feeder_is_short(capsys):
    assert not preflight(load_scenario("cloud"))
    assert [c.about for c in preflight(load_scenario("short")) if c.topic == found.CAPACITY] == ["zone 'F03'"]
    warn(load_scenario("short:1140"))
    assert capsys.readouterr().err.startswith("warning: too little capacity: zone 'F03'")


def test_new_writes_a_valid_scenario_whose_commented_events_work(tmp_path, capsys):
    assert main(["new", str(tmp_path)]) == 0
    assert main(["validate", str(tmp_path), "--strict"]) == 0
    toml = tmp_path / "scenario.toml"
    toml.write_text(re.sub(r"(?m)^# (\[\[|\w+ = )", r"\1", toml.read_text()))
    assert main(["new", str(tmp_path)]) == 2
    assert "is not an empty folder" in capsys.readouterr().err
    assert len(load_scenario(tmp_path).events) == 5


def test_validate_exit_codes(tmp_path, capsys):
    write_folder(tmp_path, edited("devices.csv", "0.45", "45") | edited("buses.csv", "a2,a1", "a2,x"))
    assert main(["validate", str(tmp_path)]) == 2
    assert len(capsys.readouterr().err.splitlines()) == 2
    assert main(["validate", "short:1140"]) == 0
    assert main(["validate", "short:1140", "--strict"]) == 1


def test_the_band_is_the_scenarios(tmp_path):
    buses, devices = bus("a", "grid", 72), solar("d", "a", 25)
    assert not concerns(tmp_path, buses, devices, f"band_pu = [0.9, 1.1]\n{STEP}")
    assert found.CAPACITY in concerns(tmp_path, bus("a", "grid", 40), devices, f"band_pu = [0.98, 1.1]\n{STEP}")


def test_members_who_do_not_take_part_lend_no_capacity(tmp_path):
    files = {"devices.csv": DEVICES.strip() + ",takes_part\nd,a,solar,,30,0,,,,,100,yes\ne,a,solar,,30,0,,,,,100,no\n"}
    assert list(concerns(tmp_path, bus("a", "grid", 72), "", **files)) == [found.CAPACITY]


def test_airtime_is_counted_where_most_radios_are_in_range(tmp_path, capsys):
    (buses, devices, toml), links = chain(5, 100, 20, 0)
    write_folder(
        tmp_path, {"buses.csv": BUSES + buses, "devices.csv": DEVICES + devices, "scenario.toml": toml} | links
    )
    assert airtime(load_scenario(tmp_path), 96).share == pytest.approx(5 * 0.3 * 8 * (21 + 40) / 96_000)
    assert main(["validate", str(tmp_path), "--strict", "--kbit-s", "250"]) == 0
    assert "5 radios" in capsys.readouterr().out
    assert main(["validate", str(tmp_path), "--strict", "--kbit-s", "0.5"]) == 1
    assert "warning: busy radio: device 'd0'" in capsys.readouterr().out
    assert main(["validate", str(tmp_path), "--kbit-s", "250000"]) == 2


@pytest.mark.parametrize(("load_kw", "own_kva", "named"), [(35, 5, True), (-35, 5, True), (35, 40, False)])
def test_a_zone_that_could_make_up_for_another_is_named(tmp_path, load_kw, own_kva, named):
    buses = bus("a", "grid", 0) + bus("b", "a", load_kw) + bus("c", "grid", 0)
    zones = {"A": ("a", 80), "B": ("b", own_kva), "C": ("c", 80)}
    devices = "".join(f"d{zone},{at},solar,{zone},{kva},0,,,,,100\n" for zone, (at, kva) in zones.items())
    said = str(concerns(tmp_path, buses, devices).get(found.CAPACITY))
    assert ("zone 'B': at 5 s" in said and "; zone 'A' could make up the rest" in said) if named else said == "None"

"""`fairvolt pilot --report`, on logs whose right sums are known."""

import json

import pytest

from fairvolt.cli import main

START_S = 1_800_000_000


def line(second, event, agent=7, **fields):
    return json.dumps({"time": START_S + second, "level": "info", "agent": agent, "pid": 1, "event": event, **fields})


def roof():
    """Watching for 100 s, dead for 50, then engaged for 360."""
    yield line(0, "ready", name="roof", band_pu=[0.94, 1.06])
    for second in range(100):
        v_pu = 1.07 if second in (10, 11, 13, 40) else 1.055
        yield line(second, "status", mode="watching", v_pu=v_pu, p_kw=4, q_kvar=0, cmd_kw=-4, soc=None)
    yield line(149, "ready", name="roof", band_pu=[0.94, 1.06])
    for second in range(150, 510):
        yield line(second, "status", mode="engaged", v_pu=1.04, p_kw=3, q_kvar=-2, cmd_kw=-1, soc=None, withheld_kw=3)
    for second in range(510, 520):
        yield line(second, "status", mode="engaged", problem=f"it shows {second} V\x1b[2J")


def battery():
    yield line(0, "refused_to_engage", agent=2, reason="its timer is dead")
    for second in range(36):
        yield line(second, "status", agent=2, mode="watching", v_pu=0.94, p_kw=-1, soc=0.5, problem="its timer is dead")


def report(tmp_path, capsys, texts, *options):
    for at, text in enumerate(texts):
        (tmp_path / f"{at}.jsonl").write_text(text)
    assert main(["pilot", *options, "--report", str(tmp_path)]) == 0
    return capsys.readouterr().out


def test_the_sums_are_those_of_the_logs(tmp_path, capsys):
    other, box = json.loads(report(tmp_path, capsys, ["\n".join(roof()), "\n".join(battery())], "--json"))["boxes"]
    assert (box["name"], box["starts"], box["unlogged_s"], box["unmeasured_s"]) == ("roof", 2, 50, 10)
    assert box["problems"] == {"it shows 510 V\x1b[2J": 10}
    names = ("read_s", "v_max_pu", "out_of_band_s", "longest_spell_s", "kvarh", "curtailed_kwh", "withheld_kwh")
    assert [box["parts"]["watching"][name] for name in names] == [100, 1.07, 4, 4, 0, 0, 0]
    assert [box["parts"]["engaged"][name] for name in names] == pytest.approx([360, 1.04, 0, 0, 0.2, 0.1, 0.3])
    assert (other["name"], other["reasons"], other["problems"]) == (
        "agent 2",
        ["was not engaged: its timer is dead"],
        {},
    )
    assert [other["parts"]["watching"][name] for name in ("longest_spell_s", "battery_kwh")] == pytest.approx(
        [36, 0.01]
    )


def test_logs_that_overlap_are_cut_short_or_came_through_a_supervisor_give_the_same_table(tmp_path, capsys):
    lines = [*roof(), *battery()]
    clean = report(tmp_path, capsys, ["\n".join(lines)])
    assert "roof     engaged      360 s   1.040   1.040" in clean
    assert "\x1b" not in clean
    late = "".join(f"Jan 05 02:00:00 box fairvolt[1]: {each}\r\n" for each in lines[300:])
    early = "\n".join([*lines[:400], "Started fairvolt.", '{"time": "x", "agent": 7}', lines[400][:30]])
    assert report(tmp_path, capsys, [late, early]) == clean + "\n3 lines were not an agent's.\n"


def test_a_file_that_is_no_log_is_refused(tmp_path, capsys):
    (tmp_path / "a.log").write_text("device,agent\n")
    assert main(["pilot", "--report", str(tmp_path / "a.log")]) == 2
    assert "found no line of an agent's status" in capsys.readouterr().err

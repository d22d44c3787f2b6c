"""A gateway's settings, and its point list."""

import csv
import io

import pytest

from fairvolt.cli import main
from fairvolt.errors import InputError
from fairvolt.gateway.points import point_list
from fairvolt.gateway.readings import Quality, Readings
from fairvolt.gateway.settings import read_settings


@pytest.mark.parametrize(
    ("text", "problem"),
    [
        ("", "at least one of the tables"),
        ("[dnp3\n", "line 2"),
        ("dnp3 = 1", "not a table"),
        ("[dnp3]\ncontrol = true", "did you mean 'controls'"),
        ("[dnp3]\ncontrols = true", "controls need a `key`"),
        ('key = "."\n[dnp3]\nlisten = "192.0.2.1"\ncontrols = true', "need TLS"),
        ('[dnp3]\nmasters = ["scada"]', "needs `ca`"),
        ('[dnp3]\nlisten = "127.0.0.1:99999"', "listen: "),
        ('[dnp3]\nca = "."\ncertificate = "."\nmasters = []', "masters: must name at least one"),
        ("zones = []\n[dnp3]", "zones: must name at least one"),
        ("[dnp3]\naddress = 1", "must differ"),
        ('key = "~no-such-user/key"\n[dnp3]', "there is no .*no-such-user"),
        ('[[ieee2030_5.program]]\nname = " "', "name: must not be blank"),
        ('[ieee2030_5]\nprogram = [{name = "A", zones = "F1"}, {name = "a", zones = "F1"}]', "'a' is listed twice"),
        ('[mqtt]\ntopic = "$SYS"', "does not begin"),
        ('[mqtt]\nca = "missing.pem"', "there is no .*missing.pem"),
        ('[mqtt]\ntopic = "a/#"', "without"),
        ('[mqtt]\nbroker = "broker.invalid"\nusername = "u"\npassword_file = "."', "needs TLS"),
    ],
)
def test_a_mistake_is_named(tmp_path, text, problem):
    (path := tmp_path / "gateway.toml").write_text(f'cluster = "."\n{text}', encoding="utf-8-sig")
    with pytest.raises(InputError, match=problem):
        read_settings(path)


def test_by_default_it_listens_on_loopback_and_only_reads(site, capsys):
    settings = read_settings(path := site.settings("[dnp3]"))
    assert (settings.dnp3.listen, settings.gives_orders) == (("127.0.0.1", 20000), False)
    assert main(["gateway", str(path), "--points"]) == 0
    assert "analog input,3,F01,kw,kW,0.1," in capsys.readouterr().out


def test_a_zone_keeps_its_indices_whatever_others_there_are_and_its_name_stays_text():
    alone, among = (
        [row for row in csv.reader(io.StringIO(point_list(zones))) if row[2] == "'=B"]
        for zones in ({"=B": 2}, {"=B": 2, "A": 0, "C": 3})
    )
    assert alone == among and len(alone) == 16


def test_figures_are_unread_once_polls_have_stopped(site, monkeypatch):
    row = dict.fromkeys(Readings(site.folder, None, ["A"], 1, {}).latest()["A"].figures, 1)
    row |= {"zone": "A", "state": "ok", "dark": 0, "opted_out": 0}
    monkeypatch.setattr("fairvolt.gateway.readings.fleet_standing", lambda *_, **__: ([row], {}, [], 0, ()))
    (readings := Readings(site.folder, None, ["A"], 1, {})).poll()
    assert readings.latest()["A"].quality == Quality.GOOD
    monkeypatch.setattr("fairvolt.gateway.readings.time.monotonic", lambda: 1e12)
    assert readings.latest()["A"].quality == Quality.UNREAD

import json
import logging
import re
import shutil
import subprocess
import sys
from contextlib import ExitStack
from dataclasses import replace
from importlib.resources import files
from urllib.request import ProxyHandler, build_opener

import numpy as np
import pytest
from rigs.audits.rolling_runs import TEN_YEARS_S, endless
from rigs.processes.real_cluster import PATIENCE_S, logged, metrics, started, until

from fairvolt.audit.auditor import Auditor
from fairvolt.cli import main
from fairvolt.cluster.prepare import prepare
from fairvolt.host.zone_watch import ZoneWatch
from fairvolt.scenario.earshot import with_channel
from fairvolt.simulation.region_run import RegionRun, VirtualCluster
from fairvolt.wire.addresses import address_text, loopback_addresses, url

RULES = files("fairvolt.operator") / "alerts.yml"
ODD_NAME = 'F "2" {\\x1b} <b>\x1b'

needs_prometheus = pytest.mark.skipif(not shutil.which("promtool"), reason="Prometheus is not installed")


def fetched(address):
    try:
        with build_opener(ProxyHandler({})).open(address) as page:
            return json.load(page)
    except OSError:
        return {}


def summary(capsys, folder):
    capsys.readouterr()
    code = main(["status", "--cluster", str(folder), "--summary", "--json"])
    printed = capsys.readouterr()
    return code, {zone["zone"]: zone for zone in map(json.loads, printed.out.splitlines())}, printed.err


def test_the_figures_of_the_zones_agree_with_the_audit(caplog):
    events = [
        {"at_s": 0, "kind": "solar", "to": 1},
        *({"at_s": t, "kind": "source", "to": v} for t, v in ((5, 1.16), (30, 1.04))),
    ]
    scenario = replace(with_channel(endless(events), "fsk150"), duration_s=60)
    cluster, auditor = VirtualCluster(scenario, "corridor", np.zeros(24, int), 1), Auditor(scenario)
    run, watch = RegionRun(scenario, cluster, auditor.feed), ZoneWatch(cluster.node, scenario.zones, {})
    with caplog.at_level(logging.INFO, "fairvolt.events"):
        for tick in range(scenario.ticks):
            run.step()
            watch.count_sent()
            watch.tend(tick / 10)
    found = auditor.findings()

    def total(name):
        return sum(zone[name] for zone in watch.zones.values())

    assert total("out_of_band_seconds_total") == pytest.approx(found.accounts["out_of_band_s"].sum(), rel=0.1)
    assert total("curtailed_kwh_total") == pytest.approx(found.accounts["curtailed_kwh"].sum(), rel=0.1)
    assert total("airtime_seconds_total") == pytest.approx(found.spent.air_s[0].sum(), rel=0.02)
    assert total("radio_bytes_total") == pytest.approx(found.spent.sent_bytes[0].sum(), rel=0.02)
    assert total("stored_kwh") == pytest.approx(scenario.devices.soc @ scenario.devices.kwh, rel=0.02)
    assert min(map(total, ("out_of_band_seconds_total", "curtailed_kwh_total", "airtime_seconds_total"))) > 0.1
    events = [record.event for record in caplog.records if record.fields["zone"] == "F01"]
    assert events == ["long_spell", "spell_ended"]
    assert watch.zones["F01"]["spell_seconds"] == 0 and watch.zones["F01"]["recent_spell_seconds"] > 20


@needs_prometheus
def test_a_long_spell_and_a_dead_host_show_everywhere(tmp_path, capsys):
    scenario = endless([{"at_s": 8, "kind": "source", "to": 1.08}])
    scenario = replace(scenario, zones=("F01", ODD_NAME, "F03"))
    folder, log = prepare(scenario, tmp_path / "cluster", "none"), tmp_path / "hosts.log"
    assert main(["alerts", "--cluster", str(folder.path), "--out", str(tmp_path / "monitoring")]) == 0
    [address] = loopback_addresses(1, 0).hosts
    words = ["--config.file", tmp_path / "monitoring" / "prometheus.yml", "--storage.tsdb.path", tmp_path / "series"]
    with started() as start, ExitStack() as held:
        prometheus = held.enter_context(
            subprocess.Popen(["prometheus", *words, "--web.listen-address", address_text(address)])
        )
        held.callback(prometheus.kill)
        hosts = [start(log, "host", folder.path, "--index", number) for number in range(3)]
        dashboard = start(tmp_path / "dashboard.log", "dashboard", "--cluster", folder.path)
        until(lambda: not summary(capsys, folder.path)[2])
        code, zones, _ = summary(capsys, folder.path)
        assert (code, [(zone["state"], zone["devices"]) for zone in zones.values()]) == (
            3,
            [("unseen", 7), ("unseen", 6), ("unseen", 11)],
        )

        start(tmp_path / "grid.log", "grid", folder.path, "--out", tmp_path / "out")
        until(lambda: summary(capsys, folder.path)[0] == 0)
        until(lambda: summary(capsys, folder.path)[1][ODD_NAME]["state"] == "OUT OF BAND")
        assert main(["status", "--cluster", str(folder.path), "--summary"]) == 1
        assert 'F "2" {\\x1b} <b>\\x1b: OUT OF BAND; 7 of 7 measured;' in capsys.readouterr().out
        until(lambda: ODD_NAME in [entry["zone"] for entry in logged(log, "long_spell")])

        def alerts():
            found = fetched(f"{url(address)}/api/v1/alerts").get("data", {}).get("alerts", ())
            return {(each["labels"]["alertname"], each["labels"].get("zone"), each["state"]) for each in found}

        hosts[2].kill()
        until(lambda: ("FairvoltLongSpell", ODD_NAME, "firing") in alerts())
        until(lambda: {"FairvoltProcessDown", "FairvoltSilentPeer"} <= {name for name, *_ in alerts()})
        until(lambda: "host 2" in [entry["peer"] for entry in logged(log, "peer_silent")])
        _, zones, complaint = summary(capsys, folder.path)
        assert [sum(zone[name] for zone in zones.values()) for name in ("measured", "devices")] == [16, 24]
        assert complaint.startswith("host 2 at ")

        page = re.search(r"http://\S+", (tmp_path / "dashboard.log").read_text())[0]
        until(lambda: fetched(f"{page}state")["fleet"]["measured"] == 16)
        dashboard.terminate()
        assert dashboard.wait(PATIENCE_S) == 0


def test_agents_on_boxes_that_are_up_for_ten_years_show_their_zone_and_miss_each_other(tmp_path, capsys, monkeypatch):
    pytest.importorskip("opender", reason="the extra `pilot` is not installed")
    from agent.test_commands import WORLD, Boxes

    older = f"import time; time.monotonic = lambda now=time.monotonic: now() + {TEN_YEARS_S}"
    monkeypatch.setattr(
        "rigs.processes.real_cluster.FAIRVOLT",
        [sys.executable, "-c", f"{older}; import fairvolt.cli; fairvolt.cli.main()"],
    )

    class LoggingBoxes(Boxes):
        def start(self, row):
            self.processes[row] = start(tmp_path / "log", "agent", self.out / "agents" / f"agent-{row}.toml")

    with started() as start, ExitStack() as held:
        boxes = LoggingBoxes(held, tmp_path, capsys)
        until(lambda: (found := summary(capsys, boxes.out))[0] == 1 and not found[2])
        [zone] = summary(capsys, boxes.out)[1].values()
        assert (zone["zone"], zone["devices"], zone["curtailed_kw"]) == (WORLD.zones[0], 4, 0) and zone[
            "v_max_pu"
        ] > 1.05
        assert {"engaged", "driving", "register_writes_total", "disk_writes"} < metrics(boxes.addresses[0]).keys()
        assert logged(tmp_path / "log", "status")[-1]["tick"] > 10 * TEN_YEARS_S
        boxes.processes[3].kill()
        until(lambda: "agent 3" in [entry["peer"] for entry in logged(tmp_path / "log", "peer_silent")])
        assert logged(tmp_path / "log", "long_spell")[0]["zone"] == WORLD.zones[0]
        assert summary(capsys, boxes.out)[1][WORLD.zones[0]]["measured"] == 3
        for row in (1, 2):
            boxes.processes[row].kill()
        until(lambda: summary(capsys, boxes.out)[1][WORLD.zones[0]]["deaf"] == 1)


SERIES = {
    "LongSpell": {"zone_spell_seconds": ("9x30", "11x30")},
    "OftenOutOfBand": {"zone_out_of_band_seconds_total": ("0+60x30", "0+180x30"), "zone_devices": ("100x30",) * 2},
    "ProcessDown": {"up": ("1x30", "0x30")},
    "DevicesUnmeasured": {"zone_devices": ("9x30",) * 2, "zone_measured": ("5x30",) * 2, "zone_dark": ("4x30", "3x30")},
    "LongDark": {"zone_dark": ("0x39 1x20", "1x60")},
    "SilentPeer": {"missing_peers": ("0x30", "1x30")},
    "DeafBox": {"zone_deaf": ("0x30", "1x30")},
    "Curtailing": {"zone_curtailed_kw": ("0x30", "6x30"), "zone_sun_kw": ("0x30", "100x30")},
    "ChannelCrowded": {"zone_airtime_seconds_total": ("0+240x30", "0+360x30"), "zone_devices": ("10x30",) * 2},
    "DiskFailing": {"disk_failed_writes_total": ("3x30", "0+1x30")},
}


@needs_prometheus
def test_each_alert_fires_for_its_own_cause_and_no_sooner(tmp_path):
    from fairvolt.host.metrics import COUNTERS, GAUGES, OF_ZONES

    served = {
        *GAUGES,
        *(f"{name.removesuffix('_total')}_total" for name in COUNTERS),
        *(f"zone_{name}" for name in OF_ZONES),
    }
    assert set(re.findall(r"fairvolt_(\w+)", RULES.read_text())) <= served
    assert re.findall(r"alert: Fairvolt(\w+)", RULES.read_text()) == list(SERIES)
    cases = [
        {
            "interval": "1m",
            "input_series": [
                {"series": f'{"fairvolt_" * (name != "up")}{name}{{job="fairvolt",zone="a"}}', "values": values[fires]}
                for name, values in series.items()
            ],
            "promql_expr_test": [
                {
                    "expr": 'count by (alertname) (ALERTS{alertstate="firing"})',
                    "eval_time": "59m" if alert == "LongDark" else "29m",
                    "exp_samples": [{"labels": f'{{alertname="Fairvolt{alert}"}}', "value": 1}] * fires,
                }
            ],
        }
        for alert, series in SERIES.items()
        for fires in (0, 1)
    ]
    (tmp_path / "cases.yml").write_text(json.dumps({"rule_files": [str(RULES)], "tests": cases}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "cases.yml"], check=True)


@needs_prometheus
@pytest.mark.parametrize(
    ("name", "labels", "blamed"),
    [("disk_failed_writes_total", {}, "entry:1"), ("zone_failing_disks", {"zone": "F01"}, "A box of zone F01")],
)
def test_a_failing_disk_behind_an_entry_box_is_not_blamed_on_that_box(tmp_path, name, labels, blamed):
    labels = {"instance": "entry:1", **labels}
    series = f"fairvolt_{name}{{{','.join(f'{key}={value!r}' for key, value in labels.items())}}}"
    summary = f"{blamed} cannot write to its disk, so changes wait or ticks go unrecorded."
    alert = {"exp_labels": {"severity": "critical", **labels}, "exp_annotations": {"summary": summary}}
    case = {
        "interval": "1m",
        "input_series": [{"series": series, "values": "0+1x30"}],
        "alert_rule_test": [{"eval_time": "29m", "alertname": "FairvoltDiskFailing", "exp_alerts": [alert]}],
    }
    (tmp_path / "cases.yml").write_text(json.dumps({"rule_files": [str(RULES)], "tests": [case]}))
    subprocess.run(["promtool", "test", "rules", tmp_path / "cases.yml"], check=True)

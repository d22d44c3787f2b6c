"""What a user reads: the audit's reasons, the accounts, the report and the dashboard."""

import json
import re
import shutil
import signal
from contextlib import contextmanager

import pandas as pd

from ..aimed.stage import until
from ..world import read_table
from .commands import EXIT

QUIET = ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking"]
QUIET += ["--disable-component-update", "--disable-sync"]
CARDS = """cards => cards.map(card => [card.querySelector('h2').textContent, card.querySelector('.state').textContent,
    getComputedStyle(card.querySelector('.state')).color])"""


def promises_of(desk, out):
    return json.loads((desk.work / out / "summary.json").read_text())["promises"]


def audit(desk):
    desk.scenario("plain", [{"at_s": 5, "kind": "crash", "down_s": 1, "devices": ["F01h0s"]}], duration_s=70)
    desk.gives(0, EXIT, "simulate", "plain", "--out", "kept")
    rows = pd.read_parquet(table := shutil.copytree(desk.work / "kept", desk.work / "idle") / "devices.parquet")
    shutil.rmtree(table)
    idle = (rows.device == "F01h0s") & (rows.t_s > 5)
    rows.assign(cmd_kvar=rows.cmd_kvar.mask(idle, 0), q_kvar=rows.q_kvar.mask(idle, 0)).to_parquet(table)
    listing = desk.options["env"] | {"PYTHONPROFILEIMPORTTIME": "1"}
    said = desk.gives(1, "a restart's excuse ends", "check", "idle", "--jobs", 1, env=listing)
    desk.expect("a restart's excuse ends", promises_of(desk, "idle")["fairness"]["state"] == "broken")
    loaded = re.findall(r"fairvolt\.(?:control|host|agent)\b\S*", said)
    desk.expect("the audit loads no controller's code", "fairvolt.audit" in said and not loaded, f"{loaded}")

    table = desk.scenario("sluggish", duration_s=60) / "devices.csv"
    read_table(table).assign(ramp_kw_s=0.02).to_csv(table, index=False)
    desk.gives(1, EXIT, "simulate", "sluggish", "--out", "late")
    first = promises_of(desk, "late")["voltage"]["breaches"][0]
    told = first["out_of_reach"] == "inverters" and first["crossing_s"] > 0
    desk.expect("a deadline out of reach is broken, with its reason", told, f"{first}")


def wear(desk):
    """Batteries that differ only in charge. Their zones sag, and no more than headroom is needed."""
    folder = desk.scenario("sag", [{"at_s": 5, "kind": "solar", "to": 0.3}], duration_s=120, source_pu=0.99, load=1.3)
    devices = read_table(folder / "devices.csv")
    rows = devices.index[devices.kind == "battery"]
    devices.loc[rows, "soc"] = [[0.3, 0.45, 0.6, 0.75][number % 4] for number in range(len(rows))]
    devices.to_csv(folder / "devices.csv", index=False)
    desk.gives(0, EXIT, "simulate", "sag", "--out", "worn")
    record = pd.read_parquet(desk.work / "worn/devices.parquet", filters=[("t_s", ">", 60)])
    batteries = devices.loc[rows].set_index("device").join(record.groupby("device", observed=True).p_kw.mean())
    shares = batteries.p_kw / ((batteries.soc - batteries.soc_min) * batteries.kwh / 2)
    for zone, share in shares.groupby(batteries.index.str[:3]):
        even = share.max() - share.min() <= 0.04 and shares.max() > 0.1
        desk.expect("batteries give in proportion to their charge", even, f"{zone}: {share.round(2).to_dict()}")


@contextmanager
def browsing(address):
    """The page, and all that it asked for."""
    from playwright.sync_api import sync_playwright  # of the extra `dev`

    with sync_playwright() as driver:
        page, asked = driver.chromium.launch(executable_path=shutil.which("chromium"), args=QUIET).new_page(), []
        page.on("request", lambda request: asked.append(request.url))
        page.goto(address)
        page.wait_for_selector(".promise", timeout=90_000)
        yield page, asked


def expect_cards(desk, page, promises):
    for name, word, color in page.eval_on_selector_all(".promise", CARDS):
        red, green, blue = map(int, re.findall(r"\d+", color))
        state, is_green = promises[name.split()[-1].lower()]["state"], green > 1.2 * max(red, blue)
        desk.expect("a page has the audit's word", word[2:] == state, f"{name}: {word}, for {state}")
        desk.expect('only "kept" is green', is_green == (state == "kept"), f"{name}: {word} in {color}")


def reports(desk):
    desk.scenario("hopeless", source_pu=1.2)
    desk.gives(0, EXIT, "simulate", "hopeless", "--out", "excused", "--record", "light")
    for out in "kept", "idle", "late", "excused":
        desk.gives(0, EXIT, "report", out)
        summary = json.loads((desk.work / out / "summary.json").read_text())
        with browsing((desk.work / out / "report.html").as_uri()) as (page, asked):
            expect_cards(desk, page, summary["promises"])
            shown = sorted(map(float, re.findall(r"(\d\.\d{4}) pu", page.inner_text("#headline"))))
        true = summary["v_min_pu"], summary["v_max_pu"]
        same = all(abs(one - other) < 1.5e-4 for one, other in zip(shown, true, strict=True))
        desk.expect("the report drops no extreme", same, f"{shown} for {true}")
        desk.expect("the report needs no network", not [url for url in asked if url.startswith("http")], f"{asked}")


def dashboards(desk):
    desk.scenario("minute", duration_s=70)
    for stop, words in (None, "promise"), (signal.SIGINT, "cut short"), (signal.SIGKILL, "connection is lost"):
        with desk.running("run", "minute", "--out", out := f"live-{stop}") as process:
            log = desk.work / "running.log"
            address = until(lambda log=log: re.search(r"(http://127\.0\.0\.1:\d+)/#token=\S+", log.read_text()), 60)
            with browsing(address[0]) as (page, asked):
                desk.expect('a live page says "so far"', "so far" in page.inner_text("#overall"))
                page.get_by_role("button", name="Partition the radio").click()
                events = desk.work / out / "events.jsonl"
                pressed = until(lambda file=events: file.exists() and "partition" in file.read_text(), 10)
                desk.expect("a press is an event in the record", pressed)
                if stop:
                    process.send_signal(stop)
                until(lambda page=page: "so far" not in page.inner_text("#overall"), 120)
                said = page.inner_text("#overall")
                desk.expect("a live page says how the run ended", words in said or said.startswith("Broken"), said)
                ended = {name: {"state": "unproven"} for name in promises_of(desk, "kept")}
                expect_cards(desk, page, ended if stop else promises_of(desk, out))
            foreign = [url for url in asked if url.startswith("http") and not url.startswith(address[1])]
            desk.expect("the dashboard loads nothing from outside", not foreign, f"{foreign}")


AT_THE_DESK = {"reading": [audit, wear, reports, dashboards]}

import json
import re

from pages import ABOVE_BAND, pixels, reading, text
from real_cluster import scenario_folder, started, until


def watch(visit, live, address=None):
    page = visit(address or live.dashboard.url, drawn=False)
    advance(page, live, 1)
    return page


def advance(page, live, seconds):
    with page.expect_response(re.compile("state")):
        pass
    live.advance(seconds)
    page.wait_for_selector("body[data-drawn-at]")


def test_it_follows_the_run_to_its_end(visit, live, uncontrolled):
    page = watch(visit, live)
    assert not pixels(page, "map", ABOVE_BAND) and "broken" not in text(page, "#promises")
    advance(page, live, 19)
    page.wait_for_selector("body[data-drawn-at='19.9']")
    assert pixels(page, "map", ABOVE_BAND) and "Voltage" in text(page, ".promise.broken")
    page.wait_for_selector("#link:text-is('no new data')")
    live.dashboard.finish(json.loads((uncontrolled / "summary.json").read_text()))
    page.wait_for_selector("#link:text-is('finished')")
    assert page.is_disabled("button[value=cloud]")


def test_buttons_send_their_events(visit, live):
    page = watch(visit, live)

    def press(button):
        with page.expect_response(re.compile("press")):
            page.click(f"button[value={button}]")
        return live.injected.pop()

    assert press("cloud") == {"kind": "solar", "to": 0.3, "over_s": 30}
    page.click("#feeder-rows >> text=F02")
    assert press("clear") == {"kind": "solar", "to": 1.0, "over_s": 30, "feeders": ["F02"]}
    on_feeder = {name for name in live.region.devices.name if name.startswith("F02")}
    cut = press("cut")
    assert cut["kind"] == "partition" and set(cut["devices"]) < on_feeder and len(cut["devices"]) == len(on_feeder) // 2
    assert press("heal") == {"kind": "heal"}
    page.select_option("#host", "2")
    assert press("kill") == {"kind": "kill", "hosts": [2], "down_s": 10}
    page.wait_for_selector("#answer:has-text('Host 2')")


def test_without_the_token_it_only_watches(visit, live):
    page = watch(visit, live, live.dashboard.url.partition("#")[0])
    assert reading(page, "Islands") == "3 groups"
    assert page.is_disabled("button[value=kill]")


def test_the_last_picture_stays_when_the_run_is_gone(visit, live):
    page = watch(visit, live)
    live.dashboard.close()
    page.wait_for_selector("#link:text-is('run ended')")
    page.click("#feeder-rows >> text=F03")
    assert text(page, "#profile-title") == "Voltage along F03"


def test_a_real_run_obeys_the_buttons_and_its_record_knows(visit, tmp_path):
    log, out = tmp_path / "log", tmp_path / "out"
    with started() as start:
        run = start(log, "run", scenario_folder(tmp_path / "scenario", 600), "--out", out, "--hosts", 3)
        page = visit(until(lambda: re.search(r"http://\S+#token=\S+", log.read_text()))[0])
        try:
            page.wait_for_selector(".chart:has(h2:text-is('Islands')) .reading:text-is('1 group')")
            page.click("button[value=cut]")
            page.wait_for_selector(".chart:has(h2:text-is('Islands')) .reading:has-text('groups')")
            page.click("button[value=kill]")
            page.click("#layers >> text=Reason")
            page.wait_for_selector("#map-legend:has-text('down')")
            assert "partition" in text(page, "#event-rows") and "kill hosts 0" in text(page, "#event-rows")
        finally:
            run.terminate()
            run.wait()
    assert [json.loads(line)["kind"] for line in (out / "events.jsonl").open()][:2] == ["partition", "kill"]

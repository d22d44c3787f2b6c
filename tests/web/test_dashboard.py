import json
import re
import signal

import pytest
from rigs.processes.pages import ABOVE_BAND, find, pixels, reading, states, text
from rigs.processes.real_cluster import (
    BUSY_MACHINE,
    QUIET_CORES,
    exit_without_breach,
    fairvolt,
    scenario_folder,
    started,
    summary_of,
    until,
)


def watch(visit, live, address=None):
    page = visit(address or live.dashboard.url, drawn=False)
    advance(page, live, 1)
    return page


def advance(page, live, seconds):
    with page.expect_response(re.compile("state")):
        pass
    live.advance(seconds)
    page.wait_for_selector("body[data-drawn-at]")


def test_it_follows_the_run_to_its_end(visit, live):
    page = watch(visit, live)
    assert not pixels(page, "map", ABOVE_BAND) and "broken" not in text(page, "#promises")
    advance(page, live, 19)
    page.wait_for_selector("body[data-drawn-at='19.9']")
    assert pixels(page, "map", ABOVE_BAND) and "Voltage" in text(page, ".promise.broken")
    page.wait_for_selector("#link:text-is('no new data')")
    assert "so far" in text(page, "#overall")
    live.finish()
    page.wait_for_selector("#link:text-is('finished')")
    assert page.is_disabled("button[value=cloud]")


def test_buttons_send_their_events(visit, live):
    page = watch(visit, live)
    advance(page, live, 3)

    def press(button):
        with page.expect_response(re.compile("press")):
            page.click(f"button[value={button}]")
        return live.injected.pop()

    assert press("cloud") == {"kind": "solar", "to": 0.3, "over_s": 30}
    assert text(page, "#target") == "Everywhere:"
    page.click("#feeder-rows >> text=F02")
    assert text(page, "#target") == "On F02:"
    assert press("clear") == {"kind": "solar", "to": 1.0, "over_s": 30, "feeders": ["F02"]}
    on_feeder = {name for name in live.region.devices.name if name.startswith("F02")}
    cut = press("cut")
    assert cut["kind"] == "partition" and set(cut["devices"]) < on_feeder and len(cut["devices"]) == len(on_feeder) // 2
    page.wait_for_selector('#answer:has-text("own event at 12 s takes over")')
    assert press("heal") == {"kind": "heal"}
    page.select_option("#host", "2")
    assert press("kill") == {"kind": "kill", "hosts": [2], "down_s": 10}
    page.wait_for_selector("#answer:has-text('Host 2')")


def test_without_the_token_it_only_watches(visit, live):
    page = watch(visit, live, live.dashboard.url.partition("#")[0])
    assert reading(page, "Partitions") == "0 groups cut off"
    assert page.is_disabled("button[value=kill]") and "no token" in text(page, "#no-token")
    page.goto(live.dashboard.url)
    page.wait_for_selector("#no-token", state="hidden")
    assert page.is_enabled("button[value=kill]")


def highest_in_history(page):
    """As the chart's tip gives it at every few pixels."""
    page.wait_for_selector("#history .legend:has-text('highest')")
    chart = page.locator("#history canvas").first
    tips = []
    for x in range(60, int(chart.bounding_box()["width"]) - 15, 30):
        chart.hover(position={"x": x, "y": 30})
        tips.append(page.inner_text("#tip"))
    return {tip.split("\n")[0]: float(re.search(r"highest: ([\d.]+)", tip)[1]) for tip in tips}


def test_a_buss_history_has_what_happened_while_nobody_looked(visit, live, uncontrolled):
    worst = summary_of(uncontrolled)
    page = watch(visit, live)
    page.evaluate("Object.defineProperty(document, 'hidden', { get: () => window.away }); window.away = true")
    with page.expect_request(re.compile("hidden")):
        pass
    live.advance(19)
    page.evaluate("window.away = false")
    for _ in ("shown again", "reloaded"):
        page.wait_for_selector("body[data-drawn-at='19.9']")
        find(page, worst["v_max_bus"])
        highest_pu = list(highest_in_history(page).values())
        assert len(highest_pu) == 20 and max(highest_pu[:3]) < 1.05 < min(highest_pu[3:])
        assert max(highest_pu) == pytest.approx(worst["v_max_pu"], abs=1.01e-4)
        page.reload()


def checked(folder):
    fairvolt("check", folder)
    return [promise["state"] for promise in summary_of(folder)["promises"].values()]


def test_a_button_says_so_when_nothing_would_come_of_it(visit, live):
    page = watch(visit, live)
    page.click("button[value=cloud]")
    page.wait_for_selector("#answer:has-text('Nothing was sent: the scenario moves the sun itself at 3 s')")
    advance(page, live, 19)
    page.click("button[value=kill]")
    page.wait_for_selector("#answer:has-text('The run ends before')")
    live.dashboard.begin_audit()
    page.wait_for_selector("#link:text-is('auditing the run')")
    assert page.is_disabled("button[value=kill]") and not live.injected


def test_every_viewer_gets_the_final_verdict(visit, live, uncontrolled):
    url, expected = live.dashboard.url, [promise["state"] for promise in summary_of(uncontrolled)["promises"].values()]
    pages = [watch(visit, live), visit(url), visit(url, drawn=False, hidden=True)]
    live.advance(19)
    live.finish()
    pages[0].wait_for_selector("#link:text-is('finished')")
    pages[0].reload()
    for page in [*pages, visit(url)]:
        page.wait_for_selector("#link:text-is('finished')")
        assert states(page) == expected and page.text_content("#overall") == "Broken: voltage."


def test_the_verdict_arrives_even_if_drawing_has_failed(visit, live):
    page = visit(live.dashboard.url, drawn=False)
    live.advance(20, findings=lambda: 1 / 0)
    live.finish()
    page.wait_for_selector("#overall:text-is('Broken: voltage.')")


@pytest.mark.parametrize("stalls", [False, True], ids=["dropped", "stalled"])
def test_a_lost_connection_is_said_and_tried_again(visit, live, stalls):
    page, held = watch(visit, live), []
    page.route(re.compile("state"), lambda route: held.append(route) if stalls else route.abort())
    page.wait_for_selector("#link:text-is('connection lost; retrying')")
    for route in held:
        route.abort()
    page.unroute_all(behavior="ignoreErrors")
    page.wait_for_selector("#overall:text-is('No promise is broken so far.')")
    live.advance(19)
    live.finish()
    page.wait_for_selector("#overall:text-is('Broken: voltage.')")


@pytest.mark.parametrize(("ending", "said"), [(signal.SIGINT, "cut short"), (signal.SIGKILL, "connection lost")])
@pytest.mark.real_time
def test_a_run_cut_short_ends_as_check_says(visit, tmp_path, ending, said):
    log, out = tmp_path / "log", tmp_path / "out"
    scenario = scenario_folder(tmp_path / "scenario", 600)
    with started() as start:
        run = start(log, "run", scenario, "--out", out)
        page = visit(until(lambda: re.search(r"http://\S+#token=\S+", log.read_text()))[0])
        shown, overall = states(page), text(page, "#overall")
        is_excused = "did not keep real time" in page.text_content("#remarks") and not QUIET_CORES
        assert "broken" not in shown
        run.send_signal(ending)
        page.wait_for_selector(f"#link:has-text('{said}')")
        run.wait()
    assert states(page) == checked(out) == ["unproven"] * 6
    if is_excused:
        pytest.skip(BUSY_MACHINE)
    assert "unproven" not in shown and overall == "No promise is broken so far."


@pytest.mark.real_time
def test_a_real_run_waits_for_a_reload_and_ends_as_check_says(visit, tmp_path):
    log, out = tmp_path / "log", tmp_path / "out"
    with started() as start:
        run = start(log, "run", scenario_folder(tmp_path / "scenario", 6), "--out", out)
        page = visit(until(lambda: re.search(r"http://\S+#token=\S+", log.read_text()))[0])
        page.wait_for_selector("#link:text-is('finished')")
        page.reload()
        page.wait_for_selector("#link:text-is('finished')")
        assert states(page) == checked(out) and "safety" in log.read_text()
        page.close()
        assert run.wait() == exit_without_breach(out)


def test_the_last_picture_stays_when_the_run_is_gone(visit, live):
    page = watch(visit, live)
    live.dashboard.close()
    page.wait_for_selector("#link:text-is('connection lost; retrying')")
    assert set(states(page)) == {"unproven"}
    page.click("#feeder-rows >> text=F03")
    assert text(page, "#profile-title") == "Voltage along F03"


def test_a_real_run_obeys_the_buttons_and_its_record_knows(visit, tmp_path):
    log, out = tmp_path / "log", tmp_path / "out"
    with started() as start:
        run = start(log, "run", scenario_folder(tmp_path / "scenario", 600), "--out", out, "--hosts", 3)
        page = visit(until(lambda: re.search(r"http://\S+#token=\S+", log.read_text()))[0])
        try:
            page.wait_for_selector(".chart:has(h2:text-is('Partitions')) .reading:text-is('0 groups cut off')")
            page.click("button[value=cut]")
            page.wait_for_selector(".chart:has(h2:text-is('Partitions')) .reading:not(:text-is('0 groups cut off'))")
            page.click("button[value=kill]")
            page.wait_for_selector("#health:has-text('2 of 3 hosts up')")
            page.wait_for_selector("#map-legend:has-text('down')")
            assert "The radio is partitioned" in text(page, "#event-rows") and "Host 0 killed for 10 s" in text(
                page, "#event-rows"
            )
        finally:
            run.terminate()
            run.wait()
    assert [json.loads(line)["kind"] for line in (out / "events.jsonl").open()][:2] == ["partition", "kill"]

import json
import shutil
from dataclasses import replace
from types import SimpleNamespace

import numpy as np
import pytest

from fairvolt.audit.auditor import Auditor
from fairvolt.cli import main
from fairvolt.record.read import Record
from fairvolt.scenario.events import with_events
from fairvolt.scenario.load import load_scenario
from fairvolt.simulation.simulate import simulate
from fairvolt.web.live import Dashboard
from fairvolt.web.report import write_report

QUIET = ["--disable-gpu", "--disable-quic", "--no-first-run", "--disable-background-networking"]
QUIET += ["--disable-component-update", "--disable-sync"]


@pytest.fixture(scope="module")
def browser():
    """While it is open, its event loop makes `asyncio.run` fail in any test of this process."""
    playwright = pytest.importorskip("playwright.sync_api", reason="playwright is not installed (extra `dev`)")
    path = next(filter(None, map(shutil.which, ("chromium", "chromium-browser", "google-chrome"))), None)
    if path is None:
        pytest.skip("there is no Chromium on PATH")
    with playwright.sync_playwright() as driver:
        launched = driver.chromium.launch(executable_path=path, args=QUIET)
        yield launched
        launched.close()


@pytest.fixture
def visit(browser):
    """Opens a file or an address. The test fails if the page reports an error, or asks any other place for anything."""
    context = browser.new_context(viewport={"width": 1366, "height": 768})
    context.set_default_timeout(120_000)
    troubles = []

    def note(line):
        # A run that has ended fails to answer, and the page handles that.
        if line.type == "error" and "Failed to load resource" not in line.text:
            troubles.append(line.text)

    def open_page(address, drawn=True, hidden=False):
        address = address if isinstance(address, str) else address.as_uri()
        home = (address.partition("#")[0], "blob:", "data:")
        page = context.new_page()
        page.on("pageerror", lambda error: troubles.append(error.stack))
        page.on("console", note)
        page.on("request", lambda request: request.url.startswith(home) or troubles.append(request.url))
        if hidden:  # as in a tab that has long been in the background
            page.add_init_script("Object.defineProperty(document, 'hidden', { get: () => true }); setTimeout = () => 0")
        page.goto(address)
        if drawn:
            page.wait_for_selector("body[data-drawn-at]")
        return page

    yield open_page
    context.close()
    assert not troubles


@pytest.fixture(scope="session")
def stormy():
    """Three feeders that a step in the sun at 3 s drives above the band. One's radio is cut in two from 8 to 12 s."""
    scenario = load_scenario("small")
    cut = [name for name in scenario.devices.name if name.startswith("F02")][::2]
    events = [
        {"at_s": 3, "kind": "solar", "to": 1.0},
        {"at_s": 8, "kind": "partition", "devices": cut},
        {"at_s": 12, "kind": "heal"},
    ]
    return replace(with_events(scenario, events), duration_s=20)


@pytest.fixture(scope="session")
def uncontrolled(stormy, tmp_path_factory):
    folder = tmp_path_factory.mktemp("uncontrolled")
    simulate(stormy, folder, "none", jobs=1)
    return folder


@pytest.fixture(scope="session")
def imported(tmp_path_factory):
    """From the text of an OpenDSS feeder to its scenario."""
    pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")

    def scenario_of(feeder):
        folder = tmp_path_factory.mktemp("imported")
        (folder / "master.dss").write_text(feeder)
        assert main(["import", str(folder / "master.dss"), "--out", str(folder / "feeder")]) == 0
        return load_scenario(folder / "feeder")

    return scenario_of


@pytest.fixture
def live(uncontrolled):
    """A dashboard, fed one second of a recorded run at each `advance`."""
    record = Record(uncontrolled)
    (region,) = record.regions()
    injected, auditor = [], Auditor(region)
    dashboard = Dashboard(record.scenario, [region], record.info, injected.append, hosts=record.hosts())
    seconds = (
        replace(block, first_tick=block.first_tick + at, **{k: v[at : at + 10] for k, v in columns(block)})
        for block in record.blocks(region)
        for at in range(0, len(block), 10)
    )

    def advance(count=1, findings=auditor.findings):
        for _ in range(count):
            block = next(seconds)
            auditor.feed(block)
            dashboard.show(0, [block], findings)

    def finish():
        dashboard.finish(json.loads((uncontrolled / "summary.json").read_text()))

    yield SimpleNamespace(dashboard=dashboard, advance=advance, finish=finish, injected=injected, region=region)
    dashboard.close()


@pytest.fixture
def unpacked(visit, uncontrolled, tmp_path):
    page = visit(write_report(uncontrolled, tmp_path / "report.html", jobs=1))
    code = """async (packed) => {
      const { array } = await unpack({ array: packed });
      return array.allRows ? array.allRows().map((row) => [...row]) : [...array];
    }"""
    return lambda packed: np.array(page.evaluate(code, packed), float)


def columns(block):
    return [(name, values) for name, values in vars(block).items() if name != "first_tick"]

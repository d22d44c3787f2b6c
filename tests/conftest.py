import importlib
import os
from pathlib import Path
from tempfile import mkdtemp
from unittest.mock import patch

import pytest
from hypothesis import settings
from rigs.steady_clock import steady_clock

from fairvolt.wire.addresses import FREE_PORTS, PORTS_VARIABLE

pytest_plugins = ["rigs.newcomer", "rigs.waiting"]

os.environ.setdefault("OPENBLAS_NUM_THREADS", "1")
settings.register_profile("seeded", derandomize=True, deadline=None, database=None, max_examples=50)
settings.load_profile("seeded")


@pytest.hookimpl(wrapper=True)
def pytest_xdist_auto_num_workers():
    cores = yield
    return cores // 8 if "QUIET_CORES" in os.environ else cores


def pytest_sessionstart(session):
    """Compiles once, and not in each worker of xdist, so that no test's deadline has to allow for it."""
    if not hasattr(session.config, "workerinput"):
        import fairvolt
        from fairvolt.precompile import precompile

        source = Path(fairvolt.__file__).parents[1]
        for path in source.glob("fairvolt/**/*.py"):
            if "@kernel" in path.read_text():
                importlib.import_module(".".join(path.relative_to(source).with_suffix("").parts))
        precompile()


@pytest.fixture(autouse=True, scope="session")
def own_ports():
    """So that no other worker takes the port of a process that a test has killed and will start again."""
    number = int(os.environ.get("PYTEST_XDIST_WORKER", "gw0").removeprefix("gw"))
    workers = int(os.environ.get("PYTEST_XDIST_WORKER_COUNT", "1"))
    own = FREE_PORTS[number % workers :: workers]
    os.environ[PORTS_VARIABLE] = f"{own.start}:{own.stop}:{own.step}"


@pytest.fixture(autouse=True, scope="session")
def own_state_folder(tmp_path_factory):
    os.environ["XDG_STATE_HOME"] = str(tmp_path_factory.mktemp("state"))


@pytest.fixture(autouse=True)
def state_folder_of_this_test(own_state_folder):
    with patch.dict(os.environ, XDG_STATE_HOME=mkdtemp(dir=os.environ["XDG_STATE_HOME"])):
        yield


@pytest.fixture
def addresses_are_only_text(monkeypatch):
    """They are not the test's own, so `prepare --agents` must not ask them whether boxes run there."""
    monkeypatch.setattr("fairvolt.cluster.running_boxes.is_stranger", lambda *_: False)


@pytest.fixture
def clock():
    with steady_clock() as clock:
        yield clock


@pytest.fixture(params=["curves", "no curves"])
def curves(request, monkeypatch):
    """Runs a test twice: as its scenarios say, and with inverters that take no standby curve."""
    if request.param == "no curves":
        for module in ("grid.simulator", "commissioning.margins", "commissioning.bare_roofs", "commissioning.holding"):
            monkeypatch.setattr(f"fairvolt.{module}.takes_curve", lambda scenario: scenario.devices.kind < 0)


@pytest.fixture(scope="session")
def shared():
    """The reference scenarios and feeders, which lie beside the checkout."""
    folder = Path(__file__).parents[2] / "shared"
    if not (folder / "scenarios").is_dir():
        pytest.skip("the reference folder ../shared is absent")
    return folder


@pytest.fixture
def no_relief(monkeypatch):
    """For a test of another mechanism, on a drawn feeder whose full transformers would take the zone another way."""
    monkeypatch.setattr("fairvolt.commissioning.commission.commission_bottlenecks", lambda *_: None)

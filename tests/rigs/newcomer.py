"""A plugin for running the tests as a newcomer gets them, with no extra but `test`, and then the rest."""

from contextlib import contextmanager
from importlib.machinery import PathFinder
from pathlib import Path

import pytest

_EXTRA_OF = {
    **dict.fromkeys(("opendssdirect", "dss"), "opendss"),
    **dict.fromkeys(("pymodbus", "sunspec2"), "sunspec"),
    "opender": "pilot",
    "py1815": "dnp3",
    "paho": "mqtt",
    "py20305": "ieee2030_5",
    **dict.fromkeys(("playwright", "opendnp3"), "dev"),
}


@contextmanager
def _skipping_without_extras():
    """Which import needs an extra changes with every module that is added, so no test has to know."""
    try:
        yield
    except Exception as error:
        cause = error
        while cause is not None:
            if isinstance(cause, ModuleNotFoundError) and cause.name in _EXTRA_OF and _is_absent(cause.name):
                pytest.skip(f"needs fairvolt[{_EXTRA_OF[cause.name]}]", allow_module_level=True)
            cause = cause.__cause__ or cause.__context__
        raise


def _is_absent(package):
    """A test that hides a package, to see the message about it, must fail like any other."""
    return PathFinder.find_spec(package) is None


class _Module(pytest.Module):
    def collect(self):
        with _skipping_without_extras():
            return list(super().collect())


def pytest_pycollect_makemodule(module_path, parent):
    return _Module.from_parent(parent, path=module_path)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_setup():
    with _skipping_without_extras():
        return (yield)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_call():
    with _skipping_without_extras():
        return (yield)


def pytest_addoption(parser):
    parser.addoption("--once", type=Path, metavar="FILE", help="leave out the tests in FILE, and add those that pass")


def pytest_collection_modifyitems(config, items):
    if (path := config.getoption("once")) and path.exists():
        done = set(path.read_text(encoding="utf-8").splitlines())
        config.hook.pytest_deselected(items=[item for item in items if item.nodeid in done])
        items[:] = [item for item in items if item.nodeid not in done]


def pytest_terminal_summary(terminalreporter, config):
    """Only at the end, since a worker of xdist that is started late must collect what the others did."""
    if (path := config.getoption("once")) and not hasattr(config, "workerinput"):
        reports = [report for outcome in ("passed", "xfailed") for report in terminalreporter.stats.get(outcome, ())]
        with path.open("a", encoding="utf-8") as file:
            file.writelines(f"{report.nodeid}\n" for report in reports)

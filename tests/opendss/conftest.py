import pytest

from fairvolt.opendss.importer import FleetOrder, import_feeder

HEAD = """
new circuit.test basekv=12.47 pu=1.02 mvasc3=200 mvasc1=210
new linecode.wire nphases=3 r1=0.6 x1=0.5 r0=1.1 x0=1.5 c1=8 c0=4 units=km
new line.trunk bus1=sourcebus bus2=mid linecode=wire length=4 units=km
new line.tail bus1=mid bus2=end linecode=wire length=4 units=km
"""
TAIL = """
set voltagebases=[12.47 4.8 0.48 0.24 0.208]
calcvoltagebases
"""


@pytest.fixture
def opendss():
    return pytest.importorskip("opendssdirect", reason="the extra `opendss` is not installed")


@pytest.fixture
def master(tmp_path, opendss):
    """Writes a feeder: two spans of 12.47 kV line to `mid` and `end` with `body` on them, or `body` alone."""

    def write(body, after=""):
        path = tmp_path / "feeder" / "master.dss"
        path.parent.mkdir(exist_ok=True)
        path.write_text(body if "new circuit" in body.lower() else HEAD + body + TAIL + after)
        return path

    return write


@pytest.fixture
def imported(master):
    return lambda body, after="", **order: import_feeder(master(body, after), FleetOrder(**order))

import pytest
from rigs.processes.keyed_machines import Machines

from fairvolt.operator import keeping_keys


@pytest.fixture
def machines(tmp_path, monkeypatch):
    monkeypatch.setattr(keeping_keys, "_ROUND_S", 0.005)
    with Machines(tmp_path) as machines:
        yield machines

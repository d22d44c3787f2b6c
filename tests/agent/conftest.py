import random
from contextlib import ExitStack

import pytest


@pytest.fixture
def box(clock, monkeypatch):
    from rigs.boxes.driver_box import Box  # it skips without fairvolt[pilot]

    monkeypatch.setattr("fairvolt.agent.leaseholder.random", random.Random(0))
    with ExitStack() as held:
        yield lambda row, quirks, **options: Box(held, row, quirks, **options)

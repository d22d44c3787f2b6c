from contextlib import ExitStack

import pytest


@pytest.fixture
def box():
    from driver_box import Box  # it skips without fairvolt[pilot]

    with ExitStack() as held:
        yield lambda row, quirks, **options: Box(held, row, quirks, **options)

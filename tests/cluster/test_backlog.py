from dataclasses import fields

import numpy as np

from fairvolt.cluster.launcher.backlog import Backlog
from fairvolt.grid.block import Block
from fairvolt.record.write import PIECE_TICKS

REGIONS = range(6)


def second(number):
    return Block(10 * number, *[np.zeros((10, 1))] * (len(fields(Block)) - 1))


def test_a_starved_audit_holds_few_blocks_asks_the_record_for_none_too_soon_and_gets_live_again():
    backlog = Backlog(spare_cells=2 * PIECE_TICKS)
    handed, next_tick = iter(backlog), dict.fromkeys(REGIONS, 0)
    for now in range(120):
        for region in REGIONS:
            backlog.put(region, second(now))
        assert sum(map(len, backlog._waiting.values())) <= 2 * 12 + 4 * 4
        while now >= 30 and any(map(backlog._is_ready, backlog._waiting)):
            region, blocks = next(handed)
            first_tick = blocks[0].first_tick
            assert first_tick == next_tick[region] or next_tick[region] < first_tick < 10 * now - PIECE_TICKS
            next_tick[region] = first_tick + 10 * len(blocks)
            assert blocks[-1].first_tick + 10 == next_tick[region]
    assert set(next_tick.values()) == {1200}


def test_blocks_after_a_gap_are_handed_on_once_the_record_is_closed():
    backlog = Backlog()
    backlog.put(0, second(3))
    assert not backlog._is_ready(0)
    backlog.close()
    assert [(region, len(blocks)) for region, blocks in backlog] == [(0, 1)]

import numpy as np

from fairvolt.control.registry.links import LinksByNeighbor
from fairvolt.control.settings import NOBODY


def test_it_finds_the_rows_that_a_search_of_every_link_finds():
    dice = np.random.default_rng(0)
    neighbors = np.array([dice.choice(60, 6, replace=False) for _ in range(40)], np.uint32)
    neighbors[dice.random(neighbors.shape) < 0.3] = NOBODY
    links = LinksByNeighbor(neighbors)
    for device in range(70):
        assert links.rows_next_to(device) == np.nonzero(neighbors == device)[0].tolist()

import numpy as np
import pytest

from fairvolt.grid.unbalanced.block_lu import Factors, Pattern


@pytest.mark.parametrize(("nodes", "pairs"), [(1, 0), (5, 0), (40, 39), (40, 200)])
def test_factors_solve_as_a_dense_matrix_does(nodes, pairs):
    random = np.random.default_rng(nodes + pairs)
    first, second = random.integers(nodes, size=(2, pairs))
    row, column = np.r_[np.arange(nodes), first, second], np.r_[np.arange(nodes), second, first]
    entries = random.normal(size=(len(row), 2, 2))
    entries[:nodes] += [[0, 30], [-30, 0]]  # as a reactance does, with nothing on the real diagonal
    pattern = Pattern.joining(first, second, nodes)
    dense, blocks = np.zeros((nodes, nodes, 2, 2)), np.zeros((pattern.size, 4))
    np.add.at(dense, (row, column), entries)
    np.add.at(blocks, pattern.slots(row, column), entries.reshape(-1, 4))
    dense, right = dense.swapaxes(1, 2).reshape(2 * nodes, -1), random.normal(size=2 * nodes)
    factors = Factors.of(pattern, blocks)
    assert dense @ factors.solve(right.view(complex)).view(float) == pytest.approx(right, abs=1e-12)
    assert dense.T @ factors.solve(right.view(complex), transposed=True).view(float) == pytest.approx(right, abs=1e-12)

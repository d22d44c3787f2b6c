"""Walks along the buses' parents, in a number of array steps that grows with the logarithm of the depth."""

import numpy as np

from fairvolt.units import Array


def tops(parent: Array) -> Array:
    """Where each bus's chain of parents ends: at its source, or at a bus of the loop that it runs into."""
    top = np.where(parent < 0, np.arange(len(parent)), parent)
    for _ in range(len(parent).bit_length()):
        top, before = top[top], top
        if np.array_equal(top, before):
            break
    return top

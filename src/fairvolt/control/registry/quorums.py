"""How many of a cell's hosts, or of a box's witnesses, must keep a word, and how many may be silent when it is sought.

One bad disk is allowed for, which a host may share with its grid process. benchmarks/models/giving_up.m
"""

from fairvolt.control.registry.placement import OTHER_COPIES


def majority(members: int) -> int:
    return min(members // 2 + 1, members)


def quorum(hosts: int) -> int:
    """On how many a word is safe."""
    return min(max(majority(hosts), OTHER_COPIES + 1), hosts)


def most_silent(hosts: int) -> int:
    """So many cannot hide a word that a quorum has kept, even together with the bad disk."""
    return max(quorum(hosts) - 2, 0)

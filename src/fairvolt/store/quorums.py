"""All arithmetic of quorums: how many machines must keep a value, and how many may be silent when it is read.

One bad disk is allowed for, which a host may share with its grid process. benchmarks/models/store.m and giving_up.m
"""

OTHER_COPIES = 2  # of a device's record, beside the one on its own host
_ENOUGH_INFORMANTS = 2  # a single informant might be the stolen machine


def majority(members: int) -> int:
    return min(members // 2 + 1, members)


def is_majority(some: int, members: int) -> bool:
    return 2 * some > members


def copies(machines: int) -> int:
    """The fewest disks on which anything is acknowledged."""
    return min(1 + OTHER_COPIES, machines)


def quorum(members: int) -> int:
    """How many members must have synced a value before it is safe."""
    return max(majority(members), copies(members))


def most_silent(members: int) -> int:
    """How many members may be silent. Even together with the bad disk, they cannot hide what a quorum has kept."""
    return max(quorum(members) - 2, 0)


def may_hide_copies(silent: int) -> bool:
    """Whether so many silent machines, together with the bad disk, may have all `copies` of a value."""
    return silent >= OTHER_COPIES


def are_enough_informants(heard: int, peers: int) -> bool:
    """Whether enough peers have told a machine that has just started who is revoked."""
    return heard >= min(_ENOUGH_INFORMANTS, peers / 2)

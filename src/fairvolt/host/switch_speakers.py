"""Which hosts may speak of a switch."""

import numpy as np

from fairvolt.control.facts.switch_keepers import Speakers
from fairvolt.host.share import Share
from fairvolt.wire.folder import ClusterFolder


def speakers_in(folder: ClusterFolder, share: Share) -> dict[int, Speakers]:
    """By subject. A share of 0.4.0 does not say, so any host of the cell may."""
    moves, found = folder.moves() if share.fleet.maps else None, dict[int, Speakers]()
    for at, wires in enumerate(share.fleet.maps):
        present = set(share.map_hosts[at] if share.map_hosts else share.placement.cell_hosts)
        former = set(moves.before[np.isin(moves.ids, wires.ids)].tolist()) if moves else set()
        for _, subject in wires.usual_states():
            others = found.get(subject, Speakers(()))
            found[subject] = Speakers(present.union(others.present), former.union(others.former))
    return found

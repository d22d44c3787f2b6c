"""What a drill saw, parted by grid process. No fault in one cell excuses anything in another."""

from ..cluster import is_grid
from ..season.seen import Seen
from ..season.town import HOME, NEIGHBOR, THIRD

ZONES_OF = {"grid": (HOME, NEIGHBOR), "grid1": (THIRD,)}


class SeenOfGrid(Seen):
    def __init__(self, noted, grid):
        """`cells` has the nodes of each. A grid process that shares its cell is in trouble whenever the other is."""
        self.own_zones, (cell,) = ZONES_OF[grid], [each for each in noted["cells"] if grid in each]
        devices = {name: each for name, each in noted["devices"].items() if each["zone"] in self.own_zones}

        def own(shown):
            return [each for each in shown if each["device"] in devices]

        def concerns(command):
            words = command["words"]
            return "--zone" not in words or words[words.index("--zone") + 1] in self.own_zones or "token" in command

        end = noted["at_the_end"]
        mine = {
            "devices": devices,
            "hosts": [node for node in cell if not is_grid(node)],
            "troubles": [
                each | {"node": "grid", "of_another_grid": each["node"] != grid} if is_grid(each["node"]) else each
                for each in noted["troubles"]
                if each["node"] in cell
            ],
            "ticks": [(at_s, tick) for at_s, tick, name in noted["ticks"] if name in devices],
            "commands": [*filter(concerns, noted["commands"])],
            "listings": [
                each | {"devices": own(each["devices"])} for each in noted["listings"] if each["host"] in cell
            ],
            "visits": [each for each in noted["visits"] if each["host"] in cell],
            "at_the_end": end
            and end
            | {"devices": own(end["devices"]), "zones": [z for z in end["zones"] if z["zone"] in self.own_zones]},
        }
        super().__init__(noted | mine)
        self._listed = {
            (listing["host"], self.devices[name]["zone"]): looks[0][0]["sent_s"]
            for name, looks in self.looks.items()
            for listing, _ in looks[:1]
        }

    def hosts_of(self, zone, at_s):
        """Those that have run a device of it by then."""
        return {host for (host, its_zone), since_s in self._listed.items() if its_zone == zone and since_s < at_s}

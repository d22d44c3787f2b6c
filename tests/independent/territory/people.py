"""Those who work with personal keys: a planner who sets export limits, and crews who come and go."""

import shutil
import time
from itertools import count
from math import inf

from ..season.desk import UNEVEN
from ..season.town import ZONES

SHARES = 0, 0.12, 0.25, 0.4, 0.62, 0.8
PUBLIC = "cluster.json", "placement.json", "addresses.txt", "zones.json", "authority.pem", "operator-key.pub"


class People:
    def __init__(self, desk, control_room):
        self.desk, self.control_room, self.folder = desk, control_room, desk.cluster.folder
        self.limits, self._numbers = [], count(1)
        self.own_folder = desk.cluster.work / "without-secrets"

    def begin(self):
        self.own_folder.mkdir()
        for name in (*PUBLIC, "installed.json"):
            (self.own_folder / name).symlink_to(self.folder.resolve() / name)
        self.desk.run("token", "planner", "--may", "limit,resume")

    def limit(self, zone, share, in_s=0, for_s=inf, is_standing=False):
        limit = {"id": f"1{next(self._numbers):07x}", "zone": zone, "share": share, "is_standing": is_standing}
        limit |= {"in_s": in_s, "for_s": for_s, "sent_s": time.monotonic(), "ended_s": inf}
        self.limits.append(limit)
        words = (
            ("--in", f"{in_s}s") * bool(in_s) + ("--for", f"{for_s}s") * (for_s < inf) + ("--standing",) * is_standing
        )
        limit["ended_s"] = self._as_planner("limit", share, "--zone", zone, "--id", limit["id"], *words)
        return limit

    def end(self, limit):
        limit["resumed_s"] = time.monotonic(), inf
        limit["resumed_s"] = limit["resumed_s"][0], self._as_planner("resume", limit["id"], "--zone", limit["zone"])

    def _as_planner(self, *words):
        """When it was acknowledged. A rotation gives the planner a new key."""
        key = self.folder / "tokens" / "planner"
        while True:
            command = self.desk.insist(*words, "--key", key, folder=self.own_folder, key="planner")
            if "rotated out" not in str(command["lines"]) or self.desk.operators.over.wait(1):
                return command["ended_s"] if command["exit"] == 0 else inf

    def limiter_of(self, zone):
        """One job for each zone, so that its limits have one order."""

        def job(chance):
            share, rest = chance.choice(SHARES), self.desk.operators.no_new_work.wait
            terms = [{"for_s": 40}, {"for_s": 90}, {"in_s": 15, "for_s": 35}, {"is_standing": True}, {}, None]
            if (chosen := chance.choice(terms)) is None:
                self.control_room.operate(zone, "limit", share, chance)
                rest(chance.uniform(1, 30))
                chosen = {}  # which ends that one for good, so that standing ones count again
            limit = self.limit(zone, chance.choice(SHARES), **chosen)
            rest(chance.uniform(1, 30))
            if not chosen:
                self.end(limit)

        return job

    def crew_at_work(self, chance):
        """It pauses its zone, and loses its key. The pause stands, and the key does nothing more."""
        desk, (zone,), name = self.desk, chance.choices(ZONES, UNEVEN), f"crew{next(self._numbers)}"
        issued = desk.run("token", name, "--may", "pause,resume", "--zone", zone)
        if issued["exit"]:
            return
        key = shutil.copy(self.folder / "tokens" / name, self.own_folder)
        issued["token"] = (self.own_folder / name).read_text().strip()
        as_crew = {"folder": self.own_folder, "key": name}
        pause = desk.order(zone, "pause", "--key", key, **as_crew)
        desk.order(chance.choice([*{*ZONES} - {zone}]), "pause", "--key", key, for_s=15, is_barred=True, **as_crew)
        desk.order(zone, "reserve", "100%", "--key", key, for_s=15, is_barred=True, **as_crew)
        desk.insist(*chance.choice([("revoke", name), ("revoke", name), ("rotate-keys",)]), voids=name)
        for _ in range(2):
            desk.operators.no_new_work.wait(chance.uniform(0, 15))
            desk.order(zone, "pause", "--key", key, for_s=15, once=True, **as_crew)
        desk.run("orders", "--zone", zone, authored={"id": pause, "author": name})
        desk.resume(zone, pause)

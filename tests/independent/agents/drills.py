"""What is done to the street in each drill, and performing it."""

import gc
import json
import random
import time
from contextlib import ExitStack, closing
from itertools import count
from typing import NamedTuple

from ..aimed.stage import until
from ..cluster import fairvolt
from ..drills import outage, pause
from ..releases import RELEASES, WITH_OWN_KEYS, environment_of
from .air import Air
from .boxes import Boxes
from .clients import Clients
from .rules import AS_FOUND, INSIDE_NEW_RATING, RAMP, judge_street
from .street import HOMES, QUICK, REAL, Pace, prepare

WEATHER_PU, WEATHER_S = (1.065, 0.93, 1.04, 1.065, 1.0), 13  # mostly so far out that every cut binds
CALM_S = 20
CATCH_UP_S = 60
BROKEN_BY_B27FD7B = (AS_FOUND, INSIDE_NEW_RATING, RAMP)  # its probe did not note the values that it found


class Drill(NamedTuple):
    steps: list  # (a method of the boxes or the clients, its arguments), one after another
    pace: Pace = QUICK
    lossy: bool = True  # else they use each other's real addresses
    homes: list = HOMES
    released: tuple = ()  # these rows are released and engaged again at random
    clients: int = 2  # for each box
    release: str | None = None  # the commit that it begins on
    not_asked: tuple = ()  # of this commit's starts, which break these rules by themselves


def in_turn(timetable):
    steps, now_s = [], 0
    for at_s, *step in sorted(timetable, key=lambda fault: fault[0]):
        steps += [("wait", at_s - now_s), tuple(step)]
        now_s = at_s
    return steps


def storm(chance, rows, end_s):
    """Kills and freezes that overlap, at times of most of the street."""
    faults = []
    for row in rows:
        at_s = chance.uniform(0, 15)
        while at_s < end_s:
            down_s = chance.choice([0.1, 0.5, 1.5, 3, 8])
            faults += chance.choice([outage, pause])(at_s, row, down_s)
            at_s += down_s + chance.uniform(2, 30)
    return in_turn(faults)


def bounce(row, disk="kept"):
    return [("kill", row), ("restart", row, disk)]


def disks(chance, rows):
    """One disk at a time is old or empty. A neighbor may be down meanwhile, and the box killed as it catches up."""
    steps = [step for row in rows for step in bounce(row)]
    for row, disk in chance.sample([(row, disk) for row in rows for disk in ("old", "empty")], 2 * len(rows)):
        other = chance.choice([other for other in rows if other != row])
        again = [("wait", chance.uniform(0.5, 3)), *bounce(row)] * (chance.random() < 0.4)
        steps += [("wait", 8), ("kill", other), *bounce(row, disk), *again, ("wait", 4), ("restart", other)]
    power_cut = [("kill", row) for row in rows] + [("restart", row, "kept" if row else "old") for row in rows]
    return [*steps, ("wait", 10), *power_cut]


def replace_frozen(row, disk, release, in_mid_write=True, point=None):
    """A frozen box is replaced, cut and perhaps released. It thaws, and later its supervisor restarts it."""
    return [
        ("freeze", row, in_mid_write, point),
        ("start_twin", row, disk),
        ("cut", row),
        ("await_all",),  # the rules know a replacement by its epoch, which only a status shows
        *[("ask", row, "release")] * release,
        ("thaw", row, True),
        ("wait", 6),
        ("restart_displaced", row),
        ("repeat_old", row, "engage", "capacity"),
        ("wait", 4),
    ]


def twins(chance, rows):
    steps = [step for row in rows for step in bounce(row)]
    for row in chance.sample(rows, len(rows)):
        disk = chance.choice(["old", "empty"])
        steps += [("wait", 6), ("start_twin", row, disk), ("cut", row), ("wait", 6)]
        steps += replace_frozen(row, chance.choice(["old", "empty"]), row % 2 == 0, chance.random() < 0.7)
    return steps


def islands(chance, rows):
    """A box that is cut off goes on running while it is replaced, cut and released. Then the street is halved."""
    steps = []
    for row in chance.sample(rows, 4):
        steps += [("wait", 8), ("cut_off", row), ("wait", 2), ("start_twin", row), ("begin_cut", row), ("wait", 8)]
        steps += [("ask", row, "release"), ("wait", 4), ("cut_off",), ("wait", 8)]
    halved = [("cut_off", *rows[::2]), ("wait", 5), *bounce(rows[0]), *bounce(rows[1], "empty"), ("wait", 15)]
    return [*steps, *halved, ("cut_off",)]


def blank_witnesses(chance, rows):
    """A neighbor misses a cut. Then the box and another lose their disks, and the only one that has it boots last."""
    steps = []
    for turn, release in enumerate([False, True, False]):
        box, blank, holder, absent = rows[turn:] + rows[:turn]
        steps += [("kill", absent), *bounce(box), ("cut", box), *[("ask", box, "release")] * release, ("wait", 8)]
        steps += [("kill", row) for row in (box, blank, holder)]
        steps += [("restart", blank, "empty"), ("restart", absent), ("wait", chance.uniform(1, 3))]
        steps += [("restart", box, "empty"), ("wait", 12), ("restart", holder), ("await_all",), ("wait", 12)]
        steps += [*bounce(box), ("await_all",), ("repeat_old", box, "engage", "capacity")]
    return steps


def rolling_disks(rows):
    """Each disk is replaced as soon as the box before it answers again."""
    round_ = [step for row in rows for step in (*bounce(row, "empty"), ("await_all",))]
    return [*(("cut", row) for row in rows), ("ask", rows[0], "release"), ("wait", 12), *round_ * 4]


def full_disks(chance, rows):
    """A box's disk fills up as it runs, or is full as it starts. So are its witnesses', until it has lost its own."""
    steps = []
    for row in chance.sample(rows, 2):
        others = [other for other in rows if other != row]
        steps += [("fill_disk", row), ("begin_cut", row), ("wait", 6), *bounce(row, "full"), ("wait", 8)]
        steps += [("free_disk", row), ("await_all",), ("cut", row), ("wait", 8)]
        steps += [*(step for other in others for step in bounce(other, "full")), *bounce(row, "empty"), ("wait", 12)]
        steps += [*(("free_disk", other) for other in others), ("await_all",)]
    return steps


def one_gone(rows):
    """One box stays dead through a power cut, and through the loss of another's disk. The others do without it."""
    gone, *rest = rows
    steps = [("kill", gone), *(("cut", row) for row in rest), *(("kill", row) for row in rest)]
    steps += [*(("restart", row) for row in rest), ("await_all",), ("wait", 10), *bounce(rest[0], "empty")]
    return [*steps, ("await_all",), ("restart", gone), ("await_all",)]


def left_out_returns(chance, rows):
    """A box misses cuts, and the power fails just as it is counted again. One disk is then empty, another is old,
    and the only box that surely has the cuts boots last."""
    steps = [step for row in rows for step in bounce(row)] + [("await_all",)]
    for turn in range(3):
        absent, blank, old, holder = rows[turn:] + rows[:turn]
        steps += [("wait", 6), ("kill", absent), *(("cut", row) for row in (blank, old, holder)), ("wait", 4)]
        steps += [("restart", absent), ("begin_cut", blank), ("wait", chance.uniform(2, 7))]
        steps += [*(("kill", row) for row in rows), ("restart", blank, "empty"), ("restart", old, "old")]
        steps += [("restart", absent), ("wait", 12), ("restart", holder), ("await_all",)]
        steps += [("repeat_old", row, "engage", "capacity") for row in (blank, old)]
    return steps


def twin_as_witness(rows):
    """A replaced box thaws while its replacement is down, just as a neighbor that has since been cut needs its word."""
    steps = []
    for row, disk in zip(rows, ["empty", "old", "empty"], strict=False):
        box, holder = rows[row - 1], rows[row - 2]
        steps += [*bounce(box), ("await_all",), ("wait", 6), ("freeze", row), ("start_twin", row), ("await_all",)]
        steps += [("cut", row), ("cut", box), ("ask", box, "release"), *(("kill", each) for each in (row, box, holder))]
        steps += [("thaw", row, True), ("restart", box, disk), ("wait", 12), ("restart", holder), ("wait", 8)]
        steps += [("restart", row), ("await_all",), ("repeat_old", box, "engage", "capacity"), ("wait", 8)]
    return steps


def probed_in_vain(rows):
    """Most neighbors freeze during a probe, so its outcome is not stored in time. The box dies as it gives that up."""
    box, *frozen = rows[0], *rows[2:]
    steps = [("ask", box, "release"), ("begin_engage", box), ("await_write", box), *(("freeze", row) for row in frozen)]
    steps += [("await_problem", box), ("kill", box), *(("thaw", row) for row in frozen), ("restart", box)]
    return [*steps, ("await_all",), ("wait", 10)]


def retired_at_the_start(rows):
    """A retirement waits for each box as it starts, while its inverter's own curve absorbs vars."""
    steps = [("hold_weather",)]
    for row in reversed(rows):
        steps += [("kill", row), ("wait", 5), ("restart", row), ("begin_retire", row), ("await_all",), ("wait", 3)]
    return steps


def late_enable(row, point):
    """A box freezes as it switches a control on. That write lands after a release, which has put the timers back."""
    restart = [("cut", row), ("kill", row), ("wait", 5), ("restart", row)]
    return [*restart, *replace_frozen(row, "empty", release=True, point=point)]


def upgrade(rows):
    """An earlier release wrote the settings and the disks. One box comes back on an empty one."""
    steps = [*(("cut", row) for row in rows), ("ask", rows[0], "release"), ("wait", 10)]
    steps += [*(("kill", row) for row in rows), ("upgrade",), ("prepare_again",)]
    steps += [*(("restart", row, "empty" if row == rows[1] else "kept") for row in rows), ("await_all",), ("wait", 10)]
    return [*steps, *(("repeat_old", row, "engage", "capacity") for row in rows), *bounce(rows[2], "empty")]


def prepared_again(rows):
    """Each box in turn gets the file of a new `prepare`, as the steps of an upgrade say. Then one loses its disk."""
    steps = [*(("cut", row) for row in rows), ("ask", rows[0], "release"), ("upgrade",), ("prepare_again",)]
    steps += [*(step for row in rows for step in (("wait", 5), *bounce(row))), ("await_all",)]
    return [*steps, *bounce(rows[1], "empty"), *(("repeat_old", row, "engage", "capacity") for row in rows)]


def upgrade_in_turn(rows):
    steps = [*(("cut", row) for row in rows), ("ask", rows[0], "release"), ("upgrade",)]
    steps += [step for row in rows for step in (("wait", 12), *bounce(row))]
    return [*steps, ("await_all",), *(("repeat_old", row, "engage", "capacity") for row in rows)]


def under_orders(rows):
    """A pause and a reserve each go through an old disk, an empty one in an island, and a power cut."""
    steps, battery = [*(step for row in rows for step in bounce(row)), ("await_all",)], 1
    for order in ("pause",), ("reserve", "100%"):
        steps += [
            ("wait", 6),
            ("order", *order, "--id", order[0]),
            ("wait", 8),
            *bounce(battery, "old"),
            ("await_all",),
        ]
        steps += [("wait", 8), ("cut_off", 0), *bounce(0, "empty"), ("wait", 8), ("cut_off",), ("await_all",)]
        steps += [
            *(("kill", row) for row in rows),
            *(("restart", row, "empty" if row == battery else "kept") for row in rows),
        ]
        steps += [("await_all",), ("wait", 10), ("order", "resume", order[0]), ("sag",)]
    return steps


def agent_drills(seed):
    chance, rows = random.Random(seed), list(range(len(HOMES)))
    return {
        "agents-storm": Drill(storm(chance, rows, 150), released=rows[:4]),
        "agents-disks": Drill(disks(chance, rows), REAL, released=rows[:4]),
        "agents-orders": Drill(under_orders(rows[:4]), homes=HOMES[:4], clients=1),
        "agents-twins": Drill(twins(chance, [0, 1, 4, 5]), lossy=False),
        "agents-lossy-twins": Drill(twins(chance, [0, 2, 3]), REAL),
        "agents-islands": Drill(islands(chance, rows)),
        "agents-blank-witnesses": Drill(blank_witnesses(chance, rows[:4]), homes=HOMES[:4]),
        "agents-rolling-disks": Drill(rolling_disks(rows[:2]), lossy=False, homes=HOMES[:2], clients=0),
        "agents-full-disks": Drill(full_disks(chance, rows[:4]), homes=HOMES[:4], released=rows[:2]),
        "agents-one-gone": Drill(one_gone(rows[:4]), homes=HOMES[:4], clients=0),
        "agents-probed-in-vain": Drill(probed_in_vain(rows[:4]), homes=HOMES[:4], clients=0),
        "agents-retired-at-start": Drill(retired_at_the_start(rows[:4]), homes=HOMES[:4], clients=0),
        "agents-late-vars": Drill(late_enable(rows[0], "VarSetEna"), lossy=False, homes=HOMES[:4], clients=0),
        "agents-late-limit": Drill(late_enable(rows[0], "WMaxLimPctEna"), lossy=False, homes=HOMES[:4], clients=0),
        "agents-upgrade": Drill(upgrade(rows[:4]), homes=HOMES[:4], release=RELEASES[-1]),
        "agents-upgrade-in-turn": Drill(upgrade_in_turn(rows[:4]), homes=HOMES[:4], release=WITH_OWN_KEYS),
        "agents-prepared-again-00ae572": Drill(prepared_again(rows[:3]), homes=HOMES[:3], release="00ae572"),
        "agents-prepared-again-b27fd7b": Drill(
            prepared_again(rows[:3]), homes=HOMES[:3], clients=0, release="b27fd7b", not_asked=BROKEN_BY_B27FD7B
        ),
        "agents-left-out": Drill(left_out_returns(chance, rows[:4]), homes=HOMES[:4], clients=1),
        "agents-twin-witness": Drill(twin_as_witness(rows[:4]), homes=HOMES[:4], clients=1),
        "agents-pair-twins": Drill(twins(chance, rows[:2]), homes=HOMES[:2], clients=1),
        "agents-five-gone": Drill(one_gone(rows[:5]), homes=HOMES[:5], clients=1),
    }


class Street:
    def __init__(self, boxes, clients):
        self.boxes, self.clients = boxes, clients
        self.orders, self._weathers_pu = [], WEATHER_PU
        self.not_caught_up = []  # for each wait, the last answers of the boxes that did not

    def order(self, *words):
        sent_s = time.monotonic()
        done = fairvolt(*words, "--zone", "F", "--cluster", self.boxes.work / "pilot", "--json", check=False)
        times = {"sent_s": sent_s, "answered_s": time.monotonic()}
        self.orders.append({"verb": words[0], "answer": json.loads(done.stdout)} | times)

    def sag(self):
        """From now on the batteries are needed all the time."""
        self._weathers_pu = [min(WEATHER_PU)]

    def wait(self, seconds):
        time.sleep(seconds)

    def cut(self, row):
        self.clients.ask(row, "capacity", scale=0.5)

    def begin_cut(self, row):
        self.clients.in_background(self.cut, row)

    def begin_engage(self, row):
        self.clients.in_background(self.clients.engage, row)

    def begin_retire(self, row):
        self.clients.in_background(self.clients.ask, row, "retire")

    def hold_weather(self):
        self.clients.no_new_work.set()

    def await_write(self, row):
        writes, before = self.boxes.plant.writes, len(self.boxes.plant.writes)
        until(lambda: any(write["row"] == row for write in writes[before:]), CATCH_UP_S)

    def await_problem(self, row):
        until(lambda: "save" in str(self.clients.call(row, {}, self.boxes.newest[row])[1].get("problem")), CATCH_UP_S)

    def await_all(self):
        """Until every box that is up shows its record."""
        until_s, away = time.monotonic() + CATCH_UP_S, []
        for row, start in self.boxes.newest.items():
            while not start.killed and "version" not in (answer := self.clients.call(row, {}, start)[1]):
                if time.monotonic() > until_s:
                    away.append(answer)
                    break
                time.sleep(0.05)
        self.not_caught_up.append(away)

    def weather(self):
        for turn in count():
            self.boxes.plant.source_pu = self._weathers_pu[turn % len(self._weathers_pu)]
            if self.clients.no_new_work.wait(WEATHER_S):
                self.boxes.plant.source_pu = WEATHER_PU[0]
                return

    def on_each(self, job, *arguments):
        for row in self.clients.rows:
            self.clients.in_background(job, row, *arguments)

    def follow(self, drill):
        """Gives the end of the calm after the last fault, when every engaged box should be driving again."""
        clients = self.clients
        clients.watch()
        self.on_each(clients.engage)
        clients.finish_work()
        clients.in_background(self.weather)
        for number in range(drill.clients):
            self.on_each(clients.keep_changing, number)
        for row in drill.released:
            clients.in_background(clients.keep_releasing, row)
        self.wait(3)
        for action, *arguments in drill.steps:
            doer = next(each for each in (self, self.boxes, clients) if hasattr(each, action))
            getattr(doer, action)(*arguments)
        clients.no_new_work.set()
        calm_from_s = time.monotonic()
        clients.finish_work()
        self.on_each(clients.ask, "enroll")
        clients.finish_work()
        self.wait(max(calm_from_s + CALM_S * drill.pace.poll_s - time.monotonic(), 4 * self.boxes.revert_s))
        calm_s = time.monotonic()
        self.on_each(clients.ask, "release")
        clients.finish_work()
        self.wait(1)
        return calm_s


def perform_on_agents(drill, work, seed, options=()):
    from .plant import Plant  # it needs the extra `pilot`

    environment = environment_of(drill.release, work)
    ports = prepare(work, drill.homes, drill.pace, seed, options, environment)
    with ExitStack() as held:
        gc.disable()  # a collection over all that was noted would hold the plant up
        held.callback(gc.enable)
        plant = held.enter_context(closing(Plant(work / "as-built", drill.homes, drill.pace)))
        air = held.enter_context(closing(Air(plant.loop, len(ports), seed))) if drill.lossy else None
        boxes = held.enter_context(closing(Boxes(work, ports, plant, air, seed, environment)))
        token = work / "pilot" / "token"
        clients = held.enter_context(closing(Clients(boxes, drill.homes, token, seed)))
        street = Street(boxes, clients)
        calm_s = street.follow(drill)
        starts = [start.facts() for start in boxes.starts]
    seen = {"homes": drill.homes, "pace": drill.pace, "revert_s": boxes.revert_s, "calm_s": calm_s, "starts": starts}
    seen |= {name: getattr(plant, name) for name in ("as_found", "worst_lag_s", "writes", "samples")}
    seen |= {"not_asked": drill.not_asked, "orders": street.orders}
    (work / "street.json").write_text(
        json.dumps(seen | {"calls": clients.calls, "not_caught_up": street.not_caught_up})
    )
    return judge_street(json.loads((work / "street.json").read_text()))

"""Operators' jobs that a drill's timetable starts. Each goes on in the background."""

import random
import time
from itertools import count


class Errands:
    def __init__(self, operators, devices):
        self.operators, self.cluster, self.devices = operators, operators.cluster, devices
        self.chance = random.Random(operators.seed)

    def _on(self, *hosts):
        return self.devices[self.devices.device.map(self.cluster.placement).isin(hosts)]

    def _change(self, name, request_id, kind="capacity", **fields):
        self.operators.change({"id": request_id, "device": name, "kind": kind} | fields, self.chance)

    def _scale(self, name, request_id):
        self._change(name, request_id, scale=round(self.chance.uniform(0.98, 1.02), 4))

    def install_beside(self, host):
        """A new device in each zone, on a bus whose only device the host runs."""
        own = self._on(host)
        for zone, beside in own[~own.bus.isin(self.devices.drop(own.index).bus)].groupby("zone"):
            bus = self.chance.choice(list(beside.bus))
            self.operators.in_background(self.operators.install, f"new {zone}/{host}", bus, self.chance)

    def change_once(self, *hosts):
        """Changes these hosts' devices that no client will change again."""
        for name in set(self._on(*hosts).device) - set(self.operators.kva):
            self.operators.in_background(self._scale, name, "once")

    def keep_changing(self, seconds, *hosts):
        """The ordinary clients soon all wait for a host that is down."""
        end_s = time.monotonic() + seconds

        def job(name):
            while time.monotonic() < end_s:
                self._scale(name, f"meanwhile {time.monotonic()}")

        for name in self.chance.sample(sorted(set(self._on(*hosts).device) - set(self.operators.kva)), 8):
            self.operators.in_background(job, name)

    def slip_units(self):
        """Watts for kVA, in a rating and in an installation."""
        device = self.devices.iloc[0]
        request = {"id": "in watts", "device": device.device, "kind": "capacity", "kva": device.kva * 500}
        self.operators.slips.append(self.operators.insist(request, self.chance))
        new = {"device": "in watts", "bus": device.bus, "kind": "solar", "kva": 6000, "kw": 5000, "ramp_kw_s": 2000}
        self.operators.slips.append(self.operators.post_installation(new)[0])

    def retire_and_enroll(self, *names):
        def job(name):
            for number, kind in enumerate(["retire", "enroll", "retire"]):
                self._change(name, f"turn {number}", kind)

        for name in names:
            self.operators.in_background(job, name)

    def repeat_after_others(self, name, others):
        def job():
            self._change(name, "long ago", scale=0.8)
            for number in range(others):
                self._scale(name, f"since {number}")
            self._change(name, "long ago", scale=0.8)

        self.operators.in_background(job)

    def change_all_without_pause(self):
        def job(name):
            for number in count():
                if self.operators.no_new_work.is_set():
                    return
                self._scale(name, f"number {number}")

        for name in self.devices.device:
            self.operators.in_background(job, name)

    def _pester(self, name, port, seconds):
        end_s = time.monotonic() + seconds
        while time.monotonic() < end_s and not self.operators.over.wait(0.03):
            self.operators.call({"device": name}, port, timeout_s=1)

    def pester_installed(self, seconds):
        for new in self.operators.installed:
            self.operators.in_background(self._pester, new["device"], None, seconds)

    def pester_twin(self, seconds):
        twin = self.cluster.twins[-1]
        for name in sorted(set(self._on(twin.node).device) & set(self.operators.kva)):
            self.operators.in_background(self._pester, name, twin.port, seconds)

// What the dashboard and the report share: the instant shown, what is chosen, and the panels that draw them.

class RunView {
  /** `past(bus)` gives times and lines for its chart. Where time can be moved, there is a `film`, and `onSeek(index)` shows a frame of it. */
  constructor(world, past, film, onSeek) {
    Object.assign(this, { world: indexWorld(world), past, film, onSeek, frame: null, trends: null, feeder: -1, bus: -1, device: -1 });
    Object.assign(this, { phase: film ? "finished" : "running", events: [], moves: [], steps: [], onlyPromise: "", isStale: false });
    this.standing = { promises: [], extremes: [], figures: [], remarks: [], verdicts: [] };
    const seekTime = onSeek && ((t) => onSeek(this.nearestFrame(t, Infinity)));
    this.map = new FeederMap(this);
    this.charts = new Trends(this, seekTime);
    this.history = new History(this, seekTime);
    this.search = new Search(this);
    this.profile = new Profile(this);
    this.table = new FeederTable(this);
    this.redraw = oncePerRefresh(() => this.draw());
    watchCanvases(() => {
      this.charts.stale = this.history.stale = true;
      this.redraw();
    });
    byId("scope").onclick = () => this.selectFeeder(-1);

    byId("steppers").hidden = !world.steppers.length;
    byId("name").textContent = world.name;
    this.describeWorld();
  }

  /** The same wires with more devices, which may renumber the others. A frame of it must follow at once. */
  showWorld(world) {
    const chosen = this.world.devices.name[this.device];
    this.world = indexWorld(world);
    this.device = world.deviceByName.get(chosen) ?? -1;
    this.describeWorld();
  }

  describeWorld() {
    const { world } = this;
    const size = [counted(world.devices.name.length, "device"), counted(world.buses.name.length, "bus", "buses")];
    byId("about").textContent = [...world.about, ...size].join(" · ");
  }

  showRun({ trends = this.trends, events, standing = this.standing, moves = this.moves, phase = this.phase }) {
    Object.assign(this, { trends, events, standing, moves, steps: stepsOf(this.world, moves), phase });
    if (trends) this.charts.prepare();
    this.history.stale = true;
    drawStanding(this);
    this.redraw();
  }

  /** A record that rolls has no duration, and shows only its latest time. */
  timeRange() {
    const { world, trends } = this;
    if (world.duration_s !== null) return { endS: world.duration_s };
    const startS = trends.from_s[0] ?? 0;
    return { startS, endS: Math.max(trends.t_s.at(-1) ?? 0, startS + 60) };
  }

  showPhase(phase) {
    if (phase === this.phase) return;
    this.phase = phase;
    drawStanding(this);
  }

  /** Whether the instant shown should be the present, and is not. */
  showStale(isStale) {
    if (isStale === this.isStale) return;
    this.isStale = isStale;
    document.body.classList.toggle("stale", isStale);
    this.redraw();
  }

  showFrame(film, index) {
    this.frame = frameOf(this.world, film, index);
    followWires(this.world, this.frame);
    this.redraw();
  }

  /** The index of the frame nearest to a time, or -1 if there is none within `reachS`. */
  nearestFrame(t, reachS = 0.51) {
    const gaps = (this.film?.t_s ?? []).map((time) => Math.abs(time - t));
    const least = Math.min(...gaps);
    return least <= reachS ? gaps.indexOf(least) : -1;
  }

  /** The index of the frame between two times in which a bus is furthest to one `side`, or to either; else -1. */
  worstFrame(bus, fromS, toS, side = 0) {
    let [worst, furthest] = [-1, -Infinity];
    this.film?.t_s.forEach((t, index) => {
      if (t < fromS - 1e-6 || t > toS + 1e-6) return;
      const off = this.film.sheets.bus_v_pu.at(index, bus) - (V_LOW + V_HIGH) / 2;
      const far = side ? side * off : Math.abs(off);
      if (far > furthest) [worst, furthest] = [index, far];
    });
    return worst;
  }

  frameOutOfBand(bus, fromS, toS) {
    const index = this.worstFrame(bus, fromS, toS);
    return index >= 0 && outOfBand(this.film.sheets.bus_v_pu.at(index, bus)) ? index : -1;
  }

  /** Follows a link to a frame and a bus; either may be -1. */
  goTo(index, bus, device = -1) {
    if (index >= 0) this.onSeek(index);
    if (bus >= 0) this.reveal(bus, device);
    scrollTo({ top: 0 });
  }

  goToPanelOf(device) {
    this.reveal(this.world.devices.bus[device], device);
    document.querySelector(".panel.device").scrollIntoView({ block: "center" });
  }

  /** Goes to a frame, and to the device of the named zone that is then furthest from the band's middle. */
  goToZone(index, name) {
    this.onSeek(index);
    const { devices, zones } = this.world;
    const stress = (device) => Math.abs(this.frame.v_pu[device] - (V_LOW + V_HIGH) / 2) || 0;
    const own = [...devices.name.keys()].filter((device) => zones[devices.zone[device]] === name);
    const device = own.reduce((a, b) => (stress(b) > stress(a) ? b : a), own[0]);
    this.goTo(-1, devices.bus[device] ?? -1, device);
  }

  /** Until the user chooses, the panels follow the feeder and the device furthest from 1.0 pu. */
  get shownFeeder() {
    if (this.feeder >= 0) return this.feeder;
    // A source's own bus is often the highest, but has nothing to show while it is in band.
    const stress = this.frame.feeders.map(({ low, high, out, zones }) => (zones.size || out ? Math.max(1 - low, high - 1) : -Infinity));
    return stress.reduce((worst, value, feeder) => (value > stress[worst] ? feeder : worst), 0);
  }

  get shownBus() {
    if (this.bus >= 0) return this.bus;
    const { shownFeeder } = this;
    const stress = (bus) => Math.abs(this.frame.bus_v_pu[bus] - 1) || 0;
    const metered = this.world.feederBuses[shownFeeder].filter((bus) => this.world.busDevices.has(bus));
    return metered.length ? metered.reduce((a, b) => (stress(b) > stress(a) ? b : a)) : this.frame.feeders[shownFeeder].worstBus;
  }

  get shownDevice() {
    return this.device >= 0 ? this.device : (this.world.busDevices.get(this.shownBus)?.[0] ?? -1);
  }

  select(feeder, bus, device) {
    Object.assign(this, { feeder, bus, device });
    byId("scope").hidden = feeder < 0;
    byId("scope").textContent = feeder < 0 ? "" : `${this.world.feeders[feeder]} ✕`;
    if (this.trends) this.charts.prepare();
    this.onSelect?.();
    this.redraw();
  }

  selectBus(bus, device = -1) {
    this.select(bus < 0 ? -1 : this.world.buses.feeder[bus], bus, device);
  }

  selectFeeder(feeder) {
    this.select(feeder, -1, -1);
    this.map.fit(this.world.feederBuses[feeder]);
  }

  /** Chooses a bus, or a device on it, and brings it into view. */
  reveal(bus, device = -1) {
    this.selectFeeder(this.world.buses.feeder[bus]);
    this.selectBus(bus, device);
  }

  /** Chooses the next bus, or the one before, from the furthest from the band's middle to the nearest. */
  stepThroughBuses(step) {
    if (!this.frame) return;
    const stress = this.frame.bus_v_pu.map((v) => Math.abs(v - (V_LOW + V_HIGH) / 2));
    const order = [...stress.keys()].filter((bus) => this.world.buses.watched[bus] && !isDead(this.frame, bus)).sort((a, b) => stress[b] - stress[a]);
    this.reveal(order[Math.min(Math.max(order.indexOf(this.bus) + step, 0), order.length - 1)]);
  }

  explainBus(event, bus) {
    if (bus < 0 || !this.frame) return hideTip();
    const { world, frame } = this;
    const devices = (world.busDevices.get(bus) ?? []).slice(0, 4);
    showTip(
      event,
      element("b", {}, `${world.buses.name[bus]}: ${voltageInWords(frame, bus)}`),
      `on ${world.feeders[world.buses.feeder[bus]]}`,
      ...[...wiringFacts(this, bus), ...stepperFacts(this, bus)].map((fact) => fact.join(": ")),
      ...devices.map((device) => `${world.devices.name[device]}: ${roleOf(world, frame, device).name}, ratio ${fixed(frame.running[device] ? frame.ratio[device] : NaN, 2)}`),
    );
  }

  draw() {
    this.map.draw();
    if (!this.frame || !this.trends) return;
    this.charts.draw();
    this.profile.draw();
    this.table.draw();
    this.history.draw();
    drawDevice(this);
    drawSteppers(this);
    drawHealth(this);
    const { duration_s } = this.world;
    const end = START_OF_RUN_S === null ? ` of ${fixed(duration_s)} s` : `, ${fixed(this.frame.t_s)} of ${fixed(duration_s)} s`;
    byId("clock").textContent = timeInWords(this.frame.t_s, 1) + (duration_s === null ? "" : end);
    document.body.dataset.drawnAt = this.frame.t_s;
  }
}

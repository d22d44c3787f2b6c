// What the dashboard and the report share: the instant shown, what is chosen, and the panels that draw them.

class RunView {
  /** `onSeek(t_s)` is given where time can be moved. */
  constructor(world, onSeek) {
    Object.assign(this, { world: indexWorld(world), onSeek, frame: null, trends: null, events: [], feeder: -1, bus: -1, device: -1 });
    this.map = new FeederMap(this);
    this.charts = new Trends(this, onSeek);
    this.profile = new Profile(this);
    this.table = new FeederTable(this);
    this.redraw = oncePerRefresh(() => this.draw());
    watchCanvases(() => {
      this.charts.stale = true;
      this.redraw();
    });
    byId("scope").onclick = () => this.selectFeeder(-1);
    byId("find").onchange = (event) => this.find(event.target);

    byId("name").textContent = world.name;
    const size = [counted(world.devices.name.length, "device"), counted(world.buses.name.length, "bus", "buses")];
    byId("about").textContent = [...world.about, ...size].join(" · ");
  }

  showRun({ trends, events, standing }) {
    Object.assign(this, { trends, events });
    this.charts.prepare();
    drawStanding(this, standing);
    this.redraw();
  }

  showFrame(film, index) {
    this.frame = frameOf(this.world, film, index);
    this.redraw();
  }

  /** Until the user chooses, the panels follow the feeder and the device furthest from 1.0 pu. */
  get shownFeeder() {
    if (this.feeder >= 0) return this.feeder;
    const stress = this.frame.feeders.map(({ low, high }) => Math.max(1 - low, high - 1));
    return stress.reduce((worst, value, feeder) => (value > stress[worst] ? feeder : worst), 0);
  }

  get shownBus() {
    if (this.bus >= 0) return this.bus;
    const { shownFeeder } = this;
    const stress = (bus) => Math.abs(this.frame.bus_v_pu[bus] - 1);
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
    this.redraw();
  }

  selectBus(bus, device = -1) {
    this.select(bus < 0 ? -1 : this.world.buses.feeder[bus], bus, device);
  }

  selectFeeder(feeder) {
    this.select(feeder, -1, -1);
    this.map.fit(this.world.feederBuses[feeder]);
  }

  /** Chooses the device, bus or feeder of this name and brings it into view. */
  reveal(name, lookIn = ["devices", "buses"]) {
    const { devices, buses, feeders } = this.world;
    const device = lookIn.includes("devices") ? devices.name.indexOf(name) : -1;
    const bus = device >= 0 ? devices.bus[device] : buses.name.indexOf(name);
    const feeder = bus >= 0 ? buses.feeder[bus] : feeders.indexOf(name);
    if (feeder < 0) return false;
    this.selectFeeder(feeder);
    this.select(feeder, bus, device);
    return true;
  }

  find(box) {
    const name = box.value.trim();
    box.setCustomValidity(!name || this.reveal(name) ? "" : "No device, bus or feeder has this name.");
    box.reportValidity();
  }

  explainBus(event, bus) {
    if (bus < 0 || !this.frame) return hideTip();
    const { world, frame } = this;
    const devices = (world.busDevices.get(bus) ?? []).slice(0, 4);
    showTip(
      event,
      element("b", {}, `${world.buses.name[bus]}: ${fixed(frame.bus_v_pu[bus], 4)} pu`),
      `on ${world.feeders[world.buses.feeder[bus]]}`,
      ...devices.map((device) => `${world.devices.name[device]}: ${ROLES[roleOf(frame, device)].name}, ratio ${fixed(frame.ratio[device], 2)}`),
    );
  }

  draw() {
    this.map.draw();
    if (!this.frame || !this.trends) return;
    this.charts.draw();
    this.profile.draw();
    this.table.draw();
    drawDevice(this);
    byId("clock").textContent = `${fixed(this.frame.t_s)} of ${fixed(this.world.duration_s)} s`;
    document.body.dataset.drawnAt = this.frame.t_s;
  }
}

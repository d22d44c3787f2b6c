// One feeder's voltage against the distance along its wires.

class Profile {
  constructor(view) {
    this.view = view;
    this.canvas = byId("profile");
    this.canvas.onpointermove = (event) => view.explainBus(event, this.busAt(event));
    this.canvas.onpointerleave = hideTip;
    this.canvas.onclick = (event) => {
      const bus = this.busAt(event);
      if (bus >= 0) view.selectBus(bus);
    };
    byId("profile-legend").append(
      key("bus with a device", MUTED, "dot"),
      key("wire", "#b9c0c9"),
      key(`band, ${V_LOW} to ${V_HIGH}`, INK, "dash"),
    );
  }

  busAt(event) {
    return this.shown ? nearestBus(this.view.world, this.shown.members, this.shown.xOf, this.shown.yOf, event) : -1;
  }

  draw() {
    const { world, frame, shownFeeder, shownBus } = this.view;
    const { parent, distance_m, watched } = world.buses;
    const v = frame.bus_v_pu;
    const members = world.feederBuses[shownFeeder];
    const { low, high, out, dead } = frame.feeders[shownFeeder];
    const suffix = this.view.feeder < 0 ? ", the most stressed" : "";
    byId("profile-title").textContent = `Voltage along ${world.feeders[shownFeeder]}${suffix}`;
    byId("profile-reading").textContent = `${fixed(low, 4)} to ${fixed(high, 4)} pu, ${fixed(out)} out${dead ? `, ${fixed(dead)} dead` : ""}`;

    const axes = drawAxes(this.canvas, {
      xRange: extent([members.map((bus) => distance_m[bus] / 1000)], [0, 0.01]),
      yRange: extent([members.map((bus) => v[bus])], bandRange()),
      xLabel: "from the source, km",
      yLabel: "voltage, pu",
    });
    const { pen } = axes;
    const xOf = (bus) => axes.x(distance_m[bus] / 1000);
    const yOf = (bus) => axes.y(v[bus]);
    drawBand(axes);
    Object.assign(pen, { strokeStyle: "#b9c0c9", lineWidth: members.length > 200 ? 0.6 : 1 });
    pen.beginPath();
    for (const bus of members) {
      if (parent[bus] < 0) continue;
      pen.moveTo(xOf(parent[bus]), yOf(parent[bus]));
      pen.lineTo(xOf(bus), yOf(bus));
    }
    pen.stroke();
    const radius = members.length > 1500 ? 1.3 : members.length > 200 ? 2 : 3;
    for (const bus of members) {
      if (!world.busDevices.has(bus) && !outOfBand(v[bus])) continue;
      pen.beginPath();
      pen.arc(xOf(bus), yOf(bus), world.busDevices.has(bus) ? radius : radius * 0.6, 0, 2 * Math.PI);
      pen.fillStyle = VOLTAGE_COLORS[voltageShade(v[bus], watched[bus])];
      pen.fill();
    }
    for (const { bus, kind } of world.steppers) if (world.buses.feeder[bus] === shownFeeder) drawStepper(pen, kind, xOf(bus), yOf(bus));
    if (world.buses.feeder[shownBus] === shownFeeder) drawRing(pen, xOf(shownBus), yOf(shownBus));
    this.shown = { members, xOf, yOf };
  }
}

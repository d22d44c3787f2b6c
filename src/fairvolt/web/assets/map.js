// The map of the feeders: pan, zoom, and pick a bus.

const STEPPER_FILLS = { regulator: "#ffe14d", capacitor: "#7fe0c3" };

class FeederMap {
  constructor(view) {
    this.view = view;
    this.canvas = byId("map");
    this.redraw = oncePerRefresh(() => this.draw());
    this.xs = new Float32Array(view.world.buses.name.length);
    this.ys = new Float32Array(view.world.buses.name.length);
    this.fit();
    this.offerLayers();
    this.listen();
  }

  offerLayers() {
    const names = Object.keys(LAYERS).filter((name) => LAYERS[name].offered?.(this.view.world) ?? true);
    const buttons = names.map((name) => element("button", { type: "button" }, name));
    const choose = (chosen) => {
      for (const button of buttons) button.ariaPressed = button === chosen;
      this.layerName = chosen.textContent;
      this.redraw();
    };
    for (const button of buttons) button.onclick = () => choose(button);
    byId("layers").append(...buttons);
    choose(buttons[0]);
  }

  listen() {
    const { canvas } = this;
    let drag = null;
    canvas.onpointerdown = (event) => {
      drag = { x: event.clientX, y: event.clientY, from: { ...this.center }, moved: false };
      canvas.setPointerCapture(event.pointerId);
    };
    canvas.onpointermove = (event) => {
      if (!drag) return this.view.explainBus(event, this.busAt(event));
      const [dx, dy] = [event.clientX - drag.x, event.clientY - drag.y];
      drag.moved ||= Math.hypot(dx, dy) > 4;
      if (!drag.moved) return;
      this.center = { x: drag.from.x - dx / this.pixelsPerM, y: drag.from.y + dy / this.pixelsPerM };
      hideTip();
      this.redraw();
    };
    canvas.onpointerup = (event) => {
      if (drag && !drag.moved) this.view.selectBus(this.busAt(event));
      drag = null;
    };
    canvas.onpointercancel = () => (drag = null);
    canvas.onpointerleave = hideTip;
    const wheel = (event) => {
      event.preventDefault();
      const [dx, dy] = [event.offsetX - canvas.clientWidth / 2, event.offsetY - canvas.clientHeight / 2];
      this.zoomBy(Math.exp(-event.deltaY / 400), dx, dy);
    };
    canvas.addEventListener("wheel", wheel, { passive: false });
    canvas.onkeydown = (event) => this.press(event);
    byId("zoom-in").onclick = () => this.zoomBy(1.8);
    byId("zoom-out").onclick = () => this.zoomBy(1 / 1.8);
    byId("zoom-fit").onclick = () => this.fit();
  }

  press(event) {
    const pan = (dx, dy) => () => {
      this.center = { x: this.center.x + (60 * dx) / this.pixelsPerM, y: this.center.y + (60 * dy) / this.pixelsPerM };
      this.redraw();
    };
    const action = {
      ArrowLeft: pan(-1, 0),
      ArrowRight: pan(1, 0),
      ArrowUp: pan(0, 1),
      ArrowDown: pan(0, -1),
      "+": () => this.zoomBy(1.8),
      "=": () => this.zoomBy(1.8),
      "-": () => this.zoomBy(1 / 1.8),
      Home: () => this.fit(),
      Escape: () => this.view.selectFeeder(-1),
      Enter: () => this.view.selectBus(this.middleBus()),
      n: () => this.view.stepThroughBuses(1),
      p: () => this.view.stepThroughBuses(-1),
    }[event.key];
    if (!action || event.ctrlKey || event.metaKey || event.altKey) return;
    event.preventDefault();
    action();
  }

  middleBus() {
    const { x_m, y_m } = this.view.world.buses;
    const distance = (bus) => Math.hypot(x_m[bus] - this.center.x, y_m[bus] - this.center.y);
    return x_m.reduce((nearest, _, bus) => (distance(bus) < distance(nearest) ? bus : nearest), 0);
  }

  /** Frames these buses, or all. */
  fit(members = this.xs.keys()) {
    const { x_m, y_m } = this.view.world.buses;
    let [west, east, south, north] = [Infinity, -Infinity, Infinity, -Infinity];
    for (const bus of members) {
      [west, east] = [Math.min(west, x_m[bus]), Math.max(east, x_m[bus])];
      [south, north] = [Math.min(south, y_m[bus]), Math.max(north, y_m[bus])];
    }
    this.center = { x: (west + east) / 2, y: (south + north) / 2 };
    this.span = { x: Math.max(east - west, 10), y: Math.max(north - south, 10) };
    this.zoom = 1;
    this.redraw();
  }

  get pixelsPerM() {
    return this.zoom * 0.93 * Math.min(this.canvas.box.width / this.span.x, this.canvas.box.height / this.span.y);
  }

  /** Zooms about the point that lies `dx`, `dy` pixels from the middle. */
  zoomBy(factor, dx = 0, dy = 0) {
    const before = this.pixelsPerM;
    this.zoom = Math.min(Math.max(this.zoom * factor, 0.05), 2000);
    const shift = 1 / before - 1 / this.pixelsPerM;
    this.center = { x: this.center.x + dx * shift, y: this.center.y - dy * shift };
    this.redraw();
  }

  busAt(event) {
    const { world, feeder } = this.view;
    const among = (members) => nearestBus(world, members, (bus) => this.xs[bus], (bus) => this.ys[bus], event);
    const onChosen = feeder < 0 ? -1 : among(world.feederBuses[feeder]); // the phases of one line lie on each other
    return onChosen >= 0 ? onChosen : among(this.xs.keys());
  }

  draw() {
    const { world, frame, feeder, bus: chosenBus } = this.view;
    const { pen, width, height } = freshCanvas(this.canvas);
    const { xs, ys, pixelsPerM } = this;
    const { parent, x_m, y_m } = world.buses;
    const visible = [];
    for (let bus = 0; bus < xs.length; bus++) {
      xs[bus] = width / 2 + (x_m[bus] - this.center.x) * pixelsPerM;
      ys[bus] = height / 2 - (y_m[bus] - this.center.y) * pixelsPerM;
    }
    for (let bus = 0; bus < xs.length; bus++) {
      const up = parent[bus] < 0 ? bus : parent[bus];
      const across = Math.max(xs[bus], xs[up]) > -5 && Math.min(xs[bus], xs[up]) < width + 5;
      if (across && Math.max(ys[bus], ys[up]) > -5 && Math.min(ys[bus], ys[up]) < height + 5) visible.push(bus);
    }
    const size = Math.min(Math.max(170 / Math.sqrt(visible.length), 1.6), 7);

    const transferred = visible.filter((bus) => frame?.transferred.has(bus));
    this.drawMarks(pen, transferred, TRANSFER_HALO, size + 9);
    const chosen = (bus) => feeder < 0 || world.buses.feeder[bus] === feeder;
    const used = new Set(feeder < 0 ? [] : this.drawLayer(pen, visible, (bus) => !chosen(bus), size));
    if (feeder >= 0) {
      pen.fillStyle = "rgba(255, 255, 255, 0.7)";
      pen.fillRect(0, 0, width, height);
    }
    for (const index of this.drawLayer(pen, visible, chosen, size)) used.add(index);
    const layer = LAYERS[this.layerName];
    const listed = layer.listsUsed ? [...used].sort((a, b) => a - b) : [];
    const down = frame && layer.onBuses ? [...world.devices.bus].filter((bus, device) => isDown(frame, device) && !isDead(frame, bus)) : [];
    const dead = layer.onBuses ? visible.filter((bus) => isDead(frame, bus)) : [];
    refill(byId("map-legend"), `${this.layerName} ${listed} ${!down.length} ${!dead.length} ${!transferred.length}`, () => [
      ...layer.legend(listed),
      key("source", INK, "square"),
      ...[...new Set(world.steppers.map(({ kind }) => kind))].map((kind) => key(kind, INK, kind)),
      ...(world.lineSwitches.length ? [key("switch closed", GREEN), key("switch open", INK, "dash")] : []),
      ...(dead.length ? [key("dead", ROLES.DEAD_BUS.color, "dot")] : []),
      ...(transferred.length ? [key("fed through a tie", TRANSFER_HALO, "area")] : []),
      ...(down.length ? [span("key", "× device down")] : []),
    ]);

    this.drawMarks(pen, dead, ROLES.DEAD_BUS.color, size * 0.6);
    for (const { a, b, closed } of world.lineSwitches) drawLineSwitch(pen, closed, [xs[a], ys[a]], [xs[b], ys[b]]);
    Object.assign(pen, { strokeStyle: INK, fillStyle: "#ffffff", lineWidth: 1.5 });
    for (const bus of visible.filter((bus) => parent[bus] < 0)) {
      pen.fillRect(xs[bus] - 3.5, ys[bus] - 3.5, 7, 7);
      pen.strokeRect(xs[bus] - 3.5, ys[bus] - 3.5, 7, 7);
    }
    this.drawCrosses(pen, down, Math.max(size * 0.7, 2));
    for (const { bus, kind } of world.steppers) drawStepper(pen, kind, xs[bus], ys[bus]);
    const steppersDown = frame ? world.steppers.filter((one) => isDown(frame, memberOf(world, one))) : [];
    this.drawCrosses(pen, steppersDown.map(({ bus }) => bus), 7);
    if (chosenBus >= 0) drawRing(pen, xs[chosenBus], ys[chosenBus]);
    this.drawRuler(pen, height);
  }

  /** Draws the `wanted` buses, or their devices. Returns the indexes of the colors that it used. */
  drawLayer(pen, visible, wanted, size) {
    const { world, frame } = this.view;
    const layer = LAYERS[this.layerName];
    const members = visible.filter(wanted);
    const bins = layer.colors.map(() => []);
    const plain = layer.onBuses && frame ? [] : members;
    if (frame && layer.onBuses) {
      for (const bus of members) (bins[layer.shade(world, frame, bus)] ?? plain).push(bus);
    } else if (frame) {
      world.devices.bus.forEach((bus, device) => wanted(bus) && bins[layer.shade(world, frame, device)]?.push(bus));
    }
    this.drawWires(pen, plain, WIRE, size);
    // What matters most is drawn last, so that it is never hidden.
    const rank = layer.rank ?? ((index) => -bins[index].length);
    const used = [...bins.keys()].filter((index) => bins[index].length).sort((a, b) => rank(a) - rank(b));
    for (const index of used) if (layer.loud?.(index)) this.drawMarks(pen, bins[index], HALO, size + 9);
    for (const index of used) {
      if (layer.onBuses) this.drawWires(pen, bins[index], layer.colors[index], size);
      this.drawMarks(pen, bins[index], layer.colors[index], layer.loud?.(index) ? size + 1.5 : size);
    }
    return used;
  }

  /** Wires shorter than the marks at their ends would not show, and stroking is the slow part. */
  drawWires(pen, members, color, markSize) {
    const { xs, ys } = this;
    const { parent } = this.view.world.buses;
    Object.assign(pen, { strokeStyle: color, lineWidth: 1 });
    pen.beginPath();
    for (const bus of members) {
      const up = parent[bus];
      if (up < 0 || Math.abs(xs[bus] - xs[up]) + Math.abs(ys[bus] - ys[up]) < markSize * 0.75) continue;
      pen.moveTo(xs[up], ys[up]);
      pen.lineTo(xs[bus], ys[bus]);
    }
    pen.stroke();
  }

  drawMarks(pen, members, color, size) {
    // On whole pixels a square needs no smoothing, which is both sharper and quicker.
    const density = devicePixelRatio;
    const snap = (length) => Math.round(length * density) / density;
    const side = snap(size);
    pen.fillStyle = color;
    const drawn = new Set(); // of a large fleet, hundreds fall on one pixel
    for (const bus of members) {
      const [x, y] = [snap(this.xs[bus] - side / 2), snap(this.ys[bus] - side / 2)];
      if (drawn.size < drawn.add(Math.round((x * 2 ** 14 + y) * density)).size) pen.fillRect(x, y, side, side);
    }
  }

  drawCrosses(pen, members, reach) {
    pen.beginPath();
    for (const bus of members) {
      for (const slant of [reach, -reach]) {
        pen.moveTo(this.xs[bus] - reach, this.ys[bus] - slant);
        pen.lineTo(this.xs[bus] + reach, this.ys[bus] + slant);
      }
    }
    Object.assign(pen, { strokeStyle: ROLES.DOWN.color, lineWidth: reach > 3 ? 2 : 1 });
    pen.stroke();
  }

  drawRuler(pen, height) {
    const metres = roundTicks(0, 110 / this.pixelsPerM, 2.5).values[1];
    if (!metres) return; // as for a canvas with no size
    const [end, y] = [10 + metres * this.pixelsPerM, height - 8];
    pen.fillStyle = "rgba(255, 255, 255, 0.85)";
    pen.fillRect(0, y - 12, end + 48, 20);
    drawStroke(pen, [[10, y - 4], [10, y], [end, y], [end, y - 4]], MUTED);
    pen.fillStyle = MUTED;
    pen.fillText(metres >= 1000 ? `${metres / 1000} km` : `${Number(metres.toPrecision(1))} m`, end + 5, y + 1);
  }
}

/** The bus drawn nearest to the pointer, with a slight preference for one that has a stepper or a device; -1 if none is near. */
function nearestBus(world, members, xOf, yOf, { offsetX, offsetY }) {
  let [nearest, least] = [-1, 14];
  for (const bus of members) {
    const [dx, dy] = [xOf(bus) - offsetX, yOf(bus) - offsetY];
    if (!(Math.abs(dx) < 14 && Math.abs(dy) < 14)) continue;
    const distance = Math.hypot(dx, dy) + (world.stepperBuses.has(bus) ? -3 : world.busDevices.has(bus) ? 0 : 1.5);
    if (distance < least) [nearest, least] = [bus, distance];
  }
  return nearest;
}

/** A regulator is a diamond, and a capacitor a disc. */
function drawStepper(pen, kind, x, y) {
  pen.beginPath();
  if (kind === "capacitor") pen.arc(x, y, 4.5, 0, 2 * Math.PI);
  else for (const [dx, dy] of [[0, -7], [7, 0], [0, 7], [-7, 0]]) pen.lineTo(x + dx, y + dy);
  pen.closePath();
  Object.assign(pen, { strokeStyle: INK, fillStyle: STEPPER_FILLS[kind], lineWidth: 1.5 });
  pen.fill();
  pen.stroke();
}

/** A triangle on its wire: filled if it is closed, and else hollow on a dashed line. */
function drawLineSwitch(pen, closed, from, to) {
  const [x, y] = [(from[0] + to[0]) / 2, (from[1] + to[1]) / 2];
  Object.assign(pen, { strokeStyle: closed ? GREEN : INK, fillStyle: closed ? GREEN : "#ffffff", lineWidth: 1.5 });
  pen.setLineDash(closed ? [] : [4, 3]);
  pen.stroke(new Path2D(`M${from} L${to}`));
  pen.setLineDash([]);
  const mark = new Path2D(`M${x},${y - 7} l6,11 h-12 Z`);
  pen.fill(mark);
  pen.stroke(mark);
}

function drawRing(pen, x, y) {
  pen.beginPath();
  pen.arc(x, y, 7, 0, 2 * Math.PI);
  Object.assign(pen, { strokeStyle: INK, lineWidth: 2 });
  pen.stroke();
}

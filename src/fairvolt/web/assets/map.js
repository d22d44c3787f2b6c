// The map of the feeders: pan, zoom, and pick a bus.

class FeederMap {
  constructor(view) {
    this.view = view;
    this.canvas = byId("map");
    this.layer = LAYERS.Voltage;
    this.redraw = oncePerRefresh(() => this.draw());
    this.xs = new Float32Array(view.world.buses.name.length);
    this.ys = new Float32Array(view.world.buses.name.length);
    this.fit();
    this.offerLayers();
    this.listen();
  }

  offerLayers() {
    const buttons = Object.keys(LAYERS).map((name) => element("button", { type: "button" }, name));
    const choose = (chosen) => {
      for (const button of buttons) button.ariaPressed = button === chosen;
      this.layer = LAYERS[chosen.textContent];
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
    byId("zoom-in").onclick = () => this.zoomBy(1.8);
    byId("zoom-out").onclick = () => this.zoomBy(1 / 1.8);
    byId("zoom-fit").onclick = () => this.fit();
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
    return this.zoom * 0.93 * Math.min(this.canvas.clientWidth / this.span.x, this.canvas.clientHeight / this.span.y);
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
    return nearestBus(this.view.world, this.xs.keys(), (bus) => this.xs[bus], (bus) => this.ys[bus], event);
  }

  draw() {
    const { world, frame, feeder, bus: chosenBus } = this.view;
    const { pen, width, height } = freshCanvas(this.canvas);
    const { xs, ys, layer, pixelsPerM } = this;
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

    if (feeder >= 0) this.drawMarks(pen, world.feederBuses[feeder], "#fdf0bf", size + 9);
    this.drawWires(pen, visible, WIRE, size);
    const bins = layer.colors.map(() => []);
    if (frame && layer.onBuses) {
      for (const bus of visible) bins[layer.shade(world, frame, bus)]?.push(bus);
    } else if (frame) {
      world.devices.bus.forEach((bus, device) => bins[layer.shade(world, frame, device)]?.push(bus));
    }
    const used = [...bins.keys()].filter((index) => bins[index].length);
    byId("map-legend").replaceChildren(...layer.legend(used), key("source", INK, "square"));
    // What matters most is drawn last, so that it is never hidden.
    const rank = layer.rank ?? ((index) => -bins[index].length);
    for (const index of used.sort((a, b) => rank(a) - rank(b))) {
      if (layer.onBuses) this.drawWires(pen, bins[index], layer.colors[index], size);
      this.drawMarks(pen, bins[index], layer.colors[index], layer.loud?.(index) ? size + 2.5 : size);
    }

    Object.assign(pen, { strokeStyle: INK, fillStyle: "#ffffff", lineWidth: 1.5 });
    for (const bus of visible.filter((bus) => parent[bus] < 0)) {
      pen.fillRect(xs[bus] - 3.5, ys[bus] - 3.5, 7, 7);
      pen.strokeRect(xs[bus] - 3.5, ys[bus] - 3.5, 7, 7);
    }
    if (chosenBus >= 0) drawRing(pen, xs[chosenBus], ys[chosenBus]);
    this.drawRuler(pen, height);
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
    pen.fillStyle = color;
    for (const bus of members) pen.fillRect(this.xs[bus] - size / 2, this.ys[bus] - size / 2, size, size);
  }

  drawRuler(pen, height) {
    const metres = roundTicks(0, 110 / this.pixelsPerM, 2.5).values[1];
    const [end, y] = [10 + metres * this.pixelsPerM, height - 8];
    drawStroke(pen, [[10, y - 4], [10, y], [end, y], [end, y - 4]], MUTED);
    pen.fillStyle = MUTED;
    pen.fillText(metres >= 1000 ? `${metres / 1000} km` : `${Number(metres.toPrecision(1))} m`, end + 5, y + 1);
  }
}

/** The bus drawn nearest to the pointer, with a slight preference for one that has a device; -1 if none is near. */
function nearestBus(world, members, xOf, yOf, { offsetX, offsetY }) {
  let [nearest, least] = [-1, 14];
  for (const bus of members) {
    const [dx, dy] = [xOf(bus) - offsetX, yOf(bus) - offsetY];
    if (!(Math.abs(dx) < 14 && Math.abs(dy) < 14)) continue;
    const distance = Math.hypot(dx, dy) + (world.busDevices.has(bus) ? 0 : 1.5);
    if (distance < least) [nearest, least] = [bus, distance];
  }
  return nearest;
}

function drawRing(pen, x, y) {
  pen.beginPath();
  pen.arc(x, y, 7, 0, 2 * Math.PI);
  Object.assign(pen, { strokeStyle: INK, lineWidth: 2 });
  pen.stroke();
}

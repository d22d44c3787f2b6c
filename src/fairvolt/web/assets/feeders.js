// The table of feeders at the instant shown.

class FeederTable {
  constructor(view) {
    this.view = view;
    this.rows = view.world.feeders.map((name, feeder) => {
      const row = tableRow([element("button", { type: "button", className: "link" }, name), ...[0, 1, 2, 3].map(() => numberCell(""))]);
      row.onclick = () => view.selectFeeder(feeder === view.feeder ? -1 : feeder);
      return row;
    });
    byId("feeder-rows").append(...this.rows);
  }

  draw() {
    const { world, frame, feeder: chosen } = this.view;
    const sums = world.feeders.map(() => ({ ratio: 0, devices: 0 }));
    world.devices.bus.forEach((bus, device) => {
      if (frame.island[device] < 0) return;
      const sum = sums[world.buses.feeder[bus]];
      sum.ratio += frame.ratio[device];
      sum.devices += 1;
    });
    this.rows.forEach((row, feeder) => {
      const { low, high, out } = frame.feeders[feeder];
      const texts = [fixed(low, 3), fixed(high, 3), fixed(out), fixed(sums[feeder].ratio / sums[feeder].devices, 2)];
      const bad = [low < V_LOW, high > V_HIGH, out > 0, false];
      texts.forEach((text, i) => {
        const cell = row.cells[i + 1];
        if (cell.textContent !== text) cell.textContent = text;
        cell.classList.toggle("bad", bad[i]);
      });
      row.classList.toggle("chosen", feeder === chosen);
    });
    const troubled = frame.feeders.filter(({ out }) => out).length;
    byId("feeders-reading").textContent = troubled ? `${fixed(troubled)} out of band` : "all in band";
  }
}

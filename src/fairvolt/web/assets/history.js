// Causes over time: the shown bus's own voltage, and the moves of regulators and capacitors.

const STEPPER_COLORS = [BLUE, ORANGE, GREEN, PURPLE, GOLD, SKY, INK];

class History {
  constructor(view, onSeek) {
    this.view = view;
    const chart = (look) => new TimeChart(byId("history"), look, onSeek);
    this.bus = chart({ title: "History of a bus", unit: "pu", digits: 4, band: true });
    if (view.world.steppers.length) this.taps = chart({ title: "Regulators and capacitors", unit: "tap, or 1 for on", least: [-1, 1], digits: 0, whole: true });
  }

  draw() {
    const { world, frame, shownBus: bus, past, events, steps } = this.view;
    const known = past(bus);
    if (this.stale || bus !== this.shownBus || known.times !== this.shownTimes) {
      const lines = known.lines.map((line) => ({ ...line, label: `${world.buses.name[bus]}${line.label}`, color: line.color ?? INK }));
      const area = lines.length > 1 && { low: lines[1], high: lines[0], color: "rgba(93, 104, 119, 0.2)" };
      this.bus.draw({ ...known, lines, area, ...this.view.timeRange(), events, moves: steps });
    }
    const missing = known.missing ? "; no history, since the run no longer answers" : "";
    this.bus.point(frame.t_s, voltageInWords(frame, bus) + missing, [frame.bus_v_pu[bus]]);
    if (this.taps) {
      if (this.stale) this.drawTaps();
      const made = steps.reduce((sum, { at_s, from, to }) => sum + (at_s <= frame.t_s ? Math.abs(to - from) : 0), 0);
      this.taps.point(frame.t_s, `${counted(made, "operation")} so far`);
    }
    Object.assign(this, { shownBus: bus, shownTimes: known.times, stale: false });
  }

  drawTaps() {
    const { world, events, moves, steps, trends } = this.view;
    const times = [...new Set(moves.flat().map(([at]) => at))].sort((a, b) => a - b);
    const lines = world.steppers.map(({ name, kind }, i) => {
      const taken = new Map(moves[i]);
      let position = NaN;
      const values = times.map((at) => (position = taken.get(at) ?? position));
      const dash = kind === "capacitor" ? [4, 3] : undefined;
      return { label: name.replace(/^\w+\./, ""), color: STEPPER_COLORS[i % STEPPER_COLORS.length], dash, values, steps: true };
    });
    this.taps.draw({ times, starts: times, lastS: trends.t_s.at(-1), ...this.view.timeRange(), events, lines, moves: steps });
  }
}

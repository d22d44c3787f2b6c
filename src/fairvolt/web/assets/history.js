// Causes over time: the shown bus's own voltage, and the moves of regulators and capacitors.

const SWITCH_COLORS = [BLUE, ORANGE, GREEN, PURPLE, GOLD, SKY, INK];

/** `moves` are one switch's [t_s, position] pairs. */
const positionAt = (moves, t) => moves[indexAt(moves.map(([at]) => at), t)]?.[1] ?? NaN;

function positionInWords({ kind }, position) {
  if (kind === "regulator") return `tap ${position > 0 ? "+" : ""}${fixed(position)}`;
  return position > 1 ? `${fixed(position)} steps on` : position ? "on" : "off";
}

class History {
  constructor(view, onSeek) {
    this.view = view;
    const chart = (look) => new TimeChart(byId("history"), look, onSeek);
    this.bus = chart({ title: "History of a bus", unit: "pu", least: bandRange(), digits: 4, band: true });
    if (view.world.switches.length) this.taps = chart({ title: "Regulators and capacitors", unit: "tap, or 1 for on", least: [-1, 1], digits: 0, whole: true });
  }

  draw() {
    const { world, frame, shownBus: bus, past, events, moves } = this.view;
    const endS = world.duration_s;
    const subject = `${bus} ${past.t_s.at(-1)}`;
    if (this.stale || subject !== this.subject) {
      const lines = [{ label: world.buses.name[bus], color: INK, values: past.voltages(bus) }];
      this.bus.draw({ times: past.t_s, endS, events, lines, moves: this.view.moveTimes });
    }
    this.bus.point(frame.t_s, `${fixed(frame.bus_v_pu[bus], 4)} pu`, [frame.bus_v_pu[bus]]);
    if (this.taps) {
      if (this.stale) this.drawTaps();
      const steps = moves.flatMap((own) => own.slice(1).map(([at, position], i) => (at <= frame.t_s ? Math.abs(position - own[i][1]) : 0)));
      const made = steps.reduce((a, b) => a + b, 0);
      this.taps.point(frame.t_s, `${counted(made, "operation")} so far`);
    }
    Object.assign(this, { subject, stale: false });
  }

  drawTaps() {
    const { world, events, moves, past } = this.view;
    const times = [...new Set(moves.flat().map(([at]) => at))].sort((a, b) => a - b);
    const lines = world.switches.map(({ name, kind }, i) => {
      const taken = new Map(moves[i]);
      let position = NaN;
      const values = times.map((at) => (position = taken.get(at) ?? position));
      const dash = kind === "capacitor" ? [4, 3] : undefined;
      return { label: name.replace(/^\w+\./, ""), color: SWITCH_COLORS[i % SWITCH_COLORS.length], dash, values, steps: true };
    });
    this.taps.draw({ times, starts: times, lastS: past.t_s.at(-1), endS: world.duration_s, events, lines });
  }
}

// Axes, and a chart of lines and areas against time.

const FAIR_LIMIT = { at: 0.04, label: "fair up to 0.04" };
const CLOCK_STEPS_S = [5, 15, 30, 60, 120, 300, 600, 900, 1800, 3600, 7200, 10800, 21600, 43200, 86400, 172800];

/** Round values that cover `low` to `high` in at most about `most` steps, and the decimals that they need. */
function roundTicks(low, high, most) {
  const rough = (high - low) / Math.max(most, 1);
  const power = 10 ** Math.floor(Math.log10(rough));
  const step = power * [1, 2, 5, 10].find((multiple) => multiple * power >= rough * 0.999);
  const values = [];
  for (let i = Math.ceil(low / step - 1e-9); i * step <= high + step * 1e-9; i++) values.push(i * step);
  return { values, digits: Math.max(0, -Math.floor(Math.log10(step) + 1e-9)) };
}

/** Where to mark a range, and with what text. */
function numberTicks(range, most, unit = 1) {
  const { values, digits } = roundTicks(range[0] / unit, range[1] / unit, most);
  return values.map((value) => [value * unit, fixed(value, digits)]);
}

function timeOfDayTicks([startS, endS], most) {
  const step = CLOCK_STEPS_S.find((seconds) => seconds * most >= endS - startS) ?? CLOCK_STEPS_S.at(-1);
  const ticks = [];
  for (let at = Math.ceil((START_OF_RUN_S + startS) / step) * step; at <= START_OF_RUN_S + endS; at += step) {
    ticks.push([at - START_OF_RUN_S, step < 86400 ? timeOfDay(at % 86400, step < 60) : `day ${at / 86400 + 1}`]);
  }
  return ticks;
}

function timeAxis(endS) {
  if (START_OF_RUN_S !== null) return { xLabel: "time", xTicks: timeOfDayTicks };
  return endS > 7200 ? { xLabel: "time, h", xTicks: (range, most) => numberTicks(range, most, 3600) } : { xLabel: "time, s" };
}

/** The range `least` widened to hold every finite value of `lists`, with a little room where it grew. */
function extent(lists, least) {
  let [low, high] = least;
  for (const list of lists) {
    for (const value of list) {
      if (value < low) low = value;
      if (value > high) high = value;
    }
  }
  const room = (high - low) * 0.06;
  return [low < least[0] ? low - room : low, high > least[1] ? high + room : high];
}

/** Clears a canvas, draws its axes, and clips to the plot. Returns the pen and the two scales. */
function drawAxes(canvas, { xRange, yRange, xLabel, yLabel, xTicks = numberTicks, whole = false }) {
  const { pen, width, height } = freshCanvas(canvas);
  const box = { left: 52, right: width - 12, top: 7, bottom: height - 20 };
  const x = (value) => box.left + ((value - xRange[0]) / (xRange[1] - xRange[0])) * (box.right - box.left);
  const y = (value) => box.bottom - ((value - yRange[0]) / (yRange[1] - yRange[0])) * (box.bottom - box.top);
  pen.fillStyle = MUTED;

  const rows = roundTicks(...yRange, Math.min((box.bottom - box.top) / 17, whole ? yRange[1] - yRange[0] : 8));
  Object.assign(pen, { textAlign: "right", textBaseline: "middle" });
  for (const value of rows.values) {
    pen.fillText(fixed(value, rows.digits), box.left - 5, y(value));
    drawLevel(pen, box, y(value), RULE);
  }

  pen.textBaseline = "alphabetic";
  pen.fillText(xLabel, width - 2, height - 4);
  const labelStart = width - 2 - pen.measureText(xLabel).width;
  pen.textAlign = "center";
  for (const [value, text] of xTicks(xRange, (box.right - box.left) / 55)) {
    const at = x(value);
    pen.fillRect(Math.round(at), box.bottom, 1, 3);
    if (at + pen.measureText(text).width / 2 + 6 < labelStart) pen.fillText(text, at, height - 4);
  }
  drawLevel(pen, box, box.bottom, MUTED);

  pen.save();
  pen.translate(10, (box.top + box.bottom) / 2);
  pen.rotate(-Math.PI / 2);
  pen.fillText(yLabel, 0, 0);
  pen.restore();

  pen.beginPath();
  pen.rect(box.left, box.top - 2, box.right - box.left + 2, box.bottom - box.top + 4);
  pen.clip();
  const xAt = (pixel) => xRange[0] + ((pixel - box.left) / (box.right - box.left)) * (xRange[1] - xRange[0]);
  return { pen, box, x, y, xAt };
}

function drawStroke(pen, points, color, width = 1, dash = []) {
  pen.beginPath();
  let lifted = true;
  for (const [x, y] of points) {
    if (Number.isFinite(y)) {
      if (lifted) pen.moveTo(x - width / 2, y); // so that a point between two gaps shows
      pen.lineTo(x, y);
    }
    lifted = !Number.isFinite(y);
  }
  Object.assign(pen, { strokeStyle: color, lineWidth: width, lineJoin: "round" });
  pen.setLineDash(dash);
  pen.stroke();
  pen.setLineDash([]);
}

/** Shades between two lines at the same times, but not across their gaps. */
function drawArea(pen, low, high, color) {
  pen.fillStyle = color;
  for (let from = 0, to = 0; from < low.length; from = ++to) {
    while (Number.isFinite(low[to]?.[1] + high[to]?.[1])) to++;
    pen.beginPath();
    for (const [x, y] of [...low.slice(from, to), ...high.slice(from, to).reverse()]) pen.lineTo(x, y);
    pen.fill();
  }
}

function drawLevel(pen, box, y, color, dash = []) {
  const crisp = Math.round(y) + 0.5;
  drawStroke(pen, [[box.left, crisp], [box.right, crisp]], color, 1, dash);
}

/** Shades what lies outside the voltage band. */
function drawBand({ pen, box, y }) {
  pen.fillStyle = "rgba(190, 30, 45, 0.07)";
  pen.fillRect(box.left, box.top, box.right - box.left, Math.max(y(V_HIGH) - box.top, 0));
  pen.fillRect(box.left, y(V_LOW), box.right - box.left, Math.max(box.bottom - y(V_LOW), 0));
  for (const limit of [V_LOW, V_HIGH]) drawLevel(pen, box, y(limit), INK, [4, 3]);
}

/** The index of the last of the rising `times` that is not after `t`, or 0. */
function indexAt(times, t) {
  return Math.max(0, times.findLastIndex((time) => time <= t + 1e-6));
}

const deadAt = (outages, t) => outages.reduce((sum, { from_s, to_s, buses }) => sum + (from_s <= t && t < to_s ? buses : 0), 0);

class TimeChart {
  /** `look`: title, unit (of the axis), least (its smallest range, by default the band), digits, and optionally band, limit, whole, and the nouns for what is `dead`. */
  constructor(parent, look, onSeek) {
    this.look = look;
    this.canvas = element("canvas", { role: "img", ariaLabel: `${look.title} against time` });
    this.reading = span("reading");
    this.cursor = span("cursor");
    this.legend = element("div", { className: "legend" });
    const heading = element("header", {}, element("h2", {}, look.title), this.reading);
    parent.append(element("section", { className: "panel chart" }, heading, this.canvas, this.cursor, this.legend));
    this.canvas.onpointermove = (event) => this.explain(event);
    this.canvas.onpointerleave = hideTip;
    if (onSeek) this.canvas.onclick = (event) => this.axes && onSeek(this.axes.xAt(event.offsetX));
  }

  /**
   * Each of `lines` has `values` at `times` and a color. One with a label is in the legend and the tip. One with `steps`
   * holds each value from its time in `starts` to the next, or to `lastS`. One with `dots` is not joined up, since
   * nothing is known between its values. `moves` are the steps of steppers. `outages` are shaded, since the lines leave
   * dead buses out, and so can seem to improve.
   */
  draw({ times, starts, lastS = times.at(-1), startS = 0, endS, lines, area, events, moves = [], outages = [] }) {
    const { look } = this;
    const yRange = extent(lines.map((line) => line.values), look.least ?? bandRange());
    const axes = drawAxes(this.canvas, { xRange: [startS, endS], yRange, ...timeAxis(endS), yLabel: look.unit, whole: look.whole });
    const { pen, box, x, y } = axes;
    const points = ({ values, steps }) =>
      Array.from(values).flatMap((value, i) => (steps ? [starts[i], starts[i + 1] ?? lastS] : [times[i]]).map((t) => [x(t), y(value)]));

    pen.fillStyle = OUTAGE_SHADE;
    pen.beginPath();
    for (const { from_s, to_s } of outages) pen.rect(x(from_s), box.top, Math.max(x(to_s) - x(from_s), 1), box.bottom - box.top);
    pen.fill();
    if (look.band) drawBand(axes);
    if (look.limit) drawLevel(pen, box, y(look.limit.at), INK, [4, 3]);
    for (const at of new Set(events.map((event) => Math.round(x(event.at_s)) + 0.5))) {
      drawStroke(pen, [[at, box.top], [at, box.bottom]], "#8a929d", 1, [1, 3]);
    }
    pen.fillStyle = INK;
    for (const at of new Set(moves.map(({ at_s }) => Math.round(x(at_s))))) pen.fillRect(at, box.bottom - 5, 1, 5);
    if (area) drawArea(pen, points(area.low), points(area.high), area.color);
    const widthOf = (line) => line.width ?? 1.6;
    for (const line of lines.toSorted((a, b) => widthOf(a) - widthOf(b))) {
      pen.fillStyle = line.color;
      if (line.dots) for (const [px, py] of points(line)) pen.fillRect(px - 1, py - 1, 2, 2);
      else drawStroke(pen, points(line), line.color, widthOf(line), line.dash);
    }

    const named = lines.filter((line) => line.label);
    const limit = look.band ? "band" : look.limit?.label;
    refill(this.legend, named.map((line) => line.label).join() + [!moves.length, !outages.length], () => [
      ...named.map((line) => key(line.label, line.color, line.dots ? "dot" : line.dash ? "dash" : "line")),
      ...(limit ? [key(limit, INK, "dash")] : []),
      ...(moves.length ? [key("taps", INK, "tick")] : []),
      ...(outages.length ? [key("outage", OUTAGE_SHADE, "area")] : []),
    ]);
    Object.assign(this, { axes, times, starts: lines[0]?.steps && starts, lastS, named, outages, events: [...events, ...moves] });
  }

  /** The cursor lies over the canvas, so that moving it draws nothing. */
  point(t, reading, values = []) {
    const { box, x, y } = this.axes;
    const { left, top } = this.canvas.box;
    Object.assign(this.cursor.style, { translate: `${left + x(t)}px ${top + box.top}px`, height: `${box.bottom - box.top}px` });
    const dots = values.filter(Number.isFinite).map((value) => {
      const dot = span("value");
      dot.style.top = `${Math.min(Math.max(y(value), box.top), box.bottom) - box.top}px`;
      return dot;
    });
    this.cursor.replaceChildren(...dots);
    this.reading.textContent = reading;
  }

  explain(event) {
    if (!this.times?.length) return;
    const { times, starts, lastS } = this;
    const i = indexAt(starts || times, this.axes.xAt(event.offsetX));
    const dead = deadAt(this.outages, this.axes.xAt(event.offsetX));
    const near = this.events.filter(({ at_s }) => Math.abs(this.axes.x(at_s) - event.offsetX) < 5).slice(0, 4);
    showTip(
      event,
      element("b", {}, starts ? `${timeInWords(starts[i], 1)} to ${timeInWords(starts[i + 1] ?? lastS, 1)}` : timeInWords(times[i], 1)),
      ...this.named.map((line) => key(`${line.label}: ${fixed(line.values[i], this.look.digits)}`, line.color)),
      ...(dead ? [`${counted(dead, ...(this.look.dead ?? ["bus", "buses"]))} dead, and left out`] : []),
      ...near.map(({ at_s, text }) => `At ${timeInWords(at_s, 1)}: ${text}`),
    );
  }
}

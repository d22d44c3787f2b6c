// The dashboard of a running fleet: a row for each zone, and the recent history of the chosen one.

const POLL_MS = 1000;
const WHOLE_FLEET = "The whole fleet";
const MOST_SILENT = 10;
const PILLS = { "OUT OF BAND": "alarm", OUTAGE: "alarm", DEAF: "alarm", unseen: "lost", paused: "lost", ok: "live" };
const STATE_ORDER = Object.keys(PILLS);
const ofAllOrSeen = (name, write) => (zone) => (Number.isFinite(zone[`${name}_of_seen`]) ? `${write(zone[`${name}_of_seen`])} (seen)` : write(zone[name]));
const countOf = (name) => (zone) => (zone.all_seen ? fixed(zone[name]) : zone[name] ? `at least ${fixed(zone[name])}` : "–");
const FIGURES = {
  measured: (zone) => `${fixed(zone.measured)} of ${fixed(zone.devices)}`,
  "without power": countOf("dark"),
  paused: countOf("paused"),
  "opted out": countOf("opted_out"),
  "acting alone": countOf("alone"),
  "out of band": (zone) => (zone.out_at_least ? `at least ${fixed(zone.out_at_least)}` : fixed(zone.out_of_band)),
  "spell, s": (zone) => fixed(zone.measured || zone.spell_s ? zone.spell_s : NaN),
  "lowest, pu": ofAllOrSeen("v_min_pu", (pu) => fixed(pu, 4)),
  "highest, pu": ofAllOrSeen("v_max_pu", (pu) => fixed(pu, 4)),
  ratio: ofAllOrSeen("ratio", (ratio) => fixed(ratio, 2)),
  charge: ofAllOrSeen("soc", percent),
  "curtailed, kW": ofAllOrSeen("curtailed_kw", (kw) => fixed(kw, 1)),
  airtime: ofAllOrSeen("air_load", percent),
};

function fleetCharts() {
  return [
    [{ title: "Voltage", unit: "pu", digits: 4, band: true }, { v_max_pu: "highest", v_min_pu: "lowest" }],
    [{ title: "Out of band", unit: "devices", least: [0, 1], digits: 0, whole: true }, { out_of_band: "devices", out_at_least: "at least; some are unseen" }],
    [{ title: "Ratio", unit: "ratio", least: [-0.1, 0.1], digits: 2 }, { ratio: "mean" }],
    [{ title: "Charge", unit: "share", least: [0, 1], digits: 3 }, { soc: "all batteries" }],
    [{ title: "Curtailed", unit: "kW", least: [0, 1], digits: 1 }, { curtailed_kw: "all roofs" }],
    [{ title: "Airtime", unit: "share", least: [0, 0.1], digits: 3 }, { air_load: "mean load" }],
  ].map(([look, labels]) => Object.assign(new TimeChart(byId("plots"), look), { labels }));
}

/** While some devices are unseen, a line breaks off, and a dotted one stands for the rest. */
function fleetLines(chart, history) {
  return Object.entries(chart.labels).flatMap(([name, label]) => {
    const [color, ofSeen] = [["v_max_pu", "out_at_least"].includes(name) ? ORANGE : BLUE, history[`${name}_of_seen`]];
    const partial = { label: `${name === "soc" || name === "curtailed_kw" ? "" : `${label}, `}seen devices only`, values: ofSeen, color, dash: [2, 3] };
    return [{ label, values: history[name], color }, ...(ofSeen?.some(Number.isFinite) ? [partial] : [])];
  });
}

function showZones({ fleet, zones, silent }, choose) {
  const worstFirst = zones.toSorted((a, b) => STATE_ORDER.indexOf(a.state) - STATE_ORDER.indexOf(b.state));
  const rows = [fleet, ...worstFirst];
  refill(byId("rows"), JSON.stringify(rows.map(({ zone }) => zone)), () =>
    rows.map(({ zone }) => tableRow([linkButton(zone || WHOLE_FLEET, () => choose(zone)), "", ...Object.keys(FIGURES).map((title) => labelled(numberCell(""), title))])),
  );
  rows.forEach((zone, at) => {
    const [, state, ...cells] = byId("rows").rows[at].cells;
    state.replaceChildren(span(`pill ${PILLS[zone.state]}`, zone.state));
    Object.values(FIGURES).forEach((figure, column) => (cells[column].textContent = figure(zone)));
  });
  const more = silent.length > MOST_SILENT ? [`and ${fixed(silent.length - MOST_SILENT)} more`] : [];
  byId("silent").replaceChildren(...[...silent.slice(0, MOST_SILENT), ...more].map((line) => element("p", {}, line)));
}

/** The figures stay for the reader, but no row keeps its state. */
function showStale(ageS) {
  for (const row of byId("rows").rows) row.cells[1].replaceChildren(span("pill lost", `stale, ${fixed(ageS)} s old`));
}

function showAbout({ name, about, band_pu, start_s }) {
  [V_LOW, V_HIGH] = band_pu;
  START_OF_RUN_S = start_s;
  document.title = `fairvolt: ${name}, fleet`;
  byId("name").textContent = name;
  byId("about").textContent = about;
}

async function startFleet() {
  const headings = Object.keys(FIGURES).map((title) => element("th", { className: "number" }, title));
  byId("heading").append(tableRow(["zone", "state", ...headings], "th"));
  const charts = fleetCharts();
  let [chosen, history, readAtMs] = ["", null, NaN];
  const draw = oncePerRefresh(() => {
    if (!history?.t_s.length) return;
    const [startS, lastS] = [history.t_s[0], history.t_s.at(-1)];
    for (const chart of charts) {
      chart.draw({ times: history.t_s, startS, endS: Math.max(lastS, startS + 60), lines: fleetLines(chart, history), events: [] });
    }
    document.body.dataset.drawnAt = lastS;
  });
  watchCanvases(draw);
  for (;;) {
    const zone = chosen;
    const [state, past] = await Promise.all([ask("state"), ask(`history?bus=${encodeURIComponent(zone)}`)]);
    const isLive = Boolean(state?.fleet && !state.is_stale);
    const isBlind = isLive && !state.fleet.measured && !state.fleet.dark;
    const link = isBlind ? "no device is seen" : isLive ? "live" : state ? "waiting for readings" : "connection lost; retrying";
    Object.assign(byId("link"), { className: `pill ${link === "live" ? "live" : "lost"}`, textContent: link });
    document.body.classList.toggle("stale", !isLive);
    if (state?.fleet) {
      readAtMs = Date.now() - 1000 * state.age_s;
      showAbout(state);
      showZones(state, (name) => (chosen = name));
    }
    if (!isLive) showStale((Date.now() - readAtMs) / 1000);
    if (state?.fleet && past) {
      history = await unpack(past);
      byId("target").textContent = zone ? `Zone ${zone}` : WHOLE_FLEET;
      draw();
    }
    await pause(POLL_MS);
  }
}

startFleet();

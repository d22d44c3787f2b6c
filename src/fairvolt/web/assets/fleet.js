// The dashboard of a running fleet: a row for each zone, and the recent history of the chosen one.

const POLL_MS = 1000;
const WHOLE_FLEET = "The whole fleet";
const MOST_SILENT = 10;
const MOST_ZONES = 50;
const MARGIN_STEP_PU = 0.005; // finer, and rows would jump about under the pointer
const PILLS = { "OUT OF BAND": "alarm", OUTAGE: "alarm", DEAF: "alarm", unseen: "lost", paused: "lost", ok: "live" };
const STATE_ORDER = Object.keys(PILLS);
const ofAllOrSeen = (name, write) => (zone) => (Number.isFinite(zone[`${name}_of_seen`]) ? `${write(zone[`${name}_of_seen`])} (seen)` : write(zone[name]));
const countOf = (name) => (zone) => (zone.all_seen ? fixed(zone[name]) : zone[name] ? `at least ${fixed(zone[name])}` : "–");
const FIGURES = {
  measured: (zone) => `${fixed(zone.measured)} of ${fixed(zone.devices)}`,
  "without power": countOf("dark"),
  paused: countOf("paused"),
  "opted out": (zone) => countOf("opted_out")({ ...zone, all_seen: zone.all_seen && !zone.paused }), // a pause hides them
  "acting alone": countOf("alone"),
  "out of band": (zone) => (zone.out_at_least ? `at least ${fixed(zone.out_at_least)}` : fixed(zone.out_of_band)),
  "excursion, s": (zone) => fixed(zone.measured || zone.spell_s ? zone.spell_s : NaN),
  "lowest, pu": ofAllOrSeen("v_min_pu", (pu) => fixed(pu, 4)),
  "highest, pu": ofAllOrSeen("v_max_pu", (pu) => fixed(pu, 4)),
  ratio: ofAllOrSeen("ratio", (ratio) => fixed(ratio, 2)),
  charge: ofAllOrSeen("soc", percent),
  "export limit": ofAllOrSeen("limit", (share) => (share === 1 ? "none" : percent(share))),
  "curtailed, kW": ofAllOrSeen("curtailed_kw", (kw) => fixed(kw, 1)),
  "delivers, kW": ofAllOrSeen("kw", (kw) => fixed(kw)),
  "delivers, kvar": ofAllOrSeen("kvar", (kvar) => fixed(kvar)),
  "headroom up, kvar": ofAllOrSeen("inject_headroom_kvar", (kvar) => fixed(kvar)),
  "headroom down, kvar": ofAllOrSeen("absorb_headroom_kvar", (kvar) => fixed(kvar)),
  airtime: ofAllOrSeen("air_load", percent),
};

function fleetCharts() {
  return [
    [{ title: "Voltage", unit: "pu", digits: 4, band: true }, { v_max_pu: "highest", v_min_pu: "lowest" }],
    [{ title: "Out of band", unit: "devices", least: [0, 1], digits: 0, whole: true }, { out_of_band: "devices", out_at_least: "at least; some are unseen" }],
    [{ title: "Ratio", unit: "ratio", least: [-0.1, 0.1], digits: 2 }, { ratio: "mean" }],
    [{ title: "Delivered", unit: "kW", least: [0, 1], digits: 1 }, { kw: "all devices" }],
    [{ title: "Vars", unit: "kvar", least: [-1, 1], digits: 1 }, { kvar: "all devices" }],
    [{ title: "Headroom", unit: "kvar", least: [0, 1], digits: 1 }, { inject_headroom_kvar: "up", absorb_headroom_kvar: "down" }],
    [{ title: "Charge", unit: "share", least: [0, 1], digits: 3 }, { soc: "all batteries" }],
    [{ title: "Curtailed", unit: "kW", least: [0, 1], digits: 1 }, { curtailed_kw: "all PV systems" }],
    [{ title: "Airtime", unit: "share", least: [0, 0.1], digits: 3, ifEmpty: "no device reports a shared channel" }, { air_load: "mean load" }],
  ].map(([look, labels]) => Object.assign(new TimeChart(byId("plots"), { ...look, dead: ["device", "devices"] }), { labels }));
}

/** While some devices are unseen, a line breaks off, and a dotted one stands for the rest. */
function fleetLines(chart, history) {
  return Object.entries(chart.labels).flatMap(([name, label]) => {
    const [color, ofSeen] = [["v_max_pu", "out_at_least", "inject_headroom_kvar"].includes(name) ? ORANGE : BLUE, history[`${name}_of_seen`]];
    const partial = { label: `${label.startsWith("all ") ? "" : `${label}, `}seen devices only`, values: ofSeen, color, dash: [2, 3] };
    return [{ label, values: history[name], color }, ...(ofSeen?.some(Number.isFinite) ? [partial] : [])];
  });
}

function fleetOutages({ t_s, dark }) {
  return [...dark.keys()].filter((at) => dark[at] > 0).map((at) => ({ from_s: t_s[at], to_s: t_s[at + 1] ?? t_s[at], buses: dark[at] }));
}

const zoneRows = new Map(); // by name, made when first shown

/** By state, then by its longest spell, and then by how near the band's edge it is. */
function worse(a, b) {
  const marginOf = (zone) => Math.min(V_HIGH - (zone.v_max_pu ?? zone.v_max_pu_of_seen ?? 1), (zone.v_min_pu ?? zone.v_min_pu_of_seen ?? 1) - V_LOW);
  const steps = (zone) => Math.floor(marginOf(zone) / MARGIN_STEP_PU);
  return STATE_ORDER.indexOf(a.state) - STATE_ORDER.indexOf(b.state) || b.spell_s - a.spell_s || steps(a) - steps(b);
}

function showZones({ fleet, zones, silent }, sought, choose) {
  for (const { zone } of zones) if (!zoneRows.has(zone)) zoneRows.set(zone, null);
  const matching = zones.filter(({ zone }) => zone.toLowerCase().includes(sought.toLowerCase()));
  const worstFirst = (matching.length ? matching : zones).toSorted(worse);
  const rows = [fleet, ...worstFirst.filter(({ zone }, place) => place < MOST_ZONES || zone === room.zone)];
  const newRow = (zone) => tableRow([linkButton(zone || WHOLE_FLEET, () => choose(zone)), "", ...Object.keys(FIGURES).map((title) => labelled(numberCell(""), title))]);
  refill(byId("rows"), JSON.stringify(rows.map(({ zone }) => zone)), () => rows.map(({ zone }) => zoneRows.get(zone) ?? zoneRows.set(zone, newRow(zone)).get(zone)));
  const unshown = zones.length + 1 - rows.length;
  byId("unshown").textContent = unshown ? `${counted(unshown, "more zone")}${sought ? "" : ", none worse than these. Search to see one"}.` : "";
  rows.forEach((zone, at) => {
    byId("rows").rows[at].classList.toggle("chosen", Boolean(zone.zone) && zone.zone === room.zone);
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
  let [history, readAtMs, latest, sought, isLive] = [null, NaN, null, "", false];
  const showTable = () => {
    if (latest) showZones(latest, sought, choose);
    if (!isLive) showStale((Date.now() - readAtMs) / 1000);
  };
  const choose = (zone) => {
    [room.zone, room.follow] = [zone, null];
    showTable();
    showOrders();
  };
  offerRoom((text) => showTable((sought = text)), choose);
  const draw = oncePerRefresh(() => {
    if (!history?.t_s.length) return;
    const [startS, lastS] = [history.t_s[0], history.t_s.at(-1)];
    for (const chart of charts) {
      const lines = fleetLines(chart, history);
      chart.draw({ times: history.t_s, startS, endS: Math.max(lastS, startS + 60), lines, events: [], outages: fleetOutages(history) });
      chart.reading.textContent = lines.some(({ values }) => values.some(Number.isFinite)) ? "" : (chart.look.ifEmpty ?? "no figures");
    }
    document.body.dataset.drawnAt = lastS;
  });
  watchCanvases(draw);
  for (;;) {
    const zone = room.zone;
    const [state, past] = await Promise.all([ask("state"), ask(`history?bus=${encodeURIComponent(zone)}`), followRoom()]);
    isLive = Boolean(state?.fleet && !state.is_stale);
    const isBlind = isLive && !state.fleet.measured && !state.fleet.dark;
    const link = isBlind ? "no device is seen" : isLive ? "live" : state ? "waiting for readings" : "connection lost; retrying";
    Object.assign(byId("link"), { className: `pill ${link === "live" ? "live" : "lost"}`, textContent: link });
    document.body.classList.toggle("stale", !isLive);
    if (state?.fleet) {
      [latest, readAtMs] = [state, Date.now() - 1000 * (state.age_s + state.kept_s)];
      showAbout(state);
    }
    byId("age").textContent = isLive ? ageInWords(state.age_s + state.kept_s) : "";
    showTable();
    if (state?.fleet && past) {
      history = await unpack(past);
      byId("target").textContent = zone ? `Zone ${zone}` : WHOLE_FLEET;
      draw();
    }
    await pause(POLL_MS);
  }
}

startFleet();

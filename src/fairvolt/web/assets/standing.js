// The audit's word: the line on top, the promises, the run's figures, the verdicts and the events.

const STATE_MARKS = { kept: "✓", excused: "!", broken: "✕", unproven: "?", "not exercised": "–", "not promised": "–", "seldom due": "!" };
const MOST_ROWS = 200;
const MOST_NAMES = 6;
const BUTS = {
  "voltage excused": "buses stayed out of band with an excuse",
  "fairness excused": "the work was shared unfairly with an excuse",
  "fairness seldom due": "fairness was seldom due",
};
const NO_VERDICT = { "cut short": "The run was cut short", lost: "The connection is lost" };

/** Until a run has its final audit, nothing is kept for good; if it never gets one, nothing is proven. */
function shownState(state, phase) {
  if (state === "broken" || phase === "finished") return state;
  return phase in NO_VERDICT ? "unproven" : state;
}

function overall(promises, phase) {
  const named = (state) => promises.filter((promise) => promise.state === state).map(({ name }) => name).join(", ");
  if (phase in NO_VERDICT) {
    const advice = " “fairvolt check” audits what was recorded.";
    return named("broken") ? ["broken", `${NO_VERDICT[phase]}. Broken: ${named("broken")}.${advice}`] : ["unproven", `${NO_VERDICT[phase]}: unproven.${advice}`];
  }
  const soFar = phase === "finished" ? "" : " so far";
  if (named("broken")) return ["broken", `Broken${soFar}: ${named("broken")}.`];
  if (named("unproven")) return ["unproven", `Unproven${soFar}: ${named("unproven")}.`];
  const buts = promises.flatMap(({ name, state }) => BUTS[`${name} ${state}`] ?? []);
  if (buts.length) return ["excused", `No promise is broken${soFar}, but ${buts.join(", and ")}.`];
  return promises.length ? ["kept", `No promise is broken${soFar}.`] : ["", "No verdict yet."];
}

/** A dead bus is not out of band, so no promise speaks of it. */
function outageInWords(view) {
  const outages = view.trends?.outages ?? [];
  if (!outages.length) return "";
  const worst = outages.reduce((a, b) => (deadAt(outages, b.from_s) > deadAt(outages, a.from_s) ? b : a));
  const feeders = [...new Set(outages.map(({ feeder }) => view.world.feeders[feeder]))];
  const where = feeders.length > MOST_NAMES ? counted(feeders.length, "feeder") : feeders.join(", ");
  return `Outage: up to ${counted(deadAt(outages, worst.from_s), "bus", "buses")} dead on ${where}, at ${timeInWords(worst.from_s, 1)}`;
}

function headline(view, promises, extremes) {
  const [state, text] = overall(promises, view.phase);
  const middle = (V_LOW + V_HIGH) / 2;
  const ends = extremes.map((end, i) => ({ ...end, word: i ? "Highest" : "Lowest" }));
  ends.sort((a, b) => Math.abs(b.v_pu - middle) - Math.abs(a.v_pu - middle));
  const told = ends.map(({ word, v_pu, bus: name, t_s }) => {
    const bus = view.world.busByName.get(name);
    const place = `bus ${name} on ${view.world.feeders[view.world.buses.feeder[bus]]}, at ${timeInWords(t_s, 1)}`;
    const link = linkButton(place, () => view.goTo(view.worstFrame(bus, t_s - 0.99, t_s + 0.99, Math.sign(v_pu - middle)), bus));
    const between = view.film && view.nearestFrame(t_s, 0.01) < 0 ? span("quiet", " (between two frames)") : "";
    return span("extreme", `${word} `, span(outOfBand(v_pu) ? "bad" : "", `${fixed(v_pu, 4)} pu`), ": ", link, between);
  });
  byId("headline").className = `panel headline ${state}`;
  const outage = outageInWords(view);
  refill(byId("headline"), JSON.stringify([text, ends, outage]), () => [element("b", { id: "overall" }, text), ...(outage ? [span("bad", outage)] : []), ...told]);
}

function promiseCard(view, { name, state, detail, meaning }) {
  const word = span("state", `${STATE_MARKS[state] ?? "!"} ${state}${state === "kept" && view.phase !== "finished" ? " so far" : ""}`);
  const cases = view.standing.verdicts.some(({ promise }) => promise === name);
  const link = cases ? [" ", linkButton(state === "broken" ? "Show the breaches" : "Show why", () => showVerdictsOf(view, name))] : [];
  const heading = element("header", {}, element("h2", {}, name), word);
  return element("section", { className: `panel promise ${state.replace(" ", "-")}`, title: meaning }, heading, element("p", {}, detail, ...link));
}

function showVerdictsOf(view, promise) {
  view.onlyPromise = promise;
  drawStanding(view);
  byId("verdicts").scrollIntoView({ block: "center" });
  byId("verdicts").focus({ preventScroll: true });
}

/** A name is a link only if there is a frame that shows its breach. */
function verdictNames(view, { zone, buses, bus_count, devices, device_count, from_s, to_s, shown_s }) {
  const { world } = view;
  const [first, last] = [from_s - 0.99, (to_s ?? from_s) + 0.99];
  const named = (name, index, bus, device) => (index < 0 ? span("", name) : linkButton(name, () => view.goTo(index, bus, device)));
  const ofBuses = buses.slice(0, MOST_NAMES).map((name) => {
    const bus = world.busByName.get(name);
    const within = view.frameOutOfBand(bus, from_s, to_s ? to_s - 0.05 : from_s); // to_s is the first tick after it
    return named(name, within >= 0 ? within : view.frameOutOfBand(bus, first, last), bus);
  });
  const near = view.nearestFrame(shown_s);
  const ofDevices = devices.slice(0, MOST_NAMES).map((name) => {
    const device = world.deviceByName.get(name);
    return named(name, device === undefined ? -1 : near, world.devices.bus[device], device);
  });
  const listed = (names, count, one, many) => {
    const more = count === null ? `and other ${many}` : count > names.length ? `and ${counted(count - names.length, `more ${one}`, `more ${many}`)}` : "";
    return names.length ? [element("div", { className: "names" }, ...names, more)] : [];
  };
  const all = [...listed(ofBuses, bus_count, "bus", "buses"), ...listed(ofDevices, device_count, "device", "devices")];
  return all.length || near < 0 ? all : [linkButton("go there", () => view.goToZone(near, zone))];
}

function verdictRow(view, verdict) {
  return tableRow([
    element("td", { className: verdict.state === "broken" ? "bad" : "" }, `${STATE_MARKS[verdict.state]} ${verdict.promise} ${verdict.state}`),
    element("td", {}, element("b", {}, `${verdict.term}.`), " ", verdict.text),
    labelled(element("td", {}, verdict.zone), "zone"),
    labelled(timeCell(verdict.from_s), "from"),
    labelled(timeCell(verdict.to_s), "to"),
    element("td", {}, ...verdictNames(view, verdict)),
  ]);
}

/** Replaces a table's rows only when they have changed, so that a live table can be clicked and scrolled. */
function fillRows(id, items, makeRow, emptyText, hint = "") {
  const shown = items.slice(0, MOST_ROWS);
  const note = items.length > MOST_ROWS ? `and ${fixed(items.length - MOST_ROWS)} more${hint}` : items.length ? "" : emptyText;
  const last = note ? [tableRow([element("td", { colSpan: 20, className: "quiet" }, note)])] : [];
  refill(byId(id), JSON.stringify([shown, note]), () => [...shown.map(makeRow), ...last]);
}

function drawStanding(view) {
  const { standing, phase, onlyPromise } = view;
  const promises = standing.promises.map((promise) => ({ ...promise, state: shownState(promise.state, phase) }));
  headline(view, promises, standing.extremes);
  refill(byId("promises"), JSON.stringify([promises, phase, standing.verdicts.length]), () => promises.map((promise) => promiseCard(view, promise)));
  fillRows("figure-rows", standing.figures, (cells) => tableRow(cells), "");
  byId("remarks").hidden = !standing.remarks.length;
  byId("remarks").replaceChildren(...standing.remarks.map((text) => element("p", {}, text)));
  Object.assign(byId("all-verdicts"), { hidden: !onlyPromise, textContent: `${onlyPromise} only ✕`, onclick: () => showVerdictsOf(view, "") });
  const verdicts = standing.verdicts.filter(({ promise }) => !onlyPromise || promise === onlyPromise);
  fillRows("verdict-rows", verdicts, (verdict) => verdictRow(view, verdict), "None: no bus stayed out of band for 10 s, and no promise was broken.");
  const earlier = view.events.length - MOST_ROWS + 1;
  const events = earlier > 1 ? [{ text: `${fixed(earlier)} earlier events are only in the charts.` }, ...view.events.slice(earlier)] : view.events;
  fillRows("event-rows", events, ({ at_s, text }) => tableRow([timeCell(at_s), text]), "None.");
}

/** The instant shown, in one line. A host counts as up while any of its controllers runs. */
function drawHealth({ world, frame, isStale }) {
  const [hosts, up] = [new Set(), new Set()];
  const down = [0, 0];
  world.devices.host.forEach((host, device) => {
    down[Number(world.kinds[world.devices.kind[device]] === "switch")] += isDown(frame, device);
    if (host >= 0) hosts.add(host);
    if (host >= 0 && frame.running[device]) up.add(host);
  });
  const out = frame.feeders.reduce((sum, feeder) => sum + feeder.out, 0);
  const dead = frame.feeders.reduce((sum, feeder) => sum + feeder.dead, 0);
  const fact = (bad, text) => span(bad ? "bad" : "", text);
  byId("health").replaceChildren(
    ...(isStale ? [fact(true, `No new data. At ${timeInWords(frame.t_s, 1)}:`)] : []),
    fact(out, `${counted(out, "bus", "buses")} out of band`),
    ...(dead ? [fact(true, `${counted(dead, "bus", "buses")} dead`)] : []),
    ...(frame.primaryOut ? [fact(false, `${fixed(frame.primaryOut)} more with no customer`)] : []),
    ...(frame.transferred.size ? [fact(false, `${counted(frame.transferred.size, "bus", "buses")} fed through a tie`)] : []),
    ...(hosts.size ? [fact(up.size < hosts.size, `${fixed(up.size)} of ${counted(hosts.size, "host")} up`)] : []),
    fact(down[0], `${counted(down[0], "device")} down`),
    ...(down[1] ? [fact(true, `${counted(down[1], "regulator or capacitor", "regulators or capacitors")} down`)] : []),
  );
}

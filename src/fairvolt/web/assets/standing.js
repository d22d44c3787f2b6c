// The audit's word: the five promises, the run's figures, the verdicts and the events.

const PROMISE_MARKS = { kept: "✓", broken: "✕", unproven: "?", "not exercised": "–" };
const MOST_ROWS = 200;
const MOST_NAMES = 6;

function promiseCard({ name, state, detail }) {
  const word = span("state", `${PROMISE_MARKS[state]} ${state}`);
  const heading = element("header", {}, element("h2", {}, name), word);
  return element("section", { className: `panel promise ${state.replace(" ", "-")}`, title: detail }, heading, element("p", {}, detail));
}

function verdictRow(view, verdict) {
  const link = (name, lookIn) =>
    linkButton(name, () => {
      view.onSeek?.(Math.min(verdict.from_s + 1, verdict.to_s ?? verdict.from_s));
      view.reveal(name, [lookIn]);
      scrollTo({ top: 0 });
    });
  const all = [...verdict.buses.map((name) => link(name, "buses")), ...verdict.devices.map((name) => link(name, "devices"))];
  const names = all.slice(0, MOST_NAMES);
  const more = verdict.more + all.length - names.length;
  return tableRow([
    element("td", { className: verdict.broken ? "bad" : "" }, `${verdict.broken ? "✕" : "✓"} ${verdict.promise}`),
    verdict.text,
    verdict.zone,
    numberCell(fixed(verdict.from_s, 1)),
    numberCell(fixed(verdict.to_s, 1)),
    element("td", { className: "names" }, ...names, more > 0 ? `and ${fixed(more)} more` : ""),
  ]);
}

/** Replaces a table's rows only when they have changed, so that a live table can be clicked and scrolled. */
function fillRows(id, items, makeRow, emptyText) {
  const shown = items.slice(0, MOST_ROWS);
  const note = items.length > MOST_ROWS ? `and ${fixed(items.length - MOST_ROWS)} more` : items.length ? "" : emptyText;
  const last = note ? [tableRow([element("td", { colSpan: 6, className: "quiet" }, note)])] : [];
  refill(byId(id), JSON.stringify([shown, note]), () => [...shown.map(makeRow), ...last]);
}

function drawStanding(view, standing) {
  byId("promises").replaceChildren(...standing.promises.map(promiseCard));
  fillRows("figure-rows", standing.figures, (cells) => tableRow(cells), "");
  byId("remarks").hidden = !standing.remarks.length;
  byId("remarks").replaceChildren(...standing.remarks.map((text) => element("p", {}, text)));
  fillRows("verdict-rows", standing.verdicts, (verdict) => verdictRow(view, verdict), "None: no bus stayed out of band for 10 s, and no promise was broken.");
  fillRows("event-rows", view.events, ({ at_s, text }) => tableRow([numberCell(fixed(at_s, 1)), text]), "None.");
}

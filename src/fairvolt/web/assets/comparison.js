// Several control rules on one scenario: a table, and their voltages, spreads and messages against time.

const RULE_LOOKS = {
  none: { color: "#8a929d" },
  power_factor: { color: ORANGE },
  ieee1547: { color: GOLD },
  local: { color: SKY },
  ratio: { color: PURPLE },
  central: { color: GREEN },
};
const OTHER_COLORS = [BLUE, INK, "#8c564b"];
const REGULATOR_DASHES = { advised: [1.5, 2.5], member: [5, 3] };

function drawComparisonTable({ columns, rules }) {
  const headings = columns.map(({ title, unit, meaning }) => element("th", { className: "number", title: meaning }, title, element("br"), unit));
  byId("heading").append(tableRow(["rule", ...headings, "promises"], "th"));
  const entry = (name, meaning) => [element("dt", {}, name), element("dd", {}, meaning)];
  byId("rule-meanings").append(...rules.flatMap(({ name, meaning }) => entry(name, meaning)));
  byId("column-meanings").append(...columns.flatMap(({ title, unit, meaning }) => entry(`${title}, ${unit}`, meaning)));
  const largest = columns.map((_, i) => Math.max(...rules.map((rule) => rule.values[i] ?? 0)));
  for (const rule of rules) {
    const cells = rule.texts.map((text, i) => {
      const bar = span("bar");
      Object.assign(bar.style, { width: `${/[1-9]/.test(text) ? (100 * rule.values[i]) / largest[i] || 0 : 0}%`, background: rule.color });
      const cell = element("td", { className: `number ${rule.best[i] ? "best" : ""}` }, text, rule.best[i] ? "*" : "", bar);
      return labelled(cell, `${columns[i].title}, ${columns[i].unit}`);
    });
    const name = key(element("b", {}, rule.name), rule.color, rule.dash ? "dash" : "line");
    const broken = element("td", { className: rule.kept ? "quiet" : "bad" }, rule.promises);
    byId("rows").append(tableRow([name, ...cells, broken]));
  }
}

async function startComparison() {
  const data = JSON.parse(byId("data").textContent);
  const rules = await Promise.all(data.rules.map(unpack));
  const others = [...new Set(rules.map(({ rule }) => rule))].filter((rule) => !Object.hasOwn(RULE_LOOKS, rule));
  for (const rule of rules) {
    rule.color = RULE_LOOKS[rule.rule]?.color ?? OTHER_COLORS[others.indexOf(rule.rule) % OTHER_COLORS.length];
    rule.dash = REGULATOR_DASHES[rule.regulators];
  }
  START_OF_RUN_S = data.starts_at_h === null ? null : Math.round(3600 * data.starts_at_h);
  [V_LOW, V_HIGH] = data.band_pu;
  byId("name").textContent = data.name;
  byId("about").textContent = data.about;
  Object.assign(byId("conclusion"), { textContent: data.conclusion, hidden: !data.conclusion });
  byId("notes").append(...data.notes.map((note) => element("p", {}, note)));
  drawComparisonTable(data);

  const chart = (look) => new TimeChart(byId("plots"), look);
  const charts = {
    v_min_pu: chart({ title: "Lowest bus", unit: "voltage, pu", least: [V_LOW - 0.01, 1], digits: 4, band: true }),
    v_max_pu: chart({ title: "Highest bus", unit: "voltage, pu", least: [1, V_HIGH + 0.01], digits: 4, band: true }),
    spread: chart({ title: "Widest spread within a group", unit: "ratio", least: [0, 0.06], digits: 3, limit: FAIR_LIMIT }),
    messages: chart({ title: "Radio messages", unit: "% of naive", least: [0, 5], digits: 1 }),
  };
  const draw = () => {
    for (const [name, plot] of Object.entries(charts)) {
      const lines = rules.filter(({ lines }) => lines[name]).map(({ name: label, color, dash, lines }) => ({ label, color, dash, values: lines[name] }));
      plot.draw({ times: rules[0].lines.t_s, endS: data.duration_s, events: data.events, lines });
    }
    document.body.dataset.drawnAt = data.duration_s;
  };
  watchCanvases(oncePerRefresh(draw));
}

startComparison();

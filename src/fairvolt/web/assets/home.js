// A member's page. Its server has put everything into words.

const AUTHORIZED = { headers: { Authorization: `Bearer ${new URLSearchParams(location.hash.slice(1)).get("token") ?? ""}` } };
const GIVING_MS = 200_000;
const OUTDATED_S = 60;
const LENGTHS = { day: "Opt out for a day", week: "Opt out for a week", "no end": "Opt out until further notice" };
const page = { home: null, drawn: "", isGiving: false, hasProblem: false };

const paragraphs = (sentences) => sentences.map((sentence) => element("p", {}, sentence));

async function press(device, length) {
  page.isGiving = true;
  byId("outcome").textContent = "Sending it to your home. This can take a minute.";
  draw();
  const answer = await ask("press", { ...AUTHORIZED, method: "POST", body: JSON.stringify({ device, length }) }, GIVING_MS);
  byId("outcome").textContent = answer?.message ?? "There was no answer, though it may take effect. Please press the same button again.";
  page.isGiving = false;
  draw();
}

function devicePanel({ name, now, age_s, has_opted_out, months, days }) {
  if (!now) return element("section", { className: "panel" }, element("h2", {}, name), ...paragraphs(["Asking its controller…"]));
  const button = ([length, text]) => element("button", { type: "button", disabled: page.isGiving, onclick: () => press(name, length) }, text);
  const choices = [...(has_opted_out ? [["end", "Opt back in"]] : []), ...Object.entries(LENGTHS)];
  const month = ({ title, rows }) => [element("h3", {}, title), element("table", {}, ...rows.map(([label, text]) => tableRow([label, numberCell(text)])))];
  return element(
    "section",
    { className: "panel" },
    element("h2", {}, name),
    element("h3", {}, age_s > OUTDATED_S ? `${counted(Math.round(age_s / 60), "minute")} ago` : "Now"),
    element("div", { className: "now" }, ...paragraphs(now)),
    ...(months.length ? months.flatMap(month) : paragraphs(["The month's figures are not available just now."])),
    ...days.flatMap(({ title, sentences }) => [element("h3", {}, title), ...paragraphs(sentences)]),
    element("h3", {}, "Opting out"),
    ...paragraphs(["If you opt out, it runs on its own settings, and your neighbors do its share. Your utility's export limits still apply."]),
    element("div", { className: "choices" }, ...choices.map(button)),
  );
}

/** Only when something has changed, or a press could fall between two buttons. */
function draw() {
  const devices = page.home?.devices ?? [];
  const wanted = JSON.stringify([page.isGiving, devices.map((each) => ({ ...each, age_s: each.age_s > OUTDATED_S && Math.round(each.age_s / 60) }))]);
  if (wanted === page.drawn) return;
  page.drawn = wanted;
  byId("name").textContent = page.home?.home ?? "Your home";
  byId("devices").replaceChildren(...devices.map(devicePanel));
}

async function follow() {
  for (;;) {
    if (!document.hidden) {
      const answer = await ask("home", AUTHORIZED);
      page.home = answer?.devices ? answer : null;
      if (!page.home || page.hasProblem) byId("outcome").textContent = page.home ? "" : (answer?.message ?? "This page has lost its server, and keeps trying.");
      page.hasProblem = !page.home;
      draw();
    }
    await pause(1500);
  }
}

addEventListener("hashchange", () => location.reload());
follow();

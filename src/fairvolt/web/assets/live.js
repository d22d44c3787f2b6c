// The live dashboard: it polls the run, and its buttons send requests with the run's token.

const POLL_MS = 500;
const PATIENCE_MS = 5000;
const ANSWER_MS = 8000;
const MOST_PAST_CELLS = 20_000_000;
const PHASE_WORDS = { auditing: "auditing the run", finished: "finished", "cut short": "cut short", lost: "connection lost; retrying" };
const runToken = () => new URLSearchParams(location.hash.slice(1)).get("token");
const hasEnded = (phase) => phase === "finished" || phase === "cut short";
const pause = (ms) => new Promise((resume) => setTimeout(resume, ms));

function say(text) {
  byId("answer").textContent = text;
  clearTimeout(say.timer);
  say.timer = setTimeout(() => (byId("answer").textContent = ""), ANSWER_MS);
}

function showLink(state, text) {
  Object.assign(byId("link"), { className: `pill ${state.replace(" ", "-")}`, textContent: text });
  byId("actions").disabled = !["live", "stale"].includes(state) || !runToken();
}

/** Null if the run does not answer in time. */
async function ask(path, options = {}, patienceMs = PATIENCE_MS) {
  try {
    return await (await fetch(path, { ...options, signal: AbortSignal.timeout(patienceMs) })).json();
  } catch {
    return null;
  }
}

async function press(view, button) {
  const request = { button: button.value, feeder: view.feeder, host: Number(byId("host").value) };
  const headers = { Authorization: `Bearer ${runToken()}`, "Content-Type": "application/json" };
  const answer = await ask("press", { method: "POST", headers, body: JSON.stringify(request) });
  say(answer?.message ?? "The run did not answer. The table of events shows whether it heard.");
}

/** The buses' voltages in the frames that this page has seen. It drops every other one when they grow too many. */
class SeenFrames {
  t_s = [];
  rows = [];

  add({ t_s, bus_v_pu }) {
    if (this.t_s.at(-1) === t_s) return;
    if (this.rows.length * bus_v_pu.length > MOST_PAST_CELLS) {
      for (const name of ["t_s", "rows"]) this[name] = this[name].filter((_, i) => i % 2 === 0);
    }
    this.t_s.push(t_s);
    this.rows.push(Float32Array.from(bus_v_pu));
  }

  voltages(bus) {
    return this.rows.map((row) => row[bus]);
  }
}

function offerButtons(view) {
  const { world } = view;
  const sizes = Array(world.hosts).fill(0);
  for (const host of world.devices.host) if (host >= 0) sizes[host] += 1;
  byId("host").append(...sizes.map((size, host) => new Option(size ? `${host} (${counted(size, "device")})` : host, host)));
  for (const button of byId("actions").querySelectorAll("button")) button.onclick = () => press(view, button);
  view.onSelect = () => (byId("target").textContent = view.feeder < 0 ? "Everywhere:" : `On ${world.feeders[view.feeder]}:`);
  view.onSelect();
  if (!runToken()) say("To use the buttons, open the whole address that the run printed.");
}

async function startDashboard() {
  let world;
  while (!(world = await ask("world", {}, 12 * PATIENCE_MS))) {
    showLink("lost", PHASE_WORDS.lost);
    await pause(POLL_MS);
  }
  const view = new RunView(await unpack(world), new SeenFrames());
  offerButtons(view);

  let [seen, seenAt, mayIdle] = ["", -Infinity, true];
  for (;;) {
    // A hidden tab asks for no pictures, and so costs the run nothing, but it must not miss the end.
    const idle = document.hidden && mayIdle;
    const state = await ask(`state?after=${idle ? "hidden" : encodeURIComponent(seen)}`);
    if (state?.run !== world.run) {
      if (hasEnded(view.phase)) return;
      view.showPhase("lost");
      showLink("lost", PHASE_WORDS.lost);
    } else if (idle) {
      mayIdle = !hasEnded(state.phase);
      continue;
    } else {
      if (state.serial) {
        [seen, seenAt] = [state.serial, Date.now()];
        view.showRun(await unpack(state));
        if (state.film) view.past.add(view.showFrame(state.film, 0));
      }
      view.showPhase(state.phase);
      if (state.phase !== "running") showLink(state.phase, PHASE_WORDS[state.phase]);
      else if (state.broken) showLink("stale", "pictures stopped; the run goes on");
      else if (Date.now() - seenAt < PATIENCE_MS) showLink("live", "live");
      else showLink("stale", seen ? "no new data" : "waiting");
    }
    await pause(POLL_MS);
  }
}

startDashboard();

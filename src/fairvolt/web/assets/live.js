// The live dashboard: it polls the run, and its buttons send requests with the run's token.

const POLL_MS = 500;
const ANSWER_MS = 8000;
const PHASE_WORDS = { auditing: "auditing the run", finished: "finished", "cut short": "cut short", lost: "connection lost; retrying" };
const hasEnded = (phase) => phase === "finished" || phase === "cut short";

function say(text) {
  byId("answer").textContent = text;
  clearTimeout(say.timer);
  say.timer = setTimeout(() => (byId("answer").textContent = ""), ANSWER_MS);
}

function showLink(state, text, view) {
  view?.showStale(["stale", "lost", "cut short"].includes(state));
  Object.assign(byId("link"), { className: `pill ${state.replace(" ", "-")}`, textContent: text });
  const running = ["live", "stale"].includes(state);
  byId("actions").disabled = !running || !pageToken();
  byId("no-token").hidden = !running || Boolean(pageToken());
}

async function press(view, button) {
  const request = { button: button.value, feeder: view.feeder, host: Number(byId("host").value) };
  const headers = { Authorization: `Bearer ${pageToken()}`, "Content-Type": "application/json" };
  const answer = await ask("press", { method: "POST", headers, body: JSON.stringify(request) });
  say(answer?.message ?? "The run did not answer. The table of events shows whether it heard.");
}

/** The run keeps every bus's history. This asks for that of the shown bus, anew with each frame. */
function historyFromRun(view) {
  let [asked, busy, known, unanswered] = ["", false, { bus: -1 }, -1];
  const fetchFor = async (bus, subject) => {
    busy = true;
    const answer = await ask(`history?bus=${bus}`);
    [asked, busy, unanswered] = [subject, false, answer ? -1 : bus];
    if (answer?.from_s) {
      const { from_s, last_s, low, high } = await unpack(answer);
      const lines = [{ label: ", highest", color: ORANGE, values: high, steps: true }, { label: ", lowest", color: BLUE, values: low, steps: true }];
      known = { bus, times: from_s, starts: from_s, lastS: last_s, lines };
    }
    view.redraw();
  };
  return (bus) => {
    const subject = `${bus} ${view.frame.t_s} ${view.phase}`;
    if (subject !== asked && !busy) fetchFor(bus, subject);
    return known.bus === bus ? known : { times: [], lines: [], missing: unanswered === bus };
  };
}

function offerHosts(world) {
  const chosen = byId("host").value || 0;
  const sizes = Array(world.hosts).fill(0);
  for (const host of world.devices.host) if (host >= 0) sizes[host] += 1;
  byId("host").replaceChildren(...sizes.map((size, host) => new Option(size ? `${host} (${counted(size, "device")})` : host, host)));
  byId("host").value = chosen;
}

/** False if the state has new devices, and the run did not tell just which. */
async function showState(view, state) {
  await unpack(state);
  if (state.film && state.devices !== view.world.devices.name.length) {
    const world = await ask("world");
    if (world?.devices.name.length !== state.devices) return false;
    view.showWorld(await unpack(world));
    offerHosts(view.world);
  }
  view.showRun(state);
  if (state.film) view.showFrame(state.film, 0);
  return true;
}

function offerButtons(view) {
  const { world } = view;
  offerHosts(world);
  for (const button of byId("actions").querySelectorAll("button")) button.onclick = () => press(view, button);
  view.onSelect = () => (byId("target").textContent = view.feeder < 0 ? "Everywhere:" : `On ${world.feeders[view.feeder]}:`);
  view.onSelect();
}

async function startDashboard() {
  let world;
  while (!(world = await ask("world", {}, 12 * PATIENCE_MS))) {
    showLink("lost", PHASE_WORDS.lost);
    await pause(POLL_MS);
  }
  const view = new RunView(await unpack(world));
  view.past = historyFromRun(view);
  offerButtons(view);
  // Another run on this port has an address that differs only in its token, for which a browser loads nothing.
  addEventListener("hashchange", async () => {
    const state = await ask("state?after=hidden");
    if (state && state.run !== world.run) location.reload();
  });

  let [seen, seenAt, mayIdle] = ["", -Infinity, true];
  for (;;) {
    // A hidden tab asks for no pictures, and so costs the run nothing, but it must not miss the end.
    const idle = document.hidden && mayIdle;
    const state = await ask(`state?after=${idle ? "hidden" : encodeURIComponent(seen)}`);
    if (state?.run !== world.run) {
      if (hasEnded(view.phase)) return;
      view.showPhase("lost");
      showLink("lost", PHASE_WORDS.lost, view);
    } else if (idle) {
      mayIdle = !hasEnded(state.phase);
      continue;
    } else {
      if (state.serial && (await showState(view, state))) [seen, seenAt] = [state.serial, Date.now()];
      view.showPhase(state.phase);
      if (state.phase !== "running") showLink(state.phase, PHASE_WORDS[state.phase], view);
      else if (state.broken) showLink("stale", "pictures stopped; the run goes on", view);
      else if (Date.now() - seenAt < PATIENCE_MS) showLink("live", "live", view);
      else showLink("stale", seen ? "no new data" : "waiting", view);
    }
    await pause(POLL_MS);
  }
}

startDashboard();

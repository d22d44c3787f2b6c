// The live dashboard: it polls the run, and its buttons send requests with the run's token.

const POLL_MS = 500;
const STALE_MS = 5000;
const ANSWER_MS = 6000;
const runToken = () => new URLSearchParams(location.hash.slice(1)).get("token");

function say(text) {
  byId("answer").textContent = text;
  clearTimeout(say.timer);
  say.timer = setTimeout(() => (byId("answer").textContent = ""), ANSWER_MS);
}

function showLink(state, text) {
  Object.assign(byId("link"), { className: `pill ${state}`, textContent: text });
  byId("actions").disabled = state === "ended" || !runToken();
}

async function press(view, button) {
  const request = { button: button.value, feeder: view.feeder, host: Number(byId("host").value) };
  const headers = { Authorization: `Bearer ${runToken()}`, "Content-Type": "application/json" };
  try {
    const answer = await fetch("press", { method: "POST", headers, body: JSON.stringify(request) });
    say((await answer.json()).message);
  } catch {
    say("The run did not answer.");
  }
}

async function startDashboard() {
  const view = new RunView(await unpack(await (await fetch("world")).json()));
  byId("host").append(...Array.from({ length: view.world.hosts }, (_, host) => new Option(host)));
  for (const button of byId("actions").querySelectorAll("button")) button.onclick = () => press(view, button);
  if (!runToken()) say("To use the buttons, open the whole address that the run printed.");

  let [seen, seenAt] = ["", -Infinity];
  for (;;) {
    // A hidden tab asks for nothing, and so costs the run nothing.
    if (!document.hidden) {
      const state = await fetch(`state?after=${seen}`).then((answer) => answer.json()).catch(() => null);
      if (!state) return showLink("ended", "run ended");
      if (state.film) {
        await unpack(state);
        [seen, seenAt] = [state.serial, Date.now()];
        view.showRun(state);
        view.showFrame(state.film, 0);
      }
      if (state.broken) return showLink("ended", "dashboard stopped; the run goes on");
      if (state.finished) {
        fetch(`state?after=${seen}`).catch(() => null); // tells the run that it may exit
        return showLink("ended", "finished");
      }
      if (Date.now() - seenAt < STALE_MS) showLink("live", "live");
      else showLink("stale", seen ? "no new data" : "waiting");
    }
    await new Promise((resume) => setTimeout(resume, POLL_MS));
  }
}

startDashboard();

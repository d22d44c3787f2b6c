// The offline report: a recorded run with a time slider.

async function startReport() {
  const { world, film, startFrame, toNextFrame, accounts, ...run } = await unpack(JSON.parse(byId("data").textContent));
  const slider = byId("slider");
  const play = byId("play");
  const go = (index) => {
    slider.value = index;
    view.showFrame(film, slider.valueAsNumber);
  };
  const dots = film.t_s.some((t, index) => t - film.t_s[index - 1] > 1.5);
  const past = (bus) => ({
    times: film.t_s,
    lines: [{ label: dots ? ", in each frame" : "", dots, values: film.t_s.map((_, index) => film.sheets.bus_v_pu.at(index, bus)) }],
  });
  const view = new RunView(world, past, film, go);
  slider.max = film.t_s.length - 1;
  slider.oninput = () => go(slider.valueAsNumber);

  let timer = 0;
  const pause = () => {
    clearInterval(timer);
    timer = 0;
    play.textContent = "Play";
  };
  play.onclick = () => {
    if (timer) return pause();
    if (slider.value === slider.max) go(0);
    timer = setInterval(() => (slider.value === slider.max ? pause() : go(slider.valueAsNumber + 1)), 100);
    play.textContent = "Pause";
  };

  byId("save-feeders").onclick = () => saveFeeders(view, toNextFrame);
  byId("save-zones").onclick = () => saveZones(view);
  byId("save-buses").onclick = () => saveBuses(view);
  byId("save-devices").onclick = () => saveDevices(view);
  byId("save-verdicts").onclick = () => saveVerdicts(view);
  Object.assign(byId("save-steps"), { hidden: !world.steppers.length, onclick: () => saveSteps(view) });
  view.showRun(run);
  if (accounts) view.accounts = new Accounts(view, accounts);
  go(startFrame);
}

startReport();

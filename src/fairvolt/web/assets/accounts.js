// What the whole run cost each customer, beside what it cost the others of their zone.

function median(values) {
  const known = values.filter(Number.isFinite).sort((a, b) => a - b);
  return (known[Math.floor((known.length - 1) / 2)] + known[Math.floor(known.length / 2)]) / 2;
}

class Accounts {
  /** `recorded` has the columns of accounts.csv. */
  constructor(view, recorded) {
    const { buses, kinds, zones } = view.world;
    const devices = { ...view.world.devices }; // with the tables' zones, whatever instant is shown later
    const { sun_kwh, curtailed_kwh, tripped_kwh, battery_cycles } = recorded;
    const all = [...devices.name.keys()].filter((device) => kinds[devices.kind[device]] !== "switch");
    const ofZones = (values) => {
      const own = zones.map(() => []);
      for (const i of all) own[devices.zone[i]].push(values[i]);
      const medians = own.map(median);
      return values.map((value, i) => (Number.isNaN(value) ? NaN : medians[devices.zone[i]]));
    };
    const derated_kwh = recorded.derated_kwh ?? sun_kwh.map(() => NaN); // an earlier release's accounts lack it
    const limited_kwh = recorded.limited_kwh ?? sun_kwh.map(() => NaN);
    const bought_kwh = recorded.bought_kwh ?? sun_kwh.map(() => NaN);
    const own_curve_kwh = recorded.own_curve_kwh ?? sun_kwh.map(() => 0);
    const lost = sun_kwh.map((sun, i) => (sun > 0 ? (100 * (curtailed_kwh[i] + own_curve_kwh[i] + tripped_kwh[i])) / sun : NaN));
    const cycles = battery_cycles.map((count, i) => (devices.kind[i] === BATTERY ? count : NaN));
    // A short run has thousandths of a cycle, and two digits must tell them apart.
    const mostCycles = cycles.reduce((most, count) => (count > most ? count : most), 0);
    this.cycleDigits = mostCycles ? Math.min(Math.max(1 - Math.floor(Math.log10(mostCycles)), 3), 6) : 3;
    const shares = { sun_lost_percent: lost, zone_median_sun_lost_percent: ofZones(lost), zone_median_battery_cycles: ofZones(cycles) };
    const names = [
      { title: "device", isText: true, value: (i) => devices.name[i] },
      { title: "kind", isText: true, value: (i) => kinds[devices.kind[i]] },
      { title: "bus", isText: true, value: (i) => buses.name[devices.bus[i]] },
      { title: "zone", isText: true, value: (i) => zones[devices.zone[i]] },
    ];
    const figures = [
      ["PV lost, %", lost, 1],
      ["zone's median, %", shares.zone_median_sun_lost_percent, 1],
      ["available, kWh", sun_kwh, 2],
      ["curtailed, kWh", curtailed_kwh, 2],
      ...(own_curve_kwh.some(Boolean) ? [["by its own curve, kWh", own_curve_kwh, 2]] : []),
      ["trips and outages, kWh", tripped_kwh, 2],
      ["derated or retired, kWh", derated_kwh, 2],
      ...(limited_kwh.some(Boolean) ? [["export limits, kWh", limited_kwh, 2]] : []),
      ["trips", recorded.trips, 0],
      ["battery, kWh", recorded.battery_kwh, 2],
      ["battery cycles", cycles, this.cycleDigits],
      ["zone's median cycles", shares.zone_median_battery_cycles, this.cycleDigits],
      ["more bought, kWh", bought_kwh, 2],
      ["reactive, kvarh", recorded.kvarh, 2],
      ["out of band, s", recorded.out_of_band_s, 1],
    ].map(([title, values, digits]) => ({ title, digits, value: (i) => values[i] }));
    // An outage may fall between two frames.
    this.wasOffGrid = (i) => (recorded.trips[i] ? view.film.t_s.some((_, at) => view.film.sheets.service.at(at, i) in OFF_GRID_SERVICE) : tripped_kwh[i] > 0);
    this.columns = { ...recorded, ...shares };

    const row = (i) =>
      tableRow([
        linkButton(devices.name[i], () => view.goToPanelOf(i)),
        ...names.slice(1).map(({ value }) => value(i)),
        ...figures.map(({ value, digits }) => numberCell(fixed(value(i), digits))),
      ]);
    const fill = () => {
      const wanted = byId("find-account").value.trim().toLowerCase();
      const named = (i) => [devices.name[i], buses.name[devices.bus[i]]].map((name) => name.toLowerCase());
      const found = table.sorted(all.filter((i) => named(i).some((name) => name.includes(wanted))));
      if (wanted) found.sort((a, b) => named(b).includes(wanted) - named(a).includes(wanted));
      fillRows("account-rows", found, row, "No device or bus has this in its name.", "; type a name above to find one");
    };
    const table = new SortedTable(byId("account-head"), [...names, ...figures], fill, names.length);
    byId("find-account").oninput = fill;
    fill();
    byId("accounts").hidden = byId("save-accounts").hidden = false;
    byId("save-accounts").onclick = () =>
      saveColumns("accounts.csv", all, {
        ...Object.fromEntries(names.map(({ title, value }) => [title, value])),
        ...Object.fromEntries(Object.entries(this.columns).map(([name, column]) => [name, (i) => column[i]])),
      });
  }

  /** For the panel of the chosen device. */
  facts(device) {
    if (device < 0) return [];
    const own = Object.fromEntries(Object.entries(this.columns).map(([name, column]) => [name, column[device]]));
    const causes = [own.trips && counted(own.trips, "trip"), this.wasOffGrid(device) && "outages"].filter(Boolean);
    const trips = causes.length ? `, ${fixed(own.tripped_kwh, 2)} kWh of it to ${causes.join(" and ")}` : "";
    const sun = `${fixed(own.sun_lost_percent, 1)}% of its PV energy lost${trips}; its zone's median is ${fixed(own.zone_median_sun_lost_percent, 1)}%`;
    const work = `${fixed(own.battery_kwh, 2)} kWh moved, ${fixed(own.battery_cycles, this.cycleDigits)} cycles; its zone's median is ${fixed(own.zone_median_battery_cycles, this.cycleDigits)}`;
    const derated = `${fixed(own.derated_kwh, 3)} kWh more lost, ${percent(own.derated_kwh / (own.derated_kwh + own.sun_kwh), 1)} of all its PV energy`;
    const ofSun = [...(Number.isNaN(own.sun_lost_percent) ? [] : [["Whole run", sun]]), ...(own.derated_kwh ? [["Derated or retired", derated]] : [])];
    if (own.limited_kwh) ofSun.push(["Export limits", `${fixed(own.limited_kwh, 3)} kWh more withheld`]);
    const purchase = `${fixed(Math.abs(own.bought_kwh), 2)} kWh ${own.bought_kwh > 0 ? "more" : "less"} than without control`;
    const bought = own.bought_kwh ? [["Bought", purchase]] : [];
    if (ofSun.length) return [...ofSun, ...bought];
    return Number.isNaN(own.zone_median_battery_cycles) ? [] : [["Whole run", work], ...bought];
  }
}

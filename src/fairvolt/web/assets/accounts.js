// What the whole run cost each member.

// Title and decimals of the columns of accounts.csv that the table shows.
const ACCOUNT_LOOKS = {
  sun_kwh: ["sun, kWh", 2],
  curtailed_kwh: ["curtailed, kWh", 2],
  kvarh: ["reactive, kvarh", 2],
  battery_kwh: ["battery, kWh", 2],
  battery_cycles: ["battery cycles", 3],
  out_of_band_s: ["out of band, s", 1],
  trips: ["trips", 0],
};

const members = ({ devices, kinds }) => [...devices.name.keys()].filter((device) => kinds[devices.kind[device]] !== "switch");

function showAccounts(view, accounts) {
  const { devices, buses, kinds } = view.world;
  const figures = Object.entries(ACCOUNT_LOOKS).map(([name, [title, digits]]) => ({ title, digits, value: (i) => accounts[name][i] }));
  const names = [
    { title: "device", isText: true, value: (i) => devices.name[i] },
    { title: "kind", isText: true, value: (i) => kinds[devices.kind[i]] },
    { title: "bus", isText: true, value: (i) => buses.name[devices.bus[i]] },
  ];
  const row = (i) =>
    tableRow([
      linkButton(devices.name[i], () => view.goTo(-1, devices.bus[i], i)),
      ...names.slice(1).map(({ value }) => value(i)),
      ...figures.map(({ value, digits }) => numberCell(fixed(value(i), digits))),
    ]);
  const fill = () => fillRows("account-rows", table.sorted(members(view.world)), row, "None.");
  const table = new SortedTable(byId("account-head"), [...names, ...figures], fill, names.length + 1);
  fill();
  byId("accounts").hidden = byId("save-accounts").hidden = false;
  byId("save-accounts").onclick = () =>
    saveColumns("accounts.csv", members(view.world), {
      ...Object.fromEntries(names.map(({ title, value }) => [title, value])),
      ...Object.fromEntries(Object.entries(accounts).map(([name, column]) => [name, (i) => column[i]])),
    });
}

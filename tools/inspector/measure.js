// node measure.js API_URL: how quick the inspector is on a server's first room, and how long it makes
// others wait. The probe is a small request that goes ahead of the inspector's, as a join does.

import { Server, launchBrowser, openPage } from "./stage.js";

const ROUNDS = 15;

const server = new Server("", process.argv[2]);
const [{ room_id: room, resolved, create_event_id: create }] = (await server.ask("rooms")).rooms;
const ask = (rest) => server.ask(`rooms/${encodeURIComponent(room)}/${rest}`);
const eventAt = async (position) => (await ask(`graph?limit=1&position=${position}`)).at;
const within = (back) => () => eventAt(resolved - 1 - Math.floor(Math.random() * Math.min(back, resolved)));
const mergeWithin = (back) => async () => (await ask(`graph?limit=1&seek=merge&at=${await within(back)()}`)).at;

async function timed(work) {
  const began = performance.now();
  await work();
  return performance.now() - began;
}

async function measure(label, choose, work) {
  const [times, waits] = [[], []];
  for (let round = 0; round < ROUNDS; round++) {
    const at = await choose();
    let longest = 0;
    const running = timed(() => work(at)).then((time) => times.push(time));
    while (times.length === round) longest = Math.max(longest, await timed(() => ask(`events/${create}`)));
    await running;
    waits.push(longest);
  }
  const spread = (all) => [all.sort((a, b) => a - b)[ROUNDS >> 1], all.at(-1)].map((ms) => ms.toFixed(1)).join(" / ");
  console.log(`| ${label} | ${spread(times)} | ${spread(waits)} |`);
}

console.log(`${resolved} events. Milliseconds: the median / the worst of ${ROUNDS}, each at another event.`);
console.log("| | Takes | The probe's longest wait |\n|---|---|---|");
await measure("nothing, for 50 ms", within(1), () => new Promise((done) => setTimeout(done, 50)));
await measure("graph, in the newest 1,000", within(1000), (at) => ask(`graph?at=${at}`));
await measure("graph, anywhere", within(resolved), (at) => ask(`graph?at=${at}`));
await measure("first page of a state, anywhere", within(resolved), (at) => ask(`search?at=${at}`));
await measure("search that finds nothing, in the newest 1,000", within(1000), (at) =>
  ask(`search?at=${at}&text=nobody`),
);
for (const back of [1000, 20_000, 100_000, resolved]) {
  const where = back === resolved ? "anywhere" : `in the newest ${back.toLocaleString("en")}`;
  await measure(`explanation of a merge, ${where}`, mergeWithin(back), (at) => ask(`explain?at=${at}`));
  await measure(`certificate, ${where}`, within(back), (at) => ask(`state/${at}`));
}
await measure("first page of `entries`, anywhere", within(resolved), (at) => ask(`entries?at=${at}`));

const browser = await launchBrowser();
const page = await openPage(browser, server.page({ room }));
await measure("in Chromium: the DAG and the state, anywhere", within(resolved), async (at) => {
  await page.goto(server.page({ room, at, tab: "state" }));
  await page
    .locator(`.results a[href*="${encodeURIComponent(at)}"]`)
    .first()
    .waitFor();
});
await browser.close();

// The inspector says that all is well only if it knows that, and shows what is there now.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { PROGRAMS, Stage, eventually, freeAddress, launchBrowser, openPage } from "./stage.js";

const [ALICE, BOB, CAROL] = ["alice", "bob", "carol"].map((it) => `@${it}:example.org`);
const TOPIC = { topic: "three   spaces, a\u200cjoiner, a\u200fmark and a\u{e0041}tag" };

const stage = new Stage();
let browser;

before(async () => (browser = await launchBrowser()));

after(async () => {
  await browser?.close();
  await stage.clear();
});

async function visit(address, look) {
  const page = await openPage(browser, address);
  await look(page);
  assert.deepEqual(page.complaints, []);
  await page.close();
}

/** Writes a TARDIS scenario, in which Alice's topic falls to her demotion. With `ban`, Bob is then banned. */
function writeStory(name, ban) {
  const events = [];
  const add = (id, sender, type, key, content, auth, prev = events.slice(-1).map((it) => it.event_id)) => {
    const cited = { prev_events: prev, auth_events: auth };
    events.push({ event_id: id, sender, type: `m.room.${type}`, state_key: key, content, ...cited });
  };
  const [byCarol, byAlice] = ["$carol", "$alice"].map((it) => ["$create", it, "$levels"]);
  add("$create", CAROL, "create", "", { creator: CAROL }, []);
  add("$carol", CAROL, "member", CAROL, { membership: "join" }, ["$create"]);
  add("$levels", CAROL, "power_levels", "", { users: { [CAROL]: 100, [ALICE]: 50 } }, ["$create", "$carol"]);
  add("$rules", CAROL, "join_rules", "", { join_rule: "public" }, byCarol);
  add("$alice", ALICE, "member", ALICE, { membership: "join" }, ["$create", "$levels", "$rules"]);
  add("$named", ALICE, "member", ALICE, { membership: "join", displayname: "A" }, [...byAlice, "$rules"]);
  for (let it = 0; it < 12; it++) add(`$guest${it}`, ALICE, "member", `@${it}:example.org`, { membership: "invite" }, byAlice);
  add("$topic", ALICE, "topic", "", TOPIC, byAlice);
  add("$demotion", CAROL, "power_levels", "", { users: { [CAROL]: 100 } }, byCarol, ["$named"]);
  add("$merge", CAROL, "message", undefined, { body: "healed" }, byCarol, ["$topic", "$demotion"]);
  if (ban) add("$ban", CAROL, "member", BOB, { membership: "ban", reason: "x".repeat(1200) }, byCarol);
  writeFileSync(join(stage.folder, name), JSON.stringify({ tardis_version: 1, events }));
  return join(stage.folder, name);
}

test("a file that lacks an event gets no all-clear, and its waiting events can be found", async () => {
  const { events } = stage.generate("tangle", "--shape", "hostile");
  writeFileSync(join(stage.folder, "cut.jsonl"), events.toSpliced(11, 1).join("\n"));
  const dump = await stage.inspect(join(stage.folder, "cut.jsonl"));
  const { rooms } = await dump.ask("status");
  const { at } = await dump.ask(`rooms/${encodeURIComponent(rooms[0].room_id)}/graph?seek=waiting`);
  await visit(`${dump.printed}&tab=state&when=now`, async (page) => {
    await page.getByText(/It leaves out \d+ events/).waitFor();
    await page.getByRole("button", { name: "State resets" }).click();
    assert.match(await page.locator(".resets-list").textContent(), /cannot be judged/);
    assert.equal(await page.locator(".resets-list .notice.good").count(), 0);
    await page.getByLabel("Go to an event ID").fill(at.slice(0, 9));
    await page.keyboard.press("Enter");
    await page.locator(".head").getByText(at).waitFor();
  });
});

test("a repair can be copied from the page and from the terminal", async () => {
  const file = writeStory("repair.json");
  await visit((await stage.inspect(file)).printed, async (page) => {
    await page.getByRole("button", { name: "State resets" }).click();
    assert.deepEqual(JSON.parse(await page.locator(".reset li bdi").last().innerText()), TOPIC);
  });
  assert.throws(
    () => execFileSync(join(PROGRAMS, "roomstate"), ["audit", file, "--unverified"], { stdio: "pipe" }),
    ({ stdout }) => JSON.parse(String(stdout).match(/ with (\{.*)/)[1]).topic === TOPIC.topic,
  );
});

test("a replay that is cut says so, and a change of name is no join", async () =>
  visit((await stage.inspect(writeStory("replay.json"))).printed, async (page) => {
    assert.match(await page.locator("details", { hasText: "The order of replay" }).textContent(), /10 of \d+ steps/);
    assert.match(await page.locator(".body").textContent(), /It is well formed, and cites/);
    assert.equal(await page.locator(".dag .verb", { hasText: "changes their profile" }).count(), 1);
  }));

test("a reload shows a ban that the file has gained, in the same view", async () =>
  visit(`${(await stage.inspect(writeStory("growing.json"))).printed}&tab=state`, async (page) => {
    const asOf = await page.getByText("As of").textContent();
    await page.reload();
    assert.equal(await page.getByText("As of").textContent(), asOf);
    writeStory("growing.json", true);
    await page.reload();
    assert.equal(await page.locator(".body h3").textContent(), "The room's current state");
    assert.equal(await page.locator(".results tr", { hasText: BOB }).locator("td").nth(2).textContent(), "ban");
  }));

test("an assumed current state says so, whichever event is chosen", async () => {
  const generate = ["gaps", "--database", "1", "--scale", "0.0005", "--gaps", "20", "--out", stage.folder];
  execFileSync(join(PROGRAMS, "roomstate-lab"), generate);
  const database = await stage.inspect(join(stage.folder, "homeserver.db"));
  const room = (await database.ask("status")).rooms[0].room_id;
  const { at } = await database.ask(`rooms/${encodeURIComponent(room)}/graph?position=0`);
  await visit(database.page({ room, at, tab: "state", when: "now" }), async (page) => {
    await page.locator(".results tbody tr").first().waitFor();
    assert.match(await page.locator(".results").textContent(), /Assumed\./);
  });
});

test("neither a paused peer nor a paused server stays green", async () => {
  const [own, other] = [await stage.start(await freeAddress()), await stage.start(await freeAddress())];
  const { room_id: room } = await own.ask("rooms", { creator: `@a:${own.name}` });
  await other.ask(`rooms/${encodeURIComponent(room)}/join`, { via: [own.name], until: "resident" });
  await visit(own.page({}), async (page) => {
    await page.getByText("in agreement").waitFor();
    own.process.kill("SIGSTOP");
    await page.getByText("the server is out of reach").waitFor();
    assert.equal(await page.locator(".badge.good").count(), 0);
    own.process.kill("SIGCONT");
    await page.getByText("in agreement").waitFor();
    other.process.kill("SIGSTOP");
    for (let rounds = 0; rounds < 3; rounds++) {
      const peers = await own.ask(`rooms/${encodeURIComponent(room)}/peers`);
      assert.deepEqual(peers.map((it) => it.agreement), ["unknown"]);
    }
    await eventually(() => page.getByText("no answer").count());
  });
});

// `roomstate inspect` in headless Chromium: a dump and a database, with no server and no keys.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { PROGRAMS, Stage, eventually, launchBrowser, openPage, screenshot } from "./stage.js";

const PHONE = { viewport: { width: 375, height: 740 } };
const [ALICE, BOB, CAROL] = ["alice", "bob", "carol"].map((it) => `@${it}:a-rather-long-server-name.example.org`);

const stage = new Stage();
let browser, dump, database;

before(async () => {
  writeFileSync(join(stage.folder, "partition.json"), JSON.stringify(partition()));
  const generate = ["gaps", "--database", "2", "--scale", "0.0005", "--gaps", "30", "--out", stage.folder];
  execFileSync(join(PROGRAMS, "roomstate-lab"), generate);
  dump = await stage.inspect(join(stage.folder, "partition.json"));
  database = await stage.inspect(join(stage.folder, "homeserver.db"));
  browser = await launchBrowser();
});

after(async () => {
  await browser?.close();
  await stage.clear();
});

/** A TARDIS scenario. Alice unbans Bob on one side of a long partition, and is demoted on the other. */
function partition() {
  const events = [];
  const add = (id, sender, type, key, content, auth, prev = events.slice(-1).map((it) => it.event_id)) =>
    events.push({
      event_id: id,
      sender,
      type: `m.room.${type}`,
      state_key: key,
      content,
      prev_events: prev,
      auth_events: auth,
    });
  const member = (id, sender, user, membership, auth) => add(id, sender, "member", user, { membership }, auth);
  const levels = (level) => ({ users: { [CAROL]: 100, [ALICE]: level } });
  const byCarol = ["$create", "$carol", "$levels"];
  const talk = (side, length) =>
    Array.from({ length }, (_, it) => add(`$${side}${it}`, CAROL, "message", undefined, { body: side }, byCarol));
  add("$create", CAROL, "create", "", { creator: CAROL }, []);
  member("$carol", CAROL, CAROL, "join", ["$create"]);
  add("$levels", CAROL, "power_levels", "", levels(50), ["$create", "$carol"]);
  add("$rules", CAROL, "join_rules", "", { join_rule: "public" }, byCarol);
  add("$name", CAROL, "name", "", { name: "The Lounge" }, byCarol);
  member("$alice", ALICE, ALICE, "join", ["$create", "$levels", "$rules"]);
  member("$ban", CAROL, BOB, "ban", byCarol);
  member("$unban", ALICE, BOB, "leave", ["$create", "$levels", "$alice", "$ban"]);
  talk("left", 300);
  add("$demotion", CAROL, "power_levels", "", levels(0), byCarol, ["$ban"]);
  talk("right", 200);
  add("$merge", CAROL, "message", undefined, { body: "healed" }, byCarol, ["$left299", "$right199"]);
  return { tardis_version: 1, events };
}

async function visit(address, look, options) {
  const page = await openPage(browser, address, options);
  await look(page);
  assert.deepEqual(page.complaints, []);
  await page.close();
}

const settled = (page) =>
  page.waitForFunction(() => document.querySelector(".body > *") && !document.querySelector('[aria-busy="true"]'));
const chosen = (page) => page.locator('.dag .row[aria-current="true"]').getAttribute("data-id");

test("a dump opens by its name, and both sides of its partition fit on the screen", () =>
  visit(dump.printed, async (page) => {
    await page.locator("h1", { hasText: "The Lounge" }).waitFor();
    await page.getByText("signatures not all checked").waitFor();
    await settled(page);
    const folds = await page.locator(".row.fold").allTextContents();
    assert.deepEqual(folds.sort(), ["196 events, 1 power event among them", "296 events, 1 power event among them"]);
    const isInView = (row) =>
      row.getBoundingClientRect().bottom <= row.closest(".canvas").getBoundingClientRect().bottom;
    assert.ok(await page.locator(".row", { hasText: "bans" }).evaluate(isInView), "the fork is out of view");
    assert.match(
      await page.locator(".body .notice").first().textContent(),
      /unban of .* was undone, because .* demoted/,
    );
    await screenshot(page, "inspect-partition");

    const middle = await page.locator(".row.fold").first().getAttribute("data-id");
    await page.locator(".row.fold").first().click();
    await page.locator(".head").getByText(middle).waitFor();
    await page.getByLabel("fold straight runs").uncheck();
    await eventually(async () => (await page.locator(".row.fold").count()) === 0);
    assert.equal(await page.locator(".dag .row").count(), 50);
  }));

test("the resets are listed, and lead to the undone event and its auth chain", () =>
  visit(dump.printed, async (page) => {
    await page.getByRole("button", { name: "State resets" }).click();
    const text = await page.locator(".reset").textContent();
    assert.ok(
      text.includes(`${ALICE}'s unban of ${BOB} was undone, because ${CAROL} demoted ${ALICE} on another branch`),
    );
    assert.ok(text.includes(`${CAROL} sends m.room.member for ${BOB} with {"membership":"leave"}`), text);
    const lost = page.locator(".reset a.id").first();
    const [id, shortened] = [await lost.getAttribute("title"), await lost.textContent()];
    await lost.click();
    await page.locator(".head").getByText(id).waitFor();
    await page.locator(".tabs").getByText("Auth chain").click();
    await page.locator(".body .graph").waitFor();
    const verbs = await page.locator(".body .verb").allTextContents();
    assert.deepEqual(verbs, [
      "unbans",
      "bans",
      "joins",
      "sets join_rules",
      "sets power_levels",
      "joins",
      "sets create",
    ]);
    assert.equal(await page.locator(".body .edge:not(.stub)").count(), 7);
    await screenshot(page, "inspect-resets");

    await page.getByRole("button", { name: "Events" }).click();
    await page.getByRole("button", { name: "first" }).click();
    await eventually(async () => (await chosen(page)) !== id);
    await page.getByLabel("Go to an event ID").fill(shortened);
    await page.keyboard.press("Enter");
    await eventually(async () => (await chosen(page)) === id);
  }));

test("a phone shows each row's verb, however many lanes there are, and nothing runs off the screen", async () => {
  const isWhole = (it) => it.scrollWidth <= it.clientWidth && it.getBoundingClientRect().right <= innerWidth;
  const { rooms } = await database.ask("status");
  for (const address of [dump.printed, database.page({ room: rooms[0].room_id })]) {
    const look = async (page) => {
      await settled(page);
      const verbs = await page.locator(".row .verb").all();
      assert.ok(verbs.length > 10);
      for (const it of [...verbs, page.locator("main"), page.locator("header")]) assert.ok(await it.evaluate(isWhole));
      await screenshot(page, "inspect-phone");
      await page.getByRole("button", { name: "State resets" }).click();
      await page.locator(".resets-list").waitFor();
      assert.ok(await page.locator(".resets").evaluate(isWhole));
      await screenshot(page, "inspect-phone-resets");
    };
    await visit(address, look, PHONE);
  }
});

test("a database lists its rooms, and a state after a gap is shown and labelled", () =>
  visit(database.printed, async (page) => {
    await page.getByText("2 rooms").waitFor();
    await screenshot(page, "inspect-rooms");
    await page.locator("td a", { hasText: "Open Harbor" }).first().click();
    await page.getByText("states after gaps are assumed").waitFor();
    await settled(page);
    await page.getByTitle("Older gap").click();
    await page.getByText("A gap lies right before this event").waitFor();
    assert.ok((await page.locator(".row.missing").count()) > 0);
    await page.locator(".tabs").getByText("State").click();
    await page.locator(".results tbody tr").first().waitFor();
    assert.equal(await page.locator(".tabs").getByText("Certificate").count(), 0);
    await screenshot(page, "inspect-gap");
  }));

test("an answer to /state opens on its events, which no edge connects, and its state can be read", async () => {
  const { events } = stage.generate("whole", "--scale", "0.0001");
  const pdus = events.map((it) => JSON.parse(it)).filter((it) => it.state_key !== undefined);
  const state = new Map(pdus.map((it) => [`${it.type} ${it.state_key}`, it]));
  writeFileSync(join(stage.folder, "state.json"), JSON.stringify({ pdus: [...state.values()], auth_chain: pdus }));
  await visit((await stage.inspect(join(stage.folder, "state.json"))).printed + "&tab=state", async (page) => {
    await page.getByText("The room's current state").waitFor();
    await settled(page);
    assert.equal(await page.locator(".results tbody tr").count(), 50);
    assert.equal(await page.locator(".dag a.row:not(.fold)").count(), 50);
  });
});

test("another site cannot read the rooms, and a token is needed if one is set", async () => {
  const ask = (server, headers) => fetch(`${server.address}/_roomstate/v1/status`, { headers });
  assert.equal((await ask(database, { origin: "http://elsewhere.example" })).status, 403);
  const guarded = await stage.inspect(join(stage.folder, "homeserver.db"), "--token", "sesame");
  assert.equal((await ask(guarded, {})).status, 401);
  assert.equal((await ask(guarded, { authorization: "Bearer sesame" })).status, 200);
});

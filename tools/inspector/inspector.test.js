// The inspector in headless Chromium, against real servers. `screenshots/` shows what it saw.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { existsSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { delimiter, join } from "node:path";
import { after, before, test } from "node:test";
import { PROGRAMS, Stage, VERIFIER, eventually, freeAddress, launchBrowser, openPage, screenshot } from "./stage.js";

const MARKUP = `<img src=x onerror=alert(1)><script>alert(2)</script>"'><svg onload=alert(3)>`;

const stage = new Stage();
const keysFile = join(stage.folder, "pinned.json");
let browser, server, peer, harbor, tangle;

before(async () => {
  const rooms = [
    stage.generate("harbor", "--scale", "0.002"),
    stage.generate("tangle", "--shape", "hostile", "--seed", "3"),
  ];
  writeFileSync(keysFile, JSON.stringify({ ...rooms[0].keys, ...rooms[1].keys }));
  const names = [await freeAddress(), await freeAddress()];
  server = await stage.start(
    names[0],
    "--keys",
    keysFile,
    "--replica",
    names[1],
    "--set",
    `inspector_verifier=${VERIFIER}`,
  );
  peer = await stage.start(names[1], "--keys", keysFile, "--replica", names[0]);
  [harbor, tangle] = [await hold(server, rooms[0].events), await hold(server, rooms[1].events)];
  await eventually(async () => (await tangle.ask("peers"))[0]?.agreement === "agrees");
  browser = await launchBrowser();
});

after(async () => {
  await browser?.close();
  await stage.clear();
});

async function hold(server, events) {
  const { saved } = await server.ask("events", events.join("\n"));
  const room = JSON.parse(events[1]).room_id;
  const ask = (rest, body) => server.ask(`rooms/${encodeURIComponent(room)}/${rest}`, body);
  return { room, events, ids: saved, ask };
}

/** Runs `look` on a new tab, which must have no complaint afterwards. */
async function visit(address, look, options) {
  const page = await openPage(browser, address, options);
  await look(page);
  assert.deepEqual(page.complaints, []);
  await page.close();
}

const settled = (page) =>
  page.waitForFunction(() => document.querySelector(".body > *") && !document.querySelector('[aria-busy="true"]'));
const chosen = (page) => page.locator('.row[aria-current="true"]').getAttribute("data-id");
const column = (page, number) =>
  page.locator(`.results td:nth-child(${number}) [title]`).evaluateAll((all) => all.map((it) => it.title));

async function openTab(page, label) {
  await page.locator(".tabs").getByText(label).click();
  await page.locator('.tabs [aria-current="true"]', { hasText: label }).waitFor();
  await settled(page);
}

test("every edge is drawn, from its child down to its parent, and through no other event", () =>
  visit(server.page({ room: tangle.room }), async (page) => {
    await settled(page);
    const { events } = await tangle.ask("graph");
    const drawn = await page.evaluate(() => {
      const ids = [...document.querySelectorAll(".row")].map((row) => row.dataset.id);
      const boxes = [...document.querySelectorAll(".graph .marker, .graph .cross")].map((it) => it.getBBox());
      const centres = boxes.map(({ x, y, width, height }) => new DOMPoint(x + width / 2, y + height / 2));
      return [...document.querySelectorAll(".graph .edge:not(.stub)")].map((edge) =>
        ids.filter((_, row) => edge.isPointInStroke(centres[row]) || isEnd(edge, centres[row])).join(" "),
      );

      function isEnd(edge, centre) {
        return [0, edge.getTotalLength()]
          .map((it) => edge.getPointAtLength(it))
          .some(({ x, y }) => Math.hypot(x - centre.x, y - centre.y) < 1);
      }
    });
    const isShown = (id) => events.some((event) => event.event_id === id);
    const edges = events.flatMap((event) =>
      [...new Set(event.prev_events)].filter(isShown).map((parent) => `${event.event_id} ${parent}`),
    );
    assert.ok(edges.length > events.length, "the room has no merges");
    assert.deepEqual(drawn.sort(), edges.sort());
    assert.equal(await page.locator(".graph .cross").count(), events.filter((it) => it.status === "rejected").length);
  }));

test("a rejected event shows its rule, and Back returns", () =>
  visit(
    server.page({ room: tangle.room }),
    async (page) => {
      await settled(page);
      const newest = await chosen(page);
      await page.getByTitle("Older rejected").click();
      await eventually(async () => (await chosen(page)) !== newest);
      const { checks } = await tangle.ask(`explain?at=${await chosen(page)}`);
      await page.getByText(`Rejected by rule ${checks.at(-1).failed.rule}: ${checks.at(-1).failed.reason}`).waitFor();
      await screenshot(page, "rejected");
      await page.goBack();
      await eventually(async () => (await chosen(page)) === newest);
    },
    { colorScheme: "dark" },
  ));

test("a server lists the state resets of a room", () =>
  visit(server.page({ room: tangle.room }), async (page) => {
    const { resets } = await tangle.ask("resets");
    await page.getByRole("button", { name: "State resets" }).click();
    // The explanation beside the list may have the same words.
    await page.locator(".reset").getByText(resets[0].why).first().waitFor();
    assert.equal(await page.locator(".reset").count(), resets.length);
  }));

test("a merge shows who won each entry, why the others lost, and a state reset", async () => {
  const answers = [];
  for (const at of tangle.ids) answers.push(await tangle.ask(`explain?at=${at}`));
  const { event_id: at, merge } = answers.find((it) => it.merge?.resets > 0);
  await visit(server.page({ room: tangle.room, at }), async (page) => {
    await settled(page);
    const text = await page.locator(".body").textContent();
    for (const { why, place, event_id: id } of merge.keys.flatMap((key) => key.candidates)) {
      assert.ok(text.includes(why) && text.includes(`#${place} ${id.slice(0, 9)}`), why);
    }
    assert.ok(text.includes("State reset."));
    await page.getByText("in agreement").waitFor();
    await screenshot(page, "merge");
  });
});

test("a click shows the state there, in pages that leave nothing out, and it can be searched", () =>
  visit(server.page({ room: harbor.room, at: harbor.ids[400], tab: "state" }), async (page) => {
    const row = page.locator("a.row").nth(20);
    const at = await row.getAttribute("data-id");
    await row.click();
    await page.locator(".head").getByText(at).waitFor();
    await settled(page);
    const { state, state_hash: hash, next } = await harbor.ask(`entries?at=${at}`);
    for (let rest = next; rest;) {
      const more = await (await fetch(server.address + rest)).json();
      state.push(...more.state);
      rest = more.next;
    }
    await page.getByText(hash).waitFor();
    await screenshot(page, "state");
    const shown = await column(page, 4);
    for (const more = page.getByText("next ›"); await more.isEnabled(); shown.push(...(await column(page, 4)))) {
      await more.click();
      await settled(page);
    }
    assert.ok(shown.length > 100);
    assert.deepEqual(shown.sort(), state.map((entry) => entry[2]).sort());

    const [, user, id] = state.find(([type]) => type === "m.room.member");
    await page.getByLabel("Search the state").fill(user);
    await settled(page);
    assert.deepEqual(await column(page, 4), [id]);
    await page.getByText("why?").click();
    await page.locator(".body", { hasText: "One entry" }).getByTitle(id).first().waitFor();
  }));

test("the certificate's commands work when they are pasted into a shell", () =>
  visit(server.page({ room: harbor.room, tab: "certificate" }), async (page) => {
    const [download] = await Promise.all([page.waitForEvent("download"), page.getByText("Save answer.json").click()]);
    await download.saveAs(join(stage.folder, "answer.json"));
    await screenshot(page, "certificate");
    const [inline, history, keys] = await page.locator("pre").allTextContents();
    assert.match(shell(`${keys} && ${inline}`), /verified on the `checkpoint` basis/);
    assert.match(shell(history), /verified on the `history` basis/);
  }));

const noVerifier = !existsSync(VERIFIER) && "run crates/wasm/build first";
test(
  "the page verifies certificates, and refuses a false hash, a changed byte and wrong keys",
  { skip: noVerifier },
  () =>
    visit(server.page({ room: harbor.room, tab: "certificate" }), async (page) => {
      const check = async (label, outcome) => {
        await page.getByRole("button", { name: label }).click();
        await page.locator(".outcome").getByText(outcome).waitFor();
      };
      await check("Check the step", "Verified on the checkpoint basis");
      await check("Check the whole history", "Verified on the history basis");
      await screenshot(page, "verified");
      await page
        .locator("input[type=file]")
        .setInputFiles({ name: "keys.json", mimeType: "", buffer: Buffer.from("{}") });
      await check("Check the whole history", "Refused");

      const flipped = (text) => {
        const bytes = Buffer.from(text, "base64");
        bytes[bytes.length - 40] ^= 1;
        return bytes.toString("base64");
      };
      for (const lie of [() => ({ state_hash: "0".repeat(64) }), (it) => ({ certificate: flipped(it.certificate) })]) {
        const answer = await harbor.ask(`state/${await chosen(page)}`);
        await page.route("**/state/*", (route) => route.fulfill({ json: { ...answer, ...lie(answer) } }));
        await page.reload();
        await check("Check the step", "Refused");
      }
    }),
);

function shell(line) {
  const env = { ...process.env, no_proxy: "*", PATH: PROGRAMS + delimiter + process.env.PATH };
  return execFileSync("bash", ["-c", line], { cwd: stage.folder, env, encoding: "utf8", stdio: "pipe" });
}

test("events that wait are drawn with what they wait for, and an assumed state says so", async () => {
  const alone = await stage.start(await freeAddress(), "--keys", keysFile);
  const withheld = 300;
  await hold(alone, harbor.events.slice(0, withheld + 9).toSpliced(withheld, 1));
  await visit(alone.page({ room: harbor.room }), async (page) => {
    await page.getByText(/incomplete: \d+ events? not yet resolvable/).waitFor();
    await page.getByRole("button", { name: /\d waiting/ }).click();
    await page.locator(".body", { hasText: "Not yet resolvable" }).getByText(harbor.ids[withheld]).waitFor();
    assert.equal(await page.locator(".row.missing").getAttribute("data-id"), harbor.ids[withheld]);
    await screenshot(page, "waiting");

    const [at, state] = [harbor.ids[withheld + 1], [harbor.ids[0]]];
    await fetch(`${alone.address}/_roomstate/v1/rooms/${harbor.room}/assumptions/state/${at}`, {
      method: "PUT",
      body: JSON.stringify({ state }),
    });
    await page.goto(alone.page({ room: harbor.room, at, tab: "certificate" }));
    await page.getByText("It has no certificate, and is never signed").waitFor();
    await screenshot(page, "assumed");
  });
});

test("the overview follows a join through its stages, and compares peers", async () => {
  const newcomer = await stage.start(await freeAddress(), "--keys", keysFile, "--witness", peer.name);
  await visit(newcomer.page({}), async (page) => {
    await page.getByText("It has joined no room").waitFor();
    const reach = (until) => newcomer.ask(`rooms/${harbor.room}/join`, { via: [server.name], until });
    await reach("verified");
    await page.getByText("✓ verified").waitFor();
    assert.equal(await page.getByText("✓ resident").count(), 0);
    await page.getByText("member, without the history").waitFor();
    await reach("resident");
    await page.getByText("✓ resident").waitFor();
    const names = harbor.events.map((it) => JSON.parse(it)).filter((it) => it.type === "m.room.name");
    const link = page.locator("section", { hasText: "Standing" }).locator("td a").first();
    await eventually(async () => names.map((it) => it.content.name).includes(await link.textContent()));
    await page.getByText("in agreement").waitFor();
    await screenshot(page, "overview");
  });
});

async function newRoom(on) {
  const sender = `@alice:${on.name}`;
  const { room_id: room } = await on.ask("rooms", { creator: sender });
  const set = (user, membership) =>
    on.ask(`rooms/${room}/send`, { sender: user, type: "m.room.member", state_key: user, content: { membership } });
  return { room, set };
}

test("the newest event shows the current state, and the one before it on request", async () => {
  const [{ room, set }, bob] = [await newRoom(server), `@bob:${server.name}`];
  await visit(server.page({ room, tab: "state" }), async (page) => {
    const membership = (value) => page.locator(".results tr", { hasText: bob }).getByText(value).waitFor();
    for (const value of ["join", "leave"]) {
      await set(bob, value);
      await page.getByRole("button", { name: "newest" }).click();
      await membership(value);
    }
    await page.getByText("Show the state before this event").click();
    await membership("join");
  });
});

test("an agreement does not outlive its peer", async () => {
  const names = [await freeAddress(), await freeAddress()];
  const replicas = (other) => ["--set", `replicas=["${other}"]`];
  const [one, other] = [await stage.start(names[0], ...replicas(names[1])), await stage.start(names[1], ...replicas(names[0]))];
  const { room } = await newRoom(one);
  await visit(one.page({ room }), async (page) => {
    await page.getByText("in agreement").waitFor();
    other.process.kill("SIGSTOP");
    await page.getByText("no answer").waitFor();
  });
});

test("the list of resets follows the room, and its repairs can be sent as they stand", async () => {
  const alone = await stage.start(await freeAddress(), "--keys", keysFile);
  await hold(alone, tangle.events.slice(0, 4));
  await visit(alone.page({ room: tangle.room }), async (page) => {
    const open = (pane) => page.getByRole("button", { name: pane, exact: true }).click();
    await page.getByText("4 events").waitFor();
    await open("State resets");
    await page.getByText("No entry of this room's state has gone backwards").waitFor();
    const { resets } = await (await hold(alone, tangle.events)).ask("resets");
    await page.getByText("Events have come since").waitFor();
    await open("Events");
    await open("State resets");
    // The explanation beside the list may have the same words.
    await page.locator(".reset").getByText(resets[0].why).first().waitFor();
    const [shown, repairs] = [await page.locator(".reset li").allTextContents(), resets.flatMap((it) => it.repairs)];
    assert.ok(repairs.length > 0 && shown.length === repairs.length);
    repairs.forEach((it, n) => assert.ok(shown[n].includes(it.type) && shown[n].endsWith(JSON.stringify(it.content))));

    const content = { users: Object.fromEntries(Array.from({ length: 40 }, (_, n) => [`@user${n}:a.test`, n])) };
    const long = { ...resets[0], repairs: [{ ...repairs[0], content }] };
    await page.route("**/resets?*", (route) => route.fulfill({ json: { resets: [long], total: 1 } }));
    await open("State resets");
    await page.getByText(JSON.stringify(content)).waitFor();
  });
});

test("a certificate that nothing has checked says so", async () => {
  for (const on of [server, peer]) {
    await visit(on.page({ room: tangle.room, tab: "certificate" }), (page) => page.getByText("Not checked.").waitFor());
  }
});

test("Reload and Back keep the tab, and an unknown event shows no other's details", () =>
  visit(server.page({ room: tangle.room }), async (page) => {
    const isOpen = (label) => page.locator('.tabs [aria-current="true"]', { hasText: label }).waitFor();
    await settled(page);
    await page.locator(".tabs").getByText("State").press("Enter");
    await isOpen("State");
    assert.equal(await page.evaluate(() => document.activeElement.textContent), "State");
    await page.locator("a.row").nth(3).click();
    await eventually(() => new URLSearchParams(page.url().split("#")[1]).get("tab") === "state");
    await page.reload();
    await isOpen("State");
    await page.goBack();
    await page.goBack();
    await isOpen("Explanation");
    await page.goto(server.page({ room: tangle.room, at: `$${"A".repeat(43)}` }));
    await page.locator(".message .notice.bad").waitFor();
    assert.equal(await page.locator(".head").textContent(), "");
  }));

test("hostile content is shown as text, and stays in its place", async () => {
  const sender = `@mallory:${server.name}`;
  const { room_id: room } = await server.ask("rooms", { creator: sender, name: MARKUP });
  const hostile = [
    [MARKUP, MARKUP, { topic: MARKUP }],
    ["m.room.topic", "", { topic: "harmless \u202egnihsihp\u200b" }],
    ["__proto__", "constructor", { membership: "__proto__", name: { toString: 1 }, body: [] }],
    ["m.room.message", null, { body: `z${"\u0351\u0355".repeat(200)}` }],
    ["w".repeat(255), "W".repeat(255), { body: "W".repeat(60_000) }],
    ["deep", "javascript:alert(4)", { a: JSON.parse("[".repeat(120) + "]".repeat(120)) }],
  ];
  const ids = [];
  for (const [type, key, content] of hostile) {
    ids.push((await server.ask(`rooms/${room}/send`, { sender, type, state_key: key, content })).event_id);
  }
  await visit(server.page({ room }), async (page) => {
    for (const at of ids) {
      await page.locator(`.row[data-id="${at}"]`).click();
      await page.locator(".head").getByText(at).waitFor();
      for (const tab of ["Explanation", "Certificate", "Event", "State"]) {
        await openTab(page, tab);
        assert.equal(
          await page.locator(".notice.bad, main :is(img, script), [onload], main a[href]:not([href^='#'])").count(),
          0,
          `${tab} at ${at}`,
        );
        assert.ok(
          await page
            .locator("main, .body, .canvas")
            .evaluateAll((all) => all.every((it) => it.scrollWidth <= it.clientWidth)),
        );
      }
    }
    await screenshot(page, "hostile");
    const text = await page.locator("main").textContent();
    assert.ok(
      text.includes(MARKUP) && text.includes("harmless \\u{202e}gnihsihp\\u{200b}") && !text.includes("\u202e"),
    );
    await page.goto(server.page({ room: MARKUP, at: MARKUP, tab: "constructor" }));
    await page.getByText("does not hold that room").first().waitFor();
  });
});

test("the browser would refuse markup even if the page had a bug", async () => {
  const page = await openPage(browser, server.page({}));
  await assert.rejects(
    page.evaluate((markup) => (document.body.innerHTML = markup), MARKUP),
    /TrustedHTML/,
  );
  await assert.rejects(
    page.evaluate((other) => fetch(`${other}/health`, { mode: "no-cors" }), peer.address),
    /Failed to fetch/,
  );
  await page.close();
});

test("no other site can use the API, not even under a name that points here", async () => {
  const rebound = await openPage(browser, server.address.replace("127.0.0.1", "rebound.example"));
  await rebound.getByText("the Host header must be").waitFor();
  await rebound.close();

  const elsewhere = createServer((_, response) => response.end("another site")).listen(0, "127.0.0.1");
  await once(elsewhere, "listening");
  const page = await openPage(browser, `http://127.0.0.1:${elsewhere.address().port}/`);
  const rooms = `${server.address}/_roomstate/v1/rooms`;
  const before = (await server.ask("rooms")).rooms.length;
  const body = JSON.stringify({ creator: `@victim:${server.name}` });
  await page.evaluate(
    ([rooms, body]) => fetch(rooms, { method: "POST", mode: "no-cors", body }).catch(() => {}),
    [rooms, body],
  );
  await page.close();
  elsewhere.close().closeAllConnections();
  assert.equal((await server.ask("rooms")).rooms.length, before);
});

test("a token is asked for, and kept out of cookies and addresses", async () => {
  const guarded = await stage.start(await freeAddress(), "--set", "api_token=sesame");
  await visit(guarded.page({}), async (page) => {
    page.on("request", (request) => assert.ok(!request.url().includes("sesame")));
    const give = (token) =>
      page
        .getByLabel("api_token")
        .fill(token)
        .then(() => page.keyboard.press("Enter"));
    await give("wrong");
    await page.getByText("That is not this server's token").waitFor();
    await screenshot(page, "token");
    await give("sesame");
    await page.getByText("It runs alone").waitFor();
    await page.reload();
    await page.getByText("It runs alone").waitFor();
    assert.deepEqual(await page.context().cookies(), []);
  });
});

// The inspector on the PostgreSQL database of a Synapse that is running.

import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { once } from "node:events";
import { chmodSync, chownSync, mkdirSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { after, before, test } from "node:test";
import { fileURLToPath } from "node:url";
import { Stage, eventually, freeAddress, launchBrowser, openPage } from "./stage.js";

const PYTHON = process.env.SYNAPSE_PYTHON ?? fileURLToPath(new URL("../../.venv/bin/python", import.meta.url));
const TROLL = "@troll:example.org";

const stage = new Stage();
const output = (program, ...flags) => String(execFileSync(program, flags)).trim();
const ofPostgres = (program) => join(output("pg_config", "--bindir"), program);
let browser, postgres, synapse, token;

/** PostgreSQL refuses to run as root. */
class Postgres {
  #folder = join(stage.folder, "postgres");
  #options = { cwd: stage.folder, stdio: "ignore" };

  constructor(address) {
    this.port = address.split(":")[1];
    this.url = `postgresql://synapse@${address}/postgres`;
    mkdirSync(this.#folder);
    if (process.getuid?.() === 0) {
      const [uid, gid] = ["-u", "-g"].map((flag) => Number(output("id", flag, "nobody")));
      Object.assign(this.#options, { uid, gid });
      chmodSync(stage.folder, 0o711);
      chownSync(this.#folder, uid, gid);
    }
    const flags = ["--username=synapse", "--auth=trust", "--locale=C", "--encoding=UTF8", "--no-sync"];
    execFileSync(ofPostgres("initdb"), [...flags, this.#folder], this.#options);
  }

  async start() {
    const flags = ["-D", this.#folder, "-h", "127.0.0.1", "-p", this.port, "-k", "", "-F"];
    this.process = stage.spawn(ofPostgres("postgres"), flags, this.#options);
    const probe = () => stage.spawn(ofPostgres("pg_isready"), ["--quiet", "--dbname", this.url]);
    await eventually(async () => (await once(probe(), "exit"))[0] === 0);
  }

  async stop() {
    if (this.process.kill("SIGINT")) await once(this.process, "exit");
  }

  run(statement) {
    return output(ofPostgres("psql"), "--no-psqlrc", this.url, "--command", statement);
  }
}

async function startSynapse(address) {
  const [host, port] = address.split(":");
  const settings = {
    server_name: "example.org",
    listeners: [{ port: Number(port), type: "http", bind_addresses: [host], resources: [{ names: ["client"] }] }],
    database: { name: "psycopg2", args: { user: "synapse", dbname: "postgres", host, port: postgres.port } },
    signing_key: `ed25519 a ${"A".repeat(43)}`,
    macaroon_secret_key: "test",
    report_stats: false,
    enable_registration: true,
    enable_registration_without_verification: true,
    rc_message: { per_second: 1000, burst_count: 1000 },
    trusted_key_servers: [],
    federation_domain_whitelist: [],
  };
  writeFileSync(join(stage.folder, "homeserver.yaml"), JSON.stringify(settings));
  const flags = ["-B", "-m", "synapse.app.homeserver", "-c", "homeserver.yaml"];
  stage.spawn(PYTHON, flags, { cwd: stage.folder, stdio: "ignore" });
  await eventually(() => fetch(`http://${address}/health`).catch(() => false));
  return `http://${address}/_matrix/client/v3`;
}

async function post(path, body) {
  const headers = token && { Authorization: `Bearer ${token}` };
  const response = await fetch(`${synapse}/${path}`, { method: "POST", headers, body: JSON.stringify(body) });
  assert.equal(response.status, 200);
  return response.json();
}

const createRoom = async () => (await post("createRoom", { preset: "public_chat" })).room_id;
const ban = (room) => post(`rooms/${encodeURIComponent(room)}/ban`, { user_id: TROLL, reason: "x".repeat(1200) });
const membership = (page) => page.locator(".results tr", { hasText: TROLL }).locator("td").nth(2).textContent();

before(async () => {
  postgres = new Postgres(await freeAddress());
  await postgres.start();
  synapse = await startSynapse(await freeAddress());
  token = (await post("register", { username: "alice", password: "x", auth: { type: "m.login.dummy" } })).access_token;
  browser = await launchBrowser();
});

after(async () => {
  await browser?.close();
  await postgres?.stop();
  await stage.clear();
});

test("a reload shows a ban and a room that Synapse has stored meanwhile", async () => {
  const room = await createRoom();
  const inspector = await stage.inspect(postgres.url);
  const page = await openPage(browser, inspector.page({ room, tab: "state", when: "now" }));
  await page.locator(".results tbody tr").first().waitFor();
  assert.doesNotMatch(await page.locator(".results").textContent(), /troll/);
  await ban(room);
  await page.reload();
  assert.equal(await membership(page), "ban");
  const later = await openPage(browser, inspector.page({ room: await createRoom(), tab: "state", when: "now" }));
  await later.locator(".results tr", { hasText: "create" }).first().waitFor();
  assert.deepEqual([...page.complaints, ...later.complaints], []);
});

test("the all-clear ends when a table loses a ban", async () => {
  const room = await createRoom();
  await ban(room);
  const page = await openPage(browser, (await stage.inspect(postgres.url)).page({ room }));
  await page.getByRole("button", { name: "State resets" }).click();
  await page.locator(".resets-list .notice.good").waitFor();
  const row = `room_id = '${room}' AND state_key = '${TROLL}'`;
  assert.equal(postgres.run(`DELETE FROM current_state_events WHERE ${row}`), "DELETE 1");
  await page.reload();
  await page.getByRole("button", { name: "State resets" }).click();
  assert.match(await page.locator(".resets-list").textContent(), /stored/);
  assert.equal(await page.locator(".resets-list .notice.good").count(), 0);
});

test("a database that is down gives an error, and is read again once it is back", async () => {
  const room = await createRoom();
  const page = await openPage(browser, (await stage.inspect(postgres.url)).page({ room, tab: "state", when: "now" }));
  await page.locator(".results tbody tr").first().waitFor();
  await ban(room);
  await postgres.stop();
  await page.reload();
  await page.locator(".bad").first().waitFor();
  assert.equal(await page.locator(".results tbody tr").count(), 0);
  await postgres.start();
  await page.reload();
  assert.equal(await membership(page), "ban");
});

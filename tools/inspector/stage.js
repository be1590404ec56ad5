// Real servers and a real browser, for the tests and for `measure.js`.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { existsSync, mkdirSync, mkdtempSync, readFileSync, rmSync } from "node:fs";
import { createServer } from "node:net";
import { tmpdir } from "node:os";
import { delimiter, join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const here = (path) => fileURLToPath(new URL(path, import.meta.url));
export const PROGRAMS = process.env.ROOMSTATE_PROGRAMS ?? here("../../target/debug");
export const VERIFIER = here("../../target/verifier.wasm");
/** Only so that a broken page fails its test and does not hang it. */
const PATIENCE_MS = 90_000;

export function launchBrowser() {
  const names = ["chromium", "chromium-browser", "google-chrome"];
  const onPath = process.env.PATH.split(delimiter).flatMap((folder) => names.map((name) => join(folder, name)));
  const executablePath = process.env.CHROMIUM ?? onPath.find((path) => existsSync(path));
  if (!executablePath) throw new Error("install Chromium, or set CHROMIUM to its path");
  // A name that an attacker has pointed at this machine.
  return chromium.launch({
    executablePath,
    args: ["--host-resolver-rules=MAP rebound.example 127.0.0.1, MAP * ~NOTFOUND, EXCLUDE 127.0.0.1"],
  });
}

/** A tab, with its `complaints`: exceptions, dialogs, breaches of the policy, requests to elsewhere. */
export async function openPage(browser, address, options) {
  const page = await browser.newPage({ viewport: { width: 1440, height: 860 }, ...options });
  page.setDefaultTimeout(PATIENCE_MS);
  page.complaints = [];
  const complain = (what) => page.complaints.push(String(what));
  page.on("pageerror", complain);
  page.on("dialog", (dialog) => complain(dialog.message()) && dialog.dismiss());
  page.on(
    "console",
    (it) => it.type() === "error" && !it.text().startsWith("Failed to load resource") && complain(it.text()),
  );
  page.on("request", (it) => new URL(it.url()).origin !== new URL(address).origin && complain(it.url()));
  await page.goto(address);
  return page;
}

export async function screenshot(page, name) {
  mkdirSync(here("screenshots"), { recursive: true });
  await page.screenshot({ path: here(`screenshots/${name}.png`), animations: "disabled", caret: "initial" });
}

export async function eventually(condition) {
  for (const began = Date.now(); !(await condition()); await sleep(20)) {
    if (Date.now() - began > PATIENCE_MS) throw new Error(`it never happened: ${condition}`);
  }
}

/** A temporary folder, and the processes that use it. */
export class Stage {
  folder = mkdtempSync(join(tmpdir(), "roomstate-inspector-"));
  #children = [];

  generate(name, ...flags) {
    const out = join(this.folder, name);
    execFileSync(join(PROGRAMS, "roomstate-lab"), ["generate", "--out", out, ...flags], { stdio: "ignore" });
    const read = (file) => readFileSync(join(out, file), "utf8");
    return { events: read("events.jsonl").trim().split("\n"), keys: JSON.parse(read("keys.json")) };
  }

  async start(name, ...flags) {
    const api = await freeAddress();
    const places = ["--name", name, "--listen", name, "--api-listen", api, "--data", join(this.folder, name)];
    const server = new Server(name, `http://${api}`);
    const command = ["serve", "--trial", "--set", "log.level=error", ...places, ...flags];
    server.process = this.spawn(join(PROGRAMS, "roomstate"), command, { stdio: "inherit" });
    await eventually(() => fetch(`${server.address}/health`).catch(() => false));
    return server;
  }

  /** Starts any program, which ends with the stage. */
  spawn(...command) {
    this.#children.push(spawn(...command));
    return this.#children.at(-1);
  }

  /** Runs `roomstate inspect`, which prints its address once it listens. */
  async inspect(...source) {
    const options = { stdio: ["ignore", "pipe", "inherit"] };
    const child = this.spawn(join(PROGRAMS, "roomstate"), ["inspect", ...source], options);
    for await (const line of createInterface({ input: child.stdout })) {
      return Object.assign(new Server("", new URL(line).origin), { printed: line });
    }
    throw new Error("`roomstate inspect` has ended");
  }

  async clear() {
    const running = this.#children.filter((child) => child.exitCode === null && child.signalCode === null);
    await Promise.all(running.map((child) => child.kill("SIGKILL") && once(child, "exit")));
    rmSync(this.folder, { recursive: true });
  }
}

export class Server {
  constructor(name, address) {
    Object.assign(this, { name, address });
  }

  /** A POST if there is a body. It follows retry hints, and gives the answer's last line. */
  async ask(path, body) {
    const request = body && { method: "POST", body: typeof body === "string" ? body : JSON.stringify(body) };
    let response;
    await eventually(
      async () =>
        !(response = await fetch(`${this.address}/_roomstate/v1/${path}`, request)).headers.has("retry-after"),
    );
    const text = await response.text();
    if (!response.ok) throw new Error(`${path}: ${text}`);
    return JSON.parse(text.trim().split("\n").at(-1));
  }

  page(place) {
    return `${this.address}/#${new URLSearchParams(place)}`;
  }
}

/** Below the range that the system hands out, so that no connection takes it meanwhile. */
export async function freeAddress() {
  for (;;) {
    const port = 10_000 + Math.floor(Math.random() * 20_000);
    const probe = createServer().listen(port, "127.0.0.1");
    if (await once(probe, "listening").catch(() => false)) {
      await once(probe.close(), "close");
      return `127.0.0.1:${port}`;
    }
  }
}

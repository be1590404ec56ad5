// Checking a certificate in the page, with roomstate's verifier as a WebAssembly module.

import { getText, request } from "./api.js";
import { button, h, load, notice } from "./dom.js";

// The check runs on the page's one thread, with the whole certificate in memory.
const MOST_EVENTS = 200_000;
const PROVEN_FIELDS = ["room_id", "status", "state_hash", "entries"];

let compiled;

/** The buttons that check `answer`, or the reason why there are none. */
export async function checkHere(room, answer, resolved) {
  compiled ??= WebAssembly.compileStreaming(request("inspector/verifier.wasm")).catch(() => null);
  const module = await compiled;
  const unchecked = (why) => notice("wait", h("b", "Not checked. "), why);
  if (!module) return unchecked("This server gives the page no verifier (inspector_verifier). Use the commands below.");
  const outcome = h("div.outcome", { role: "status" }, unchecked("So far all of this is the server's word."));
  const ownKeys = h("input", { type: "file" });
  const check = (certificate, checkpoint) => () =>
    load(outcome, async (signal) => {
      const [file] = ownKeys.files;
      const keys = await (file ? file.text() : getText("keys", { room_id: room }, signal));
      const found = await verify(module, { at: answer.event_id, keys, checkpoint }, await certificate(signal));
      return verdict({ ...answer, room_id: room }, found, file);
    });
  const inline = () => Uint8Array.from(atob(answer.certificate), (it) => it.charCodeAt(0));
  const history = async (signal) => new Uint8Array(await (await request(`.${answer.history}`, signal)).arrayBuffer());
  return [
    h("h3", "Check it in this page"),
    h("p", h("label.file", "Your own keys.json, if you have one: ", ownKeys)),
    h(
      "p.peers",
      answer.basis === "checkpoint" && button("Check the step", check(inline, answer.checkpoint)),
      button("Check the whole history", check(history), { disabled: resolved > MOST_EVENTS }),
    ),
    outcome,
  ];
}

/** What a certificate proves, or its `error`. Each check has an instance of its own, which frees the memory. */
async function verify(module, question, certificate) {
  const { resize, check, memory } = (await WebAssembly.instantiate(module)).exports;
  const buffer = (length) => {
    const start = resize(length) >>> 0;
    return new Uint8Array(memory.buffer, start, length);
  };
  const text = new TextEncoder().encode(JSON.stringify(question));
  const input = buffer(text.length + certificate.length);
  input.set(text);
  input.set(certificate, text.length);
  return JSON.parse(new TextDecoder().decode(buffer(check(text.length))));
}

function verdict(answer, found, ownKeys) {
  const wrong = PROVEN_FIELDS.find((field) => found[field] !== answer[field]);
  if (found.error || wrong) {
    return notice("bad", h("b", "Refused. "), found.error ?? `The certificate proves another ${wrong} than is shown.`);
  }
  return notice(
    "good",
    h("b", `Verified on the ${found.basis} basis. `),
    `It assumes that ${found.assumes}. `,
    ownKeys ? "The keys are yours." : "The keys are this server's word.",
  );
}

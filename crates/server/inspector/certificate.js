// The certificate for the state before an event: what it rests on, and how to check it.

import { getText, hasToken, inRoom } from "./api.js";
import { badge, button, facts, h, load, notice } from "./dom.js";
import { checkHere } from "./verifier.js";
import { count, eventLinks } from "./words.js";

const BASES = new Map([
  [
    "witnesses",
    {
      meaning: "It claims that this server's witnesses have signed the same result. If so, that is wrong only if enough of them lie together.",
      flag: "--policy policy.json",
      hint: 'policy.json is yours to write, with the witnesses that you trust: {"witnesses": ["server", …], "threshold": 3}',
    },
  ],
  [
    "checkpoint",
    {
      meaning:
        "It lets a verifier replay the step from the seals below. Those are this server's word, so it convinces only those who hold them already.",
      flag: "--checkpoint <(jq .checkpoint answer.json)",
    },
  ],
]);

// Proving an old state of a large room has its hashes computed again, and that is done in one go.
const LARGE_ROOM = 100_000;
const FAR_BACK = 2000;

export async function certificate({ room, event, resolved, signal }) {
  const back = resolved - event.position;
  if (resolved < LARGE_ROOM || back < FAR_BACK) return describe(room, event, resolved, signal);
  const warning = `This event is ${count(back)} events back. Proving it can take the room a second or two, and joins wait meanwhile.`;
  const prove = () => load(place, (signal) => describe(room, event, resolved, signal));
  const place = h("div", notice("wait", warning), button("Make the certificate", prove, { class: "primary" }));
  return place;
}

async function describe(room, event, resolved, signal) {
  const text = await getText(inRoom(room, "state", event.event_id), {}, signal);
  const answer = JSON.parse(text);
  const basis = BASES.get(answer.basis);
  const base = new URL(".", location.href).href.slice(0, -1);
  const curl = `curl -s${hasToken() ? ' -H "Authorization: Bearer $TOKEN"' : ""}`;
  const verify = (file) => `roomstate verify ${file} --keys keys.json --at ${quoted(answer.event_id)}`;
  return [
    basis
      ? notice("plain", badge("info", answer.basis), " ", basis.meaning)
      : notice("wait", "Only the history basis can prove this one."),
    facts(
      ["Verdict", answer.status],
      ["State hash", h("span.id", answer.state_hash)],
      ["Entries", count(answer.entries)],
      ["Seal", h("span.id", answer.seal)],
      ["Starts from", answer.checkpoint && eventLinks(room, Object.keys(answer.checkpoint.seals))],
      ["Size", basis && `${count(atob(answer.certificate).length)} bytes`],
    ),
    await checkHere(room, answer, resolved),
    h("h3", "Check it yourself"),
    h(
      "p",
      "This page comes from the same server as the answer. Against a server that lies, only your own program helps.",
    ),
    basis && [
      button("Save answer.json", () => save("answer.json", text), { class: "primary" }),
      h("pre", `${verify("answer.json")} ${basis.flag}`),
      basis.hint && h("p.muted", basis.hint),
    ],
    h("p", "On the history basis, which trusts no server:"),
    h("pre", `${curl} ${quoted(base + answer.history)} | ${verify("-")}`),
    h("p", "For an event that does not descend from the room's create event, add --create with that event's ID."),
    h("p", "If you have no keys.json of your own, this takes the server's word for the keys:"),
    h("pre", `${curl} ${quoted(`${base}/_roomstate/v1/keys`)} > keys.json`),
  ];
}

/** For a shell. These lines get pasted into one, and strangers choose room IDs. */
function quoted(text) {
  return `'${text.replaceAll("'", "'\\''")}'`;
}

function save(file, text) {
  const href = URL.createObjectURL(new Blob([text], { type: "application/json" }));
  h("a", { href, download: file }).click();
  URL.revokeObjectURL(href);
}

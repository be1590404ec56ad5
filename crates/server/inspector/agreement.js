// Whether a room's other servers agree with this one: `GET …/peers`.

import { get, inRoom, link } from "./api.js";
import { button, fill, h, load } from "./dom.js";
import { plural, shorten } from "./words.js";

const FRESH_MS = 15_000;
// The worst first.
const AGREEMENTS = [
  ["disagrees", "bad", "signs another seal"],
  ["unknown", "plain", "no answer"],
  ["forked", "wait", "forked"],
  ["behind", "wait", "behind"],
  ["ahead", "wait", "ahead"],
  ["agrees", "good", "in agreement"],
];

/** An answer is shown only while it is fresh. */
export class Agreement {
  element = h("span.peers");
  #asked = -Infinity;

  constructor(room) {
    this.room = room;
  }

  /** Takes an old answer away. It asks for a new one if `isUnasked`, and otherwise offers to. */
  keepFresh(isUnasked) {
    if (Date.now() - this.#asked < FRESH_MS || this.element.ariaBusy === "true") return;
    if (isUnasked) this.#ask();
    else if (this.element.textContent !== "ask") fill(this.element, button("ask", () => this.#ask()));
  }

  /** Our own server does not answer, so nothing is known of the others. */
  forget() {
    this.#asked = -Infinity;
    load(this.element, async () => h("span.muted", "unknown"));
  }

  #ask() {
    this.#asked = Date.now();
    load(fill(this.element, h("span.muted", "asking…")), (signal) => badges(this.room, signal));
  }
}

/** Asks the room's peers now, and gives a badge for each kind of answer. */
async function badges(room, signal) {
  const peers = await get(inRoom(room, "peers"), {}, signal);
  if (peers.length === 0) return h("span.muted", "no peers");
  return AGREEMENTS.map(([kind, tone, words]) => {
    const those = peers.filter((peer) => peer.agreement === kind);
    const title = those.map((peer) => [peer.name, peer.error].filter(Boolean).join(": ")).join("\n");
    const who = those.length === 1 ? shorten(those[0].name, 30) : plural(those.length, "peer");
    return (
      those.length > 0 &&
      h(`a.badge.${tone}`, { title, href: kind === "disagrees" && link({ room, at: those[0].at }) }, `${who}: ${words}`)
    );
  });
}

// The chosen event: what it is, and a tab for each thing that can be asked about it.

import { get, inRoom, link } from "./api.js";
import { certificate } from "./certificate.js";
import { facts, fill, h, load, notice } from "./dom.js";
import { explanation } from "./explanation.js";
import { state } from "./state.js";
import { count, deed, eventLinks, name, statusBadge, time } from "./words.js";

const TABS = new Map([
  ["explanation", { label: "Explanation", make: explanation }],
  ["state", { label: "State", make: state }],
  ["certificate", { label: "Certificate", make: certificate }],
  ["event", { label: "Event", make: source }],
]);

export class Details {
  #head = h("div.head");
  #body = h("div.body");
  element = h("section.card.details", { "aria-label": "The chosen event" }, this.#head, this.#body);

  constructor(room) {
    this.room = room;
  }

  /** `event` is one of the graph's, and `resolved` the number of the room's events. */
  show(event, place, resolved) {
    const { room } = this;
    const chosen = TABS.has(place.tab) ? place.tab : "explanation";
    const tab = ([tab, { label }]) =>
      h("a", { href: link({ room, at: event.event_id, tab }), "aria-current": tab === chosen }, label);
    fill(
      this.#head,
      h("h2", statusBadge(event.status), h("span.deed", deed(event))),
      h("p.muted", h("span.id", event.event_id), ` · ${time(event.origin_server_ts)}`),
      h("nav.tabs", [...TABS].map(tab)),
    );
    const make = event.position == null && chosen !== "event" ? unresolved : TABS.get(chosen).make;
    load(this.#body, (signal) => make({ ...place, room, event, resolved, signal }));
  }
}

/** What an event waits for, or what has been assumed in place of that. */
async function unresolved({ room, event, signal }) {
  const ask = get(inRoom(room, "state", event.event_id), { inline: false }, signal);
  const answer = await ask.catch((error) => (error.status === 409 ? error.body : Promise.reject(error)));
  const list = (items) => items?.length > 0 && items.map((item) => h("div", item));
  const summary = new Map([
    [
      "not_yet_resolvable",
      "Not yet resolvable. The event is saved, and gets its verdict and state once all its ancestors are here.",
    ],
    ["assumed", "Assumed. This state rests on an operator's assumption. It has no certificate, and is never signed."],
  ]);
  return [
    notice("wait", summary.get(answer.status) ?? "It has been resolved meanwhile. Reload to see it."),
    facts(
      ["Verdict", answer.verdict && [answer.verdict, answer.reason && `: ${answer.reason}`]],
      ["Entries", answer.entries != null && count(answer.entries)],
      ["Rests on", list(answer.assumptions?.map((it) => [`an assumed ${it.kind} for `, h("span.id", it.event_id)]))],
      ["State hash", answer.state_hash && h("span.id", answer.state_hash)],
      ["Missing events", list(answer.missing?.map((id) => h("span.id", id)))],
      ["Missing keys", list(answer.missing_keys?.map((key) => name(key.join(" "))))],
    ),
  ];
}

async function source({ room, event, signal }) {
  const pdu = await get(inRoom(room, "events", event.event_id), {}, signal);
  const cited = ["prev_events", "auth_events"].map((field) => [field, eventLinks(room, pdu[field])]);
  return [facts(...cited), h("pre", JSON.stringify(pdu, null, 2))];
}

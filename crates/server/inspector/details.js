// The chosen event: what it is, and a tab for each thing that can be asked about it.

import { get, inRoom, link } from "./api.js";
import { certificate } from "./certificate.js";
import { badge, facts, fill, h, load, notice, visibleJson } from "./dom.js";
import { explanation } from "./explanation.js";
import { drawAuthChain } from "./graph.js";
import { state } from "./state.js";
import { count, deed, eventLinks, name, statusBadge, time } from "./words.js";

const TABS = new Map([
  ["explanation", { label: "Explanation", make: explanation }],
  ["state", { label: "State", make: state }],
  ["auth", { label: "Auth chain", make: authChain }],
  ["certificate", { label: "Certificate", make: certificate }],
  ["event", { label: "Event", make: source }],
]);

const FOOTINGS = new Map([
  ["after_gap", "Assumed. A gap lies right before this event, so the state there is another server's word."],
  ["assumed", "Assumed. This rests on the state after an earlier gap, or on a redacted copy."],
  ["outlier", "This event has no state: its past is missing. It was checked against its auth events alone."],
]);

export class Details {
  #head = h("div.head");
  #body = h("div.body");
  element = h("section.card.details", { "aria-label": "The chosen event" }, this.#head, this.#body);

  constructor(room, isOffline) {
    this.room = room;
    // Nothing that is read from a file or a database is proven.
    this.tabs = new Map([...TABS].filter(([tab]) => !isOffline || tab !== "certificate"));
  }

  clear() {
    fill(this.#head);
    load(this.#body, async () => null);
  }

  /** `event` is one of the graph's, and `resolved` the number of the room's events. */
  show(event, place, resolved) {
    const { room } = this;
    const chosen = this.tabs.has(place.tab) ? place.tab : "explanation";
    const tab = ([tab, { label }]) =>
      h("a", { href: link({ room, at: event.event_id, tab }), "aria-current": tab === chosen }, label);
    const hasFocus = this.#head.contains(document.activeElement);
    fill(
      this.#head,
      h("h2", statusBadge(event.status), event.footing && badge("wait", "assumed"), h("span.deed", deed(event))),
      h("p.muted", h("span.id", event.event_id), ` · ${time(event.origin_server_ts)}`),
      h("nav.tabs", [...this.tabs].map(tab)),
    );
    if (hasFocus) this.#head.querySelector('[aria-current="true"]').focus();
    const make = event.position == null && chosen !== "event" ? unresolved : TABS.get(chosen).make;
    const footing = ["explanation", "state"].includes(chosen) && FOOTINGS.get(event.footing);
    load(this.#body, async (signal) => [
      footing && notice("wait", footing, event.reason && event.footing === "outlier" && h("p", event.reason)),
      !(chosen === "explanation" && event.footing === "outlier") &&
        (await make({ ...place, room, event, resolved, signal })),
    ]);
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

async function authChain({ room, event, signal }) {
  const { events } = await get(inRoom(room, "graph"), { at: event.event_id, auth_chain: true }, signal);
  const words =
    "The events that authorise this one, and those that authorise them. An edge that others imply is not drawn.";
  return [h("p.muted", words), drawAuthChain(room, events)];
}

async function source({ room, event, signal }) {
  const pdu = await get(inRoom(room, "events", event.event_id), {}, signal);
  const cited = ["prev_events", "auth_events"].map((field) => [field, eventLinks(room, pdu[field])]);
  return [facts(...cited), h("pre", visibleJson(pdu, 2))];
}

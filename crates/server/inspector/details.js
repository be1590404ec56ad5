// The chosen event: what it is, and a tab for each thing that can be asked about it.

import { get, getText, inRoom, link } from "./api.js";
import { certificate } from "./certificate.js";
import { button, facts, fill, h, load, notice } from "./dom.js";
import { explanation } from "./explanation.js";
import { state } from "./state.js";
import { count, deed, eventLinks, name, statusBadge, time } from "./words.js";

// Explaining or proving an event so far back keeps its room from all else for a noticeable time.
const FAR_BACK = 100_000;
const MOST_JSON = 200_000;

const TABS = new Map([
  ["explanation", { label: "Explanation", make: explanation, isCostly: true }],
  ["state", { label: "State", make: state }],
  ["certificate", { label: "Certificate", make: certificate, isCostly: true }],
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
    const tab = ([tab, { label }]) => h("a", { href: link({ room, at: event.event_id, tab }), "aria-current": tab === chosen }, label);
    fill(
      this.#head,
      h("h2", statusBadge(event.status), h("span.deed", deed(event))),
      h("p.muted", h("span.id", event.event_id), ` · ${time(event.origin_server_ts)}`),
      h("nav.tabs", [...TABS].map(tab)),
    );
    const { make, isCostly } = TABS.get(chosen);
    const show = (content) => load(this.#body, (signal) => content({ ...place, room, event, signal }));
    if (event.position == null && chosen !== "event") show(unresolved);
    else if (isCostly && resolved - event.position > FAR_BACK) show(async () => warning(event, resolved, () => show(make)));
    else show(make);
  }
}

function warning(event, resolved, goOn) {
  return [
    event.reason && notice("bad", h("b", "Rejected. "), event.reason),
    notice("plain", `This event is ${count(resolved - event.position)} events back. Working that out again can take the room a second or more, and joins wait meanwhile.`),
    button("Work it out", goOn, { class: "primary" }),
  ];
}

/** What an event waits for, or what has been assumed in place of that. */
async function unresolved({ room, event, signal }) {
  const ask = get(inRoom(room, "state", event.event_id), { inline: false }, signal);
  const answer = await ask.catch((error) => (error.status === 409 ? error.body : Promise.reject(error)));
  const list = (items) => items?.length > 0 && items.map((item) => h("div", item));
  const summary = new Map([
    ["not_yet_resolvable", "Not yet resolvable. The event is saved, and gets its verdict and state once all its ancestors are here."],
    ["assumed", "Assumed. This state rests on an operator's assumption. It has no certificate, and is never signed."],
  ]);
  return [
    notice("wait", summary.get(answer.status) ?? "It has been resolved meanwhile. Reload to see it."),
    facts(
      ["State hash", answer.state_hash && h("span.id", answer.state_hash)],
      ["Missing events", list(answer.missing?.map((id) => h("span.id", id)))],
      ["Missing keys", list(answer.missing_keys?.map((key) => name(key.join(" "))))],
    ),
  ];
}

async function source({ room, event, signal }) {
  const text = await getText(inRoom(room, "events", event.event_id), {}, signal);
  const { prev_events: prev, auth_events: auth } = JSON.parse(text);
  return [facts(["prev_events", eventLinks(room, prev)], ["auth_events", eventLinks(room, auth)]), h("pre", indented(text))];
}

/** Indenting costs the square of the nesting, and an event can nest thousands deep. */
function indented(json) {
  const brackets = json.replace(/[^[{]/g, "").length;
  return brackets ** 2 > MOST_JSON ? json : JSON.stringify(JSON.parse(json), null, 2);
}

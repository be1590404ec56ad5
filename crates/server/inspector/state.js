// The current state, or that before an event, searched and paged by the server.

import { get, inRoom, link } from "./api.js";
import { button, facts, h, load, notice, table } from "./dom.js";
import { count, eventLink, gist, name, plural, shortType, time } from "./words.js";

const PAGE = 50;
const TYPING_MS = 150;
const FILTERS = [
  ["", "everything"],
  ["settings", "settings"],
  ["join", "joined"],
  ["invite", "invited"],
  ["knock", "knocking"],
  ["leave", "left"],
  ["ban", "banned"],
];

// They outlast the event, so that one entry can be followed through the room.
const terms = { text: "", only: "" };

/** Whoever looks at a forward extremity wants the present, which no state before an event is. */
export async function state({ room, event, when, signal }) {
  // An outlier has no state. In a dump of one state, all events are outliers.
  const isOutlier = event.footing === "outlier";
  const at = isOutlier || (when ? when === "now" : event.children === 0) ? null : event.event_id;
  // The event may have a child by the time that the page is reloaded.
  if (!when && !at) history.replaceState(null, "", link({ room, at: event.event_id, tab: "state", when: "now" }));
  const answer = at && (await get(inRoom(room, "state", at), { inline: false }, signal));
  const other = (label, when) => h("a", { href: link({ room, at: event.event_id, tab: "state", when }) }, label);
  const results = h("div.results");
  const search = (skip) =>
    load(results, async (signal) => {
      const parameters = { at, text: terms.text, only: terms.only || null, skip, limit: PAGE };
      const found = await get(inRoom(room, "search"), parameters, signal);
      return [!at && age(found), page(room, at, found, skip, search)];
    });

  let typing;
  const oninput = () => {
    Object.assign(terms, { text: text.value.trim(), only: only.value });
    clearTimeout(typing);
    results.ariaBusy = "true";
    typing = setTimeout(() => search(0), TYPING_MS);
  };
  const text = h("input", {
    type: "search",
    value: terms.text,
    placeholder: "Search types and state keys",
    "aria-label": "Search the state",
    oninput,
  });
  const options = FILTERS.map(([value, label]) => h("option", { value, selected: value === terms.only }, label));
  const only = h("select", { "aria-label": "Which entries", oninput }, options);
  search(0);
  return [
    h("h3", at ? "The state before this event" : "The room's current state"),
    !isOutlier && h("p", at ? other("Show the current state", "now") : other("Show the state before this event", "before")),
    answer && facts(["State hash", h("span.id", answer.state_hash)], ["Entries", count(answer.entries)]),
    h("div.search", text, only),
    results,
  ];
}

/** The current state is that of one moment, and may lack what this server has not got. */
function age({ caught_up: isCaughtUp, waiting, assumed, read_at_ms: readAt }) {
  return [
    h("p.muted", `As of ${time(readAt ?? Date.now())}.`),
    assumed && notice("wait", "Assumed. The current state rests on the state after a gap, or on a redacted copy."),
    waiting > 0 && notice("wait", `It leaves out ${plural(waiting, "event")} that cannot be resolved yet.`),
    isCaughtUp === false && notice("wait", "This server has not caught up, so the room may have gone further."),
  ];
}

function page(room, at, { entries, next }, skip, search) {
  if (entries.length === 0) return notice("plain", "No entry matches.");
  const row = (entry) => [
    name(shortType(entry.type)),
    name(entry.state_key),
    name(gist(entry)),
    eventLink(room, entry.event_id),
    at && whyLink(room, at, entry),
  ];
  const turn = (label, to) => button(label, () => search(to), { disabled: to == null || to < 0 });
  const range = h("span.muted", `${count(skip + 1)} to ${count(skip + entries.length)}, the latest changes first`);
  return [
    table(["Type", "State key", "Value", "Set by", ""], entries.map(row)),
    h("div.pager", turn("‹ previous", skip - PAGE), range, turn("next ›", next)),
  ];
}

function whyLink(room, at, { type, state_key: key }) {
  return h("a", { href: link({ room, at, tab: "explanation", type, key }) }, "why?");
}

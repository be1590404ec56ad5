// The whole server: rooms, joins, peers and fraud proofs, from `GET /status`.

import { get, inRoom, link } from "./api.js";
import { badge, fill, h, load, notice, table } from "./dom.js";
import { count, eventLinks, name, plural, shorten } from "./words.js";

// Each comparison makes every peer sign something, so only the first rooms get one unasked.
const COMPARED_ROOMS = 5;
const COMPARE_EVERY_MS = 15_000;
const MOST_ROOMS = 200;
const STAGES = [
  ["verified", "verified"],
  ["whole_state", "whole state"],
  ["resident", "resident"],
];
// The worst first.
const AGREEMENTS = [
  ["disagrees", "bad", "signs another seal"],
  ["unknown", "plain", "no answer"],
  ["forked", "wait", "forked"],
  ["behind", "wait", "behind"],
  ["ahead", "wait", "ahead"],
  ["agrees", "good", "in agreement"],
];

export class Overview {
  element = h("div.overview");
  #comparisons = new Map();
  #shown;

  show() {}

  onStatus(status) {
    if (status.offline) return fill(this.element, storedRooms(status.rooms));
    const comparisons = status.rooms.slice(0, COMPARED_ROOMS).map((room) => this.#compare(room.room_id));
    // Drawing the same again would only take away a selection.
    const [before, now] = [this.#shown, (this.#shown = JSON.stringify(status))];
    if (before === now) return;
    const { rooms, more_rooms: more, awaited_peers: awaited, joins, parked, peers, fraud } = status;
    const card = (title, headings, rows, otherwise) =>
      (rows.length > 0 || otherwise != null) &&
      h("section.card", h("h2", title), rows.length > 0 ? table(headings, rows) : h("p.muted", otherwise));
    fill(
      this.element,
      awaited.length > 0 &&
        notice("wait", "Its disk has lost events. It has yet to hear from ", name(awaited.join(", ")), "."),
      card(
        "Proven liars",
        ["Server", "At"],
        fraud.map((it) => [name(it.server), h("span.id", it.event_id)]),
      ),
      card(
        "Rooms",
        ["Room", "Standing", "#Events", "#Waiting", "Heads", "Peers"],
        rooms.map((room, index) => [...roomRow(room), comparisons[index]]),
        "This server holds no room yet.",
      ),
      more > 0 && notice("plain", `And ${plural(more, "more room")}.`),
      card("Joins", ["Room", "Stage", "Progress", "Basis"], joins.map(joinRow), "It has joined no room as a newcomer."),
      card("Parked events", ["Room", "#Events", "They wait for"], parked.map(parkedRow)),
      card("Replicas", ["Server", "Known as", "Reach", "#Round trip"], peers.map(peerRow), "It runs alone."),
    );
  }

  #compare(room) {
    if (!this.#comparisons.has(room)) this.#comparisons.set(room, { element: h("span.peers"), due: 0 });
    const comparison = this.#comparisons.get(room);
    if (comparison.due <= Date.now()) {
      comparison.due = Date.now() + COMPARE_EVERY_MS;
      load(comparison.element, (signal) => agreement(room, signal));
    }
    return comparison.element;
  }
}

/** Asks the room's peers now, and gives a badge for each kind of answer. */
export async function agreement(room, signal) {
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

/** Anybody can give a room any name, so its ID is shown too. */
const roomLink = (room, title) => [
  h("a", { href: link({ room }) }, name(title ?? room)),
  title != null && h("div.id.muted", name(room)),
];

/** The rooms of a file or a database, which can be many. */
function storedRooms(rooms) {
  const list = h("div");
  const show = (text) => {
    const found = rooms.filter((it) => `${it.name ?? ""} ${it.room_id}`.toLowerCase().includes(text.toLowerCase()));
    const row = (it) => [roomLink(it.room_id, it.name), name(it.room_version), count(it.events)];
    fill(
      list,
      table(["Room", "Version", "#Events"], found.slice(0, MOST_ROOMS).map(row)),
      found.length > MOST_ROOMS && h("p.muted", `And ${plural(found.length - MOST_ROOMS, "smaller room")}.`),
    );
  };
  const oninput = ({ target }) => show(target.value.trim());
  const search = h("input", { type: "search", placeholder: "Name or ID", "aria-label": "Search the rooms", oninput });
  show("");
  return h("section.card", h("h2", plural(rooms.length, "room")), h("div.search", search), list);
}

function roomRow({ room_id: room, standing, resolved, waiting, detail }) {
  const heads = detail && [
    eventLinks(room, detail.heads.slice(0, 2)),
    detail.head_count > 2 && `+${count(detail.head_count - 2)}`,
  ];
  const badges = [
    badge(standing === "current" ? "good" : "wait", standing),
    detail?.keys?.no_notary_in_reach && badge("wait", "no notary in reach"),
    detail?.assumptions > 0 && badge("wait", plural(detail.assumptions, "assumption")),
  ];
  const lacks = detail?.missing_keys.map((key) => h("div.muted", "lacks the key ", name(key.join(" "))));
  return [[roomLink(room, detail?.name), lacks], badges, count(resolved), count(waiting), heads];
}

function joinRow({ room_id: room, status }) {
  const passed = STAGES.findIndex(([stage]) => stage === status?.stage);
  const stages = STAGES.map(([, label], index) =>
    index <= passed ? badge("good", `✓ ${label}`) : badge("plain", label),
  );
  if (!status) return [name(room), stages, "asking contacts and witnesses", null];
  const {
    stage,
    entries,
    entries_fetched: fetched,
    events_fetched: events,
    missing = [],
    missing_keys: keys = [],
  } = status;
  const lacks = [...missing, ...keys.map((key) => key.join(" "))];
  const progress = [
    stage === "verified"
      ? [h("progress", { value: fetched, max: entries }), ` ${count(fetched)} of ${count(entries)} entries`]
      : `${plural(events, "event")} fetched`,
    lacks.length > 0 &&
      notice(
        "wait",
        "It waits for",
        lacks.map((it) => h("div", name(it))),
      ),
    status.error && notice("bad", status.error),
  ];
  const basis = h("span", { title: [status.assumes, ...status.witnesses].join("\n") }, status.basis);
  return [roomLink(room), stage === "unverified" ? badge("wait", stage) : stages, progress, basis];
}

function parkedRow({ room_id: room, events, needs_create: needsCreate, missing_keys: keys }) {
  return [
    name(room),
    count(events),
    [needsCreate && h("div", "the create event"), keys.map((key) => h("div", name(key.join(" "))))],
  ];
}

function peerRow({ name: server, configured, failing, round_trip_ms: ms }) {
  return [
    name(server),
    configured ? "configured" : "met",
    badge(failing ? "bad" : "good", failing ? "failing" : "no failures"),
    ms != null && `${count(ms)} ms`,
  ];
}

// The whole server: rooms, joins, peers and fraud proofs, from `GET /status`.

import { Agreement } from "./agreement.js";
import { link } from "./api.js";
import { badge, fill, h, notice, table } from "./dom.js";
import { count, eventLinks, name, plural } from "./words.js";

// Each comparison makes every peer sign something, so only the first rooms get one unasked.
const COMPARED_ROOMS = 5;
const MOST_ROOMS = 200;
const MEMBER_STAGES = ["verified", "whole_state"];
const STAGES = [
  ["verified", "verified"],
  ["whole_state", "whole state"],
  ["resident", "resident"],
];

export class Overview {
  element = h("div.overview");
  #agreements = new Map();
  #shown;

  show() {}

  onSilence() {
    this.#agreements.forEach((it) => it.forget());
    this.#shown = undefined;
    fill(this.element, notice("bad", "Nothing is known of this server's rooms while it gives no status."));
  }

  onStatus(status) {
    if (status.offline) return fill(this.element, storedRooms(status.rooms));
    const agreements = status.rooms.map((room, index) => this.#compare(room.room_id, index < COMPARED_ROOMS));
    // Drawing the same again would only take away a selection.
    const [before, now] = [this.#shown, (this.#shown = JSON.stringify(status))];
    if (before === now) return;
    const { rooms, more_rooms: more, awaited_peers: awaited, joins, parked, peers, fraud } = status;
    const isResident = (join) => rooms.some((room) => room.room_id === join.room_id);
    const withoutHistory = joins.filter((it) => MEMBER_STAGES.includes(it.status?.stage) && !isResident(it));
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
        [...rooms.map((room, index) => [...roomRow(room), agreements[index]]), ...withoutHistory.map(memberRow)],
        "This server is in no room yet.",
      ),
      more > 0 && notice("plain", `And ${plural(more, "more room")}.`),
      card("Joins", ["Room", "Stage", "Progress", "Basis"], joins.map(joinRow), "It has joined no room as a newcomer."),
      card("Parked events", ["Room", "#Events", "They wait for"], parked.map(parkedRow)),
      card("Replicas", ["Server", "Known as", "Reach", "#Round trip"], peers.map(peerRow), "It runs alone."),
    );
  }

  #compare(room, isUnasked) {
    if (!this.#agreements.has(room)) this.#agreements.set(room, new Agreement(room));
    const agreement = this.#agreements.get(room);
    agreement.keepFresh(isUnasked);
    return agreement.element;
  }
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

function memberRow({ room_id: room }) {
  return [name(room), badge("plain", "member, without the history"), null, null, null, null];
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

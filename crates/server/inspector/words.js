// Events, verdicts and numbers in words. Content can have any shape, whatever its type says.

import { link } from "./api.js";
import { badge, h } from "./dom.js";

const STATUSES = new Map([
  ["accepted", ["good", "accepted"]],
  ["rejected", ["bad", "rejected"]],
  ["not_yet_resolvable", ["wait", "waiting"]],
  ["missing", ["plain", "missing"]],
]);
// What it is called when users change their own membership, and when they change another's.
const MEMBERSHIPS = new Map([
  ["join", ["joins", "joins"]],
  ["knock", ["knocks", "knocks"]],
  ["leave", ["leaves", "removes"]],
  ["invite", ["invites", "invites"]],
  ["ban", ["bans", "bans"]],
]);
const CHANGES = new Map([
  ["unban", ["leaves", "unbans"]],
  ["profile", ["changes their profile", "joins"]],
]);
const TELLING_FIELDS = ["membership", "join_rule", "name", "topic", "history_visibility", "body", "alias"];

export const count = (number) => number.toLocaleString("en");

export const plural = (number, noun, nouns = `${noun}s`) => `${count(number)} ${number === 1 ? noun : nouns}`;

export const shorten = (text, most) => (text.length > most ? `${text.slice(0, most - 1)}…` : text);

export const shortType = (type) => type.replace(/^m\.room\./, "");

export const statusBadge = (status) => badge(...(STATUSES.get(status) ?? ["plain", status]));

export function time(milliseconds) {
  const date = new Date(milliseconds);
  return Number.isNaN(date.getTime())
    ? String(milliseconds)
    : date.toISOString().replace("T", " ").replace("Z", " UTC");
}

/** A name that somebody else chose, set apart from our own words. */
export const name = (text) => h("bdi.name", { title: text }, shorten(text, 80));

export const eventLink = (room, at, more) =>
  h("a.id", { href: link({ room, at, ...more }), title: at }, shorten(at, 10));

export const eventLinks = (room, ids) => ids.map((id) => [eventLink(room, id), " "]);

/** The one field of an event's content that says most, or nothing. */
export function gist({ content }) {
  return shorten(TELLING_FIELDS.map((field) => content?.[field]).find((it) => typeof it === "string") ?? "", 120);
}

/** Who does what. Where space is short, the names give way and the verb stays. */
export function deed(event) {
  const isContradicted = event.key_contradicted || event.unsigned?.["org.roomstate.key_contradicted"];
  const { sender, type, state_key: key } = event;
  const isMembership = type === "m.room.member" && key != null;
  const verbs = isMembership && (CHANGES.get(event.change) ?? MEMBERSHIPS.get(event.content?.membership));
  const [verb, ...rest] = verbs
    ? [verbs[key === sender ? 0 : 1], key !== sender && name(key)]
    : [
        [key == null ? "sends " : "sets ", h("bdi", shorten(shortType(type), 60))],
        !!key && [name(key), " "],
        !!gist(event) && h("q", h("bdi", gist(event))),
      ];
  return [
    isContradicted && h("b.verb", "Perhaps forged by a notary: "),
    h("span.who", name(sender)),
    " ",
    h("b.verb", verb),
    " ",
    h("span.rest", rest),
  ];
}

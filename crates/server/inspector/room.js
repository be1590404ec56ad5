// One room: ways to move about it, the DAG on the left, and the chosen event on the right.

import { get, inRoom, link } from "./api.js";
import { Details } from "./details.js";
import { button, fill, h, load } from "./dom.js";
import { choose, drawGraph, legend } from "./graph.js";
import { agreement } from "./overview.js";
import { count, name, plural } from "./words.js";

const LANDMARKS = [
  ["rejected", "rejected"],
  ["merge", "merge"],
  ["power", "power event"],
];

export class RoomView {
  #graph = { events: [] };
  #place = {};
  #canvas = h("div.canvas");
  #totals = h("span.muted");
  #message = h("span.message", { role: "status" });
  #slider = h("input", {
    type: "range",
    min: 0,
    "aria-label": "Position in the room",
    onchange: () => this.#go({ position: this.#slider.value }),
  });
  #waiting = button("waiting", () => this.#go({ seek: "waiting" }), { hidden: "" });

  constructor(room) {
    this.room = room;
    this.details = new Details(room);
    const peers = h("span.peers");
    const compare = () => load(peers, async (signal) => [await agreement(room, signal), button("ask again", compare)]);
    const title = h("div.title", h("h1", name(room)), this.#totals, peers);
    const dag = h("section.card.dag", { "aria-label": "Events" }, this.#canvas, legend());
    this.element = h("div.room", title, this.#toolbar(), dag, this.details.element);
    compare();
  }

  /** Shows the place that the address names. The DAG stays still if the event is in it. */
  async show(place) {
    this.#place = { tab: this.#place.tab, ...place };
    const event = this.#graph.events.find((it) => it.event_id === place.at);
    if (!event) return this.#go({ at: place.at }, { replace: true });
    choose(this.#canvas, place.at).scrollIntoView({ block: "nearest" });
    this.#slider.value = event.position ?? this.#graph.resolved;
    this.details.show(event, this.#place, this.#graph.resolved);
  }

  onStatus(status) {
    const room = status.rooms.find((it) => it.room_id === this.room);
    if (!room) return;
    const parked = status.parked.find((it) => it.room_id === this.room)?.events ?? 0;
    const leftOut = room.waiting + parked;
    fill(
      this.#totals,
      `version ${room.room_version} · ${plural(room.resolved, "event")}`,
      room.detail && ` · ${plural(room.detail.head_count, "head")}`,
      leftOut > 0 && ` · incomplete: ${plural(leftOut, "event")} not yet resolvable`,
    );
    fill(this.#waiting, `${count(room.waiting)} waiting`).hidden = room.waiting === 0;
  }

  #toolbar() {
    const seek = (kind, newer) => () => this.#go({ at: this.#place.at, seek: kind, newer });
    const stepper = ([kind, label]) =>
      h(
        "span.stepper",
        button("‹", seek(kind, false), { title: `Older ${label}` }),
        h("span", label),
        button("›", seek(kind, true), { title: `Newer ${label}` }),
      );
    const onkeydown = ({ key, target }) => key === "Enter" && this.#go({ at: target.value.trim() });
    const byId = h("input", { type: "search", placeholder: "$event ID", "aria-label": "Go to an event ID", onkeydown });
    const [first, newest] = [button("first", () => this.#go({ position: 0 })), button("newest", () => this.#go({}))];
    return h("div.toolbar", first, this.#slider, newest, LANDMARKS.map(stepper), this.#waiting, byId, this.#message);
  }

  /** Draws the DAG around the event that `focus` leads to, and chooses that. */
  #go(focus, { replace } = {}) {
    return load(this.#message, async (signal) => {
      this.#graph = await get(inRoom(this.room, "graph"), focus, signal);
      const { at, events, resolved } = this.#graph;
      const graph = drawGraph(this.room, events);
      const rows = graph.querySelectorAll("a.row");
      const recentre = (label, row) => button(label, () => this.#go({ at: row.dataset.id }), { class: "more" });
      fill(this.#canvas, recentre("↑ newer", rows[0]), graph, recentre("↓ older", rows[rows.length - 1]));
      this.#slider.max = resolved - 1;
      const place = { ...(replace && this.#place), room: this.room, at };
      // The view may have been left meanwhile.
      if (this.element.isConnected) history[replace ? "replaceState" : "pushState"](null, "", link(place));
      await this.show(place);
      choose(this.#canvas, at).scrollIntoView({ block: "center" });
    });
  }
}

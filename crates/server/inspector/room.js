// One room: ways to move about it, the DAG on the left, and the chosen event on the right.

import { Agreement } from "./agreement.js";
import { get, inRoom, link } from "./api.js";
import { Details } from "./details.js";
import { badge, button, fill, h, load, notice } from "./dom.js";
import { choose, drawGraph, legend } from "./graph.js";
import { resets } from "./resets.js";
import { count, name, plural, time } from "./words.js";

const LANDMARKS = [
  ["rejected", "rejected"],
  ["merge", "merge"],
  ["power", "power event"],
];

export class RoomView {
  #graph = { events: [] };
  #place = {};
  #canvas = h("div.canvas");
  #heading = h("h1");
  #totals = h("span.muted");
  #labels = h("span.peers");
  #gaps = h("span", { hidden: "" }, this.#stepper(["gap", "gap"]));
  #folding = h("input", { type: "checkbox", checked: "", onchange: () => this.#go({ at: this.#place.at }) });
  #resets = h("div.canvas.resets", { hidden: "" });
  #outdated = notice("wait", "Events have come since. ", button("Search again", () => this.#searchResets()));
  // How many events the room has, and had when its resets were last asked for.
  #resolved;
  #searched;
  #message = h("span.message", { role: "status" });
  #slider = h("input", {
    type: "range",
    min: 0,
    "aria-label": "Position in the room",
    onchange: () => this.#go({ position: this.#slider.value }),
  });
  #waiting = button("waiting", () => this.#go({ seek: "waiting" }), { hidden: "" });

  /** Without a server, `readAgain` has the room read anew. */
  constructor(room, isOffline, readAgain) {
    this.readAgain = isOffline && readAgain;
    this.room = room;
    this.details = new Details(room, isOffline);
    this.agreement = new Agreement(room);
    const title = h("div.title", fill(this.#heading, name(room)), this.#totals, this.#labels);
    const dag = h("section.card.dag", { "aria-label": "Events" }, this.#panes(), this.#canvas, this.#resets, legend());
    this.element = h("div.room", title, this.#toolbar(), dag, this.details.element);
    if (!isOffline) fill(this.#labels, this.agreement.element);
  }

  /** Shows the place that the address names. The DAG stays still if the event is in it. */
  async show(place) {
    this.#place = { tab: this.#place.tab ?? "explanation", ...place };
    // A link to an event keeps the tab. The address says so, for the sake of Reload and Back.
    if (this.element.isConnected) history.replaceState(null, "", link(this.#place));
    const event = this.#graph.events.find((it) => it.event_id === place.at);
    if (!event) {
      this.details.clear();
      return this.#go({ at: place.at }, { replace: true });
    }
    choose(this.#canvas, place.at).scrollIntoView({ block: "nearest" });
    this.#slider.value = event.position ?? this.#graph.resolved;
    this.details.show(event, this.#place, this.#graph.resolved);
  }

  onSilence() {
    this.agreement.forget();
  }

  onStatus(status) {
    const room = status.rooms.find((it) => it.room_id === this.room);
    if (!room) return;
    if (!status.offline) this.agreement.keepFresh(true);
    this.#resolved = room.resolved;
    this.#outdated.hidden = room.resolved <= (this.#searched ??= room.resolved);
    const title = room.name ?? room.detail?.name;
    if (title != null) fill(this.#heading, name(title), " ", h("span.id.muted", name(this.room)));
    const parked = status.parked?.find((it) => it.room_id === this.room)?.events ?? room.left_out ?? 0;
    const leftOut = room.waiting + parked;
    fill(
      this.#totals,
      `version ${room.room_version} · ${plural(room.resolved, "event")}`,
      room.detail && ` · ${plural(room.detail.head_count, "head")}`,
      room.gaps > 0 && ` · ${plural(room.gaps, "gap")}`,
      room.read_at_ms && ` · read at ${time(room.read_at_ms)}`,
      leftOut > 0 && ` · incomplete: ${plural(leftOut, "event")} not yet resolvable`,
    );
    fill(this.#waiting, `${count(room.waiting)} waiting`).hidden = room.waiting === 0;
    this.#gaps.hidden = !(room.gaps > 0);
    if (!status.offline) return;
    fill(
      this.#labels,
      room.assumed && badge("wait", "states after gaps are assumed"),
      !room.verified && badge("wait", "signatures not all checked"),
    );
  }

  /** The switch between the DAG and the list of resets, which is made anew whenever it is opened. */
  #panes() {
    const open = (wanted) => {
      for (const [pane, tab] of tabs) [pane.hidden, tab.ariaCurrent] = [pane !== wanted, String(pane === wanted)];
      if (wanted === this.#resets) this.#searchResets();
    };
    const tab = (pane, label) => [pane, button(label, () => open(pane), { "aria-current": String(!pane.hidden) })];
    const tabs = new Map([tab(this.#canvas, "Events"), tab(this.#resets, "State resets")]);
    return h("div.panes", [...tabs.values()], h("label", this.#folding, "fold straight runs"));
  }

  #searchResets() {
    [this.#searched, this.#outdated.hidden] = [this.#resolved, true];
    load(fill(this.#resets), async (signal) => [this.#outdated, await resets(this.room, signal)]);
  }

  #stepper([kind, label]) {
    const seek = (newer) => () => this.#go({ at: this.#place.at, seek: kind, newer });
    return h(
      "span.stepper",
      button("‹", seek(false), { title: `Older ${label}` }),
      h("span", label),
      button("›", seek(true), { title: `Newer ${label}` }),
    );
  }

  #toolbar() {
    const onkeydown = ({ key, target }) => key === "Enter" && this.#go({ at: target.value.trim() });
    const byId = h("input", {
      type: "search",
      placeholder: "$event ID, or its start",
      "aria-label": "Go to an event ID",
      onkeydown,
    });
    const [first, newest] = [button("first", () => this.#go({ position: 0 })), button("newest", () => this.#newest())];
    const steppers = [LANDMARKS.map((it) => this.#stepper(it)), this.#gaps];
    return h("div.toolbar", first, this.#slider, newest, steppers, this.#waiting, byId, this.#message);
  }

  async #newest() {
    if (this.readAgain) await load(this.#message, this.readAgain);
    await this.#go({});
  }

  /** Draws the DAG around the event that `focus` leads to, and chooses that. */
  #go(focus, { replace } = {}) {
    return load(this.#message, async (signal) => {
      // Without any place, the room that has just been read would be read once more.
      const end = this.readAgain && { position: Number.MAX_SAFE_INTEGER };
      this.#graph = await get(inRoom(this.room, "graph"), { ...end, ...focus, fold: this.#folding.checked }, signal);
      const { at, events, resolved } = this.#graph;
      const graph = drawGraph(this.room, events, this.#graph.folds);
      const rows = graph.querySelectorAll("a.row:not(.fold)");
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

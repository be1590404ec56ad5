// The drawing of the DAG, with a line of text beside each event.

import { link } from "./api.js";
import { badge, h, svg } from "./dom.js";
import { layOut } from "./lanes.js";
import { deed, plural, shorten, statusBadge } from "./words.js";

const ROW = 28; // As in style.css.
const MARGIN = 18;
const LANE = 16;
const MOST_WIDTH = 200;
// On a phone, the lanes leave the rest of the screen to the words.
const MOST_SHARE = 0.15;
const COLOURS = 5;
const MOST_MISSING = 20;

/** Takes the `events` and `folds` of `GET …/graph`. Each row is a link, and has its event's ID as `data-id`. */
export function drawGraph(room, events, folds) {
  return draw(room, withFolds(withMissing(events), folds));
}

/** Takes the `events` of `GET …/graph?auth_chain=true`. An edge that others imply is left out. */
export function drawAuthChain(room, events) {
  const below = new Map();
  const reduced = events.map((event) => {
    const implied = new Set(event.auth_events.flatMap((id) => [...(below.get(id) ?? [])]));
    below.set(event.event_id, implied.union(new Set(event.auth_events)));
    return { ...event, prev_events: [], parents: event.auth_events.filter((id) => !implied.has(id)) };
  });
  return draw(room, reduced, { tab: "auth" });
}

function draw(room, events, more) {
  const { rows, edges, lanes } = layOut(events);
  const step = Math.min(LANE, Math.min(MOST_WIDTH, MOST_SHARE * innerWidth) / lanes);
  const [x, y] = [(lane) => MARGIN + lane * step, (row) => (row + 0.5) * ROW];
  const width = x(lanes - 1) + MARGIN;

  const drawEdge = ({ from, via, to }) => {
    const bend = (lane, row, nextLane) =>
      `C${x(lane)} ${y(row + 0.6)} ${x(nextLane)} ${y(row + 0.4)} ${x(nextLane)} ${y(row + 1)}`;
    const [start, end] = [rows[from].lane, rows[to].lane];
    const way =
      to === from + 1 ? bend(start, from, end) : `${bend(start, from, via)}V${y(to - 1)}${bend(via, to - 1, end)}`;
    const isOpen = rows[from].event.position == null || rows[to].event.status === "missing";
    const look = isOpen ? "unresolved" : `lane${via % COLOURS}`;
    return svg(`path.edge.${look}`, {
      d: `M${x(start)} ${y(from)}${way}`,
      "data-ends": [from, to].map((row) => rows[row].event.event_id),
    });
  };
  const drawEvent = ({ event, lane }, row) => {
    const stub = (direction) => svg("path.edge.stub", { d: `M${x(lane)} ${y(row)}l-7 ${12 * direction}` });
    const drawn = (end) => edges.filter((edge) => edge[end] === row).length;
    const isMerge = event.prev_events.length > 1;
    return [
      event.parents.length > drawn("from") && stub(1),
      event.children > drawn("to") && stub(-1),
      marker(
        event.footing === "outlier" && event.status === "accepted" ? "outlier" : event.status,
        isMerge,
        `lane${lane % COLOURS}`,
        x(lane),
        y(row),
      ),
    ];
  };
  const drawing = svg(
    "svg",
    { width, height: rows.length * ROW, "aria-hidden": true },
    edges.map(drawEdge),
    rows.map(drawEvent),
  );
  const graph = h(
    "div.graph",
    rows.map(({ event }) => (event.status === "fold" ? foldLine(room, event) : line(room, event, more))),
    drawing,
  );
  graph.style.setProperty("--indent", `${width}px`);
  return graph;
}

/** Marks an event's row and its edges, and gives the row. */
export function choose(graph, id) {
  for (const edge of graph.querySelectorAll("[data-ends]"))
    edge.classList.toggle("chosen", edge.dataset.ends.includes(id));
  for (const row of graph.querySelectorAll(".row")) row.ariaCurrent = String(row.dataset.id === id);
  return graph.querySelector('[aria-current="true"]');
}

/** What the markers mean. */
export function legend() {
  const kinds = [
    ["accepted", "event"],
    ["accepted", "merge"],
    ["rejected", "rejected"],
    ["not_yet_resolvable", "waiting"],
    ["missing", "missing"],
    ["outlier", "no state"],
    ["fold", "folded"],
  ];
  const sample = (...parts) => svg("svg", { width: 16, height: 16, "aria-hidden": true }, parts);
  return h(
    "div.legend",
    kinds.map(([status, label]) => h("span", sample(marker(status, label === "merge", "lane0", 8, 8)), label)),
    h("span", sample(svg("path.edge.stub", { d: "M12 2l-7 12" })), "leads out of view"),
  );
}

/** Adds a row for what has not come, just before the first event that cites it, and the `parents` to which edges lead. */
function withMissing(events) {
  const added = new Set();
  return events.flatMap((event) => {
    // An outlier's past is of no account, and there can be dozens of those.
    const missing = event.footing === "outlier" ? [] : event.missing;
    const absent = missing.filter((id) => !added.has(id) && added.size < MOST_MISSING && added.add(id));
    return [
      ...absent.map((id) => ({ event_id: id, status: "missing", prev_events: [], parents: [] })),
      { ...event, parents: [...new Set([...event.prev_events, ...event.missing])] },
    ];
  });
}

/** Adds a row for each fold, just before the event that descends from it. */
function withFolds(events, folds) {
  return events.flatMap((event) => {
    const own = folds.filter((fold) => fold.newer === event.event_id);
    const parents = event.parents.map((id) => own.find((fold) => fold.tips.includes(id))?.middle ?? id);
    const row = (fold) => ({ ...fold, event_id: fold.middle, status: "fold", position: 0, prev_events: [] });
    return [
      ...own.map((fold) => ({ ...row(fold), parents: [fold.older] })),
      { ...event, parents: [...new Set(parents)] },
    ];
  });
}

function marker(status, isMerge, colour, x, y) {
  if (status === "rejected") {
    return [svg("circle.halo", { cx: x, cy: y, r: 7 }), svg("path.cross", { d: `M${x - 4} ${y - 4}l8 8m0 -8l-8 8` })];
  }
  if (status === "fold") {
    return svg(`path.marker.fold.${colour}`, { d: `M${x - 4} ${y - 4}a4 4 0 0 1 8 0v8a4 4 0 0 1 -8 0z` });
  }
  const look = status === "accepted" ? colour : status;
  return isMerge
    ? svg(`path.marker.${look}`, { d: `M${x} ${y - 6.5}l6.5 6.5l-6.5 6.5l-6.5 -6.5z` })
    : svg(`circle.marker.${look}`, { cx: x, cy: y, r: 4.5 });
}

/** A click goes to the middle of the run. */
function foldLine(room, { event_id: at, events, power_events: power }) {
  const words = [plural(events, "event"), power > 0 && `, ${plural(power, "power event")} among them`];
  return h("a.row.fold", { href: link({ room, at }), "data-id": at }, h("span.deed", h("span.rest", words)));
}

function line(room, event, more) {
  const { event_id: at, status } = event;
  const isMissing = status === "missing";
  return h(
    `${isMissing ? "div" : "a"}.row.${status}`,
    { href: !isMissing && link({ room, at, ...more }), "data-id": at, title: event.reason ?? at },
    h("span.deed", isMissing ? "has not come" : deed(event)),
    event.children > 1 && badge("plain", "fork"),
    event.footing === "after_gap" && badge("wait", "after a gap"),
    status !== "accepted" && statusBadge(status),
    h("span.id", shorten(at, 10)),
  );
}

// The drawing of the DAG, with a line of text beside each event.

import { link } from "./api.js";
import { badge, h, svg } from "./dom.js";
import { layOut } from "./lanes.js";
import { deed, shorten, statusBadge } from "./words.js";

const ROW = 28; // As in style.css.
const MARGIN = 18;
const LANE = 16;
const MOST_WIDTH = 200;
const COLOURS = 5;
const MOST_MISSING = 20;

/** Takes the `events` of `GET …/graph`. Each row is a link, and has its event's ID as `data-id`. */
export function drawGraph(room, events) {
  const { rows, edges, lanes } = layOut(withMissing(events));
  const step = Math.min(LANE, MOST_WIDTH / lanes);
  const [x, y] = [(lane) => MARGIN + lane * step, (row) => (row + 0.5) * ROW];
  const width = x(lanes - 1) + MARGIN;

  const drawEdge = ({ from, via, to }) => {
    const bend = (lane, row, nextLane) =>
      `C${x(lane)} ${y(row + 0.6)} ${x(nextLane)} ${y(row + 0.4)} ${x(nextLane)} ${y(row + 1)}`;
    const [start, end] = [rows[from].lane, rows[to].lane];
    const way =
      to === from + 1 ? bend(start, from, end) : `${bend(start, from, via)}V${y(to - 1)}${bend(via, to - 1, end)}`;
    const look = rows[from].event.position == null ? "unresolved" : `lane${via % COLOURS}`;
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
      marker(event.status, isMerge, `lane${lane % COLOURS}`, x(lane), y(row)),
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
    rows.map(({ event }) => line(room, event)),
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
  ];
  const sample = (...parts) => svg("svg", { width: 16, height: 16, "aria-hidden": true }, parts);
  return h(
    "div.legend",
    kinds.map(([status, label]) => h("span", sample(marker(status, label === "merge", "lane0", 8, 8)), label)),
    h("span", sample(svg("path.edge.stub", { d: "M12 2l-7 12" })), "leads out of view"),
  );
}

/** Adds a row for what has not come, and the `parents` to which edges lead. */
function withMissing(events) {
  const missing = [...new Set(events.flatMap((event) => event.missing))].slice(0, MOST_MISSING);
  const absent = missing.map((id) => ({ event_id: id, status: "missing", prev_events: [], parents: [] }));
  const present = events.map((event) => ({
    ...event,
    parents: [...new Set([...event.prev_events, ...event.missing])],
  }));
  const isResolved = (event) => event.position != null;
  return [...present.filter(isResolved), ...absent, ...present.filter((event) => !isResolved(event))];
}

function marker(status, isMerge, colour, x, y) {
  if (status === "rejected") {
    return [svg("circle.halo", { cx: x, cy: y, r: 7 }), svg("path.cross", { d: `M${x - 4} ${y - 4}l8 8m0 -8l-8 8` })];
  }
  const look = status === "accepted" ? colour : status;
  return isMerge
    ? svg(`path.marker.${look}`, { d: `M${x} ${y - 6.5}l6.5 6.5l-6.5 6.5l-6.5 -6.5z` })
    : svg(`circle.marker.${look}`, { cx: x, cy: y, r: 4.5 });
}

function line(room, event) {
  const { event_id: at, status } = event;
  const isMissing = status === "missing";
  return h(
    `${isMissing ? "div" : "a"}.row.${status}`,
    { href: !isMissing && link({ room, at }), "data-id": at, title: event.reason ?? at },
    h("span.deed", isMissing ? "has not come" : deed(event)),
    event.children > 1 && badge("plain", "fork"),
    status !== "accepted" && statusBadge(status),
    h("span.id", shorten(at, 10)),
  );
}

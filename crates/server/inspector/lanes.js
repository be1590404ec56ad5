// Laying a DAG out as `git log --graph` does: one event a row, and edges that keep to lanes.

/**
 * Takes events with `event_id` and `parents`, and gives them in rows, descendants first, each with
 * its `lane`. An edge runs from the row `from`, along the lane `via`, to the row `to`.
 */
export function layOut(events) {
  const rows = descendantsFirst(events).map((event) => ({ event }));
  const rowOf = new Map(rows.map(({ event }, row) => [event.event_id, row]));
  const headingFor = []; // By lane, the row at which it ends. It is free from there on.
  const edges = [];
  rows.forEach((place, row) => {
    const freeLane = () => [...headingFor, row].findIndex((end) => end <= row);
    place.lane = headingFor.includes(row) ? headingFor.indexOf(row) : freeLane();
    headingFor[place.lane] = row;
    const parents = place.event.parents.filter((id) => rowOf.has(id)).map((id) => rowOf.get(id));
    parents
      .sort((a, b) => a - b)
      .forEach((to, index) => {
        const via = index === 0 ? place.lane : headingFor.includes(to) ? headingFor.indexOf(to) : freeLane();
        headingFor[via] = to;
        edges.push({ from: row, via, to });
      });
  });
  return { rows, edges, lanes: headingFor.length };
}

/** As near to the reverse of the given order as the edges allow. Hashes rule out cycles. */
function descendantsFirst(events) {
  const children = new Map();
  for (const id of events.flatMap((event) => event.parents)) children.set(id, (children.get(id) ?? 0) + 1);
  const [left, order] = [[...events], []];
  while (left.length > 0) {
    const [next] = left.splice(
      left.findLastIndex((event) => !children.get(event.event_id)),
      1,
    );
    for (const id of next.parents) children.set(id, children.get(id) - 1);
    order.push(next);
  }
  return order;
}

// Why an event has its verdict, and why the state before it has its entries: `GET …/explain`.

import { get, inRoom, link } from "./api.js";
import { badge, h, notice, table } from "./dom.js";
import { count, eventLink, eventLinks, name, plural, shortType } from "./words.js";

const CHECKS = new Map([
  ["citations", "It is well formed, and cites the right auth events"],
  ["auth_events", "Its own auth events allow it"],
  ["state", "The state before it allows it"],
]);
const OUTCOMES = new Map([
  ["won", "good"],
  ["refused", "bad"],
]);
const OPEN_AT_FIRST = 3;

export async function explanation({ room, event, type, key, signal }) {
  const at = event.event_id;
  const answer = await get(inRoom(room, "explain"), { at, type, state_key: key }, signal);
  const alarm =
    "The room has stored another result than the resolver has just worked out. That is a bug, or a damaged store.";
  return [answer.contradicts_store && notice("bad", h("b", alarm)), tell(room, at, answer)];
}

function tell(room, at, answer) {
  const teller = new Teller(room, at, answer.events);
  const failure = answer.checks.find((check) => check.failed)?.failed;
  const verdict = [h("h3", "Its verdict"), answer.checks.map((check) => teller.check(check))];
  const merge = answer.merge && teller.merge(answer.merge);
  if (answer.entry)
    return [teller.entry(answer.entry), merge, h("p", h("a", { href: link({ room, at }) }, "Explain the whole event"))];
  if (failure) return [notice("bad", h("b", `Rejected by rule ${failure.rule}: `), failure.reason), verdict, merge];
  return merge
    ? [merge, verdict]
    : [verdict, !answer.after_gap && h("p.muted", "It merges no differing states, so there was nothing to resolve.")];
}

const keyName = ({ type, state_key: key }) => [name(shortType(type)), !!key && [" ", name(key)]];

/** Holds the events that one explanation names. */
class Teller {
  constructor(room, at, events) {
    Object.assign(this, { room, at, events: new Map(Object.entries(events)) });
  }

  event(id) {
    if (id == null) return h("span.muted", "nothing");
    const event = this.events.get(id);
    return h(
      "span",
      eventLink(this.room, id),
      event && [" ", h("b", name(event.summary ?? "")), " by ", name(event.sender)],
    );
  }

  check({ against, failed, read }) {
    const summary = h(
      "summary",
      badge(failed ? "bad" : "good", failed ? "no" : "yes"),
      " ",
      CHECKS.get(against) ?? against,
    );
    return h("details", { open: !!failed }, summary, this.reads(read));
  }

  reads(read) {
    const found = ({ place, event_id: id, sender_power: power }) => [
      place != null && h("b", `#${place} `),
      this.event(id),
      power != null && h("div.muted", `the sender's power is ${power}`),
    ];
    const rows = read.map((it) => [keyName(it), found(it)]);
    return rows.length > 0 && table(["It read", "And found"], rows);
  }

  entry(entry) {
    const { room } = this;
    const { lost, type, state_key: key } = entry;
    return [
      h("h3", "One entry"),
      h("p", keyName(entry), " holds ", this.event(entry.event_id), "."),
      lost &&
        notice(
          "wait",
          this.event(lost.event_id),
          " lost it at the merge ",
          eventLink(room, lost.at, { tab: "explanation", type, key }),
          ".",
        ),
    ];
  }

  merge(merge) {
    const { algorithm, parents, contested, replayed, refused, resets, keys, order } = merge;
    const totals = `${plural(contested, "entry", "entries")} contested, ${plural(replayed, "event")} replayed, ${count(refused)} refused`;
    const step = (it) => [
      `#${it.place}`,
      this.event(it.event_id),
      `${it.phase} ${it.rank}`,
      it.failed ? badge("bad", `rule ${it.failed.rule}`) : badge("good", "passes"),
    ];
    return [
      resets > 0 &&
        notice("bad", h("b", "State reset. "), `This merge sets ${plural(resets, "entry", "entries")} back.`),
      h("h3", "The merge before it"),
      h("p", `State resolution ${algorithm} of `, eventLinks(this.room, parents), h("br"), h("span.muted", totals)),
      keys.map((key, index) => this.contest(key, index < OPEN_AT_FIRST)),
      keys.length < contested &&
        h(
          "p.muted",
          `These are ${count(keys.length)} of ${count(contested)}. For any other, find it under State and ask "why?".`,
        ),
      h(
        "details",
        h("summary", "The order of replay"),
        table(["#Place", "Event", "Ranked by", ""], order.map(step)),
        order.length < replayed && h("p.muted", `These are ${count(order.length)} of ${plural(replayed, "step")}.`),
      ),
    ];
  }

  contest(key, open) {
    const { rollback, winner, candidates, more_candidates: more } = key;
    const isReset = rollback?.kind === "reset";
    const reason = ({ failed, why, read }) =>
      failed ? h("details.aside", h("summary.muted", why), this.reads(read)) : h("div.muted", why);
    const candidate = (it) =>
      h(
        "div.candidate",
        badge(OUTCOMES.get(it.outcome) ?? "plain", it.outcome),
        h("div", h("b", `#${it.place} `), this.event(it.event_id), reason(it)),
      );
    return h(
      "details",
      { open },
      h(
        "summary",
        keyName(key),
        " ",
        rollback && badge(isReset ? "bad" : "wait", rollback.kind),
        winner == null && badge("plain", "no winner"),
      ),
      rollback &&
        notice(
          isReset ? "bad" : "wait",
          rollback.why,
          rollback.by && h("div", "The cause is ", this.event(rollback.by)),
        ),
      candidates.map(candidate),
      more > 0 && h("p.muted", `And ${count(more)} more.`),
    );
  }
}

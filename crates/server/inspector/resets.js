// A room's state resets, and what would put each right: `GET …/resets`.

import { get, inRoom, link } from "./api.js";
import { badge, h, notice, visibleJson } from "./dom.js";
import { count, eventLink, eventLinks, name, plural, time } from "./words.js";

const KINDS = new Map([
  ["reset", ["bad", "reset"]],
  ["overruled", ["wait", "overruled"]],
  ["gap", ["bad", "lost in a gap"]],
]);

export async function resets(room, signal) {
  const found = await get(inRoom(room, "resets"), {}, signal);
  const { resets, total, incomplete, cannot_tell: undecided, contradicts_store: isDamaged } = found;
  const shown = resets.length < total ? `. These are the newest ${count(resets.length)}` : ", the newest first";
  return h(
    "div.resets-list",
    isDamaged && notice("bad", "A state or a verdict is stored wrongly in this database. `roomstate audit` names it."),
    incomplete && notice("wait", "A part of this room cannot be judged, so a reset there would not be listed."),
    undecided && notice("wait", "Only missing events could show whether these were reset: ", eventLinks(room, undecided)),
    total > 0
      ? h("p.muted", `${plural(total, "entry has", "entries have")} gone backwards${shown}.`)
      : !incomplete && !undecided && !isDamaged && notice("good", "No entry of this room's state has gone backwards."),
    resets.map((reset) => describe(room, reset)),
  );
}

function describe(room, reset) {
  const { at, type, state_key: key, lost, because_of: cause, repairs } = reset;
  const when = at
    ? h("a", { href: link({ room, at, tab: "explanation", type, key }) }, time(reset.origin_server_ts))
    : "in the current state";
  const repair = (it) =>
    h(
      "li",
      it.sender ? name(it.sender) : "Somebody who first regains the power",
      " sends ",
      h("bdi.id", it.type),
      !!it.state_key && [" for ", h("bdi.id", it.state_key)],
      " with ",
      h("bdi.id.exact", visibleJson(it.content)),
    );
  return h(
    "article.reset",
    h(
      "div.peers",
      badge(...KINDS.get(reset.kind)),
      reset.in_effect ? badge("bad", "still in effect") : badge("plain", "changed since"),
      reset.assumed && badge("wait", "assumed"),
      when,
    ),
    h("p", h("bdi", reset.why)),
    h("p.muted", "Undone: ", eventLink(room, lost), cause && [" Cause: ", eventLink(room, cause)]),
    repairs.length > 0 && [h("p", "To put it back:"), h("ol", repairs.map(repair))],
    reset.no_repair && h("p", reset.no_repair),
  );
}

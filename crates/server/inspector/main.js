// Chooses the view that the address names, keeps it up to date, and asks for the token if need be.

import { get, hasToken, setToken } from "./api.js";
import { badge, fill, h, notice } from "./dom.js";
import { Overview } from "./overview.js";
import { RoomView } from "./room.js";
import { name } from "./words.js";

const POLL_MS = 2000;
const PATIENCE_MS = 5000;

const [main, banner] = [document.querySelector("main"), document.querySelector("#server")];
// There is none until the server has let us in.
let view;
let next;
// Under `roomstate inspect` there is no server, and a room is read again only when that is asked for.
let isOffline = false;

async function route() {
  const place = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  if (!view || view.room !== place.room) {
    view = place.room === undefined ? new Overview() : new RoomView(place.room, isOffline, refresh);
    fill(main, view.element);
    const [opened, asking] = [view, refresh()];
    // That reads the room anew, and the place may be one of its new events.
    if (isOffline) await asking;
    if (view !== opened) return;
  }
  view.show(place);
}

/** Asks for the status now, and again after a while. */
async function refresh() {
  clearTimeout(next);
  const asking = view;
  try {
    // Reading a room from a file or a database can take minutes.
    const patience = view && !isOffline ? AbortSignal.timeout(PATIENCE_MS) : undefined;
    const status = await get("status", { room_id: view?.room }, patience);
    if (view !== asking) return;
    showServer(status);
    if (!view) return route();
    view.onStatus(status);
    if (isOffline) return;
  } catch (error) {
    if (view !== asking) return;
    if (error.status === 401) return askForToken();
    fill(banner, badge("bad", error.status ? error.message : "the server is out of reach"));
    if (isOffline) return;
    view?.onSilence();
  }
  clearTimeout(next);
  // A tab that is hidden gets no frames, and so asks nothing.
  next = setTimeout(() => requestAnimationFrame(refresh), POLL_MS);
}

function showServer({ name: server, ready, version, key_id: key, offline }) {
  isOffline = offline === true;
  document.title = `${server} · roomstate`;
  const readiness = ready ? badge("good", "ready") : badge("wait", "loading, or catching up");
  if (isOffline) return fill(banner, name(server), badge("plain", "read-only"), h("span.muted", version));
  fill(banner, name(server), readiness, h("span.muted", `${version} · ${key}`));
}

function askForToken() {
  view = undefined;
  const input = h("input", {
    type: "password",
    id: "token",
    required: "",
    autocomplete: "current-password",
    pattern: "[ -~]+",
  });
  const onsubmit = (event) => {
    event.preventDefault();
    setToken(input.value.trim());
    refresh();
  };
  fill(
    main,
    h(
      "form.card.token",
      { onsubmit },
      h("h2", h("label", { for: "token" }, "This server's api_token")),
      hasToken() && notice("bad", "That is not this server's token."),
      h("div.search", input, h("button.primary", "Open")),
      h("p.muted", "It is kept until this tab is closed."),
    ),
  );
  input.focus();
}

addEventListener("hashchange", () => view && route());
refresh();

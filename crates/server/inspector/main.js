// Chooses the view that the address names, keeps it up to date, and asks for the token if need be.

import { get, hasToken, setToken } from "./api.js";
import { badge, fill, h, notice } from "./dom.js";
import { Overview } from "./overview.js";
import { RoomView } from "./room.js";
import { name } from "./words.js";

const POLL_MS = 2000;

const [main, banner] = [document.querySelector("main"), document.querySelector("#server")];
// There is none until the server has let us in.
let view;
let next;
// Under `roomstate inspect` there is no server, and nothing ever changes.
let isOffline = false;

function route() {
  const place = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  if (!view || view.room !== place.room) {
    view = place.room === undefined ? new Overview() : new RoomView(place.room, isOffline);
    fill(main, view.element);
    refresh();
  }
  view.show(place);
}

/** Asks for the status now, and again after a while. */
async function refresh() {
  clearTimeout(next);
  const asking = view;
  try {
    const status = await get("status", { room_id: view?.room });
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

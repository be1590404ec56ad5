// Chooses the view that the address names, keeps it up to date, and asks for the token if need be.

import { get, hasToken, setToken } from "./api.js";
import { badge, fill, h, notice } from "./dom.js";
import { Overview } from "./overview.js";
import { RoomView } from "./room.js";
import { name } from "./words.js";

const POLL_MS = 2000;

const [main, banner] = [document.querySelector("main"), document.querySelector("#server")];
let view;
let status;

function route() {
  if (!status) return;
  const place = Object.fromEntries(new URLSearchParams(location.hash.slice(1)));
  if (!view || view.room !== place.room) {
    view = place.room === undefined ? new Overview() : new RoomView(place.room);
    fill(main, view.element);
    view.onStatus(status);
  }
  view.show(place);
}

async function poll() {
  try {
    if (!document.hidden || !status) showStatus(await get("status"));
  } catch (error) {
    if (error.status === 401) return askForToken();
    fill(banner, badge("bad", error.status ? error.message : "the server is out of reach"));
  }
  setTimeout(poll, POLL_MS);
}

function showStatus(latest) {
  status = latest;
  document.title = `${status.name} · roomstate`;
  const readiness = status.ready ? badge("good", "ready") : badge("wait", "loading, or catching up");
  fill(banner, name(status.name), readiness, h("span.muted", `${status.version} · ${status.key_id}`));
  if (view) view.onStatus(status);
  else route();
}

function askForToken() {
  [view, status] = [];
  const input = h("input", { type: "password", id: "token", required: "", autocomplete: "current-password", pattern: "[ -~]+" });
  const onsubmit = (event) => {
    event.preventDefault();
    setToken(input.value.trim());
    poll();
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

addEventListener("hashchange", route);
poll();

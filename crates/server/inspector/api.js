// The local API. Paths are relative, so that a proxy can put the page under any prefix.

// It is never a cookie, which other pages could make the browser send, and never in an address.
const TOKEN = "roomstate-token";
const MOST_RETRIES = 3;

export function setToken(token) {
  sessionStorage.setItem(TOKEN, token);
}

export function hasToken() {
  return sessionStorage.getItem(TOKEN) !== null;
}

/** The response at an address. An error has the `status`, and the `body` in Matrix's shape. */
export async function request(address, signal) {
  const headers = hasToken() ? { authorization: `Bearer ${sessionStorage.getItem(TOKEN)}` } : {};
  const ask = () => fetch(address, { headers, signal });
  let response = await ask();
  for (let retries = 0; response.status === 429 && retries < MOST_RETRIES; retries++) {
    await new Promise((resume) => setTimeout(resume, 1000 * response.headers.get("retry-after")));
    response = await ask();
  }
  if (response.ok) return response;
  const body = await response.json().catch(() => ({}));
  const message = body.error ?? `the server answers ${response.status}`;
  throw Object.assign(new Error(message), { status: response.status, body });
}

export async function getText(path, parameters, signal) {
  return (await request(`_roomstate/v1/${path}?${query(parameters)}`, signal)).text();
}

export async function get(path, parameters, signal) {
  return JSON.parse(await getText(path, parameters, signal));
}

export function inRoom(room, ...rest) {
  return ["rooms", room, ...rest].map(encodeURIComponent).join("/");
}

/** A link within the page. All that is shown is in the address, so it can be passed on. */
export function link(place) {
  return `#${query(place)}`;
}

function query(parameters = {}) {
  return new URLSearchParams(Object.entries(parameters).filter(([, value]) => value != null));
}

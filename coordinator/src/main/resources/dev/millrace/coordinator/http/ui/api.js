// The token is sent as a header, never as a cookie, so other sites cannot forge requests.
const TOKEN_KEY = "millrace-token";
const REQUEST_TIMEOUT_MILLIS = 20_000;

export class ApiError extends Error {
  constructor({ code, message, leaderUrl }) {
    super(message);
    this.code = code;
    this.leaderUrl = leaderUrl;
  }
}

// Each coordinator is an origin, and no page can clear another's storage. So only open tabs hold
// the token, and they take it along when they follow the leader.
export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);
localStorage.removeItem(TOKEN_KEY); // Release 0.2.0 kept it there.

const otherTabs = new BroadcastChannel(TOKEN_KEY);

/** Gets the token from another tab, if necessary, and calls `onChange` when one changes it. */
export function shareTokenWithTabs(onChange) {
  otherTabs.onmessage = ({ data }) => {
    if (data.type === "request" && getToken()) {
      sendTokenToTabs();
    } else if (data.type === "reply" && !getToken()) {
      setToken(data.token);
      onChange();
    } else if (data.type === "move" && data.token === getToken()) {
      clearToken();
      location.replace(`${data.url}/#${createMoveFragment()}`);
    } else if (data.type === "sign-out") {
      clearToken();
      onChange();
    }
  };
  if (!getToken()) otherTabs.postMessage({ type: "request" });
}

export function sendTokenToTabs() {
  otherTabs.postMessage({ type: "reply", token: getToken() });
}

function createMoveFragment(parameters = {}) {
  const fragment = new URLSearchParams({ ...parameters, page: location.hash.slice(1) });
  unconfirmedPaths.forEach((path) => fragment.append("unconfirmed", path));
  return fragment;
}

/**
 * Moves every tab that has this token to `url`, because a sign-out there reaches no other origin.
 * Only this tab carries the token, in the fragment, which a browser never sends.
 */
export function moveAllTabs(url) {
  const token = getToken();
  otherTabs.postMessage({ type: "move", url, token });
  clearToken();
  location.replace(`${url}/#${createMoveFragment({ token })}`);
}

export function signOutAllTabs() {
  clearToken();
  otherTabs.postMessage({ type: "sign-out" });
}

/** Keeps an integer that a double cannot hold, such as a large counter, as a BigInt. */
const parseJson = (text) =>
  JSON.parse(text, (_, value, context) =>
    Number.isInteger(value) && !Number.isSafeInteger(value) && /^-?\d+$/.test(context.source)
      ? BigInt(context.source)
      : value,
  );

export const formatJson = (root) =>
  JSON.stringify(root, (_, value) => (typeof value === "bigint" ? JSON.rawJSON(value) : value), 2);

/** The API paths of the jobs whose latest change no leader has answered. */
export const unconfirmedPaths = new Set();

export async function callApi(path, method = "GET", body = undefined) {
  const response = await fetch(`/api/v1${path}`, {
    method,
    headers: { Authorization: `Bearer ${getToken()}` },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  const reply = parseJson(await response.text());
  if (!response.ok) throw new ApiError(reply);
  return reply;
}

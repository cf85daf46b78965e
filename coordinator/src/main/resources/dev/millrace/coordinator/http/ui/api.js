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

export const getToken = () => localStorage.getItem(TOKEN_KEY);
export const setToken = (token) => localStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => localStorage.removeItem(TOKEN_KEY);

export async function callApi(path, method = "GET", body = undefined) {
  const response = await fetch(`/api/v1${path}`, {
    method,
    headers: { Authorization: `Bearer ${getToken()}` },
    body: body && JSON.stringify(body),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MILLIS),
  });
  const reply = await response.json();
  if (!response.ok) throw new ApiError(reply);
  return reply;
}

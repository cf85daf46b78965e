// Finds the new leader. Each coordinator is an origin of its own, so the token moves in the link.
import { ApiError, callApi, getToken, moveAllTabs } from "./api.js";

const PROBE_TIMEOUT_MILLIS = 2000;

let coordinatorUrls = [];

/** Remembers the coordinators, and returns when the leader took over from another, or null. */
export async function refreshLeadership() {
  const leadership = await callApi("/leadership");
  coordinatorUrls = leadership.coordinatorUrls;
  if (!leadership.leading) throw new ApiError({ ...leadership, code: "NOT_LEADER" });
  return leadership.takeoverEpochMillis;
}

export function listOtherCoordinators(leaderUrl) {
  return [...new Set([leaderUrl, ...coordinatorUrls])].filter(
    (url) => /^https?:/.test(url) && URL.parse(url)?.origin !== location.origin,
  );
}

/** Resolves to the one of `urls` that leads, or to null. */
export function findLeader(urls) {
  const probeCoordinator = async (url) => {
    const signal = AbortSignal.timeout(PROBE_TIMEOUT_MILLIS);
    if (!(await fetch(`${url}/health/leader`, { signal })).ok) throw new Error(`${url} stands by`);
    return url;
  };
  return Promise.any(urls.map(probeCoordinator)).catch(() => null);
}

/** Opens the current page on another coordinator. */
export function moveToCoordinator(url) {
  if (!getToken()) return; // The tab has signed out, or is moving already.
  moveAllTabs(url);
}

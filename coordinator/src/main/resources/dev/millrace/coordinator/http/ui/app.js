// Sign-in, routing and polling. A page is {title, elements, refreshData}; refreshData takes
// the time at which the leader took over.
import {
  ApiError,
  callApi,
  clearToken,
  getToken,
  sendTokenToTabs,
  setToken,
  shareTokenWithTabs,
  signOutAllTabs,
  unconfirmedPaths,
} from "./api.js";
import { createButton, createElement, createNotice, updateChildren } from "./components.js";
import {
  findLeader,
  listOtherCoordinators,
  moveToCoordinator,
  refreshLeadership,
} from "./failover.js";
import { formatTime } from "./format.js";
import { createJobPage } from "./job-page.js";
import { createJobsPage } from "./jobs-page.js";
import { createWorkersPage } from "./workers-page.js";

const MIN_REFRESH_INTERVAL_MILLIS = 1000;
const MAX_REFRESH_INTERVAL_MILLIS = 15_000;
// A page that is expensive to load refreshes less often, which bounds its load on the coordinator.
const REFRESH_INTERVAL_FACTOR = 10;
// While a refresh is unanswered, the other coordinators are probed at this interval.
const LEADER_PROBE_INTERVAL_MILLIS = 3000;

const main = document.querySelector("main");
const errorBanner = document.querySelector("#connection-error");
const signOutButton = document.querySelector("#sign-out");
let navigationCount = 0;
let lastRefreshMillis = null;

function decodeJobId(text) {
  try {
    return decodeURIComponent(text);
  } catch {
    return text; // The coordinator answers that no job has this ID.
  }
}

function createPage(caller) {
  const [, section, id, runNumber] = location.hash.split("/");
  document.querySelector("#jobs-link").classList.toggle("selected", section !== "workers");
  document.querySelector("#workers-link").classList.toggle("selected", section === "workers");
  if (section === "workers") return createWorkersPage();
  if (section !== "jobs" || !id) return createJobsPage();
  return createJobPage(decodeJobId(id), caller, Number(runNumber) || null);
}

function showCaller(caller) {
  document.querySelector("#user").textContent = caller?.user ?? "";
  signOutButton.hidden = !caller;
}

function showSignIn(message) {
  clearToken();
  showCaller(null);
  hideConnectionError();
  const input = Object.assign(createElement("input"), {
    type: "password",
    placeholder: "Token",
    ariaLabel: "Token",
    required: true,
    pattern: "\\s*[!-~]+\\s*",
  });
  const form = createElement(
    "form.card.stack.sign-in",
    createElement("h1", "Sign in"),
    createElement(
      "div.muted",
      "Paste your token, or open the link that ",
      createElement("code", "millrace ui"),
      " prints.",
    ),
    message && createNotice("danger", "Not signed in", message),
    input,
    createElement("button", "Sign in"),
  );
  form.onsubmit = (event) => {
    event.preventDefault();
    setToken(input.value.trim());
    showCurrentPage();
  };
  main.replaceChildren(form);
  input.focus();
}

function showError(...content) {
  errorBanner.hidden = false;
  main.classList.add("stale");
  updateChildren(errorBanner, content);
}

function hideConnectionError() {
  errorBanner.hidden = true;
  main.classList.remove("stale");
}

/** The buttons serve a browser that does not yet trust the other coordinators' certificate. */
async function followLeader(error) {
  const urls = listOtherCoordinators(error.leaderUrl);
  showError(
    error.code === "NOT_LEADER"
      ? "This coordinator does not lead. "
      : "This coordinator does not answer. ",
    lastRefreshMillis && `The figures below are from ${formatTime(lastRefreshMillis)}. `,
    "Looking for the leader. ",
    urls.map((url) => createButton(`Open ${url}`, () => moveToCoordinator(url), url)),
  );
  await moveToLeader(urls);
}

async function moveToLeader(urls) {
  const leaderUrl = await findLeader(urls);
  if (leaderUrl) moveToCoordinator(leaderUrl);
}

async function showCurrentPage() {
  const navigation = ++navigationCount;
  if (/^#(token|page)=/.test(location.hash)) {
    const fragment = new URLSearchParams(location.hash.slice(1));
    if (fragment.has("token")) {
      setToken(fragment.get("token"));
      sendTokenToTabs(); // Tabs that moved with this one may have arrived first.
    }
    fragment.getAll("unconfirmed").forEach((path) => unconfirmedPaths.add(path));
    // The entries before this one may belong to a coordinator that is gone, so Back gets a new one.
    const page = fragment.get("page") || "/";
    history.replaceState(null, "", "#/");
    if (page !== "/") history.pushState(null, "", `#${page}`);
  }
  if (!getToken()) return showSignIn();

  let page;
  let previousCostMillis = 0;
  while (navigation === navigationCount) {
    let startMillis = performance.now();
    const probeTimer = setInterval(
      () => navigation === navigationCount && followLeader({}),
      LEADER_PROBE_INTERVAL_MILLIS,
    );
    try {
      if (!page) {
        const caller = await callApi("/caller");
        if (navigation !== navigationCount) return;
        showCaller(caller);
        page = createPage(caller);
        document.title = `${page.title} · Millrace`;
        main.replaceChildren(...page.elements);
      }
      // Every tab follows the leader, also one that is hidden.
      const takeoverEpochMillis = await refreshLeadership();
      if (!document.hidden) {
        await page.refreshData(takeoverEpochMillis);
        lastRefreshMillis = Date.now();
      }
      hideConnectionError();
    } catch (error) {
      if (navigation !== navigationCount) return;
      if (error.code === "UNAUTHENTICATED") return showSignIn(error.message);
      if (error instanceof ApiError && error.code !== "NOT_LEADER") {
        showError(error.message);
        if (error.code === "UNAVAILABLE") await moveToLeader(listOtherCoordinators());
      } else {
        await followLeader(error);
      }
      // A timeout is no measure of the page's cost.
      startMillis = performance.now();
    } finally {
      clearInterval(probeTimer);
    }
    // One slow refresh may only have waited for a paused coordinator.
    const costMillis = performance.now() - startMillis;
    const delayMillis = Math.max(
      MIN_REFRESH_INTERVAL_MILLIS,
      REFRESH_INTERVAL_FACTOR * Math.min(costMillis, previousCostMillis),
    );
    previousCostMillis = costMillis;
    await new Promise((resolve) =>
      setTimeout(resolve, Math.min(delayMillis, MAX_REFRESH_INTERVAL_MILLIS)),
    );
  }
}

signOutButton.onclick = () => {
  signOutAllTabs();
  showCurrentPage();
};
addEventListener("hashchange", showCurrentPage);
showCurrentPage();
shareTokenWithTabs(showCurrentPage);

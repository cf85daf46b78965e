// Sign-in, routing and polling. A page is {title, elements, refreshData}; refreshData resolves to
// false once the page can no longer change.
import { callApi, clearToken, getToken, setToken } from "./api.js";
import { createElement, createLink, createNotice, updateChildren } from "./components.js";
import { createJobPage } from "./job-page.js";
import { createJobsPage } from "./jobs-page.js";
import { createWorkersPage } from "./workers-page.js";

const MIN_REFRESH_INTERVAL_MILLIS = 1000;
const MAX_REFRESH_INTERVAL_MILLIS = 15_000;
// A page that is expensive to load refreshes less often, which bounds its load on the coordinator.
const REFRESH_INTERVAL_FACTOR = 10;

const main = document.querySelector("main");
const errorBanner = document.querySelector("#connection-error");
const signOutButton = document.querySelector("#sign-out");
let navigationCount = 0;

function createPage(caller) {
  const [, section, id] = location.hash.split("/");
  document.querySelector("#jobs-link").classList.toggle("selected", section !== "workers");
  document.querySelector("#workers-link").classList.toggle("selected", section === "workers");
  if (section === "workers") return createWorkersPage();
  return section === "jobs" && id
    ? createJobPage(decodeURIComponent(id), caller)
    : createJobsPage();
}

function showCaller(caller) {
  document.querySelector("#user").textContent = caller?.user ?? "";
  signOutButton.hidden = !caller;
}

function showSignIn(message) {
  clearToken();
  showCaller(null);
  errorBanner.hidden = true;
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

function showConnectionError(error) {
  errorBanner.hidden = false;
  updateChildren(
    errorBanner,
    /^https?:/.test(error.leaderUrl)
      ? [
          "This coordinator is a standby. The leader is ",
          createLink(`${error.leaderUrl}/${location.hash}`, error.leaderUrl),
        ]
      : [error.code ? "" : "Cannot reach the coordinator; retrying. ", error.message],
  );
}

async function showCurrentPage() {
  const navigation = ++navigationCount;
  if (location.hash.startsWith("#token=")) {
    setToken(decodeURIComponent(location.hash.slice("#token=".length)));
    history.replaceState(null, "", "#/");
  }
  if (!getToken()) return showSignIn();

  let page;
  while (navigation === navigationCount) {
    const startMillis = performance.now();
    try {
      if (!page) {
        const caller = await callApi("/caller");
        if (navigation !== navigationCount) return;
        showCaller(caller);
        page = createPage(caller);
        document.title = `${page.title} · Millrace`;
        main.replaceChildren(...page.elements);
      }
      const canChange = document.hidden || (await page.refreshData());
      errorBanner.hidden = true;
      if (!canChange) return;
    } catch (error) {
      if (navigation !== navigationCount) return;
      if (error.code === "UNAUTHENTICATED") return showSignIn(error.message);
      showConnectionError(error);
    }
    const delayMillis = Math.max(
      MIN_REFRESH_INTERVAL_MILLIS,
      REFRESH_INTERVAL_FACTOR * (performance.now() - startMillis),
    );
    await new Promise((resolve) =>
      setTimeout(resolve, Math.min(delayMillis, MAX_REFRESH_INTERVAL_MILLIS)),
    );
  }
}

signOutButton.onclick = () => {
  clearToken();
  showCurrentPage();
};
addEventListener("hashchange", showCurrentPage);
showCurrentPage();

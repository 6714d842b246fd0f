// Sign-in, the refresh loop and event handlers.

import {
  AuthenticationError,
  ProblemError,
  fetchJson,
  hasToken,
  isTokenAccepted,
  popRefusal,
  reloadDocument,
  replaceToken,
} from "./api.js";
import { createElement, createMessageParts, getElement, setContent } from "./dom.js";
import {
  allowExplanationRetry,
  loadMorePeers,
  refreshExplanation,
  revealExplanation,
} from "./explanation.js";
import { refreshHeatMap } from "./heat-map.js";
import { renderCountdown, renderOverview, renderUnknownOverview } from "./overview.js";
import { refreshReport } from "./report.js";
import { refreshSiteHealth } from "./site-health.js";
import { refreshSites } from "./sites.js";
import { changeView, getView } from "./view.js";

const REFRESH_INTERVAL_MILLISECONDS = 2000;
// The page is marked out of date after this long, while the request continues.
const STALE_TIMEOUT_MILLISECONDS = 2500;
const COUNTDOWN_INTERVAL_MILLISECONDS = 250;
// The function that refreshes each panel, by the panel's ID.
const PANELS = {
  report: refreshReport,
  "heat-map": refreshHeatMap,
  sites: refreshSites,
  "site-health": refreshSiteHealth,
  explanation: refreshExplanation,
};

let overview = null;
let shownSiteId = "";

async function refreshPage() {
  const timer = setTimeout(renderOutage, STALE_TIMEOUT_MILLISECONDS);
  try {
    overview = await fetchJson("dashboard/overview");
    renderOverview(overview);
    getElement("dashboard").hidden = false;
    renderBanner();
    refreshPanels();
  } catch (error) {
    if (error instanceof AuthenticationError) replaceToken(null, error.message);
    else renderOutage(error);
  } finally {
    clearTimeout(timer);
  }
}

function renderOutage(error) {
  if (overview) renderUnknownOverview(overview);
  renderBanner(...describeOutage(error));
}

function renderBanner(...failure) {
  setContent("banner", ...failure);
  getElement("banner").hidden = !failure.length;
  getElement("dashboard").classList.toggle("stale", failure.length > 0);
  renderSession();
}

/** Waits for no panel, so that a slow one never delays the cluster's health. */
function refreshPanels() {
  if (overview === null) return;
  const { site } = getView();
  const isNewSite = site && site !== shownSiteId;
  shownSiteId = site;
  const updates = Object.entries(PANELS).map(([id, refresh]) => runUpdate(id, refresh));
  if (isNewSite) {
    revealExplanation();
    // The panels above it may have grown meanwhile.
    Promise.all(updates).then(
      () => document.activeElement === getElement("site-details") && revealExplanation(),
    );
  }
}

/** Marks the panel if `update` fails, so that old data never looks current. */
async function runUpdate(id, update) {
  const card = getElement(id).closest(".card");
  try {
    await update(overview);
    delete card.dataset.failure;
  } catch (error) {
    card.dataset.failure = `Could not refresh: ${error.message}`;
  }
}

function describeOutage(error) {
  const links = Object.entries(overview?.node_urls ?? {})
    .filter(([, url]) => /^https?:/.test(url) && new URL(url).origin !== location.origin)
    .map(([name, url]) => createElement("a", { href: `${url}/dashboard/${location.hash}` }, name));
  const sentence =
    error instanceof ProblemError
      ? `This node cannot serve the dashboard: ${error.message}.`
      : "This node does not answer, so the page is out of date.";
  if (error instanceof ProblemError && !isTokenAccepted()) {
    return createMessageParts(`${sentence} It has not accepted the token, so check that too.`);
  }
  const parts = createMessageParts(sentence);
  return links.length ? [...parts, " Open it on another node:", ...links] : parts;
}

function renderSession() {
  // Without a quorum, a node cannot tell a mistyped token from a new one, and refuses neither.
  getElement("sign-in").hidden = hasToken() && (isTokenAccepted() || getElement("banner").hidden);
  getElement("sign-out").hidden = !hasToken();
}

/** `source` is the element that the user activated. */
function navigate(changes, source) {
  const panelId = source.closest("#sites, #site-health, #visits, #site-id")?.id;
  changeView(changes, changes.site && panelId ? { panelId, siteId: changes.site } : null);
  if (changes.site) {
    // Selecting the shown site again requests and reveals it too.
    shownSiteId = "";
    allowExplanationRetry();
  }
  refreshPanels();
}

/** Going back from a site returns the focus to where the site was selected. */
function restoreView({ state }) {
  if (state) shownSiteId = getView().site;
  refreshPanels();
  if (!state) return;
  const panel = getElement(state.panelId);
  const links = [...panel.querySelectorAll("button.link")];
  (links.find((link) => link.dataset.key === state.siteId) ?? panel).focus();
}

function handleSubmit(id, handler) {
  getElement(id).addEventListener("submit", (event) => {
    event.preventDefault();
    handler();
  });
}

handleSubmit("sign-in", () => {
  replaceToken(getElement("token").value.trim());
  getElement("token").value = "";
});
handleSubmit("explain", () => {
  const input = getElement("site-id");
  navigate({ site: input.value.trim(), class: "" }, input);
});
window.addEventListener("popstate", restoreView);
// The back/forward cache can restore a document whose user has since signed out in another one.
window.addEventListener("pageshow", ({ persisted }) => persisted && reloadDocument());

document.addEventListener("click", ({ target }) => {
  const button = target.closest("button");
  if (button?.dataset.view) navigate(JSON.parse(button.dataset.view), button);
  if (button?.id === "more-peers") runUpdate("explanation", loadMorePeers);
  if (button?.id === "sign-out") replaceToken(null);
});

const refusal = popRefusal();
renderBanner(...(refusal ? [refusal] : []));
setInterval(renderCountdown, COUNTDOWN_INTERVAL_MILLISECONDS);
for (;;) {
  // A hidden tab asks for nothing, so no node builds a view that nobody sees.
  if (hasToken() && !document.hidden) await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MILLISECONDS));
}

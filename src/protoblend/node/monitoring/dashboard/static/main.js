// Sign-in, the refresh loop and event handlers.

import { AuthenticationError, deleteToken, fetchJson, hasToken, saveToken } from "./api.js";
import { getElement, setContent } from "./dom.js";
import { explainSite } from "./explanation.js";
import { renderHeatMap } from "./heat-map.js";
import { renderCountdown, renderOverview } from "./overview.js";
import { movePage, refreshSites, selectCategory, setFleetSummary } from "./sites.js";

const REFRESH_INTERVAL_MILLISECONDS = 2000;
const COUNTDOWN_INTERVAL_MILLISECONDS = 250;

async function refreshPage() {
  const [overview, fleet] = await Promise.all([
    fetchJson("dashboard/overview"),
    fetchJson("dashboard/fleet"),
  ]);
  renderOverview(overview);
  renderHeatMap(fleet);
  setFleetSummary(fleet.summary);
  await refreshSites();
}

/** Runs `update`, and shows its failure, so that old data never looks current. */
async function runUpdate(update) {
  let failure = "";
  try {
    await update();
    getElement("dashboard").hidden = false;
  } catch (error) {
    failure = `This node does not answer (${error.message}). Any other node serves this page too.`;
    if (error instanceof AuthenticationError) {
      deleteToken();
      failure = error.message;
      getElement("dashboard").hidden = true;
    }
  }
  setContent("banner", failure);
  getElement("banner").hidden = !failure;
  getElement("dashboard").classList.toggle("stale", Boolean(failure));
  renderSession();
}

function renderSession() {
  getElement("sign-in").hidden = hasToken();
  getElement("sign-out").hidden = !hasToken();
}

function handleSubmit(id, handler) {
  getElement(id).addEventListener("submit", (event) => {
    event.preventDefault();
    handler();
  });
}

handleSubmit("sign-in", () => {
  saveToken(getElement("token").value.trim());
  getElement("token").value = "";
  runUpdate(refreshPage);
});
handleSubmit("explain", () => explainSite(getElement("site-id").value.trim()));

document.addEventListener("click", ({ target }) => {
  const button = target.closest("button");
  const { siteId, category } = button?.dataset ?? {};
  if (siteId) explainSite(siteId);
  if (button?.id === "sign-out") {
    deleteToken();
    location.reload();
  }
  const pageCount = { "previous-page": -1, "next-page": 1 }[button?.id];
  if (pageCount) movePage(pageCount);
  if (category) selectCategory(category);
  if (pageCount || category) runUpdate(refreshSites);
});

renderSession();
setInterval(renderCountdown, COUNTDOWN_INTERVAL_MILLISECONDS);
for (;;) {
  // A hidden tab asks for nothing, so no node builds a view that nobody sees.
  if (hasToken() && !document.hidden) await runUpdate(refreshPage);
  await new Promise((resolve) => setTimeout(resolve, REFRESH_INTERVAL_MILLISECONDS));
}

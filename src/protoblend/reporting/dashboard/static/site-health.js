// The paged table of every site's health.

import { fetchJson } from "./api.js";
import {
  UNKNOWN_ROUNDS,
  createCohortLabel,
  createElement,
  createPlaceholder,
  createRow,
  createSiteLink,
  createTable,
  createViewButton,
  formatCount,
  setContent,
} from "./dom.js";
import { getView } from "./view.js";

const HEADINGS = [
  ...["Site", "Cohort", "Status", "Error", "Gain", "Mode"],
  ...["Labels", "Version", "Last round", "Settings"],
];

function formatPath() {
  const { start, pending } = getView();
  const query = new URLSearchParams({ start, page_size: 10, ...(pending && { pending }) });
  return `dashboard/site-health?${query}`;
}

/** `round` is the newest closed one. The status of a site that missed it is out of date. */
function formatStatus({ revoked, status, latest_round }, round) {
  if (revoked) return "revoked";
  if (!latest_round || latest_round >= round) return status;
  return status ? `silent (was ${status})` : "silent";
}

function createSiteRow(site, round) {
  const createText = (text) => createElement("bdi", {}, text ?? "–");
  const hasSettings = Object.keys(site.settings).length > 0;
  return createRow(site.site_id, [
    createSiteLink(site.site_id),
    createCohortLabel(site),
    createText(formatStatus(site, round)),
    createText(site.error?.toFixed(2)),
    createText(site.gain?.toFixed(2).replace("-0.00", "0.00")),
    createText(site.mode),
    createText(site.label_count === null ? null : formatCount(site.label_count)),
    createText(site.version),
    createText(site.latest_round),
    createText(site.has_pending_settings ? "pending" : hasSettings ? "applied" : null),
  ]);
}

export async function refreshSiteHealth({ status }) {
  if (!status.has_commit_log) {
    setContent("health-pager");
    return setContent("site-health", createPlaceholder(UNKNOWN_ROUNDS));
  }
  const path = formatPath();
  const { round, sites, next_start } = await fetchJson(path);
  if (path !== formatPath()) return;
  const { start, pending } = getView();
  const rows = sites.map((site) => createSiteRow(site, round));
  const subject = start ? "No further site" : "No site";
  const placeholder = createPlaceholder(`${subject} ${pending ? "has pending settings" : "to show"}.`);
  setContent("site-health", rows.length ? createTable(HEADINGS, rows) : placeholder);
  // A disabled button would lose the focus.
  const createPageButton = (label, isEnabled, target) =>
    isEnabled
      ? createViewButton({ start: target }, {}, label)
      : createElement("button", { "aria-disabled": true }, label);
  setContent(
    "health-pager",
    createElement("span", { class: "note" }, round ? `As of round ${round}.` : ""),
    createViewButton(
      { pending: pending ? "" : "true", start: "" },
      { "aria-pressed": pending !== "" },
      "Only pending settings",
    ),
    createPageButton("First sites", start !== "", ""),
    createPageButton("More sites", next_start !== null, next_start),
  );
}

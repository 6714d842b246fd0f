// The paged lists of sites that need attention.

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
import { CATEGORY_LABELS, getView } from "./view.js";

const PAGE_SIZE = 10;

let shown = null;

function formatPath() {
  const { list, page } = getView();
  return `dashboard/sites/${list}?offset=${(page - 1) * PAGE_SIZE}&limit=${PAGE_SIZE}`;
}

export async function refreshSites({ status }) {
  if (!status.has_commit_log) {
    shown = null;
    setContent("categories");
    setContent("pager");
    return setContent("sites", createPlaceholder(UNKNOWN_ROUNDS));
  }
  const path = formatPath();
  const page = await fetchJson(path);
  // Behind a load balancer, the next node may not have examined the newest round yet.
  if (path !== formatPath() || (shown?.path === path && shown.round > page.round)) return;
  shown = { path, round: page.round };
  renderPage(page, getView());
}

function renderPage({ round, total_count, sites, category_counts, unexamined_site_count }, view) {
  const tabs = Object.entries(CATEGORY_LABELS).map(([list, label]) =>
    createViewButton(
      { list, page: "1" },
      { "aria-pressed": list === view.list },
      `${label} `,
      createElement("b", {}, list in category_counts ? formatCount(category_counts[list]) : "–"),
    ),
  );
  setContent("categories", ...tabs);
  const rows = sites.map((site) =>
    createRow(site.site_id, [
      createSiteLink(site.site_id),
      createCohortLabel(site),
      createElement("span", { class: "reason" }, site.detail),
    ]),
  );
  let placeholder = total_count ? "This page is past the end." : "No site is in this category.";
  if (!(view.list in category_counts)) placeholder = "No closed round has been examined yet.";
  const table = createTable(["Site", "Cohort", "Why"], rows);
  setContent("sites", rows.length ? table : createPlaceholder(placeholder));

  const offset = (view.page - 1) * PAGE_SIZE;
  const range = `${formatCount(offset + 1)} to ${formatCount(offset + rows.length)} of `;
  let note = `${rows.length ? range : ""}${formatCount(total_count)}`;
  if (view.list === "unreliable") note += " among the sites of the last day";
  else if (round && !["silent", "excluded"].includes(view.list)) note += ` in round ${round}`;
  note += ".";
  if (unexamined_site_count) {
    const count = formatCount(unexamined_site_count);
    note += ` Sites not yet checked for faults or peers: ${count}.`;
  }
  const pageCount = Math.max(1, Math.ceil(total_count / PAGE_SIZE));
  // A disabled button would lose the focus.
  const createPageButton = (label, page) =>
    page >= 1 && page <= pageCount
      ? createViewButton({ page: String(page) }, {}, label)
      : createElement("button", { "aria-disabled": true }, label);
  setContent(
    "pager",
    createElement("span", { id: "page-note", class: "note" }, note),
    createPageButton("Previous", Math.min(view.page - 1, pageCount)),
    createPageButton("Next", Number(view.page) + 1),
  );
}

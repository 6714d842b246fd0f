// The paged lists of sites that need attention.

import { fetchJson } from "./api.js";
import {
  createElement,
  createPlaceholder,
  createSiteLink,
  createTable,
  formatCount,
  getElement,
  setContent,
} from "./dom.js";

const PAGE_SIZE = 10;
const CATEGORY_LABELS = {
  suspect: "Suspect",
  silent: "Silent",
  isolated: "No similar peer",
  fallback: "Fallen back",
  shadow: "Shadow mode",
  excluded: "Excluded",
};

let summary = null;
let selection = { category: "suspect", offset: 0 };

export function setFleetSummary(newSummary) {
  summary = newSummary;
}

export function selectCategory(category) {
  selection = { category, offset: 0 };
}

export function movePage(pageCount) {
  selection = { ...selection, offset: Math.max(0, selection.offset + pageCount * PAGE_SIZE) };
}

export async function refreshSites() {
  if (!summary) return setContent("sites", createPlaceholder("Waiting for a closed round."));
  if (selection.offset >= summary.category_counts[selection.category]) selection.offset = 0;
  const requested = selection;
  const { category, offset } = requested;
  const page = await fetchJson(`dashboard/sites/${category}?offset=${offset}&limit=${PAGE_SIZE}`);
  if (selection === requested) renderPage(page);
}

function renderPage({ round, total_count, sites }) {
  const tabs = Object.entries(CATEGORY_LABELS).map(([category, label]) =>
    createElement(
      "button",
      { "data-category": category, "aria-pressed": category === selection.category },
      `${label} `,
      createElement("b", {}, formatCount(summary.category_counts[category])),
    ),
  );
  setContent("categories", ...tabs);
  const rows = sites.map((site) => [
    createSiteLink(site.site_id),
    site.room_type,
    site.hardware,
    site.detail,
  ]);
  const table = createTable(["Site", "Room type", "Hardware", "Why"], rows);
  setContent("sites", rows.length ? table : createPlaceholder("No site is in this category."));

  const end = selection.offset + rows.length;
  const range = `${formatCount(selection.offset + 1)} to ${formatCount(end)} of `;
  let note = `${rows.length ? range : ""}${formatCount(total_count)} in round ${round}.`;
  if (summary.examined_site_count < summary.site_count) {
    const count = formatCount(summary.site_count - summary.examined_site_count);
    note += ` A node did not report, so ${count} sites were not checked for faults or peers.`;
  }
  setContent("page-note", note);
  getElement("previous-page").disabled = selection.offset === 0;
  getElement("next-page").disabled = end >= total_count;
}

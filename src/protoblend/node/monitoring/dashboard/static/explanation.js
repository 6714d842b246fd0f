// One site's receipts, and the peers behind each class of its blend.

import { fetchJson } from "./api.js";
import {
  createElement,
  createPlaceholder,
  createSiteLink,
  createTable,
  formatCount,
  formatPercent,
  getElement,
  setContent,
} from "./dom.js";

const LISTED_PEER_COUNT = 2;
// The node may have to load an old round.
const TIMEOUT_SECONDS = 120;

let requestedSiteId = null;

export async function explainSite(siteId) {
  getElement("site-id").value = requestedSiteId = siteId;
  setContent("explanation", createPlaceholder("Loading…"));
  let content;
  try {
    const path = `sites/${encodeURIComponent(siteId)}/explanation`;
    content = createExplanation(await fetchJson(path, TIMEOUT_SECONDS));
  } catch (error) {
    content = [createPlaceholder(error.message)];
  }
  if (requestedSiteId === siteId) setContent("explanation", ...content);
}

function createExplanation({ site, receipts, strategy, space, tags, sample_counts, classes }) {
  const chips = [
    ...["revoked", "excluded"].filter((flag) => site[flag]),
    ...(space ? [`strategy: ${strategy}`, `space: ${space}`] : []),
    ...Object.entries(tags).map(([key, value]) => `${key}: ${value}`),
  ];
  // Receipts are ascending, so each round keeps its highest sequence.
  const effective = new Map(receipts.map((receipt) => [receipt.round, receipt]));
  const uploads = [...effective.values()].map(
    ({ round, sequence, digest }) => `round ${round}, sequence ${sequence} (${digest.slice(0, 8)})`,
  );
  const rows = classes.map((entry) => [
    entry.label,
    sample_counts[entry.label] ?? "",
    entry.support ? formatCount(Math.round(entry.support)) : "",
    entry.peers.length || "",
    createElement("span", { class: "muted" }, ...listPeers(entry)),
  ]);
  const table = createTable(["Class", "Samples", "Support", "Peers", "Heaviest peers"], rows);
  const absence = site.latest_round
    ? `Its blend of round ${site.latest_round} has expired.`
    : "The site has not been in a closed round.";
  return [
    createElement("p", { class: "chips" }, ...chips.map((chip) => createElement("span", {}, chip))),
    createElement("p", { class: "note" }, `Receipts: ${uploads.join("; ") || "none"}`),
    rows.length ? createElement("div", { class: "scroll" }, table) : createPlaceholder(absence),
  ];
}

function listPeers({ peers, unfilled_reason }) {
  if (unfilled_reason) return [`Left out: ${unfilled_reason}`];
  return peers
    .slice(0, LISTED_PEER_COUNT)
    .map(({ site_id, weight }) =>
      createElement("span", { class: "peer" }, createSiteLink(site_id), ` ${formatPercent(weight)}`),
    );
}

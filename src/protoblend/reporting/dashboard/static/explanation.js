// One site's receipts, and the peers behind each class of its blend.

import { ProblemError, fetchJson } from "./api.js";
import {
  UNKNOWN_ROUNDS,
  createElement,
  createPlaceholder,
  createRow,
  createSiteLink,
  createTable,
  createViewButton,
  formatCount,
  formatPercent,
  getElement,
  setContent,
} from "./dom.js";
import { getView } from "./view.js";

const LISTED_PEER_COUNT = 2;
// The node may have to load an old round.
const TIMEOUT_SECONDS = 120;

// The selected site, its last explanation, and whether a request for it is in flight.
let selection = { siteId: null };

/** Scrolls to the explanation, and moves the focus to it. */
export function revealExplanation() {
  getElement("site-details").focus({ preventScroll: true });
  getElement("site-details").scrollIntoView({ block: "start" });
}

/** A site that the node refused, such as an unknown one, is requested again only after this. */
export function allowExplanationRetry() {
  selection.isRefused = false;
}

export async function refreshExplanation({ status }) {
  const { site } = getView();
  if (selection.siteId !== site) {
    selection = { siteId: site, explanation: null, isLoading: false };
    getElement("site-id").value = site;
    const prompt = "Select a site to see the peers behind each class of its blend.";
    setContent("explanation", createPlaceholder(site ? "Loading…" : prompt));
  }
  if (!site || selection.isRefused) return;
  // A browser removes these from a URL's path. No site has such an ID.
  if ([".", ".."].includes(site)) {
    return setContent("explanation", createPlaceholder(`site '${site}' is not enrolled`));
  }
  if (!status.has_commit_log) return setContent("explanation", createPlaceholder(UNKNOWN_ROUNDS));
  if (selection.explanation) renderExplanation(selection.explanation);
  const round = selection.explanation?.site.latest_round ?? 0;
  await updateExplanation(`after=${round}`, (previous, next) =>
    previous && next.site.latest_round === previous.site.latest_round
      ? { ...previous, site: next.site, receipts: next.receipts }
      : next,
  );
}

/** Appends the next page of peers to each class. */
export async function loadMorePeers() {
  const current = selection;
  const offset = Math.max(...current.explanation.classes.map(({ peers }) => peers.length));
  const next = await fetchJson(formatPath(current, `offset=${offset}`), TIMEOUT_SECONDS);
  if (next.site.latest_round !== current.explanation.site.latest_round) return;
  for (const [index, { peers }] of next.classes.entries()) {
    current.explanation.classes[index].peers.splice(offset, peers.length, ...peers);
  }
  if (current === selection) renderExplanation(current.explanation);
}

const formatPath = ({ siteId }, query) =>
  `sites/${encodeURIComponent(siteId)}/explanation?${query}`;

async function updateExplanation(query, merge) {
  const current = selection;
  if (current.isLoading) return;
  current.isLoading = true;
  try {
    const next = await fetchJson(formatPath(current, query), TIMEOUT_SECONDS);
    current.explanation = merge(current.explanation, next);
    if (current === selection) renderExplanation(current.explanation);
  } catch (error) {
    if (!(error instanceof ProblemError)) throw error;
    current.explanation = null;
    current.isRefused = !error.isRetryable;
    if (current === selection) setContent("explanation", createPlaceholder(error.message));
  } finally {
    current.isLoading = false;
  }
}

function renderExplanation(explanation) {
  const { site, receipts, strategy, space, tags, sample_counts, classes } = explanation;
  const chips = [
    ...["revoked", "excluded"].filter((flag) => site[flag]),
    ...(space ? [`strategy: ${strategy}`, `space: ${space}`] : []),
    ...Object.entries(tags).map(([key, value]) => `${key}: ${value}`),
  ];
  // Receipts are ascending, so each round keeps its highest sequence.
  const effective = new Map(receipts.map((receipt) => [receipt.round, receipt]));
  const uploads = [...effective.values()].map(
    ({ round, sequence, digest }) =>
      `round ${round}, sequence ${sequence}${digest && ` (${digest.slice(0, 8)})`}`,
  );
  const rows = classes.flatMap((entry) => createClassRows(entry, sample_counts[entry.label]));
  const table = createTable(["Class", "Samples", "Support", "Peers", "Heaviest peers"], rows);
  let absence = site.latest_round
    ? `Its blend of round ${site.latest_round} has expired.`
    : "The site has not been in a closed round.";
  if (space && explanation.is_redacted) {
    absence = "Only an admin sees its samples and peers, because they show its labels.";
  }
  setContent(
    "explanation",
    createElement(
      "h3",
      {},
      site.site_id,
      space ? `: blend of round ${site.latest_round}` : "",
    ),
    createElement("p", { class: "chips" }, ...chips.map((chip) => createElement("bdi", {}, chip))),
    createElement("p", { class: "note" }, `Receipts: ${uploads.join("; ") || "none"}`),
    rows.length ? table : createPlaceholder(absence),
  );
}

function createClassRows({ label, support, peers, peer_count, unfilled_reason }, sampleCount) {
  const isExpanded = getView().class === String(label);
  const toggle = createViewButton(
    { class: isExpanded ? "" : String(label) },
    { class: "link", "aria-expanded": isExpanded, title: `All peers of class ${label}` },
    formatCount(peer_count),
  );
  const heaviest = peers.slice(0, LISTED_PEER_COUNT).map(createPeer);
  const row = createRow(label, [
    label,
    sampleCount ?? "",
    support ? formatCount(support) : "",
    peer_count ? toggle : "",
    createElement(
      "span",
      { class: "muted" },
      ...(unfilled_reason ? [`Left out: ${unfilled_reason}`] : heaviest),
    ),
  ]);
  if (!isExpanded || !peer_count) return [row];
  const list = createElement("td", { colspan: 5, class: "peers muted" }, ...peers.map(createPeer));
  if (peers.length < peer_count) {
    const text = `Show more (${formatCount(peer_count - peers.length)} left)`;
    list.append(createElement("button", { id: "more-peers" }, text));
  }
  return [row, createElement("tr", { "data-key": `peers of ${label}` }, list)];
}

const createPeer = ({ site_id, weight }) =>
  createElement(
    "span",
    { class: "peer", "data-key": site_id },
    createSiteLink(site_id),
    ` ${formatPercent(weight, weight < 0.1 ? 1 : 0)}`,
  );

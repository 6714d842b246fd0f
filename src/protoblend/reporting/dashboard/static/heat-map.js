// Who learns from whom: a row for each learning cohort, a column for each source.

import { fetchJson } from "./api.js";
import {
  UNKNOWN_ROUNDS,
  createCohortLabel,
  createElement,
  createPlaceholder,
  formatCount,
  formatPercent,
  setContent,
} from "./dom.js";

const formatTag = (tag) => tag || "untagged";
const formatCohort = (cohort) => `${formatTag(cohort.room_type)} on ${formatTag(cohort.hardware)}`;

let summary = null;

export async function refreshHeatMap({ status }) {
  if (!status.has_commit_log) return renderPlaceholder(UNKNOWN_ROUNDS);
  const fleet = await fetchJson("dashboard/fleet");
  // Behind a load balancer, the next node may not have examined the newest round yet.
  if (fleet.summary && fleet.summary.round >= (summary?.round ?? 0)) summary = fleet.summary;
  const examining = `Examining round ${fleet.newest_closed_round}…`;
  if (fleet.newest_closed_round === null) return renderPlaceholder("No round has closed yet.");
  if (!summary) return renderPlaceholder(examining);
  if (!summary.heat_map.site_count) return renderPlaceholder("No site took part in the last day.");
  const { cohorts } = summary.heat_map;
  if (!cohorts.length) return renderPlaceholder("Only an admin sees cohorts this small.");
  const hasOther = cohorts.some((cohort) => getOtherShare(cohort) >= 0.005);
  setContent("heat-map", createHeatMap(summary.heat_map, hasOther));
  const progress = summary.round < fleet.newest_closed_round ? ` ${examining}` : "";
  setContent("heat-map-note", describeSample(summary, hasOther), progress);
}

function renderPlaceholder(text) {
  setContent("heat-map-note");
  setContent("heat-map", createPlaceholder(text));
}

function createHeatMap({ cohorts, is_rescaled }, hasOther) {
  const basis = is_rescaled ? " of its weight from the cohorts shown" : "";
  const head = [
    createElement("th", { class: "corner" }, "Row learns from column"),
    ...[
      ...cohorts.map(createCohortLabel),
      ...(hasOther ? [createElement("span", {}, "other")] : []),
    ].map((label) => createElement("th", { scope: "col" }, label)),
  ];
  const rows = cohorts.map((cohort) =>
    createElement(
      "tr",
      {},
      createElement("th", { scope: "row" }, createCohortLabel(cohort)),
      ...cohort.shares.map((share, index) =>
        createCell(cohort, formatCohort(cohorts[index]), share, basis),
      ),
      ...(hasOther ? [createCell(cohort, "other peers", getOtherShare(cohort))] : []),
    ),
  );
  return createElement(
    "table",
    { class: "heat-map" },
    createElement("thead", {}, createElement("tr", {}, ...head)),
    createElement("tbody", {}, ...rows),
  );
}

/** A cohort whose sampled blends are all empty has no weight at all. */
function getOtherShare({ shares }) {
  const total = shares.reduce((sum, share) => sum + share, 0);
  return total > 0 ? Math.max(0, 1 - total) : 0;
}

function createCell(cohort, source, share, basis = "") {
  const title =
    `${formatCohort(cohort)} takes ${formatPercent(share, 1)}${basis} from ${source} ` +
    `(${cohort.sampled_site_count} of ${formatCount(cohort.site_count)} sites sampled ` +
    `in round ${cohort.round})`;
  // The square root keeps a small leak between cohorts visible.
  const intensity = Math.sqrt(Math.min(share, 1));
  return createElement(
    "td",
    { title, class: intensity > 0.7 ? "strong" : "", "--intensity": formatPercent(intensity) },
    share >= 0.005 ? (100 * share).toFixed(0) : "",
  );
}

function describeSample({ round, heat_map }, hasOther) {
  const { cohorts, site_count } = heat_map;
  const sampledCount = cohorts.reduce((sum, cohort) => sum + cohort.sampled_site_count, 0);
  const sample = sampledCount < site_count ? `a sample of ${sampledCount} of the` : "all";
  const basis = heat_map.is_rescaled ? "the weight among the cohorts shown" : "blend weight";
  const sentences = [
    `Percent of ${basis}, from ${sample} ${formatCount(site_count)} sites that uploaded in the`,
    `last day, up to round ${round}. They are grouped by their room type and hardware tags.`,
  ];
  if (cohorts.some((cohort) => cohort.round < round)) {
    sentences.push("A cohort that is mostly absent now is shown as it was in an earlier round.");
  }
  if (cohorts.some((cohort) => !cohort.sampled_site_count)) {
    sentences.push("A row is empty if that round has expired.");
  }
  if (heat_map.omitted_cohort_count) {
    sentences.push(`Smaller cohorts left out: ${formatCount(heat_map.omitted_cohort_count)}.`);
  }
  if (heat_map.is_rescaled) {
    sentences.push("Each row is rescaled to 100%. Only an admin sees shares of the whole blend.");
  }
  if (hasOther) sentences.push("“Other” is smaller cohorts, and peers too light to be listed.");
  return sentences.join(" ");
}

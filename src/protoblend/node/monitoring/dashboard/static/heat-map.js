// Who learns from whom: a row for each learning cohort, a column for each source.

import { createElement, createPlaceholder, formatCount, formatPercent, setContent } from "./dom.js";

const formatTag = (tag) => tag || "untagged";
const formatCohort = (cohort) => `${formatTag(cohort.room_type)} on ${formatTag(cohort.hardware)}`;

export function renderHeatMap({ newest_closed_round, summary }) {
  const cohorts = summary?.heat_map.cohorts ?? [];
  const examining = `Examining round ${newest_closed_round}…`;
  if (!cohorts.length) {
    let text = examining;
    if (newest_closed_round === null) text = "No round has closed yet.";
    else if (summary) text = `No site took part in round ${summary.round}.`;
    setContent("heat-map-note");
    return setContent("heat-map", createPlaceholder(text));
  }
  const hasOther = cohorts.some((cohort) => getOtherShare(cohort) >= 0.005);
  const createHeading = (tag, attributes) =>
    createElement("th", { title: formatTag(tag), ...attributes }, formatTag(tag));
  // Cohorts are sorted, so the first one of a room type carries the heading of them all.
  const createRoomHeadings = (cohort, span) => {
    const group = cohorts.filter(({ room_type }) => room_type === cohort.room_type);
    const attributes = { class: "room-type", [span]: group.length };
    return group[0] === cohort ? [createHeading(cohort.room_type, attributes)] : [];
  };
  const head = [
    [
      createElement("th", { class: "corner", colspan: 2, rowspan: 2 }, "Row learns from column"),
      ...cohorts.flatMap((cohort) => createRoomHeadings(cohort, "colspan")),
      ...(hasOther ? [createHeading("other", { rowspan: 2 })] : []),
    ],
    cohorts.map((cohort) => createHeading(cohort.hardware)),
  ];
  const body = cohorts.map((cohort) => [
    ...createRoomHeadings(cohort, "rowspan"),
    createHeading(cohort.hardware),
    ...cohort.shares.map((share, index) => createCell(cohort, formatCohort(cohorts[index]), share)),
    ...(hasOther ? [createCell(cohort, "other peers", getOtherShare(cohort))] : []),
  ]);
  const createRows = (rows) => rows.map((cells) => createElement("tr", {}, ...cells));
  const columns = ["room-type", "hardware"].map((name) => createElement("col", { class: name }));
  const table = createElement(
    "table",
    { class: "heat-map" },
    createElement("colgroup", {}, ...columns),
    createElement("thead", {}, ...createRows(head)),
    createElement("tbody", {}, ...createRows(body)),
  );
  setContent("heat-map", table);
  const progress = summary.round < newest_closed_round ? ` ${examining}` : "";
  setContent("heat-map-note", describeSample(summary, hasOther), progress);
}

/** A cohort whose sampled blends are all empty has no weight at all. */
function getOtherShare({ shares }) {
  const total = shares.reduce((sum, share) => sum + share, 0);
  return total > 0 ? Math.max(0, 1 - total) : 0;
}

function createCell(cohort, source, share) {
  const title =
    `${formatCohort(cohort)} takes ${formatPercent(share, 1)} from ${source} ` +
    `(${cohort.sampled_site_count} of ${formatCount(cohort.site_count)} sites sampled)`;
  // The square root keeps a small leak between cohorts visible.
  const intensity = Math.sqrt(Math.min(share, 1));
  return createElement(
    "td",
    { title, class: intensity > 0.7 ? "strong" : "", "--intensity": formatPercent(intensity) },
    share >= 0.005 ? (100 * share).toFixed(0) : "",
  );
}

function describeSample({ round, site_count, heat_map }, hasOther) {
  const sampledCount = heat_map.cohorts.reduce((sum, cohort) => sum + cohort.sampled_site_count, 0);
  const sample = sampledCount < site_count ? `a sample of ${sampledCount} of` : "all";
  const sentences = [
    `Percent of blend weight in round ${round}, from ${sample} ${formatCount(site_count)} sites,`,
    "grouped by the room type and hardware tags that they report.",
  ];
  if (heat_map.omitted_cohort_count) {
    sentences.push(`Smaller cohorts left out: ${formatCount(heat_map.omitted_cohort_count)}.`);
  }
  if (hasOther) sentences.push("“Other” is smaller cohorts, and peers too light to be listed.");
  return sentences.join(" ");
}

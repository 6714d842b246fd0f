// Whether sharing helps, for which cohorts, and where to label next.

import { fetchJson } from "./api.js";
import {
  UNKNOWN_ROUNDS,
  createAxis,
  createCohortLabel,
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
import { PERIOD_DAYS, getView } from "./view.js";

const MAX_COUNT = 20;
const LEVELS = { helping: "good", hurting: "bad", improving: "good", worsening: "bad" };
const VERDICTS = {
  helping: "helps",
  hurting: "hurts",
  unclear: "no clear effect",
  unmeasured: "not measured",
};
const SHARE_LEVELS = { helped: "good", hurt: "bad", unchanged: "muted", unmeasured: "faint" };
// The cohort table's headings, and the value by which each sorts. Cohorts with null come last.
const COHORT_COLUMNS = {
  Cohort: ({ scope, room_type, hardware }) =>
    scope === "other" ? null : `${room_type} ${hardware}`,
  Sharing: (cohort) => getJudgedGain(cohort).gain,
  Error: ({ error }) => error,
  Unreliable: ({ unreliable_share }) => unreliable_share,
  Trend: (cohort) => getJudgedGain(cohort).change,
  Helped: ({ helped_share }) => helped_share,
  Hurt: ({ hurt_share }) => hurt_share,
  Sites: ({ site_count }) => site_count,
  "Took part": ({ participation }) => participation,
};

// The report changes only with the period, the newest summarized round and an operator's changes.
let shown = null;
let shownSort = null;

export async function refreshReport(overview) {
  const { since } = getView();
  const tabs = Object.keys(PERIOD_DAYS).map((name) =>
    createViewButton({ since: name }, { "aria-pressed": name === since }, name),
  );
  setContent("periods", ...tabs);
  const { summarized_round: round, registry_revision: revision = 0 } = overview;
  if (shown) renderCohorts(shown.report);
  if (shown?.since === since && shown.round >= round && shown.revision >= revision) return;
  if (!overview.status.has_commit_log) {
    shown = null;
    for (const id of ["report", "cohorts", "visits"])
      setContent(id, createPlaceholder(UNKNOWN_ROUNDS));
    setContent("visits-note");
    return;
  }
  const report = await fetchJson(`report?since=${86400 * PERIOD_DAYS[since]}`);
  if (since !== getView().since) return;
  shown = { since, revision, round: report.newest_round ?? 0, report };
  renderSummary(report);
  renderCohorts(report);
  renderVisits(report);
}

const formatGain = (gain) =>
  gain === null ? "–" : `${gain <= -0.005 ? "−" : "+"}${Math.abs(gain).toFixed(2)}`;

const isEstimated = ({ estimated_gain }) => (estimated_gain ?? null) !== null;

/** The figures behind a group's verdict and trend. */
const getJudgedGain = (group) =>
  isEstimated(group)
    ? {
        gain: group.estimated_gain,
        margin: group.estimated_gain_margin,
        change: group.estimated_gain_change,
      }
    : { gain: group.gain, margin: group.gain_margin, change: group.gain_change };

/** One line never mixes estimated and measured gains. */
const listGains = (group) =>
  group.history.map((period) => (isEstimated(group) ? period.estimated_gain : period.gain));

const formatError = (error) => error?.toFixed(2) ?? "–";

const formatTime = (seconds) =>
  `${new Date(1000 * seconds).toISOString().slice(0, 16).replace("T", " ")} UTC`;

function formatRanges(numbers) {
  const starts = numbers.filter((number) => !numbers.includes(number - 1));
  const ends = numbers.filter((number) => !numbers.includes(number + 1));
  const formatRange = (start, end) =>
    start < end ? `${start} to ${end < MAX_COUNT ? end : "full"}` : start;
  return starts.map((start, index) => formatRange(start, ends[index])).join(", ");
}

function renderSummary({ summary, fleet, round_count }) {
  const [answer, ...details] = summary;
  const content = [
    createElement("p", { class: `answer ${LEVELS[fleet.verdict] ?? ""}` }, answer),
    createElement("ul", {}, ...details.map((sentence) => createElement("li", {}, sentence))),
  ];
  if (fleet.unmeasured_share !== null) {
    const legend = Object.entries(SHARE_LEVELS).map(([name, level]) =>
      createElement(
        "span",
        { class: `key ${level}` },
        createElement("span", {}, `${formatPercent(fleet[`${name}_share`])} ${name}`),
      ),
    );
    content.push(createShareBar(fleet), createElement("p", { class: "keys" }, ...legend));
  }
  if (getJudgedGain(fleet).gain !== null && round_count > 1) {
    const range = getGainRange([fleet]);
    const times = [fleet.history[0].first_closed_at, fleet.history.at(-1).last_closed_at];
    content.push(
      createElement("h3", {}, `Gain in people, over ${formatCount(round_count)} rounds`),
      createElement(
        "div",
        { class: "chart" },
        createAxis("y-axis", [formatGain(range.high), formatGain(range.low)]),
        createGainLine(fleet, fleet, range),
        createAxis("x-axis", times.map(formatTime)),
      ),
    );
  }
  setContent("report", ...content);
}

function renderCohorts({ fleet, cohorts }) {
  const range = getGainRange(cohorts);
  const { sort } = getView();
  const [column, sign] = sort.startsWith("-") ? [sort.slice(1), -1] : [sort, 1];
  const rows = sortCohorts(cohorts, column, sign).map((cohort) =>
    createRow(JSON.stringify([cohort.scope, cohort.room_type, cohort.hardware]), [
      cohort.scope === "other" ? "Smaller cohorts" : createCohortLabel(cohort),
      createVerdict(cohort),
      formatError(cohort.error),
      formatPercent(cohort.unreliable_share ?? null),
      createElement(
        "span",
        { class: `trend ${LEVELS[cohort.trend] ?? "muted"}` },
        createGainLine(cohort, fleet, range),
        cohort.trend,
      ),
      ...["helped", "hurt"].map((name) => formatPercent(cohort[`${name}_share`])),
      formatCount(cohort.site_count ?? cohort.enrolled_site_count),
      formatPercent(cohort.participation),
    ]),
  );
  const headings = Object.keys(COHORT_COLUMNS).map((name) =>
    createViewButton({ sort: name === sort ? `-${name}` : name }, { class: "sort" }, name),
  );
  const table = createTable(headings, rows);
  const heading = headings.find((button) => button.textContent === column);
  heading?.parentElement.setAttribute("aria-sort", sign > 0 ? "ascending" : "descending");
  setContent("cohorts", rows.length ? table : createPlaceholder("No cohort yet."));
  if (sort !== shownSort) getElement("cohorts").scrollTop = 0;
  shownSort = sort;
}

function sortCohorts(cohorts, column, sign) {
  if (!Object.hasOwn(COHORT_COLUMNS, column)) return cohorts;
  return cohorts.toSorted((first, second) => {
    const [a, b] = [first, second].map((cohort) => COHORT_COLUMNS[column](cohort) ?? null);
    if (a === null || b === null) return (a === null) - (b === null);
    return sign * (typeof a === "string" ? a.localeCompare(b, "en", { numeric: true }) : a - b);
  });
}

function createVerdict(cohort) {
  const { gain, margin } = getJudgedGain(cohort);
  const suffix = margin === null ? "" : ` ± ${margin.toFixed(2)}`;
  return createElement(
    "span",
    { class: "verdict" },
    createElement("b", { class: LEVELS[cohort.verdict] ?? "muted" }, VERDICTS[cohort.verdict]),
    " ",
    createElement("span", { class: "muted" }, gain === null ? "" : formatGain(gain) + suffix),
  );
}

function renderVisits({ labelling_visits, best_visit_site_ids: bestSiteIds = [] }) {
  // A viewer gets neither the counts nor the order.
  const isRanked = labelling_visits.some(({ counts }) => counts.length);
  const visits = labelling_visits.filter(
    ({ site_id }) => !bestSiteIds.length || bestSiteIds.includes(site_id),
  );
  const selectColumns = (cells) => (isRanked ? cells : [cells[1], ...cells.slice(4)]);
  const rows = visits.map((visit, index) =>
    createRow(
      visit.site_id,
      selectColumns([
        index + 1,
        createSiteLink(visit.site_id),
        createElement("b", { class: "counts" }, formatRanges(visit.counts)),
        createElement("span", { class: "requests" }, visit.open_request_count ?? 0),
        createCohortLabel(visit),
        createElement("span", { class: "reason" }, visit.reason),
      ]),
    ),
  );
  const headings = selectColumns(["Rank", "Site", "Counts to label", "Open requests", "Cohort", "Why"]);
  const table = createTable(headings, rows);
  setContent("visits", rows.length ? table : createPlaceholder("No labelling visit is suggested."));
  const order =
    ` These are the best ${visits.length} as an unordered group, listed by site ID.` +
    " Only an admin sees their ranks and the counts to label.";
  setContent(
    "visits-note",
    "Chosen from the sites that uploaded in the last day.",
    isRanked || visits.length < 2 ? "" : order,
  );
}

function createShareBar(outcome) {
  const parts = Object.entries(SHARE_LEVELS).map(([name, level]) =>
    createElement("div", { class: level, "--share": formatPercent(outcome[`${name}_share`], 2) }),
  );
  return createElement("div", { class: "shares" }, ...parts);
}

/** The range always includes 0. */
function getGainRange(groups) {
  const gains = groups.flatMap(listGains).map((gain) => gain ?? 0);
  return { low: Math.min(0, ...gains), high: Math.max(0.01, ...gains) };
}

/** Every line spans the times of `fleet`, and has a gap where no gain was measured. */
function createGainLine(group, fleet, { low, high }) {
  const [{ history }, gains] = [group, listGains(group)];
  const [start, end] = [fleet.history[0].first_closed_at, fleet.history.at(-1).last_closed_at];
  const getX = (time) => (end > start ? (100 * (time - start)) / (end - start) : 50).toFixed(1);
  const getY = (gain) => ((100 * (high - gain)) / (high - low)).toFixed(1);
  const hasGain = (index) => (gains[index] ?? null) !== null;
  // A period's point is at its middle. The line extends to the outer periods' ends.
  const steps = history.map(({ first_closed_at: first, last_closed_at: last }, index) => {
    const gain = gains[index];
    if (gain === null) return "";
    const head = hasGain(index - 1) ? "" : `M${getX(first)},${getY(gain)}`;
    const tail = hasGain(index + 1) ? "" : `H${getX(last)}`;
    return `${head}L${getX((first + last) / 2)},${getY(gain)}${tail}`;
  });
  const label = `Gain from ${formatGain(gains[0])} to ${formatGain(gains.at(-1))}`;
  return createElement(
    "svg",
    { viewBox: "0 0 100 100", preserveAspectRatio: "none", role: "img", "aria-label": label },
    createElement("path", { class: "zero", d: `M0,${getY(0)}H100` }),
    createElement("path", { d: steps.join("") }),
  );
}

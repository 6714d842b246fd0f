// Nodes, the open round, latencies, uploads and refusals.

import {
  UNKNOWN_ROUNDS,
  createAxis,
  createElement,
  createMessageParts,
  createPlaceholder,
  createRow,
  createTable,
  formatCount,
  formatPercent,
  formatSeconds,
  getElement,
  setContent,
} from "./dom.js";

const MAX_LATENCY_SECONDS = 60;
const WINDOW_SECONDS = 3600;
const FAILURE_CODES = ["unavailable", "overloaded", "disk_full", "internal_error"];

// `deadline` is on the browser's monotonic clock, so a wrong wall clock does not matter.
let schedule = null;

export function renderOverview(overview) {
  setContent("source", `served by ${overview.status.name}`);
  renderHealth(overview.health);
  renderRound(overview);
  renderNodes(overview);
  renderLatencies(overview.latencies);
  renderOutcomes(overview);
}

/** Withdraws what the last `overview` said about the present. */
export function renderUnknownOverview({ status }) {
  const headline = "The node that serves this page gives no status.";
  renderHealth({ level: "warning", title: "Unknown", headline, details: [] });
  const nodes = status.nodes.map(({ name, url, role }) => ({ name, url, role, detail: "unknown" }));
  renderNodes({ status: { nodes }, loads: {} });
  renderRound({ status: { has_commit_log: false } });
  setContent("site-count-note");
}

export function renderCountdown() {
  if (schedule === null) return setContent("countdown", "Unknown");
  const seconds = Math.max(0, (schedule.deadline - performance.now()) / 1000);
  const total = Math.ceil(seconds);
  const pad = (value) => String(Math.floor(value)).padStart(2, "0");
  const hours = total >= 3600 ? `${Math.floor(total / 3600)}:` : "";
  const text = `${hours}${pad((total / 60) % 60)}:${pad(total % 60)}`;
  const due = schedule.hasQuorum ? "Closing" : createElement("span", { class: "bad" }, "Overdue");
  setContent("countdown", total > 0 ? text : due);
  getElement("round-progress").value = 1 - seconds / schedule.durationSeconds;
}

function renderHealth({ level, title, headline, details }) {
  setContent("quorum", createElement("span", { class: level }, title));
  const createParagraph = (text) => createElement("p", {}, ...createMessageParts(text));
  setContent("quorum-note", ...[headline, ...details].map(createParagraph));
  getElement("health").dataset.level = level;
  document.title = level === "good" ? "protoblend" : `${title} - protoblend`;
}

function renderRound({ status, rounds, seconds_until_close, duration_seconds }) {
  const [open, closed] = status.has_commit_log ? [rounds.at(-1), rounds.at(-2)] : [];
  schedule = open
    ? {
        deadline: performance.now() + 1000 * seconds_until_close,
        durationSeconds: duration_seconds,
        hasQuorum: status.has_quorum,
      }
    : null;
  setContent("round", open ? `Round ${open.round} closes in` : "Open round");
  setContent("site-count", open ? formatCount(open.site_count) : "Unknown");
  let note = open ? "No round has closed" : UNKNOWN_ROUNDS;
  if (closed) note = `${formatCount(closed.site_count)} in round ${closed.round}`;
  setContent("site-count-note", note);
  getElement("round-progress").hidden = !open;
  renderCountdown();
}

function renderNodes({ status, loads }) {
  const rows = status.nodes.map((node) => {
    const load = Object.hasOwn(loads, node.name) ? loads[node.name] : null;
    let level = node.ready ? "good" : "warning";
    if (node.pid === null || node.disk_failure) level = "bad";
    return createRow(node.name, [
      createElement("b", { title: node.url }, node.name),
      node.is_etcd_leader ? `${node.role}, leader` : node.role,
      createElement("span", { class: `state ${level}` }, ...createMessageParts(node.detail)),
      load?.computed_round ? `round ${load.computed_round}` : "",
      load ? formatCount(load.upload_count) : "",
      load ? `${(load.free_disk_bytes / 2 ** 30).toFixed(1)} GiB` : "",
    ]);
  });
  const headings = ["Node", "Role", "State", "Computed", "Uploads", "Free disk"];
  setContent("nodes", createTable(headings, rows));
}

const describeMissingNodes = ({ missing_nodes: names }) =>
  names?.length ? `. Sites served by ${names.join(", ")} may be missing` : "";

function renderLatencies(latencies) {
  const newest = latencies.at(-1);
  if (!newest) {
    setContent("latency", "Unknown");
    setContent("latency-note", "Measured on sites that wait for a close");
    return setContent(
      "latencies",
      createPlaceholder("No site has waited for a blend since the nodes started."),
    );
  }
  const level = newest.max_seconds > MAX_LATENCY_SECONDS ? "bad" : "";
  setContent("latency", createElement("span", { class: level }, formatSeconds(newest.p99_seconds)));
  setContent(
    "latency-note",
    `Round ${newest.round}: ${formatCount(newest.site_count)} sites, ` +
      `slowest ${formatSeconds(newest.max_seconds)}${describeMissingNodes(newest)}`,
  );
  const slowest = Math.max(...latencies.map((latency) => latency.max_seconds));
  const step = 2 * 10 ** Math.floor(Math.log10(slowest / 2));
  const limit = Math.ceil(slowest / step) * step;
  const columns = latencies.map((latency) => {
    const values = ["max", "p99", "p50"].map((name) => [name, latency[`${name}_seconds`]]);
    const summary = values.map(([name, seconds]) => `${name} ${formatSeconds(seconds)}`).join(", ");
    const label = `Round ${latency.round}: ${summary}${describeMissingNodes(latency)}`;
    return createElement(
      "div",
      { class: "column", role: "img", title: label },
      ...values.map(([name, seconds]) =>
        createElement("div", { class: name, "--share": formatPercent(seconds / limit, 1) }),
      ),
    );
  });
  const chart = createElement(
    "div",
    { class: "chart" },
    createAxis("y-axis", [formatSeconds(limit), formatSeconds(limit / 2), "0"]),
    createElement("div", { class: "plot" }, ...columns),
    createAxis("x-axis", [...new Set([`round ${latencies[0].round}`, `round ${newest.round}`])]),
  );
  setContent("latencies", chart);
}

function renderOutcomes({ status, uploads, refusals, loads }) {
  const outcomes = [
    ["acknowledged", uploads.created ?? 0, "good"],
    ["duplicate", uploads.duplicate ?? 0, "muted"],
    ...Object.entries(refusals).map(([code, count]) => [
      code,
      count,
      FAILURE_CODES.includes(code) ? "bad" : "warning",
    ]),
  ];
  const largest = Math.max(1, ...outcomes.map(([, count]) => count));
  const cells = outcomes.flatMap(([name, count, level]) => [
    createElement("span", {}, name),
    createElement("div", { class: `bar ${level}`, "--share": formatPercent(count / largest, 1) }),
    createElement("span", {}, formatCount(count)),
  ]);
  setContent("outcomes", createElement("div", { class: "bars" }, ...cells));
  const missing = status.nodes
    .map(({ name }) => name)
    .filter((name) => !Object.hasOwn(loads, name));
  const note = `Counts and latencies leave out ${missing.join(", ")}, which did not answer.`;
  const starts = Object.entries(loads)
    .filter(([, load]) => (load.uptime_seconds ?? Infinity) < WINDOW_SECONDS)
    .map(([name, load]) => `${name} (${Math.ceil(load.uptime_seconds / 60)} min ago)`)
    .sort();
  const startNote = `Counts may lack some of what came before the start of ${starts.join(", ")}.`;
  const notes = [missing.length && note, starts.length && startNote];
  setContent("outcomes-note", notes.filter(Boolean).join(" "));
}

// The view is the URL's fragment, so that reloading, going back and sharing a link keep it.

export const PERIOD_DAYS = { "1d": 1, "7d": 7, "30d": 30, "90d": 90 };
export const CATEGORY_LABELS = {
  suspect: "Suspect",
  device: "Device fault",
  unreliable: "Unreliable counts",
  silent: "Silent",
  isolated: "No similar peer",
  fallback: "Fallen back",
  shadow: "Shadow mode",
  excluded: "Excluded",
};

// `sort` names a column of the cohort table, with "-" before it for a descending order.
// `start` and `pending` select the sites of the health table.
const DEFAULTS = {
  ...{ since: "7d", sort: "Sharing", list: "suspect", page: "1", site: "", class: "" },
  ...{ start: "", pending: "" },
};
const VALIDATORS = {
  since: (value) => Object.hasOwn(PERIOD_DAYS, value),
  sort: (value) => /^-?[A-Za-z ]{1,20}$/.test(value),
  list: (value) => Object.hasOwn(CATEGORY_LABELS, value),
  page: (value) => /^[1-9][0-9]{0,8}$/.test(value),
  site: (value) => value !== "",
  start: (value) => /^[\w.:-]{1,64}$/.test(value),
  pending: (value) => value === "true",
  class: (value) => /^[0-9]{1,2}$/.test(value),
};

/** Returns each field as a string. An invalid one has its default. */
export function getView() {
  const parameters = new URLSearchParams(location.hash.slice(1));
  const entries = [...parameters].filter(
    ([name, value]) => Object.hasOwn(VALIDATORS, name) && VALIDATORS[name](value),
  );
  return { ...DEFAULTS, ...Object.fromEntries(entries) };
}

/** Adds a history entry, unless nothing changes. Going back finds `state` in `history.state`. */
export function changeView(changes, state) {
  const entries = Object.entries({ ...getView(), ...changes });
  const parameters = new URLSearchParams(
    entries.filter(([name, value]) => value !== DEFAULTS[name]),
  );
  if (`${parameters}` === location.hash.slice(1)) return;
  history.replaceState(state, "");
  history.pushState(null, "", `#${parameters}`);
}

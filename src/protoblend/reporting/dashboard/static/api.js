// Reads the admin API of the node, or the load balancer, that served the page.

const TOKEN_KEY = "protoblend-admin-token";
// Set once a node has accepted the token.
const ACCEPTED_KEY = "protoblend-token-accepted";
// Why the previous token was refused, for the next document to show.
const REFUSAL_KEY = "protoblend-token-refusal";

// A document uses one token for its whole life, so nothing that it holds can reach another user.
const token = sessionStorage.getItem(TOKEN_KEY);
let isReloading = false;

export class AuthenticationError extends Error {}
/** The node answered with a problem document. */
export class ProblemError extends Error {
  constructor(message, status) {
    super(message);
    this.isRetryable = status >= 500 || [408, 429].includes(status);
  }
}

export const hasToken = () => token !== null;
export const isTokenAccepted = () => sessionStorage.getItem(ACCEPTED_KEY) !== null;

/** Continues in a new document with `newToken`, or signed out if it is null. */
export function replaceToken(newToken, refusal = "") {
  // A late response to this document says nothing about `newToken`.
  if (isReloading) return;
  sessionStorage.removeItem(ACCEPTED_KEY);
  if (newToken === null) sessionStorage.removeItem(TOKEN_KEY);
  else sessionStorage.setItem(TOKEN_KEY, newToken);
  if (refusal) sessionStorage.setItem(REFUSAL_KEY, refusal);
  reloadDocument();
}

/** Hides the content at once, because the node may be slow to serve the new document. */
export function reloadDocument() {
  isReloading = true;
  document.body.hidden = true;
  location.reload();
}

/** Returns the `refusal` that the previous document passed to `replaceToken`, or null. */
export function popRefusal() {
  const refusal = sessionStorage.getItem(REFUSAL_KEY);
  sessionStorage.removeItem(REFUSAL_KEY);
  return refusal;
}

export async function fetchJson(path, timeoutSeconds = 10) {
  const response = await fetch(`../v1/admin/${path}`, {
    // A header cannot hold every character that can be pasted. A valid token is left as it is.
    headers: { Authorization: `Bearer ${token.replace(/[^ -~]/g, "?")}` },
    cache: "no-store",
    signal: AbortSignal.timeout(1000 * timeoutSeconds),
  });
  if ([401, 403].includes(response.status)) {
    throw new AuthenticationError(
      isTokenAccepted()
        ? "Your access has ended: your token was removed or replaced. Ask an admin for a new one."
        : "That is not a viewer or admin token of this cluster.",
    );
  }
  const body = await response.json();
  if (!response.ok) throw new ProblemError(body.detail, response.status);
  if (!isReloading) sessionStorage.setItem(ACCEPTED_KEY, "true");
  return body;
}

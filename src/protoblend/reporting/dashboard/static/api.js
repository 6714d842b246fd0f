// Reads the admin API of the node, or the load balancer, that served the page.

const TOKEN_KEY = "protoblend-admin-token";
// Set once a node has accepted the token.
const ACCEPTED_KEY = "protoblend-token-accepted";

export class AuthenticationError extends Error {}
/** The node answered with a problem document. */
export class ProblemError extends Error {
  constructor(message, status) {
    super(message);
    this.isRetryable = status >= 500 || [408, 429].includes(status);
  }
}

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const isTokenAccepted = () => sessionStorage.getItem(ACCEPTED_KEY) !== null;
export const saveToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);

export function deleteToken() {
  sessionStorage.removeItem(TOKEN_KEY);
  sessionStorage.removeItem(ACCEPTED_KEY);
}

export async function fetchJson(path, timeoutSeconds = 10) {
  const savedToken = sessionStorage.getItem(TOKEN_KEY);
  // A header cannot hold every character that can be pasted. A valid token is left as it is.
  const token = (savedToken ?? "").replace(/[^ -~]/g, "?");
  const response = await fetch(`../v1/admin/${path}`, {
    headers: { Authorization: `Bearer ${token}` },
    cache: "no-store",
    signal: AbortSignal.timeout(1000 * timeoutSeconds),
  });
  // The answer says nothing about a token that was entered meanwhile.
  if (hasToken() && sessionStorage.getItem(TOKEN_KEY) !== savedToken) {
    return fetchJson(path, timeoutSeconds);
  }
  if ([401, 403].includes(response.status)) {
    throw new AuthenticationError(
      sessionStorage.getItem(ACCEPTED_KEY)
        ? "Your access has ended: your token was removed or replaced. Ask an admin for a new one."
        : "That is not a viewer or admin token of this cluster.",
    );
  }
  const body = await response.json();
  if (!response.ok) throw new ProblemError(body.detail, response.status);
  if (hasToken()) sessionStorage.setItem(ACCEPTED_KEY, "true");
  return body;
}

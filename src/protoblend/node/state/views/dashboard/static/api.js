// Reads the admin API of the node, or the load balancer, that served the page.

const TOKEN_KEY = "protoblend-admin-token";

export class AuthenticationError extends Error {}
/** The node answered with a problem document. */
export class ProblemError extends Error {}

export const hasToken = () => sessionStorage.getItem(TOKEN_KEY) !== null;
export const saveToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const deleteToken = () => sessionStorage.removeItem(TOKEN_KEY);

export async function fetchJson(path, timeoutSeconds = 10) {
  // A header cannot hold every character that can be pasted. A valid token is left as it is.
  const token = (sessionStorage.getItem(TOKEN_KEY) ?? "").replace(/[^ -~]/g, "?");
  const response = await fetch(`../v1/admin/${path}`, {
    headers: { Authorization: `Bearer ${token}` },
    cache: "no-store",
    signal: AbortSignal.timeout(1000 * timeoutSeconds),
  });
  if ([401, 403].includes(response.status)) {
    throw new AuthenticationError("That is not this cluster's admin token, nor an operator's.");
  }
  const body = await response.json();
  if (!response.ok) throw new ProblemError(body.detail);
  return body;
}

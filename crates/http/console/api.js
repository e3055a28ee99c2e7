// Calls the node's API with the token of this browser tab.

const TOKEN_KEY = "nilhaven.token";
const REQUEST_TIMEOUT_MS = 10000;

/** An error response; `problem` is its RFC 9457 document. */
export class ProblemError extends Error {
  constructor(problem) {
    super(problem.detail);
    this.problem = problem;
  }
}

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** Sends a GET, or a POST if `body` is given, and returns the parsed response. */
export async function callApi(path, body) {
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    headers: { Authorization: `Bearer ${getToken()}`, "Content-Type": "application/json" },
    body: body && JSON.stringify(body),
    cache: "no-store",
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  });
  const result = await response.json();
  if (!response.ok) throw new ProblemError(result);
  return result;
}

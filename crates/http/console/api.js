// Calls the node's API with the token of this browser tab.

const TOKEN_KEY = "nilhaven.token";
const REQUEST_TIMEOUT_MS = 15000;

/** An error in one `field` of a request, such as `currency` or `identifiers[1].value`. */
export class FieldError extends Error {
  constructor(field, message) {
    super(message);
    this.field = field;
  }
}

/** An RFC 9457 problem document. The message omits the field's path, which may be undefined. */
export class ProblemError extends FieldError {
  constructor({ code, field, detail }) {
    super(field, field ? detail.replace(`${field}: `, "") : detail);
    this.code = code;
  }
}

/** The request got no response from the node, and may or may not have taken effect. */
export class ConnectionError extends Error {}

export const getToken = () => sessionStorage.getItem(TOKEN_KEY);
export const setToken = (token) => sessionStorage.setItem(TOKEN_KEY, token);
export const clearToken = () => sessionStorage.removeItem(TOKEN_KEY);

/** Sends a request and returns the parsed response. */
export const callApi = async (method, path, options) => (await fetchResponse(method, path, options)).result;

/** Like `callApi`, but returns the HTTP `status` beside the parsed `result`. */
export async function fetchResponse(method, path, { body, timeoutMs = REQUEST_TIMEOUT_MS } = {}) {
  let response, result;
  try {
    response = await fetch(path, {
      method,
      headers: { Authorization: `Bearer ${getToken()}`, "Content-Type": "application/json" },
      body: body && JSON.stringify(body),
      cache: "no-store",
      signal: AbortSignal.timeout(timeoutMs),
    });
    result = await response.json();
  } catch (error) {
    if (error.name === "TimeoutError") {
      throw new ConnectionError(`The node did not respond within ${timeoutMs / 1000} s.`);
    }
    throw new ConnectionError(`The node is unreachable${response ? ` (HTTP ${response.status})` : ""}.`);
  }
  if (!response.ok) throw new ProblemError(result);
  return { status: response.status, result };
}

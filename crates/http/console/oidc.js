// Signs in at the node's OpenID Connect provider, by the authorization code flow with PKCE.

import { callApi, setToken } from "./api.js";

const REQUEST_KEY = "nilhaven.oidc.request";
const RENEWAL_KEY = "nilhaven.oidc.renewal";
const LOCK_NAME_KEY = "nilhaven.oidc.lock";
const REQUEST_TIMEOUT_MS = 15000;
const RETRY_INTERVAL_MS = 5000;
const TRANSIENT_STATUSES = [408, 429];
/** How long the previous page of a reloaded tab may still hold its lock. */
const LOCK_TIMEOUT_MS = 5000;
/** The part of an access token's lifetime after which it is renewed. */
const RENEWAL_FRACTION = 0.5;
/** A longer delay overflows `setTimeout`. */
const MAX_DELAY_MS = 2 ** 31 - 1;
const REDIRECT_URI = `${location.origin}/console/`;

const encodeBase64Url = (bytes) =>
  btoa(String.fromCharCode(...new Uint8Array(bytes))).replaceAll("+", "-").replaceAll("/", "_").replaceAll("=", "");
const generateSecret = () => encodeBase64Url(crypto.getRandomValues(new Uint8Array(32)));
const readItem = (key) => JSON.parse(sessionStorage.getItem(key));

/** The provider has answered, and will not issue a token. */
class DenialError extends Error {}

/** Returns the console's client at the provider, or null if the node has none. */
export const fetchClient = () => callApi("GET", "/console/oidc.json");

/** Leaves this page for the provider's. */
export async function startSignIn() {
  const client = await fetchClient();
  if (!client?.authorization_endpoint) throw new Error("The node cannot reach the identity provider.");
  const request = { client, state: generateSecret(), verifier: generateSecret() };
  sessionStorage.setItem(REQUEST_KEY, JSON.stringify(request));
  const challenge = await crypto.subtle.digest("SHA-256", new TextEncoder().encode(request.verifier));
  const url = new URL(client.authorization_endpoint);
  const parameters = {
    scope: "openid",
    ...client.parameters,
    response_type: "code",
    client_id: client.client_id,
    redirect_uri: REDIRECT_URI,
    state: request.state,
    code_challenge: encodeBase64Url(challenge),
    code_challenge_method: "S256",
  };
  for (const [name, value] of Object.entries(parameters)) url.searchParams.set(name, value);
  location.assign(url);
}

async function requestToken(client, grant) {
  const { resource } = client.parameters;
  const response = await fetch(client.token_endpoint, {
    method: "POST",
    body: new URLSearchParams({ client_id: client.client_id, ...(resource && { resource }), ...grant }),
    signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS),
  }).catch(() => undefined);
  if (!response || response.status >= 500 || TRANSIENT_STATUSES.includes(response.status)) {
    throw new Error(`The identity provider is unreachable, or does not allow the origin ${location.origin}.`);
  }
  const result = await response.json();
  if (!response.ok) throw new DenialError(`The identity provider issued no token: ${result.error_description ?? result.error}`);
  setToken(result.access_token);
  const refreshToken = result.refresh_token ?? grant.refresh_token;
  if (refreshToken && result.expires_in) {
    const dueAtMs = Date.now() + result.expires_in * 1000 * RENEWAL_FRACTION;
    sessionStorage.setItem(RENEWAL_KEY, JSON.stringify({ client, refreshToken, dueAtMs }));
  } else {
    endRenewals();
  }
}

/** Renews the access token whenever it is due. The result settles after a renewal that is due now. */
async function scheduleRenewal() {
  const renewal = readItem(RENEWAL_KEY);
  if (!renewal) return;
  let delayMs = renewal.dueAtMs - Date.now();
  if (delayMs <= 0) {
    try {
      await requestToken(renewal.client, { grant_type: "refresh_token", refresh_token: renewal.refreshToken });
    } catch (error) {
      if (error instanceof DenialError) endRenewals();
      delayMs = RETRY_INTERVAL_MS;
    }
  }
  setTimeout(scheduleRenewal, Math.min(delayMs, MAX_DELAY_MS));
}

/**
 * Returns whether this page is the only one with its refresh token, and keeps it so until it closes.
 * A duplicated tab copies `sessionStorage`, and a provider may end a session whose token is used twice.
 */
const acquireRenewalLock = () =>
  new Promise((resolve) => {
    const holdLock = () => new Promise(() => resolve(true));
    const options = { signal: AbortSignal.timeout(LOCK_TIMEOUT_MS) };
    navigator.locks.request(`${LOCK_NAME_KEY}.${readItem(LOCK_NAME_KEY)}`, options, holdLock).catch(() => resolve(false));
  });

export const endRenewals = () => [RENEWAL_KEY, LOCK_NAME_KEY].forEach((key) => sessionStorage.removeItem(key));

/** Gets the access token if the provider has just redirected to this page, and keeps it valid. */
export async function resumeSignIn() {
  const [request, response] = [readItem(REQUEST_KEY), new URLSearchParams(location.search)];
  if (response.has("state")) {
    sessionStorage.removeItem(REQUEST_KEY);
    history.replaceState(null, "", location.pathname);
    if (response.get("state") !== request?.state) throw new Error("This tab did not start that sign-in. Try again.");
    if (response.has("error")) {
      throw new Error(`The identity provider refused the sign-in: ${response.get("error_description") ?? response.get("error")}`);
    }
    sessionStorage.setItem(LOCK_NAME_KEY, JSON.stringify(generateSecret()));
    await requestToken(request.client, {
      grant_type: "authorization_code",
      code: response.get("code"),
      redirect_uri: REDIRECT_URI,
      code_verifier: request.verifier,
    });
  }
  if (readItem(RENEWAL_KEY) && !(await acquireRenewalLock())) endRenewals();
  await scheduleRenewal();
}

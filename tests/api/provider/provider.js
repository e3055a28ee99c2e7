// Runs the certified OpenID Connect provider `oidc-provider` on loopback, and prints its issuer URL.
// Usage: node provider.js CONSOLE_URL...

import { generateKeyPairSync } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { text } from "node:stream/consumers";

import Provider from "oidc-provider";

const RESOURCE = "urn:nilhaven:m00";
const ROLES = { analyst: ["fraud-analysts"], visitor: ["canteen"], payments: ["payment-systems"] };
/** The console renews its token after half of this. */
const ACCESS_TOKEN_LIFETIME_S = 30;
const LOGIN_PAGE = `<!doctype html><title>Login</title><link rel="icon" href="data:,">
<form method="post"><label>User <input name="user"></label><button>Log in</button></form>`;

const server = createServer().listen(0, "127.0.0.1");
await once(server, "listening");
const issuer = `http://127.0.0.1:${server.address().port}`;
const { privateKey } = generateKeyPairSync("rsa", { modulusLength: 2048 });

const provider = new Provider(issuer, {
  clients: [
    {
      client_id: "console",
      token_endpoint_auth_method: "none",
      grant_types: ["authorization_code", "refresh_token"],
      redirect_uris: process.argv.slice(2),
    },
    {
      client_id: "payments",
      client_secret: "payments-secret",
      grant_types: ["client_credentials"],
      response_types: [],
    },
  ],
  jwks: { keys: [privateKey.export({ format: "jwk" })] },
  cookies: { keys: ["cookie-secret"] },
  features: {
    // Its pages would load a font from the internet.
    devInteractions: { enabled: false },
    clientCredentials: { enabled: true },
    resourceIndicators: {
      getResourceServerInfo: (_, resource) => ({ scope: "", audience: resource, accessTokenFormat: "jwt" }),
    },
  },
  ttl: { AccessToken: ACCESS_TOKEN_LIFETIME_S, ClientCredentials: 600 },
  clientBasedCORS: (_, origin, client) => client.redirectUris.some((uri) => uri.startsWith(`${origin}/`)),
  extraTokenClaims: (_, token) => ({ groups: ROLES[token.accountId ?? token.clientId] }),
  findAccount: (_, accountId) => ({ accountId, claims: () => ({ sub: accountId }) }),
  issueRefreshToken: () => true,
  renderError: (context, error) => (context.body = error),
});

async function handleLogin(request, response) {
  if (request.method === "GET") return response.setHeader("Content-Type", "text/html").end(LOGIN_PAGE);
  const accountId = new URLSearchParams(await text(request)).get("user");
  if (!ROLES[accountId]) return provider.interactionFinished(request, response, { error: "access_denied" });
  const grant = new provider.Grant({ accountId, clientId: "console" });
  grant.addOIDCScope("openid");
  grant.addResourceScope(RESOURCE, "");
  return provider.interactionFinished(request, response, { login: { accountId }, consent: { grantId: await grant.save() } });
}

const handleProtocol = provider.callback();
server.on("request", (request, response) =>
  (request.url.startsWith("/interaction/") ? handleLogin : handleProtocol)(request, response),
);
console.log(`issuer ${issuer}`);

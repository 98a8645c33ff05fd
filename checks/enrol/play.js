// Plays an app that signs in at a real OpenID Connect provider on loopback, and enrols its tablet.
// It needs `instep` on PATH, and makes its files in the current folder.

import assert from "node:assert/strict";
import { execFile, spawn } from "node:child_process";
import { createHash, generateKeyPairSync, randomBytes } from "node:crypto";
import { once } from "node:events";
import { writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";

import Provider from "oidc-provider";

const BACK = "http://127.0.0.1/signed-in";
const GROUPS = { ada: ["crews"], ben: ["auditors"], eve: [] };
const ADMIN = "--cluster cluster/cluster.toml --admin cluster/admin.key";
const keys = [generateKeyPairSync("rsa", { modulusLength: 2048 }), generateKeyPairSync("ec", { namedCurve: "P-256" })];

async function listen() {
  const server = createServer().listen(0, "127.0.0.1");
  await once(server, "listening");
  return [server, `127.0.0.1:${server.address().port}`];
}

async function freeAddress() {
  const [server, address] = await listen();
  await once(server.close(), "close");
  return address;
}

/** All providers have the same keys, so only its name tells one from another. Whoever `login_hint` names is let in. */
async function startProvider(algorithm, tokenSeconds) {
  const [server, address] = await listen();
  const client = { redirect_uris: [BACK], token_endpoint_auth_method: "none", id_token_signed_response_alg: algorithm };
  const provider = new Provider(`http://${address}`, {
    clients: ["app", "payroll"].map((client_id) => ({ client_id, ...client })),
    jwks: { keys: keys.map(({ privateKey }) => privateKey.export({ format: "jwk" })) },
    claims: { openid: ["sub", "name", "groups"] },
    conformIdTokenClaims: false,
    cookies: { keys: ["for this check alone"] },
    features: { devInteractions: { enabled: false } },
    findAccount: (_, sub) => ({ accountId: sub, claims: () => ({ sub, name: sub.toUpperCase(), groups: GROUPS[sub] }) }),
    ttl: { AccessToken: 60, Grant: 60, Interaction: 60, Session: 60, IdToken: tokenSeconds },
  });
  const serve = provider.callback();
  server.on("request", async (request, response) => {
    if (!request.url.startsWith("/interaction/")) return serve(request, response);
    const { login_hint: accountId, client_id: clientId } = (await provider.interactionDetails(request, response)).params;
    const grant = new provider.Grant({ accountId, clientId });
    grant.addOIDCScope("openid");
    await provider.interactionFinished(request, response, { login: { accountId }, consent: { grantId: await grant.save() } });
  });
  return provider.issuer;
}

/** The authorization code flow with PKCE. Gives the ID token. */
async function signIn(issuer, user, nonce, client_id = "app") {
  const code_verifier = randomBytes(32).toString("base64url");
  const code_challenge = createHash("sha256").update(code_verifier).digest("base64url");
  const both = { client_id, redirect_uri: BACK };
  const asked = { ...both, response_type: "code", scope: "openid", login_hint: user, nonce, code_challenge };
  let url = new URL(`/auth?code_challenge_method=S256&${new URLSearchParams(asked)}`, issuer);
  for (const cookies = []; url.origin === issuer; ) {
    const reply = await fetch(url, { redirect: "manual", headers: { cookie: cookies.join("; ") } });
    assert(reply.headers.has("location"), await reply.text());
    cookies.unshift(...reply.headers.getSetCookie().map((cookie) => cookie.split(";")[0]));
    url = new URL(reply.headers.get("location"), issuer);
  }
  const body = new URLSearchParams({ ...both, grant_type: "authorization_code", code: url.searchParams.get("code"), code_verifier });
  return (await (await fetch(`${issuer}/token`, { method: "POST", body })).json()).id_token;
}

function instep(words, input = "") {
  return new Promise((resolve, reject) => {
    const child = execFile("instep", words.split(" "), (error, out) => (error ? reject(error) : resolve(out.trim())));
    child.stdin.on("error", () => {}).end(input);
  });
}

const running = [];

/** It ends with this process at the latest. */
function start(words) {
  const line = [...words.split(" "), "--stop-with-stdin", "--log", "error"];
  running.push(spawn("instep", line, { stdio: ["pipe", "ignore", "inherit"] }));
}

let isBrief = false;
const [issuer, impostor] = await Promise.all([startProvider(process.argv[2], () => (isBrief ? 1 : 600)), startProvider(process.argv[2], 600)]);
const [service, ...nodes] = await Promise.all([0, 1, 2, 3].map(freeAddress));
await instep(`cluster init cluster --node ${nodes.join(" --node ")}`);
nodes.forEach((_, at) => start(`node run --cluster cluster/cluster.toml --key cluster/node-${at}.key --data node-${at}`));
const init = (name) => instep(`device init ${name} --cluster cluster/cluster.toml`);
const [serviceId, van] = await Promise.all(["service", "van", "spare"].map(init));
await instep(`space create north ${ADMIN}`);
await instep(`space grant north ${serviceId} --role admin ${ADMIN}`);
writeFileSync(
  "rules.toml",
  `issuer = "${issuer}"
   audience = "app"
   record_claims = ["name"]
   grant = [
     { group = "crews", space = "north", role = "writer", types = ["order"] },
     { group = "auditors", space = "north", role = "reader" },
   ]`,
);
start(`enrol serve service --rules rules.toml --listen ${service}`);
for (let tries = 0; !(await fetch(`http://${service}/healthz`).catch(() => null))?.ok; await sleep(100)) assert(tries++ < 600);

const nonceOf = (tablet) => instep(`enrol nonce --device ${tablet}`);
async function enrol(tablet, token) {
  const body = await instep(`enrol request --device ${tablet}`, token);
  return (await fetch(`http://${service}/v1/enrol`, { method: "POST", body })).json();
}
const enrolAs = async (tablet, user) => enrol(tablet, await signIn(issuer, user, await nonceOf(tablet)));

isBrief = true;
const [brief, expiry] = [await signIn(issuer, "ada", await nonceOf("spare")), sleep(33_000)];
isBrief = false;

const [north] = (await enrolAs("van", "ada")).spaces;
assert.deepEqual([north.name, north.role, north.types], ["north", "writer", ["order"]]);
await instep(`select --all --space ${north.id} --device van`);
await instep("put - --type order --wait --device van", "{}");
await instep("sync --device van");
const { device, subject, claims } = JSON.parse(await instep(`get ${north.sign_in} --json --device van`)).value;
assert.deepEqual([device, subject, claims], [van, "ada", { name: "ADA" }]);
assert.equal((await enrolAs("van", "ben")).spaces[0].role, "reader");

assert.equal((await enrol("spare", await signIn(impostor, "ada", await nonceOf("spare")))).error, "wrong_issuer");
assert.equal((await enrol("spare", await signIn(issuer, "ada", await nonceOf("spare"), "payroll"))).error, "wrong_audience");
assert.equal((await enrol("spare", await signIn(issuer, "ada", await nonceOf("van")))).error, "wrong_nonce");
assert.equal((await enrolAs("spare", "eve")).error, "no_group");
await instep(`cluster revoke cluster ${van}`);
assert.equal((await enrolAs("van", "ada")).error, "revoked");
await expiry;
assert.equal((await enrol("spare", brief)).error, "expired");
assert.equal(await instep(`space members north ${ADMIN}`), `${serviceId} admin`);
await Promise.all(running.map((child) => (child.stdin.end(), once(child, "exit"))));
console.log(`enrolment works with ${process.argv[2]}`);
process.exit(0);

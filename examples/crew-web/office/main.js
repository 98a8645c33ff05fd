// The back office: it runs the cluster, puts in today's work, builds and serves the app, and lets tablets in.

import { execFile, spawn } from "node:child_process";
import { readdir, readFile, writeFile } from "node:fs/promises";
import { join, resolve } from "node:path";
import { json } from "node:stream/consumers";
import { promisify } from "node:util";
import { openDevice } from "instep";
import { build, preview } from "vite";
import { putTodaysWork } from "./work.js";

const SPACE = "north";
const data = resolve(process.env.CREW_DATA ?? "data");
const [folder, outDir] = [join(data, "cluster"), join(data, "site")];

const env = { ...process.env, INSTEP_LOG: "error" };
Object.assign(env, { INSTEP_CLUSTER: join(folder, "cluster.toml"), INSTEP_ADMIN: join(folder, "admin.key") });
const instep = (/** @type {string[]} */ ...words) => promisify(execFile)("instep", words, { env });

const nodes = spawn("instep", ["cluster", "up", folder], { env, stdio: ["ignore", "ignore", "inherit"] });
nodes.on("exit", (code) => process.exit(code));
process.on("exit", () => nodes.kill());
const stopOnSignals = () => ["SIGINT", "SIGTERM"].forEach((signal) => process.on(signal, () => nodes.kill()));
stopOnSignals();
await instep("cluster", "status", folder, "--wait", "300");
await instep("space", "create", SPACE);

const cluster = await readFile(join(folder, "cluster.toml"), "utf8");
const office = await openDevice({ name: join(data, "office"), cluster });
await instep("space", "grant", SPACE, office.id, "--role", "writer");
await putTodaysWork(await office.join(SPACE, "all"));

await build({ logLevel: "error", define: { CLUSTER: JSON.stringify(cluster) }, build: { outDir, emptyOutDir: true } });
const files = ["/", ...(await readdir(join(outDir, "assets"))).map((name) => `/assets/${name}`)];
const worker = await readFile("src/offline.js", "utf8");
await writeFile(join(outDir, "offline.js"), `const FILES = ${JSON.stringify(files)};\n${worker}`);

/**
 * It lets any tablet in, which is why this listens only on loopback. A real office would check a sign-in here.
 * @type {import("vite").Connect.NextHandleFunction}
 */
async function enrol(request, response) {
  try {
    // Another site's page cannot send this type unasked.
    if (request.headers["content-type"] !== "application/json") throw new Error("send JSON");
    const device = String(await json(request));
    if (!/^[0-9a-f]{64}$/.test(device)) throw new Error("that is no device's id");
    const rights = ["--role", "writer", "--types", "work_order,checklist,photo", "--create-only", "sign_off"];
    await instep("space", "grant", SPACE, device, ...rights);
    response.end();
  } catch (error) {
    response.writeHead(400, { "content-type": "text/plain" }).end(String(error));
  }
}

const server = await preview({
  build: { outDir },
  preview: { host: "127.0.0.1", port: Number(process.argv[2] ?? 8400), strictPort: true, cors: false },
  plugins: [{ name: "enrol", configurePreviewServer: ({ middlewares }) => void middlewares.use("/enrol", enrol) }],
});
// Vite's own listener would end this process while the nodes still run.
process.removeAllListeners("SIGINT").removeAllListeners("SIGTERM");
stopOnSignals();
const url = server.resolvedUrls?.local[0];
console.log(`Open ${url}, and ${url}?tablet=2 for a colleague's tablet.`);

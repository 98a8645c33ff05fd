// A real Chromium that can be killed, and a site for it: a page that Vite has built, and a gateway that can be cut.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { readFile } from "node:fs/promises";
import { createServer } from "node:http";
import { type AddressInfo, connect } from "node:net";
import { extname, join } from "node:path";
import { createInterface } from "node:readline";
import { type Duplex, PassThrough } from "node:stream";
import { type BrowserContext, chromium, type Page } from "playwright-core";

const TYPES: Record<string, string> = { ".html": "text/html", ".js": "text/javascript", ".wasm": "application/wasm" };

// Otherwise no listener for "exit" would run, and Chromium would stay.
for (const signal of ["SIGINT", "SIGTERM"]) process.once(signal, () => process.exit(1));

export interface Site {
  url: string;
  /** Ends all WebSockets and refuses new ones, or takes them again. */
  cut(isCut: boolean): void;
  stop(): void;
}

/** It sends no header but the content's type, and passes WebSockets only to the nodes of `cluster`, each way through a `link`. */
export async function serve(
  folder: string,
  cluster: string,
  link: () => Duplex = () => new PassThrough(),
): Promise<Site> {
  const sockets = new Set<Duplex>();
  let isCut = false;
  const server = createServer(async (request, response) => {
    const path = request.url === "/" ? "index.html" : (request.url ?? "");
    const body = await readFile(join(folder, join("/", path))).catch(() => undefined);
    response.writeHead(body ? 200 : 404, { "content-type": TYPES[extname(path)] ?? "text/plain" }).end(body);
  });
  server.on("upgrade", (request, socket) => {
    const address = request.url?.replace("/instep/", "") ?? "";
    if (isCut || !cluster.includes(`address = "${address}"`)) return socket.destroy();
    const { hostname, port } = new URL(`http://${address}`);
    const node = connect({ host: hostname, port: Number(port), noDelay: true });
    const headers = Object.entries(request.headers).map(([name, value]) => `${name}: ${value}\r\n`);
    node.write(`GET / HTTP/1.1\r\n${headers.join("")}\r\n`);
    socket.pipe(link()).pipe(node).pipe(link()).pipe(socket);
    sockets.add(socket);
    for (const end of [socket, node]) {
      end.on("error", () => {}).on("close", () => [sockets.delete(socket), socket.destroy(), node.destroy()]);
    }
  });
  await once(server.listen(0, "127.0.0.1"), "listening");
  const cut = (now: boolean) => {
    isCut = now;
    if (isCut) for (const socket of sockets) socket.destroy();
  };
  const stop = () => {
    cut(true);
    server.close().closeAllConnections();
  };
  return { url: `http://127.0.0.1:${(server.address() as AddressInfo).port}`, cut, stop };
}

export interface Chromium {
  context: BrowserContext;
  pid: number;
  /** Opens a tab. */
  open(url: string): Promise<Page>;
  /** Kills all of its processes at once. */
  kill(): Promise<void>;
}

/** Starts the `chromium` on PATH, or the program that CHROMIUM names. */
export async function launch(profile: string): Promise<Chromium> {
  const flags = ["--headless", "--remote-debugging-port=0", `--user-data-dir=${profile}`, "--no-first-run"];
  const quiet = ["gpu", "quic", "background-networking", "component-update", "sync", "crash-reporter", "dev-shm-usage"];
  flags.push(...quiet.map((name) => `--disable-${name}`), "--no-proxy-server");
  if (process.getuid?.() === 0) flags.push("--no-sandbox");
  const program = spawn(process.env.CHROMIUM ?? "chromium", [...flags, "about:blank"], {
    detached: true,
    stdio: ["ignore", "ignore", "pipe"],
  });
  const ended = once(program, "close");
  const killGroup = () => program.exitCode === null && !program.signalCode && process.kill(-program.pid!, "SIGKILL");
  process.once("exit", killGroup);
  let endpoint;
  for await (const line of createInterface(program.stderr)) if ((endpoint = line.match(/ws:\/\/\S+/)?.[0])) break;
  program.stderr.resume();
  if (!endpoint) throw new Error("Chromium has not started");
  const context = (await chromium.connectOverCDP(endpoint, { timeout: 0 })).contexts()[0]!;
  context.setDefaultTimeout(0);
  context.on("console", (message) => message.text().startsWith("instep:") && console.log(message.text()));
  context.on("weberror", (error) => console.log(error.error()));
  return {
    context,
    pid: program.pid!,
    async open(url) {
      const page = await context.newPage();
      await page.goto(url);
      return page;
    },
    async kill() {
      process.off("exit", killGroup);
      killGroup();
      await ended;
    },
  };
}

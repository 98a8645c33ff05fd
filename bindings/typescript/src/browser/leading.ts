// A tab's time as the leader, from getting the lock until its worker has ended.

import type { Reply } from "../calls.js";
import { InstepError } from "../error.js";
import type { FromWorker, Start, ToWorker } from "./messages.js";

export class Term {
  readonly address: string;
  /** Gives why it has ended. */
  readonly ended: Promise<InstepError>;
  readonly #worker = new Worker(new URL("./worker.js", import.meta.url), { type: "module", name: "instep" });
  #resolve: (cause: InstepError) => void = () => {};

  constructor(start: Start, onReady: () => void, onReply: (reply: Reply) => void) {
    this.address = start.address;
    this.ended = new Promise((resolve) => (this.#resolve = resolve));
    this.#worker.addEventListener("message", ({ data }: MessageEvent<FromWorker>) => {
      if ("reply" in data) return onReply(data.reply);
      if ("ended" in data) return this.kill(new InstepError(data.ended.code, data.ended.message));
      onReady();
    });
    this.#worker.addEventListener("error", ({ message }) => {
      this.kill(new InstepError("io", `the device's worker has failed: ${message ?? "its script cannot be loaded"}`));
    });
    this.post({ start });
  }

  post(message: ToWorker): void {
    this.#worker.postMessage(message);
  }

  /** Ends it at once. That loses nothing that has been confirmed. */
  kill(cause: InstepError): void {
    this.#worker.terminate();
    this.#resolve(cause);
  }
}

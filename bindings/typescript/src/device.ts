import { type Calls, encode } from "./calls.js";
import { closed, InstepError } from "./error.js";
import { type Shared, Space } from "./space.js";
import { Turns } from "./turns.js";
import type { AnySchema, Pace } from "./types.js";

/** An open device, which syncs its spaces in the background. */
export class Device {
  /** The public key, which a space's admin grants access to. */
  readonly id: string;
  readonly #shared: Shared;
  readonly #spaces = new Map<string, unknown>();
  #closing: Promise<void> | undefined;

  /** @internal */
  constructor(id: string, calls: Calls, offlineWrites: boolean) {
    this.id = id;
    this.#shared = { calls, offlineWrites, turns: new Turns(), writing: new Map(), isClosing: false };
  }

  /**
   * Joins the space with this name, or changes its selection. It works offline. The device keeps the objects of `types`, and only
   * the heads of the others. It can also create objects of the types `onDemand`, and keeps those that it fetches or pins.
   */
  async join<Schema = AnySchema>(
    name: string,
    types: readonly (keyof Schema & string)[] | "all",
    { onDemand = [] }: { onDemand?: readonly (keyof Schema & string)[] } = {},
  ): Promise<Space<Schema>> {
    if (types !== "all" && !Array.isArray(types)) throw new InstepError("invalid", 'give a list of types, or "all"');
    const selection = { types: types === "all" ? null : [...types], onDemand: onDemand.slice() };
    return this.#shared.turns.take([`$selection/${name}`], async () => {
      const space = await this.spaceId(name);
      await this.#call({ join: { space, ...selection } });
      return this.space(space);
    });
  }

  /** The space with this id, as the same object each time. Its calls fail unless the device has joined it. */
  space<Schema = AnySchema>(id: string): Space<Schema> {
    if (!this.#spaces.has(id)) this.#spaces.set(id, new Space(this.#shared, id));
    return this.#spaces.get(id) as Space<Schema>;
  }

  spaceId(name: string): Promise<string> {
    return this.#call({ spaceId: { name } });
  }

  /** The ids of the spaces that the device has joined. */
  spaces(): Promise<string[]> {
    return this.#call({ spaces: {} });
  }

  /** A new nonce for the user's sign-in with OpenID Connect, whose ID token then admits this device alone. */
  signInNonce(): Promise<string> {
    return this.#call({ signInNonce: {} });
  }

  /** The JSON to post to the enrolment service, for the ID token of that sign-in. */
  enrolmentRequest(idToken: string): Promise<string> {
    return this.#call({ enrolmentRequest: { idToken } });
  }

  pace(): Promise<Pace> {
    return this.#call({ pace: {} });
  }

  /** Changes how freely the device uses its link. That lasts across openings. */
  async setPace(pace: Pace): Promise<void> {
    await this.#shared.turns.take(["$pace"], () => this.#call({ setPace: { pace } }));
  }

  /** The network is back: reconnect now. A browser's device sees that by itself. */
  async wake(): Promise<void> {
    await this.#call({ wake: {} });
  }

  /**
   * Finishes storing the writes that have been called, ends all waits, and lets go of the storage. Other tabs go on. A write whose
   * stream is still open fails.
   */
  close(): Promise<void> {
    const { calls, writing } = this.#shared;
    this.#shared.isClosing = true;
    for (const uploads of writing.values()) uploads?.endStreams(closed());
    this.#closing ??= Promise.allSettled(writing.keys()).then(() =>
      calls.port.close().finally(() => calls.shut(closed())),
    );
    return this.#closing;
  }

  async #call<Answer>(call: object): Promise<Answer> {
    return this.#shared.calls.call(encode({ device: call }));
  }
}

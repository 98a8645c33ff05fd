// Node.js runs calls on many threads, and a browser in slices. This keeps those about one thing in the order in which the app made them.

export class Turns {
  /** For each subject, when the last call about it has ended. */
  readonly #last = new Map<string, Promise<void>>();

  /** Does `work` after the earlier calls about these subjects. Later ones do not wait for it. */
  after<T>(subjects: readonly string[], work: () => Promise<T>): Promise<T> {
    const earlier = subjects.flatMap((subject) => this.#last.get(subject) ?? []);
    return earlier.length > 0 ? Promise.all(earlier).then(work) : work();
  }

  /** Does `work` after the earlier calls about these subjects, and before the later ones. */
  take<T>(subjects: readonly string[], work: () => Promise<T>): Promise<T> {
    const done = this.after(subjects, work);
    const forget = () => subjects.forEach((subject) => this.#last.get(subject) === ended && this.#last.delete(subject));
    const ended: Promise<void> = done.then(forget, forget);
    for (const subject of subjects) this.#last.set(subject, ended);
    return done;
  }
}

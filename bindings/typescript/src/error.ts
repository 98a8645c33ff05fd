export type ErrorCode =
  | "type_not_selected"
  | "not_permitted"
  | "not_held"
  | "not_found"
  | "deleted"
  | "erased"
  | "cursor_expired"
  | "key_reused"
  | "unsaved_writes"
  | "too_large"
  | "invalid"
  | "storage_full"
  | "storage_cleared"
  | "unconfirmed"
  | "refused"
  | "timed_out"
  | "events_missed"
  | "locked"
  | "closed"
  | "io";

/** Why a call has failed. It has changed nothing, unless the code is `unconfirmed`, `refused` or `storage_cleared`. */
export class InstepError extends Error {
  override name = "InstepError";
  readonly code: ErrorCode;
  /** For a refusal: the change may turn up saved all the same. */
  readonly inDoubt: boolean;

  constructor(code: ErrorCode, message: string, inDoubt = false) {
    super(message);
    this.code = code;
    this.inDoubt = inDoubt;
  }
}

export function closed(): InstepError {
  return new InstepError("closed", "the device is closed");
}

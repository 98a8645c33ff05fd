// All of the package but `openDevice`, which each host has for itself.

export { Device } from "./device.js";
export { InstepError, type ErrorCode } from "./error.js";
export { Payload } from "./payloads.js";
export { objectOf, Space } from "./space.js";
export type * from "./types.js";

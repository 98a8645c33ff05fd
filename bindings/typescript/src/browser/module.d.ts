// What wasm-bindgen makes of crates/js/src/browser.rs.

export default function load(): Promise<unknown>;

export interface Host {
  reply(id: string, json: string, bytes?: Uint8Array): void;
  warn(text: string): void;
  quota(): number;
  read(file: number, offset: number, buffer: Uint8Array): number;
  write(file: number, offset: number, bytes: Uint8Array): number;
  size(file: number): number;
  truncate(file: number, length: number): number;
  flush(file: number): number;
  dial(socket: number, address: string): void;
  send(socket: number, bytes: Uint8Array): void;
  unsent(socket: number): number;
  close(socket: number): void;
}

export class Module {
  constructor(host: Host);
  call(id: string, json: string, bytes?: Uint8Array): void;
  cancel(id: string): void;
  hear(socket: number, bytes?: Uint8Array, reason?: string): void;
  turn(): number;
}

// A device's folder in the origin private file system. It has the three files of a volume, and an empty one named for the device.

import { InstepError } from "../error.js";
import { nameOf } from "./messages.js";

const FILES = ["data", "names-0", "names-1"];
/** A tab that has just gone can hold its files for a little longer than its lock. */
const RELEASE_PAUSE_MS = 25;
const RELEASE_TRIES = 2400;

async function folderOf(name: string, create: boolean): Promise<FileSystemDirectoryHandle> {
  return (await navigator.storage.getDirectory()).getDirectoryHandle(nameOf(name), { create });
}

/** Only a worker can do this. */
export async function openFiles(name: string): Promise<FileSystemSyncAccessHandle[]> {
  const folder = await folderOf(name, true);
  const open = async (file: string) => {
    for (let tries = 0; tries < RELEASE_TRIES; tries++) {
      try {
        return await (await folder.getFileHandle(file, { create: true })).createSyncAccessHandle();
      } catch (error) {
        if ((error as Error).name !== "NoModificationAllowedError") throw error;
        await new Promise((resolve) => setTimeout(resolve, RELEASE_PAUSE_MS));
      }
    }
    throw new InstepError("locked", "something else has the device's files open");
  };
  return Promise.all(FILES.map(open));
}

/** Call it while the files are open. If that fails, the storage counts as cleared. */
export async function mark(name: string, device: string): Promise<void> {
  await folderOf(name, false)
    .then((folder) => folder.getFileHandle(device, { create: true }))
    .catch(() => {});
}

/** Once a site's data is cleared, its open files go on taking writes and flushes. Only a look-up by name shows it. */
export async function markFinder(name: string, device: string): Promise<() => Promise<boolean>> {
  const folder = await folderOf(name, false).catch(() => undefined);
  let last = Promise.resolve(true);
  let next: Promise<boolean> | undefined;
  const look = async () => {
    next = undefined;
    return Boolean(await folder?.getFileHandle(device).catch(() => undefined));
  };
  // Those who ask during one look share the next.
  return () => (next ??= last = last.then(look));
}

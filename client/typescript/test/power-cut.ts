// Loaded before a program, this makes killing it as bad as a power cut: a rename lasts only once its directory has been synced.

import fs from "node:fs";
import { syncBuiltinESMExports } from "node:module";
import { dirname } from "node:path";

const { renameSync, fsyncSync } = fs;
const unsynced = new Map<fs.PathLike, fs.PathLike>();

fs.renameSync = (from, to) => void unsynced.set(from, to);
fs.fsyncSync = (descriptor) => {
  for (const [from, to] of unsynced) {
    if (fs.statSync(dirname(to.toString())).ino !== fs.fstatSync(descriptor).ino) continue;
    renameSync(from, to);
    unsynced.delete(from);
  }
  fsyncSync(descriptor);
};
syncBuiltinESMExports();

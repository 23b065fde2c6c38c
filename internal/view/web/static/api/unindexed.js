// The user's likes, reposts, follows, blocks and votes that a response of the view may lack.

import { getSession } from './session.js';

/** @type {Map<string, string | undefined>} The URI that each has since the user changed it, by relation and subject. */
export const unindexedRelations = new Map();

/** @type {Set<{rev: string | undefined}>} The user's last write at the start of each. */
const runningLoads = new Set();

/** Keeps the relations that are written while load runs, because it can render a response from before them. @template T @param {() => Promise<T>} load */
export async function trackLoad(load) {
  const start = { rev: getSession()?.lastWrite?.rev };
  runningLoads.add(start);
  try {
    return await load();
  } finally {
    runningLoads.delete(start);
  }
}

/** Records that reads include the user's write rev, or no longer wait for it. @param {string | undefined} rev */
export function confirmWrite(rev) {
  if (rev === getSession()?.lastWrite?.rev && [...runningLoads].every((start) => start.rev === rev)) unindexedRelations.clear();
}

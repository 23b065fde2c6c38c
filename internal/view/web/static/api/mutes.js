// Mutes are private, so a view knows nothing of them. The host keeps them among the preferences.

import { callHost, getSession } from './session.js';
import { callThroughHost } from './view.js';

const MUTES_TYPE = 'app.bsky.actor.defs#mumbleMutesPref';

/** @type {Map<string, Promise<Set<string>>>} By the user's DID. */
const mutesByAccount = new Map();

/** @returns {Promise<Set<string>>} */
async function fetchMutes() {
  /** @type {{preferences: {$type: string, dids?: string[]}[]}} */
  const { preferences } = await callHost('app.bsky.actor.getPreferences');
  return new Set(preferences.find(({ $type }) => $type === MUTES_TYPE)?.dids);
}

/** Returns the DIDs that the user has muted. @returns {Promise<Set<string>>} */
export async function loadMutes() {
  const did = getSession()?.did;
  if (!did) return new Set();
  const mutes = mutesByAccount.get(did) ?? fetchMutes();
  mutesByAccount.set(did, mutes);
  return mutes.catch((error) => {
    mutesByAccount.delete(did);
    throw error;
  });
}

/** @param {string} actor @param {boolean} isMuted */
export async function setMuted(actor, isMuted) {
  await callThroughHost(`app.bsky.graph.${isMuted ? 'muteActor' : 'unmuteActor'}`, { input: { actor } });
  mutesByAccount.clear();
}

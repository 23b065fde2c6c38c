// Mutes are private, so a view knows nothing of them. The host keeps them among the preferences.

import { loadPreferences, reloadPreferences } from './preferences.js';
import { callThroughHost } from './view.js';

/** Returns the DIDs that the user has muted. */
export async function loadMutes() {
  return new Set((await loadPreferences()).mumbleMutesPref?.dids);
}

/** @param {string} actor @param {boolean} isMuted */
export async function setMuted(actor, isMuted) {
  await callThroughHost(`app.bsky.graph.${isMuted ? 'muteActor' : 'unmuteActor'}`, { input: { actor } });
  await reloadPreferences();
}

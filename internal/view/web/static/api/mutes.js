// Mutes are private, so a view knows nothing of them. The host keeps them among the preferences.

import { getStoredAnswer } from './outage.js';
import { loadPreferences, reloadPreferences } from './preferences.js';
import { getSession } from './session.js';
import { profiles } from './store.js';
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

/** Applies the changes that other devices have made. After a failure, the known mutes stay. */
export async function refreshMutes() {
  if (!getSession() || document.hidden) return;
  try {
    const previous = new Set(getStoredAnswer('preferences')?.mumbleMutesPref?.dids);
    await reloadPreferences();
    const current = await loadMutes();
    for (const did of [...previous, ...current]) {
      if (previous.has(did) !== current.has(did)) profiles.findEntity(did)?.updateFields({ isMuted: current.has(did) });
    }
  } catch {
    // The next refresh tries again.
  }
}

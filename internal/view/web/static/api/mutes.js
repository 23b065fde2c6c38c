// Mutes are private, so a view knows nothing of them. The host keeps them among the preferences.

import { loadPreferences, reloadPreferences } from './preferences.js';
import { getSession } from './session.js';
import { profiles } from './store.js';
import { writeInOrder } from './version.js';
import { callThroughHost } from './view.js';

/** @type {Set<string>} Every DID that this tab may show as muted. */
const knownDids = new Set();

/** Returns the DIDs that the user has muted. */
export async function loadMutes() {
  const dids = new Set((await loadPreferences()).mumbleMutesPref?.dids);
  for (const did of dids) knownDids.add(did);
  return dids;
}

/** @param {string} actor @param {boolean} isMuted */
export async function setMuted(actor, isMuted) {
  await writeInOrder((headers) => callThroughHost(`app.bsky.graph.${isMuted ? 'muteActor' : 'unmuteActor'}`, { input: { actor }, headers }));
  knownDids.add(actor);
  await reloadPreferences();
}

/** Applies the changes that other devices and tabs have made. After a failure, the known mutes stay. */
export async function refreshMutes() {
  if (!getSession() || document.hidden) return;
  try {
    await reloadPreferences();
    const current = await loadMutes();
    for (const did of knownDids) {
      const profile = profiles.findEntity(did);
      if (profile && !!profile.value.isMuted !== current.has(did)) profile.updateFields({ isMuted: current.has(did) });
    }
  } catch {
    // The next refresh tries again.
  }
}

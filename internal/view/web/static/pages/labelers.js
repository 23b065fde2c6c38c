// The labelers that this view follows, and the user's subscriptions to them.

import { config } from '../api/config.js';
import { loadPreferences, updatePreference } from '../api/preferences.js';
import { queryView } from '../api/view.js';
import { isServiceFailure } from '../api/xrpc.js';
import { renderActorRow } from '../ui/actor.js';
import { createElement } from '../ui/dom.js';
import { renderButton } from '../ui/feedback.js';
import { renderPlaceholder } from '../ui/list.js';
import { reloadAllPages } from '../ui/router.js';

/** A labeler need not have an account. @param {string} did @returns {Promise<Profile>} */
function fetchProfile(did) {
  return queryView('app.bsky.actor.getProfile', { actor: did }).catch((error) => (isServiceFailure(error) ? Promise.reject(error) : { did, handle: did, displayName: 'Labeler' }));
}

/** @param {string} did @param {boolean} isSubscribed */
function renderSubscription(did, isSubscribed) {
  if (config.defaultLabelers?.includes(did)) return createElement('span', { class: 'muted' }, 'Always on');
  const toggleSubscription = async () => {
    await updatePreference('labelersPref', (current) => ({ labelers: [...(current?.labelers ?? []).filter((labeler) => labeler.did !== did), ...(isSubscribed ? [] : [{ did }])] }));
    await reloadAllPages();
  };
  return renderButton(isSubscribed ? 'Unsubscribe' : 'Subscribe', toggleSubscription, isSubscribed ? 'small' : 'small tinted');
}

/** @returns {Promise<Page>} */
export async function loadLabelersPage() {
  const dids = [...new Set([...(config.defaultLabelers ?? []), ...(config.labelers ?? [])])];
  const [{ labelersPref }, profiles] = await Promise.all([loadPreferences(), Promise.all(dids.map(fetchProfile))]);
  const rows = profiles.map((profile) => renderActorRow(profile, () => renderSubscription(profile.did, !!labelersPref?.labelers.some(({ did }) => did === profile.did))));
  return { title: 'Labelers', content: rows.length > 0 ? rows : [renderPlaceholder('This view follows no labelers.')] };
}

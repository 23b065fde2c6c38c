// Custom feeds, which accounts publish and other servers compute.

import { updatePreference } from '../api/preferences.js';
import { generateTid } from '../api/syntax.js';
import { formatHandle } from './actor.js';
import { createElement } from './dom.js';
import { renderButton } from './feedback.js';
import { formatPostRoute, reloadAllPages } from './router.js';
import { runSignedIn } from './toggle.js';

/** @param {Feed} feed @param {string} [className] @param {Child} [control] */
export function renderFeedSummary({ uri, displayName, description, creator }, className = 'caption', control) {
  return createElement('div', { class: `summary-row ${className}` },
    createElement('div', {},
      createElement('a', { class: 'name', href: formatPostRoute(uri, 'feed'), dir: 'auto' }, displayName || 'Unnamed feed'),
      createElement('p', { class: 'muted' }, `Feed by ${formatHandle(creator)}`),
      description && createElement('p', { class: 'text', dir: 'auto' }, description)),
    control);
}

/** A pinned feed is a tab of the home page, in other apps too. @param {Feed} feed @param {boolean} isPinned */
export function renderPinButton({ uri }, isPinned) {
  const togglePin = async () => {
    await updatePreference('savedFeedsPrefV2', (saved) => ({
      items: [...(saved?.items ?? []).filter(({ value }) => value !== uri), ...(isPinned ? [] : [{ id: generateTid(), type: 'feed', value: uri, pinned: true }])],
    }));
    await reloadAllPages();
  };
  return renderButton(isPinned ? 'Unpin' : 'Pin to Home', () => runSignedIn(togglePin), 'small');
}

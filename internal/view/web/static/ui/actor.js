// Avatars, names and rows of accounts.

import { getSession } from '../api/session.js';
import { parseWebUrl } from '../api/syntax.js';
import { createElement } from './dom.js';
import { formatRoute } from './router.js';
import { renderToggle } from './toggle.js';

/** @param {Profile} actor */
export function getDisplayName(actor) {
  return actor.displayName?.trim() || actor.handle.split('.')[0];
}

/** Gives element a hue that depends only on did. @param {HTMLElement} element @param {string} did */
export function applyAccountHue(element, did) {
  element.style.setProperty('--hue', String([...did].reduce((hash, character) => (hash * 31 + character.charCodeAt(0)) % 359, 0)));
  return element;
}

/** @param {Profile} actor */
export function renderAvatar(actor) {
  const url = parseWebUrl(actor.avatar);
  const content = url ? createElement('img', { src: url.href, alt: '', loading: 'lazy' }) : [...getDisplayName(actor)][0].toUpperCase();
  // The name beside it is the same link, so keyboards and screen readers skip this one.
  const link = createElement('a', { class: 'avatar', href: formatRoute('profile', actor.did), tabindex: -1, 'aria-hidden': 'true' }, content);
  return applyAccountHue(link, actor.did);
}

/** bdi keeps a name's direction controls from reordering the handle. @param {Profile} actor */
export function renderActorLink(actor) {
  return createElement('a', { class: 'actor-link', href: formatRoute('profile', actor.did) },
    createElement('bdi', { class: 'name' }, getDisplayName(actor)), ' ',
    createElement('span', { class: 'muted' }, `@${actor.handle}`));
}

/** @param {Profile} actor */
export function renderFollowButton(actor) {
  return actor.did !== getSession()?.did && renderToggle({
    collection: 'app.bsky.graph.follow',
    subject: actor.did,
    recordUri: actor.viewer?.following,
    renderState(button, isActive) {
      button.textContent = isActive ? 'Unfollow' : 'Follow';
      button.ariaLabel = `${button.textContent} @${actor.handle}`;
      button.className = isActive ? 'button small' : 'button small tinted';
    },
  });
}

/** @param {Profile} actor */
export function renderActorRow(actor) {
  return createElement('div', { class: 'row actor-row' },
    renderAvatar(actor),
    createElement('div', { class: 'row-body' },
      renderActorLink(actor),
      actor.description && createElement('p', { class: 'text', dir: 'auto' }, actor.description)),
    renderFollowButton(actor));
}

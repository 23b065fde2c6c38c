// Avatars, names and rows of accounts.

import { setMuted } from '../api/mutes.js';
import { getSession } from '../api/session.js';
import { profiles } from '../api/store.js';
import { namesList, parseWebUrl } from '../api/syntax.js';
import { createElement, setChildren } from './dom.js';
import { renderButton } from './feedback.js';
import { hasWarning, renderLabels } from './moderation.js';
import { formatRoute } from './router.js';
import { renderToggle, runSignedIn } from './toggle.js';
/** @import { Entity } from '../api/store.js' */

/** A view gives this handle to an account that is gone, and to one whose handle it has not verified. */
const INVALID_HANDLE = 'handle.invalid';

/** @param {Profile} actor */
export function getDisplayName(actor) {
  return actor.displayName?.trim() || (actor.handle === INVALID_HANDLE ? 'Unknown account' : actor.handle.split('.')[0]);
}

/** @param {Profile} actor */
export function formatHandle({ handle }) {
  return handle === INVALID_HANDLE ? 'deleted, or handle not verified' : `@${handle}`;
}

/** Every kind of profile view has these fields, so their absence means that they were removed. @param {Profile} actor */
export function mergeProfile(actor) {
  return profiles.mergeValue({ displayName: undefined, avatar: undefined, labels: undefined, ...actor });
}

/** Gives element a hue that depends only on did. @param {HTMLElement} element @param {string} did */
export function applyAccountHue(element, did) {
  element.style.setProperty('--hue', String([...did].reduce((hash, character) => (hash * 31 + character.charCodeAt(0)) % 359, 0)));
  return element;
}

/** @param {Entity<Profile>} profile */
export function renderAvatar(profile) {
  const { did } = profile.value;
  // The name beside it is the same link, so keyboards and screen readers skip this one.
  const link = createElement('a', { class: 'avatar', href: formatRoute('profile', did), tabindex: -1, 'aria-hidden': 'true' });
  return profile.bindElement(applyAccountHue(link, did), (actor) => {
    const src = !hasWarning(actor.labels) && parseWebUrl(actor.avatar)?.href;
    if (!src) setChildren(link, [...getDisplayName(actor)][0].toUpperCase());
    else if (src !== link.querySelector('img')?.src) setChildren(link, createElement('img', { src, alt: '', loading: 'lazy' }));
  });
}

/** bdi keeps a name's direction controls from reordering the handle. @param {Entity<Profile>} profile */
export function renderActorLink(profile) {
  const [name, handle] = [createElement('bdi', { class: 'name' }), createElement('span', { class: 'muted' })];
  return profile.bindElement(createElement('a', { class: 'actor-link', href: formatRoute('profile', profile.value.did) }, name, ' ', handle), (actor) => {
    [name.textContent, handle.textContent] = [getDisplayName(actor), formatHandle(actor)];
  });
}

/** @param {Entity<Profile>} profile @param {Relation} relation @param {[string, string]} labels To create the record, and to delete it. */
function renderRelationButton(profile, relation, [createLabel, deleteLabel]) {
  return profile.value.did !== getSession()?.did && renderToggle({
    entity: profile,
    relation,
    subject: profile.value.did,
    renderState(button, isActive) {
      button.textContent = isActive ? deleteLabel : createLabel;
      button.ariaLabel = `${button.textContent} @${profile.value.handle}`;
      button.hidden = relation === 'following' && !isActive && !!profile.value.viewer?.blockedBy;
      button.className = isActive || relation !== 'following' ? 'button small' : 'button small tinted';
    },
  });
}

/** @param {Entity<Profile>} profile */
export function renderFollowButton(profile) {
  return renderRelationButton(profile, 'following', ['Follow', 'Unfollow']);
}

/** @param {Entity<Profile>} profile */
export function renderBlockButton(profile) {
  if (namesList(profile.value.viewer?.blocking)) return createElement('button', { type: 'button', disabled: true }, 'Blocked by a list');
  return renderRelationButton(profile, 'blocking', ['Block', 'Unblock']);
}

/** @param {Entity<Profile>} profile */
export function renderMuteButton(profile) {
  const toggleMute = async () => {
    const isMuted = !profile.value.isMuted;
    await setMuted(profile.value.did, isMuted);
    profile.updateFields({ isMuted });
  };
  return profile.value.did !== getSession()?.did && profile.bindElement(renderButton('', () => runSignedIn(toggleMute), 'small'), ({ isMuted, handle }, button) => {
    button.textContent = isMuted ? 'Unmute' : 'Mute';
    button.ariaLabel = `${button.textContent} @${handle}`;
  });
}

/** Returns a container of element that is hidden while actor is muted. @param {HTMLElement} element @param {Profile | undefined} actor @param {Set<string>} mutes */
export function hideWhileMuted(element, actor, mutes) {
  if (!actor) return element;
  return mergeProfile({ ...actor, isMuted: mutes.has(actor.did) }).bindElement(createElement('div', {}, element), ({ isMuted }, container) => (container.hidden = !!isMuted));
}

/** @param {Profile} actor @param {(profile: Entity<Profile>) => Child} [renderControl] */
export function renderActorRow(actor, renderControl = renderFollowButton) {
  const profile = mergeProfile(actor);
  return createElement('div', { class: 'row actor-row' },
    renderAvatar(profile),
    createElement('div', { class: 'row-body' },
      renderActorLink(profile),
      renderLabels(actor.labels),
      actor.description && createElement('p', { class: 'text', dir: 'auto' }, actor.description)),
    renderControl(profile));
}

// A button that creates or deletes one record: a like, a repost, a follow or a block.

import { RELATIONS, deleteDuplicates, deleteRecord } from '../api/records.js';
import { getSession } from '../api/session.js';
import { unindexedRelations } from '../api/view.js';
import { NewRecord } from '../api/writes.js';
import { createElement } from './dom.js';
import { runAction } from './feedback.js';
import { discardCachedPages, navigateTo, reloadPage } from './router.js';
/** @import { Entity } from '../api/store.js' */

/** Sends a signed-out visitor to the sign-in page instead. @param {() => unknown} action */
export function runSignedIn(action) {
  return getSession() ? action() : navigateTo('#/sign-in');
}

/** @type {WeakMap<object, Promise<void>>} */
const lastWrites = new WeakMap();

/** A subject can be on the page twice, and its other button must not create a second record. @param {object} entity @param {() => Promise<void>} write */
function enqueueWrite(entity, write) {
  const result = lastWrites.get(entity)?.then(write, write) ?? write();
  lastWrites.set(entity, result);
  return result;
}

/**
 * Every button of the subject changes at once, and changes back if the write fails.
 * @param {object} options
 * @param {Entity<any>} options.entity
 * @param {Relation} options.relation
 * @param {string | StrongRef} options.subject
 * @param {(difference: number) => void} [options.adjustCounts]
 * @param {(button: HTMLButtonElement, isActive: boolean) => void} options.renderState
 */
export function renderToggle({ entity, relation, subject, adjustCounts, renderState }) {
  const collection = RELATIONS[relation];
  /** expected is the state that a write in progress leads to. A new record is kept until it is confirmed. @returns {{expected?: boolean, newRecord?: NewRecord}} */
  const getWrite = () => entity.value[`${relation}Write`] ?? {};
  const relationKey = `${getSession()?.did} ${relation} ${typeof subject === 'string' ? subject : subject.uri}`;
  /** @param {string | undefined} uri */
  const setRecord = (uri) => entity.updateFields({ [`${relation}Write`]: undefined, viewer: { ...entity.value.viewer, [relation]: uri } });
  // A view that lags has returned the state before the user's last change.
  if (unindexedRelations.has(relationKey) && !unindexedRelations.get(relationKey) !== !entity.value.viewer?.[relation] && getWrite().expected === undefined) {
    adjustCounts?.(unindexedRelations.get(relationKey) ? 1 : -1);
    setRecord(unindexedRelations.get(relationKey));
  }
  const toggleRecord = async () => {
    const { newRecord = new NewRecord(collection) } = getWrite();
    const deletedUri = entity.value.viewer?.[relation];
    entity.updateFields({ [`${relation}Write`]: { expected: !deletedUri } });
    adjustCounts?.(deletedUri ? -1 : 1);
    try {
      const uri = await (deletedUri ? deleteRecord(deletedUri, collection) : newRecord.save({ subject }));
      unindexedRelations.set(relationKey, uri ?? undefined);
      setRecord(uri ?? undefined);
    } catch (error) {
      entity.updateFields({ [`${relation}Write`]: { newRecord } });
      adjustCounts?.(deletedUri ? 1 : -1);
      throw error;
    }
    // Each relation but a like decides which items the other pages have.
    discardCachedPages((route) => relation !== 'like' || route.startsWith('#/reactions/') || route.endsWith('/likes'));
    if (deletedUri) await deleteDuplicates(deletedUri, relation, subject);
    if (relation === 'blocking' && location.hash.startsWith('#/profile/')) await reloadPage({ keepsPosition: true });
  };
  /** @type {HTMLButtonElement} */
  const button = createElement('button', { type: 'button', click: () => runSignedIn(() => runAction(button, () => enqueueWrite(entity, toggleRecord))) });
  return entity.bindElement(button, (value) => renderState(button, getWrite().expected ?? !!value.viewer?.[relation]));
}

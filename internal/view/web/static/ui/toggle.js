// A button that creates or deletes one record: a like, a repost, a follow or a block.

import { RELATIONS, deleteDuplicates, deleteRecord } from '../api/records.js';
import { getSession } from '../api/session.js';
import { applyExpectedRelations, profiles } from '../api/store.js';
import { unindexedRelations } from '../api/unindexed.js';
import { checkNotBlocked } from '../api/view.js';
import { NewRecord } from '../api/writes.js';
import { createElement } from './dom.js';
import { showErrorToast } from './feedback.js';
import { discardCachedPages, invalidatePages, navigateTo, reloadPage } from './router.js';
/** @import { Entity } from '../api/store.js' */

/** Sends a signed-out visitor to the sign-in page instead. @param {() => unknown} action */
export function runSignedIn(action) {
  return getSession() ? action() : navigateTo('#/sign-in');
}

/** A new record is kept until it is confirmed. @type {WeakMap<object, {lastWrite: Promise<unknown>, newRecords: Map<Relation, NewRecord>}>} By entity. */
const writeQueues = new WeakMap();

/** @param {Entity<any>} entity @param {Relation} relation @param {boolean | undefined} isExpected */
function setExpected(entity, relation, isExpected) {
  const { [relation]: _, ...others } = entity.value.expectedRelations ?? {};
  entity.updateFields({ expectedRelations: { ...others, ...(isExpected !== undefined && { [relation]: isExpected }) } });
}

/** Updates what a confirmed write has changed besides its subject. @param {Relation} relation @param {boolean} isCreated */
function updateDependents(relation, isCreated) {
  if (relation === 'following') profiles.findEntity(getSession()?.did)?.adjustCount('followsCount', isCreated ? 1 : -1);
  // After an unblock, any part of a page can change. Each other relation but a like decides which items the lists have.
  if (relation === 'blocking' && !isCreated) discardCachedPages();
  else invalidatePages((route) => relation !== 'like' || route.startsWith('#/reactions/') || route.endsWith('/likes'));
}

/** Makes the record exist if isExpected, and not exist otherwise. @param {ToggleTarget} target @param {boolean} isExpected @param {Map<Relation, NewRecord>} newRecords */
async function writeRelation({ entity, relation, subject }, isExpected, newRecords) {
  const [collection, currentUri] = [RELATIONS[relation], entity.value.viewer?.[relation]];
  if (isExpected === !!currentUri) return;
  let uri;
  if (isExpected) {
    const newRecord = newRecords.get(relation) ?? new NewRecord(collection);
    newRecords.set(relation, newRecord);
    uri = await newRecord.save({ subject });
  } else {
    await deleteRecord(currentUri, collection);
  }
  newRecords.delete(relation);
  unindexedRelations.set(`${relation} ${typeof subject === 'string' ? subject : subject.uri}`, uri);
  entity.updateFields({ viewer: { ...entity.value.viewer, [relation]: uri } });
  updateDependents(relation, isExpected);
  if (currentUri) await deleteDuplicates(currentUri, relation, subject);
  if (relation === 'blocking' && location.hash.startsWith('#/profile/')) await reloadPage({ keepsPosition: true });
}

/** @typedef {{entity: Entity<any>, relation: Relation, subject: string | StrongRef}} ToggleTarget */

/**
 * Every button of the subject changes at once, and changes back if the write fails. The writes of a subject run one
 * at a time, each toward the state after the last click.
 * @param {ToggleTarget & {renderState: (button: HTMLButtonElement, isActive: boolean) => void}} options
 */
export function renderToggle({ renderState, ...target }) {
  const { entity, relation, subject } = target;
  const isActive = () => !!applyExpectedRelations(entity.value).viewer?.[relation];
  const getExpected = () => entity.value.expectedRelations?.[relation];
  let clickCount = 0;
  /** @param {boolean} isRequested */
  const queueWrite = async (isRequested) => {
    const queue = writeQueues.get(entity) ?? { lastWrite: Promise.resolve(), newRecords: new Map() };
    writeQueues.set(entity, queue);
    setExpected(entity, relation, isRequested);
    button.ariaBusy = 'true';
    clickCount++;
    await (queue.lastWrite = queue.lastWrite.then(async () => {
      const isExpected = getExpected();
      if (isExpected === undefined) return;
      await writeRelation(target, isExpected, queue.newRecords).catch(showErrorToast);
      if (getExpected() === isExpected) setExpected(entity, relation, undefined);
    }));
    if (--clickCount === 0) button.ariaBusy = null;
  };
  // The write does not wait for the check, because the user can leave while the view hangs. A block undoes it instead.
  const toggleRecord = async () => {
    const isRequested = !isActive();
    const blockCheck = isRequested && relation !== 'blocking' && checkNotBlocked(subject).catch((error) => error);
    const [, blockError] = await Promise.all([queueWrite(isRequested), blockCheck]);
    if (!blockError) return;
    await queueWrite(false);
    if (!isActive()) showErrorToast(blockError); // Otherwise the toast says why the deletion has failed.
  };
  /** @type {HTMLButtonElement} */
  const button = createElement('button', { type: 'button', click: () => runSignedIn(toggleRecord) });
  return entity.bindElement(button, () => renderState(button, isActive()));
}

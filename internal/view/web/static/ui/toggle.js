// A button that creates or deletes one record: a like, a repost or a follow.

import { deleteDuplicates, deleteRecord } from '../api/records.js';
import { getSession } from '../api/session.js';
import { NewRecord } from '../api/writes.js';
import { createElement } from './dom.js';
import { runAction } from './feedback.js';
import { navigateTo } from './router.js';

/** Sends a signed-out visitor to the sign-in page instead. @param {() => unknown} action */
export function runSignedIn(action) {
  return getSession() ? action() : navigateTo('#/sign-in');
}

/**
 * The button changes at once, and changes back if the write fails.
 * @param {object} options
 * @param {string} options.collection
 * @param {string | StrongRef} options.subject
 * @param {string | undefined} options.recordUri The existing record, if any.
 * @param {(button: HTMLButtonElement, isActive: boolean) => void} options.renderState
 */
export function renderToggle({ collection, subject, recordUri, renderState }) {
  const key = `${collection} ${typeof subject === 'string' ? subject : subject.uri}`;
  const button = createElement('button', { type: 'button', 'data-toggle': key });
  /** @type {NewRecord | undefined} It is kept until it is confirmed. */
  let newRecord;
  const toggleRecord = async () => {
    const deletedUri = recordUri;
    renderState(button, !recordUri);
    try {
      if (recordUri) await deleteRecord(recordUri, collection);
      recordUri = recordUri ? undefined : await (newRecord ??= new NewRecord(collection)).save({ subject });
      newRecord = undefined;
    } finally {
      // A subject can be on the page twice, and its other button must not create a second record.
      for (const other of document.querySelectorAll(`[data-toggle="${CSS.escape(key)}"]`)) {
        other.dispatchEvent(new CustomEvent('recordchange', { detail: recordUri }));
      }
    }
    if (deletedUri) await deleteDuplicates(deletedUri, collection, subject);
  };
  button.addEventListener('recordchange', (event) => {
    recordUri = /** @type {CustomEvent<string | null>} */ (event).detail ?? undefined;
    renderState(button, !!recordUri);
  });
  button.addEventListener('click', () => runSignedIn(() => runAction(button, toggleRecord)));
  renderState(button, !!recordUri);
  return button;
}

// A draft outlives the page and the session. It keeps its record key, so it is published at most once, and it never
// changes or deletes the post that an earlier attempt has published.

import { deleteValue, readValue, writeValue } from './database.js';
import { publishPost } from './publish.js';
import { findRecord } from './records.js';
import { requireSession } from './session.js';
import { POST_COLLECTION, generateTid } from './syntax.js';
import { cancelWithdrawal, checkNotWithdrawn, storeWithdrawal } from './withdrawals.js';

/** A repetition within this time sends the same record, which the host recognizes even after a deletion. */
const REPETITION_TIMEOUT_MS = 60 * 60_000;
/** No submission lasts this long. */
const SUBMISSION_TIMEOUT_MS = 10 * 60_000;
/** @type {(keyof DraftFields)[]} */
const CONTENT_FIELDS = ['text', 'pollText', 'mediaSummary'];

/**
 * The last four fields are set once a request may have reached the host. formerKeys are the record keys of its other unconfirmed versions.
 * isFirstAttempt is set while the first submission with rkey runs, until the draft is edited.
 * @typedef {{text: string, pollText?: string, mediaSummary?: string, rkey?: string, createdAt?: string, sentContent?: string, formerKeys?: string[], isFirstAttempt?: boolean}} DraftFields
 */

/** Adds the record keys of edited to fields.formerKeys, if it is another version of that draft. Returns whether it is. @param {DraftFields} fields @param {DraftFields} edited */
function mergeVersionKeys(fields, { rkey = '', formerKeys = [] }) {
  if (!formerKeys.some((key) => key === fields.rkey || fields.formerKeys?.includes(key))) return false;
  fields.formerKeys = [...new Set([...(fields.formerKeys ?? []), ...formerKeys, rkey])].filter((key) => key !== fields.rkey);
  return true;
}

/** @param {Attachment[]} attachments */
function summarizeAttachments(attachments) {
  return attachments.map(({ name, alt, blob }) => [name, alt, blob.size]);
}

/** @param {string} did */
const formatAccountPrefix = (did) => `mumble.draft ${did} `;

/** @typedef {{storageKey: string, parentUri?: string, quotedUri?: string, text: string}} DraftSummary */

/** Returns the user's drafts that have any content. @returns {DraftSummary[]} */
export function listDrafts() {
  const prefix = formatAccountPrefix(requireSession().did);
  return Object.keys(localStorage).filter((key) => key.startsWith(prefix)).sort().flatMap((storageKey) => {
    const { text, pollText, mediaSummary } = JSON.parse(localStorage.getItem(storageKey) ?? '{}');
    const [parentUri, quotedUri] = storageKey.slice(prefix.length).split(' ').map((uri) => (uri === 'undefined' ? undefined : uri));
    return text?.trim() || pollText || mediaSummary ? [{ storageKey, parentUri, quotedUri, text: text.trim() }] : [];
  });
}

export class StoredDraft {
  #did = requireSession().did;
  #keyPrefix;
  #storageKey;
  /** @type {string | null} What this tab last read or wrote at storageKey. */
  #storedText;
  /** @type {Attachment[]} */
  #attachments = [];
  /** @type {DraftFields} */
  fields;

  /** Without storageKey, it opens the first draft with these references. @param {Partial<DraftSummary>} summary */
  constructor({ parentUri, quotedUri, storageKey }) {
    this.#keyPrefix = `${formatAccountPrefix(this.#did)}${parentUri} ${quotedUri}`;
    const keys = Object.keys(localStorage).filter((key) => key === this.#keyPrefix || key.startsWith(`${this.#keyPrefix} `));
    this.#storageKey = storageKey ?? keys.sort()[0] ?? this.#keyPrefix;
    this.#storedText = localStorage.getItem(this.#storageKey);
    this.fields = JSON.parse(this.#storedText ?? '{"text": ""}');
  }

  get storageKey() {
    return this.#storageKey;
  }

  /** Whether a post of this draft would be one that the user has not had the time to see. A closed tab leaves isFirstAttempt set. */
  get isBeingSubmitted() {
    return !!this.fields.isFirstAttempt && Date.now() - Date.parse(this.fields.createdAt ?? '') < SUBMISSION_TIMEOUT_MS;
  }

  /** Whether the host has the post of an unconfirmed attempt, so that publish() creates no other. */
  async hasPublishedPost() {
    const { rkey, createdAt, formerKeys = [] } = this.fields;
    const sentKeys = rkey && createdAt ? [rkey, ...formerKeys] : formerKeys;
    return (await Promise.all(sentKeys.map((sentKey) => findRecord({ collection: POST_COLLECTION, rkey: sentKey })))).some(Boolean);
  }

  /** Whether another tab has stored a different text or media in place of this draft. */
  #isReplaced() {
    const storedText = localStorage.getItem(this.#storageKey);
    if (storedText === null) return false;
    const [stored, known] = [JSON.parse(storedText), JSON.parse(this.#storedText ?? '{"text": ""}')];
    return stored.text !== known.text || stored.pollText !== known.pollText || stored.mediaSummary !== known.mediaSummary;
  }

  /** Follows what another tab does with this draft. @param {StorageEvent} event */
  observeStorage({ key, newValue }) {
    const { rkey, createdAt, sentContent, formerKeys, isFirstAttempt } = (key === this.#storageKey && JSON.parse(newValue ?? 'null')) || {};
    if (createdAt && rkey === this.fields.rkey) Object.assign(this.fields, { createdAt, sentContent, formerKeys, isFirstAttempt });
    if (key === this.#storageKey && newValue === null) this.fields.isFirstAttempt = undefined;
    if (newValue && key?.startsWith(this.#keyPrefix)) mergeVersionKeys(this.fields, JSON.parse(newValue));
    this.#separateIfReplaced();
  }

  /** Adds the new record key to the versions that other tabs have stored, because a closed tab observes nothing. */
  #updateStoredVersions() {
    for (const [key, text] of Object.entries(localStorage)) {
      if (key === this.#storageKey || !key.startsWith(this.#keyPrefix)) continue;
      const fields = JSON.parse(text);
      if (mergeVersionKeys(fields, this.fields)) localStorage.setItem(key, JSON.stringify(fields));
    }
  }

  /** Moves the draft to a storage key of its own if another tab has replaced it. */
  #separateIfReplaced() {
    if (!this.#isReplaced()) return;
    if (!this.fields.createdAt) this.fields.rkey = undefined;
    this.#saveUnderNewKey();
  }

  #saveUnderNewKey() {
    [this.#storageKey, this.#storedText] = [`${this.#keyPrefix} ${generateTid()}`, null];
    this.saveFields({});
    this.saveAttachments(this.#attachments);
  }

  /** @param {Partial<DraftFields>} fields */
  saveFields(fields) {
    this.#separateIfReplaced();
    // Another tab has posted or discarded the draft, and deletes the attachments under its key.
    if (this.#storedText !== null && localStorage.getItem(this.#storageKey) === null) this.#saveUnderNewKey();
    // The discard of an edited draft must not delete the post of the content that was sent.
    if (CONTENT_FIELDS.some((name) => name in fields && fields[name] !== this.fields[name])) this.fields.isFirstAttempt = undefined;
    Object.assign(this.fields, fields).rkey ??= generateTid();
    localStorage.setItem(this.#storageKey, (this.#storedText = JSON.stringify(this.fields)));
  }

  /** @returns {Promise<Attachment[]>} */
  async loadAttachments() {
    return (this.#attachments = (await readValue(this.#storageKey)) ?? []);
  }

  /** @param {Attachment[]} attachments */
  saveAttachments(attachments) {
    this.#attachments = attachments;
    // Other tabs observe only localStorage.
    const mediaSummary = attachments.length > 0 ? JSON.stringify(summarizeAttachments(attachments)) : undefined;
    if (mediaSummary !== this.fields.mediaSummary) this.saveFields({ mediaSummary });
    return writeValue(this.#storageKey, attachments);
  }

  #requireAccount() {
    if (requireSession().did !== this.#did) throw new Error('This draft belongs to another account. Sign in to that one to post it.');
  }

  /**
   * Returns the result of buildFields, and throws if any dialog has meanwhile changed or removed the draft.
   * @param {() => Promise<object>} buildFields It writes no record, so the draft does not count as sent while it runs or after it has failed.
   */
  async preparePost(buildFields) {
    this.#requireAccount();
    this.saveFields({});
    const storageKey = this.#storageKey;
    const postFields = await buildFields();
    if (this.#storageKey === storageKey && localStorage.getItem(storageKey) !== null && !this.#isReplaced()) return postFields;
    throw new Error('This draft was edited, posted or discarded in another tab, so this tab has not sent it. Select Post to publish it all the same.');
  }

  /** Returns the post's URI. @param {Draft} draft @param {object} postFields The result of preparePost. */
  async publish(draft, postFields) {
    this.#requireAccount();
    const sentContent = JSON.stringify([draft.text, draft.pollOptions, summarizeAttachments(draft.attachments)]);
    cancelWithdrawal(this.#did, this.fields.rkey ?? '');
    // Another content must not take the URI of a deleted post, with its likes and replies.
    const isEdited = this.fields.sentContent && this.fields.sentContent !== sentContent;
    const { rkey: sentKey = '', formerKeys: earlierKeys = [] } = this.fields;
    if (isEdited && !(await findRecord({ collection: POST_COLLECTION, rkey: sentKey }))) {
      checkNotWithdrawn(this.#did, sentKey);
      this.saveFields({ rkey: undefined, createdAt: undefined, formerKeys: [...earlierKeys, sentKey] });
      this.#updateStoredVersions();
    }
    checkNotWithdrawn(this.#did, this.fields.rkey ?? '');
    const isRepetition = Date.now() - Date.parse(this.fields.createdAt ?? '') < REPETITION_TIMEOUT_MS;
    this.saveFields({ sentContent, isFirstAttempt: !this.fields.createdAt, createdAt: isRepetition ? this.fields.createdAt : new Date().toISOString() });
    const { rkey = '', createdAt = '', formerKeys = [] } = this.fields;
    const { uri, outcome } = await publishPost(draft, postFields, { repo: this.#did, rkey, createdAt, formerKeys }).finally(() => {
      this.fields.isFirstAttempt = undefined;
      checkNotWithdrawn(this.#did, rkey);
      if (localStorage.getItem(this.#storageKey) !== null) this.saveFields({});
    });
    if (outcome === 'published') {
      await this.#removeFromStorage();
      return uri;
    }
    this.saveFields({ rkey: undefined, createdAt: undefined, sentContent: undefined, formerKeys: undefined });
    throw new Error(outcome === 'deleted'
      ? 'An earlier attempt published this, and that post has been deleted. Select Post to publish it again.'
      : 'An earlier version of this draft was published, and stays as it is. Select Post to publish this one as well.');
  }

  /** Also withdraws the requests that are not confirmed. */
  async discard() {
    const { rkey, createdAt } = this.fields;
    if (rkey && createdAt) storeWithdrawal(this.#did, rkey, this.isBeingSubmitted);
    await this.#removeFromStorage();
  }

  async #removeFromStorage() {
    if (this.#isReplaced()) return;
    localStorage.removeItem(this.#storageKey);
    await deleteValue(this.#storageKey);
  }
}

// A draft outlives the page and the session. It keeps its record key, so it is published at most once.

import { deleteValue, readValue, writeValue } from './database.js';
import { POLL_COLLECTION, savePost } from './records.js';
import { requireSession } from './session.js';
import { POST_COLLECTION, generateTid } from './syntax.js';
import { NewRecord } from './writes.js';

export class StoredDraft {
  #storageKey;
  /** @type {{text: string, pollText?: string, rkey?: string}} rkey is set once a request may have reached the host. */
  fields;
  /** @type {NewRecord[] | undefined} The post and its poll. */
  #records;

  /** @param {DraftReferences} references */
  constructor({ parent, quoted }) {
    this.#storageKey = `mumble.draft ${requireSession().did} ${parent?.uri} ${quoted?.uri}`;
    this.fields = JSON.parse(localStorage.getItem(this.#storageKey) ?? '{"text": ""}');
  }

  /** @param {Partial<StoredDraft['fields']>} fields */
  saveFields(fields) {
    localStorage.setItem(this.#storageKey, JSON.stringify(Object.assign(this.fields, fields)));
  }

  /** @returns {Promise<Attachment[]>} */
  async loadAttachments() {
    return (await readValue(this.#storageKey)) ?? [];
  }

  /** @param {Attachment[]} attachments */
  saveAttachments(attachments) {
    return writeValue(this.#storageKey, attachments);
  }

  #getRecords() {
    const key = { rkey: this.fields.rkey ?? generateTid(), mayExist: !!this.fields.rkey };
    this.saveFields({ rkey: key.rkey });
    return (this.#records ??= [POST_COLLECTION, POLL_COLLECTION].map((collection) => new NewRecord(collection, key)));
  }

  #deleteStorage() {
    localStorage.removeItem(this.#storageKey);
    return deleteValue(this.#storageKey);
  }

  /** Returns the post's URI. @param {Draft} draft */
  async publish(draft) {
    const [post, poll] = this.#getRecords();
    // The poll is first, so that no post refers to a missing one.
    const uri = await savePost(post, draft, draft.pollOptions && (await poll.save({ post: post.uri, options: draft.pollOptions })));
    await this.#deleteStorage();
    return uri;
  }

  discard() {
    if (this.fields.rkey) for (const record of this.#getRecords()) record.withdraw();
    return this.#deleteStorage();
  }
}

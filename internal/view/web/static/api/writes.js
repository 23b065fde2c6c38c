// Writes that happen once, although their responses can be lost. Each names its record key, so it can be repeated.

import { callHost, recordWrite, requireAccount, requireSession } from './session.js';
import { generateTid } from './syntax.js';
import { hasErrorCode, isServiceFailure } from './xrpc.js';

const RETRY_DELAYS_MS = [200, 800, 2000];

/** @param {string} method @param {{repo: string} & Record<string, unknown>} input @param {string} [requestId] Equal for the repetitions of one write, which a Mumble host then executes once. @param {Record<string, string>} [headers] */
export async function writeRecord(method, input, requestId, headers) {
  const did = input.repo;
  requireAccount(did);
  const output = await callHost(`com.atproto.repo.${method}`, { input, headers: { ...headers, ...(requestId && { 'Mumble-Request-Id': requestId }) } });
  // A repeated write changes nothing, and so names no commit.
  const { rev } = output.commit ?? (await callHost('com.atproto.sync.getLatestCommit', { parameters: { did } }));
  recordWrite(did, rev);
  return output;
}

/** Repeats an idempotent write that fails quickly. @template T @param {() => Promise<T>} write @returns {Promise<T>} */
export async function retryWrite(write) {
  const deadline = Date.now() + RETRY_DELAYS_MS.reduce((sum, delayMs) => sum + delayMs);
  for (const delayMs of RETRY_DELAYS_MS) {
    try {
      return await write();
    } catch (error) {
      if (!isServiceFailure(error) || Date.now() > deadline) throw error;
    }
    await new Promise((resolve) => setTimeout(resolve, delayMs));
  }
  return write();
}

/** Throws cause, with the advice for a write that may have happened. @param {any} cause @returns {never} */
export function describeUnknownOutcome(cause) {
  if (!isServiceFailure(cause)) throw cause;
  throw new Error(`This may have been saved, and trying again will not save it twice. ${cause.message}`, { cause });
}

/** A record that exists at most once, however often it is saved. */
export class NewRecord {
  /** Whether a request may have reached the host. */
  #mayExist = false;
  #key;
  #createdAt = new Date().toISOString();

  /** @param {string} collection */
  constructor(collection) {
    this.#key = { repo: requireSession().did, collection, rkey: generateTid() };
  }

  /** Returns the record's URI. @param {object} fields @returns {Promise<string>} */
  async save(fields) {
    const isRepeated = this.#mayExist;
    const { uri, unchanged } = await this.#sendRecord(fields);
    if (!isRepeated || !unchanged) return uri;
    try {
      await callHost('com.atproto.repo.getRecord', { parameters: this.#key });
      return uri;
    } catch (error) {
      if (!hasErrorCode(error, 'RecordNotFound')) describeUnknownOutcome(error);
    }
    // Another device has deleted the record of the earlier call, and the host executes its request ID only once.
    [this.#key.rkey, this.#createdAt, this.#mayExist] = [generateTid(), new Date().toISOString(), false];
    return this.save(fields);
  }

  /** @param {object} fields @returns {Promise<{uri: string, unchanged?: boolean}>} */
  #sendRecord(fields) {
    const record = { $type: this.#key.collection, createdAt: this.#createdAt, ...fields };
    return retryWrite(async () => {
      const mayHaveExisted = this.#mayExist;
      this.#mayExist = true;
      try {
        return await writeRecord(mayHaveExisted ? 'putRecord' : 'createRecord', { ...this.#key, record }, this.#key.rkey);
      } catch (error) {
        this.#mayExist = mayHaveExisted || isServiceFailure(error);
        throw error;
      }
    }).catch(describeUnknownOutcome);
  }
}

// Writes that happen once, although their responses can be lost. Each names its record key, so it can be repeated.

import { callHost, getSession, recordWrite, requireSession } from './session.js';
import { generateTid } from './syntax.js';
import { isServiceFailure } from './xrpc.js';

const RETRY_DELAYS_MS = [200, 800, 2000];
const WITHDRAWALS_KEY = 'mumble.withdrawals';
const WITHDRAWAL_INTERVAL_MS = 10_000;
/** A request that timed out can still reach the host, so a withdrawn record is deleted repeatedly for this long. */
const MAX_REQUEST_AGE_MS = 2 * 60_000;

/** @param {string} method @param {object} input */
export async function writeRecord(method, input) {
  const { did } = requireSession();
  const output = await callHost(`com.atproto.repo.${method}`, { input: { repo: did, ...input } });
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

/** A record that exists at most once, however often it is saved. */
export class NewRecord {
  /** Whether a request may have reached the host. */
  mayExist = false;
  #isWithdrawn = false;
  #key;

  /** @param {string} collection @param {{rkey: string, mayExist: boolean}} [state] That of a record that an earlier page has tried to save. */
  constructor(collection, { rkey, mayExist } = { rkey: generateTid(), mayExist: false }) {
    this.#key = { repo: requireSession().did, collection, rkey };
    this.mayExist = mayExist;
    this.uri = `at://${this.#key.repo}/${collection}/${rkey}`;
  }

  /** Returns the record's URI. @param {object} fields @returns {Promise<string>} */
  save(fields) {
    const record = { $type: this.#key.collection, createdAt: new Date().toISOString(), ...fields };
    return retryWrite(async () => {
      if (this.#isWithdrawn) throw new Error('The record was discarded.');
      const mayHaveExisted = this.mayExist;
      this.mayExist = true;
      try {
        const { uri } = await writeRecord(mayHaveExisted ? 'putRecord' : 'createRecord', { ...this.#key, record });
        return uri;
      } catch (error) {
        this.mayExist = mayHaveExisted || isServiceFailure(error);
        throw error;
      }
    }).catch((cause) => {
      if (!isServiceFailure(cause)) throw cause;
      throw new Error(`This may have been saved, and trying again will not save it twice. ${cause.message}`, { cause });
    });
  }

  /** Deletes the record as soon as the host answers, also after a reload. */
  withdraw() {
    this.#isWithdrawn = true;
    if (!this.mayExist) return;
    storeWithdrawals([...listWithdrawals(), { ...this.#key, timeMs: Date.now() }]);
    sendWithdrawals();
  }
}

/** @returns {Withdrawal[]} */
function listWithdrawals() {
  return JSON.parse(localStorage.getItem(WITHDRAWALS_KEY) ?? '[]');
}

/** @param {Withdrawal[]} withdrawals */
function storeWithdrawals(withdrawals) {
  localStorage.setItem(WITHDRAWALS_KEY, JSON.stringify(withdrawals));
}

async function sendWithdrawals() {
  const withdrawals = listWithdrawals().filter(({ repo }) => repo === getSession()?.did);
  // One that fails stays in the list.
  await Promise.allSettled(withdrawals.map(async ({ timeMs, ...key }) => {
    const isFinal = Date.now() - timeMs > MAX_REQUEST_AGE_MS;
    await writeRecord('deleteRecord', key);
    if (isFinal) storeWithdrawals(listWithdrawals().filter(({ rkey }) => rkey !== key.rkey));
  }));
}

export function startWithdrawals() {
  sendWithdrawals();
  setInterval(sendWithdrawals, WITHDRAWAL_INTERVAL_MS);
}

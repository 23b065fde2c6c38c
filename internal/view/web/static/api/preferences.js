// The user's private preferences, which the host keeps and other apps share.

import { SLOW_HOST_MS, getStoredAnswer, storeAnswer, waitForHost } from './outage.js';
import { callHost, getSession } from './session.js';
import { writeInOrder } from './version.js';
import { hasErrorCode } from './xrpc.js';

const TYPE_PREFIX = 'app.bsky.actor.defs#';
/** @type {(keyof Preferences)[]} */
const NAMES = ['mumbleMutesPref', 'labelersPref', 'savedFeedsPrefV2'];

/** @type {Map<string, Promise<Preferences>>} By the user's DID. */
const requests = new Map();
let [fetchCount, storedFetchIndex] = [0, 0];

/** A standard host has no `version`. @returns {Promise<{preferences: {$type: string}[], version?: string}>} */
function fetchEntries() {
  return callHost('app.bsky.actor.getPreferences');
}

/** @param {string} did @returns {Promise<Preferences>} */
async function fetchPreferences(did) {
  const fetchIndex = ++fetchCount;
  const { preferences: entries } = await fetchEntries();
  const preferences = Object.fromEntries(NAMES.map((name) => [name, entries.find(({ $type }) => $type === TYPE_PREFIX + name)]));
  if (fetchIndex < storedFetchIndex) return preferences; // A later request has been answered first.
  storedFetchIndex = fetchIndex;
  storeAnswer(did, 'preferences', preferences);
  requests.set(did, Promise.resolve(preferences));
  return preferences;
}

/** Returns the stored copy if the host is slow or fails. @param {string} did @returns {Promise<Preferences>} */
function requestPreferences(did) {
  const stored = getStoredAnswer('preferences');
  return new Promise((resolve, reject) => {
    if (stored) setTimeout(resolve, SLOW_HOST_MS, stored);
    fetchPreferences(did).then(resolve, (error) => {
      requests.delete(did);
      return stored ? resolve(stored) : reject(error);
    });
  });
}

/** @returns {Promise<Preferences>} */
export async function loadPreferences() {
  const did = getSession()?.did;
  if (!did) return {};
  const request = requests.get(did) ?? requestPreferences(did);
  requests.set(did, request);
  return (await (getStoredAnswer('preferences') ? request : waitForHost(request))) ?? {};
}

/** Reads the preferences again, after a change. */
export async function reloadPreferences() {
  await fetchPreferences(getSession()?.did ?? '');
}

/** Replaces fields of one preference, and keeps everything else. @template {keyof Preferences} Name @param {Name} name @param {(current: Preferences[Name]) => Preferences[Name]} computeFields */
export function updatePreference(name, computeFields) {
  return writeInOrder(async (headers) => {
    const [$type, { preferences: entries, version }] = [TYPE_PREFIX + name, await fetchEntries()];
    const current = entries.find((entry) => entry.$type === $type);
    const preferences = [...entries.filter((entry) => entry !== current), { ...current, ...computeFields(/** @type {any} */ (current)), $type }];
    await callHost('app.bsky.actor.putPreferences', { input: { preferences, swapVersion: version }, headers });
  }).then(reloadPreferences);
}

/** Makes a Mumble host refuse the delayed requests that have a version header. It writes the preferences back unchanged. */
export function advanceVersion() {
  return writeInOrder(async (headers) => {
    if (Object.keys(headers).length === 0) return;
    const { preferences, version } = await fetchEntries();
    if (version) await callHost('app.bsky.actor.putPreferences', { input: { preferences, swapVersion: version }, headers });
  }).catch((error) => {
    // A session that cannot write the preferences must still be able to post.
    if (![400, 403, 413].includes(error.status) || hasErrorCode(error, 'InvalidSwap')) throw error;
  });
}

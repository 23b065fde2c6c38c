// Keeps reads independent of the user's host: its last answers are stored, and the user can choose to read without missing ones.

import { getSession } from './session.js';

const STORAGE_KEY = 'mumble.host-answers';
/** After this time, a read uses a stored answer, or else the user is told what it waits for. */
export const SLOW_HOST_MS = 1000;

/** @type {Set<() => void>} Each ends one wait for the host. */
const waitCancelers = new Set();
let isHostSkipped = false;

/** @returns {Record<string, any>} */
function readAnswers() {
  const { did, answers } = JSON.parse(localStorage.getItem(STORAGE_KEY) ?? '{}');
  return did && did === getSession()?.did ? answers : {};
}

/** @param {string} name */
export const getStoredAnswer = (name) => readAnswers()[name];

/** Ignores an answer for did that arrives after that account has signed out. @param {string} did @param {string} name @param {unknown} value */
export function storeAnswer(did, name, value) {
  if (did === getSession()?.did) localStorage.setItem(STORAGE_KEY, JSON.stringify({ did, answers: { ...readAnswers(), [name]: value } }));
}

export function clearStoredAnswers() {
  localStorage.removeItem(STORAGE_KEY);
  reportHostState('answering');
}

/** @param {HostState} state */
function reportHostState(state) {
  isHostSkipped = state === 'skipped';
  dispatchEvent(new CustomEvent('hoststate', { detail: state }));
}

export const isReadingAsVisitor = () => isHostSkipped || !getSession();

/** Makes waitForHost return undefined until the host answers again. */
export function skipHost() {
  reportHostState('skipped');
  for (const cancelWait of waitCancelers) cancelWait();
}

/** Waits for an answer that a read needs, and emits "hoststate" if it is late. @template T @param {Promise<T>} request @returns {Promise<T | undefined>} */
export function waitForHost(request) {
  return new Promise((resolve, reject) => {
    const cancelWait = () => resolve(undefined);
    const reportSilence = () => getSession() && !isHostSkipped && reportHostState('silent');
    const timer = setTimeout(reportSilence, SLOW_HOST_MS);
    waitCancelers.add(cancelWait);
    if (isHostSkipped) cancelWait();
    request.then(resolve, reject);
    request.then(() => reportHostState('answering'), reportSilence).finally(() => {
      clearTimeout(timer);
      waitCancelers.delete(cancelWait);
    });
  });
}

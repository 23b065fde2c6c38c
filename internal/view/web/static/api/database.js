// Stores the values that localStorage cannot hold: keys and files.

const STORE_NAME = 'values';

/** @type {Promise<IDBDatabase> | undefined} */
let database;

/** @returns {Promise<IDBDatabase>} */
function openDatabase() {
  const request = indexedDB.open('mumble');
  request.onupgradeneeded = () => request.result.createObjectStore(STORE_NAME);
  return new Promise((resolve, reject) => Object.assign(request, { onsuccess: () => resolve(request.result), onerror: () => reject(request.error) }));
}

/** Resolves once the transaction is committed. @template T @param {IDBTransactionMode} mode @param {(store: IDBObjectStore) => IDBRequest<T>} operation @returns {Promise<T>} */
async function runTransaction(mode, operation) {
  const transaction = (await (database ??= openDatabase())).transaction(STORE_NAME, mode);
  const request = operation(transaction.objectStore(STORE_NAME));
  return new Promise((resolve, reject) => Object.assign(transaction, { oncomplete: () => resolve(request.result), onabort: () => reject(transaction.error) }));
}

/** @param {string} key */
export function readValue(key) {
  return runTransaction('readonly', (store) => store.get(key));
}

/** @param {string} key @param {unknown} value */
export function writeValue(key, value) {
  return runTransaction('readwrite', (store) => store.put(value, key));
}

/** @param {string} key */
export function deleteValue(key) {
  return runTransaction('readwrite', (store) => store.delete(key));
}

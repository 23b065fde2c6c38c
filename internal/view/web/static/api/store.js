// The one copy of each post and profile. Every element that shows one follows its changes, on cached pages too.

import { namesList } from './syntax.js';
import { unindexedRelations } from './unindexed.js';

/** @type {Map<Relation, string | undefined>} The count of each. Invariant: a count includes the user's record if and only if viewer names one. */
const COUNT_NAMES = new Map([['like', 'likeCount'], ['repost', 'repostCount'], ['following', 'followersCount'], ['blocking', undefined]]);

/** Returns value with the viewer state viewer, and with the counts that result. @param {any} value @param {Partial<Record<Relation, unknown>>} viewer */
function replaceViewer(value, viewer) {
  const result = { ...value, viewer };
  for (const [relation, name] of COUNT_NAMES) {
    if (name && value[name] !== undefined) result[name] = Math.max(0, value[name] + Number(!!viewer[relation]) - Number(!!value.viewer?.[relation]));
  }
  return result;
}

/** Returns value as it will be once the writes in progress have succeeded. @template T @param {T} value @returns {T} */
export function applyExpectedRelations(value) {
  const { viewer, expectedRelations } = /** @type {Subject} */ (value);
  return expectedRelations ? replaceViewer(value, { ...viewer, ...expectedRelations }) : value;
}

/** Corrects a value of the view that is older than the user's last change. @template T @param {string} key @param {T} value @returns {T} */
function applyUnindexedRelations(key, value) {
  const { viewer } = /** @type {Subject} */ (value);
  const relations = [...COUNT_NAMES.keys()].filter((relation) => viewer && unindexedRelations.has(`${relation} ${key}`));
  const changes = relations.map((relation) => [relation, unindexedRelations.get(`${relation} ${key}`)])
    .filter(([relation, uri]) => uri || !namesList(viewer?.[/** @type {Relation} */ (relation)]));
  return changes.length > 0 ? replaceViewer(value, { ...viewer, ...Object.fromEntries(changes) }) : value;
}

/** @template T */
export class Entity {
  /** @type {WeakMap<Element, (value: T) => void>} */
  #renderers = new WeakMap();
  /** @type {Set<WeakRef<Element>>} */
  #elements = new Set();

  /** @param {T} value */
  constructor(value) {
    this.value = value;
  }

  /** Calls render now and after each change, for as long as element exists. @template {Element} E @param {E} element @param {(value: T, element: E) => void} render */
  bindElement(element, render) {
    render(this.value, element);
    this.#renderers.set(element, (value) => render(value, element));
    this.#elements.add(new WeakRef(element));
    ownersByElement.set(element, [...(ownersByElement.get(element) ?? []), this]);
    return element;
  }

  /** A viewer state without counts also changes the counts. @param {Partial<T>} fields */
  updateFields(fields) {
    const { viewer } = /** @type {Subject} */ (fields);
    this.value = { ...(viewer ? replaceViewer(this.value, viewer) : this.value), ...fields };
    for (const reference of [...this.#elements]) {
      const element = reference.deref();
      if (element) this.#renderers.get(element)?.(this.value);
      else this.#elements.delete(reference);
    }
  }

  /** @param {keyof T & `${string}Count`} name @param {number} difference */
  adjustCount(name, difference) {
    if (this.value[name] === undefined) return;
    this.updateFields(/** @type {Partial<T>} */ ({ [name]: Math.max(0, Number(this.value[name]) + difference) }));
  }
}

/** @type {WeakMap<Element, object[]>} An entity exists for as long as an element shows it. */
const ownersByElement = new WeakMap();

/** @template T */
class EntityStore {
  /** @type {Map<string, WeakRef<Entity<T>>>} */
  #entities = new Map();
  #registry = new FinalizationRegistry((/** @type {string} */ key) => this.findEntity(key) ?? this.#entities.delete(key));
  #getKey;

  /** @param {(value: T) => string} getKey */
  constructor(getKey) {
    this.#getKey = getKey;
  }

  /** @param {string | undefined} key */
  findEntity(key = '') {
    return this.#entities.get(key)?.deref();
  }

  /** Merges a value that the view has just returned. @param {T} response */
  mergeValue(response) {
    const key = this.#getKey(response);
    const [value, known] = [applyUnindexedRelations(key, response), this.findEntity(key)];
    // A page has many equal copies of a profile, and rendering all of its elements for each would take quadratic time.
    if (known && JSON.stringify({ ...known.value, ...value }) !== JSON.stringify(known.value)) known.updateFields(value);
    if (known) return known;
    const entity = new Entity(value);
    this.#entities.set(key, new WeakRef(entity));
    this.#registry.register(entity, key);
    return entity;
  }

  clear() {
    this.#entities.clear();
  }
}

export const posts = new EntityStore((/** @type {Post} */ post) => post.uri);
export const profiles = new EntityStore((/** @type {Profile} */ profile) => profile.did);

/** @type {Map<string, string[]>} The replies that this tab has posted, newest first, by the URI of their parent. */
export const ownReplyUris = new Map();

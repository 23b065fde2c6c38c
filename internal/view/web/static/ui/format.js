// Formats times, counts and named values.

import { applyExpectedRelations } from '../api/store.js';
import { createElement, setChildren } from './dom.js';
/** @import { Entity } from '../api/store.js' */

const countFormat = new Intl.NumberFormat(undefined, { notation: 'compact' });
const dateFormat = new Intl.DateTimeFormat(undefined, { dateStyle: 'medium' });
const dateTimeFormat = new Intl.DateTimeFormat(undefined, { dateStyle: 'medium', timeStyle: 'short' });

/** A view omits a count while one of its partitions is unavailable. @param {number | undefined} count */
export function formatCount(count) {
  return count === undefined ? '?' : countFormat.format(count);
}

/** @param {Date} date */
function formatAge(date) {
  const minuteCount = Math.trunc((Date.now() - date.getTime()) / 60_000);
  if (minuteCount < 0 || minuteCount >= 24 * 60) return dateFormat.format(date);
  if (minuteCount >= 60) return `${Math.floor(minuteCount / 60)}h`;
  return minuteCount === 0 ? 'now' : `${minuteCount}m`;
}

/** @param {string} datetime */
export function renderTime(datetime) {
  const date = new Date(datetime);
  if (Number.isNaN(date.getTime())) return 'undated';
  return createElement('time', { datetime, title: dateTimeFormat.format(date) }, formatAge(date));
}

export function updateAges() {
  for (const element of document.querySelectorAll('time')) element.textContent = formatAge(new Date(element.dateTime));
}

/** @param {Record<string, string>} facts */
export function renderFacts(facts) {
  return createElement('dl', {}, ...Object.entries(facts).flatMap(([name, value]) => [createElement('dt', {}, name), createElement('dd', {}, value)]));
}

/** @template T @param {string} href @param {Entity<T>} entity @param {keyof T} countName @param {string} singular @param {string} [plural] */
export function renderStatistic(href, entity, countName, singular, plural = `${singular}s`) {
  return entity.bindElement(createElement('a', { href }), (value, link) => {
    const count = /** @type {number | undefined} */ (applyExpectedRelations(value)[countName]);
    setChildren(link, createElement('strong', {}, formatCount(count)), ` ${count === 1 ? singular : plural}`);
  });
}

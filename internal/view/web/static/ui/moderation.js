// Labels on posts and accounts, and reports.

import { getStrongRef } from '../api/records.js';
import { callHost } from '../api/session.js';
import { createElement } from './dom.js';
import { openDialog, renderButton, showToast } from './feedback.js';
import { renderField, renderForm, renderSubmitButton } from './forms.js';
import { formatRoute } from './router.js';

/** The values with a meaning in every app. Each conceals the content until the reader asks for it. */
const WARNINGS = new Map(Object.entries({
  '!takedown': 'Taken down', '!suspend': 'Suspended', '!hide': 'Hidden by moderators', '!warn': 'Content warning',
  'porn': 'Adult content', 'sexual': 'Sexually suggestive', 'nudity': 'Nudity', 'graphic-media': 'Graphic media',
}));

/** Each label links to the account that issued it. @param {Label[]} [labels] */
export function renderLabels(labels = []) {
  const links = labels.filter(({ val }) => WARNINGS.has(val) || !val.startsWith('!')).map(({ src, val }) =>
    createElement('a', { href: formatRoute('profile', src), title: `Labeled by ${src}`, dir: 'auto' }, WARNINGS.get(val) ?? val));
  return links.length > 0 && createElement('p', { class: 'labels' }, createElement('span', { class: 'visually-hidden' }, 'Labels: '), ...links);
}

/** Returns the labels of post and its author, followed by content. @param {Post} post @param {Child[]} content @returns {Child[]} */
export function applyLabels(post, ...content) {
  // A label on a profile record is about that record, not about the account's posts.
  const labels = [...(post.labels ?? []), ...(post.author.labels ?? []).filter(({ uri }) => uri === post.author.did)];
  if (!hasWarning(labels)) return [renderLabels(labels), ...content];
  return [renderLabels(labels), createElement('details', { class: 'embed' }, createElement('summary', {}, 'Labeled content'), ...content)];
}

/** @param {Label[]} [labels] */
export function hasWarning(labels = []) {
  return labels.some(({ val }) => WARNINGS.has(val));
}

/** @param {Post} post */
export function openReportDialog(post) {
  const reasonInput = createElement('textarea', { required: true, maxlength: 2000, rows: 3 });
  const sendReport = async () => {
    const subject = { $type: 'com.atproto.repo.strongRef', ...getStrongRef(post) };
    await callHost('com.atproto.moderation.createReport', { input: { reasonType: 'com.atproto.moderation.defs#reasonOther', reason: reasonInput.value, subject } });
    dialog.close();
    showToast("Your report has been sent to your host's moderators.");
  };
  /** @type {HTMLDialogElement} */
  const dialog = openDialog('Report this post', renderForm(sendReport,
    renderField('Reason', reasonInput, 'The moderators of your host see the report, and who sent it.'),
    createElement('div', { class: 'button-row' }, renderButton('Cancel', () => dialog.close()), renderSubmitButton('Send report'))));
}

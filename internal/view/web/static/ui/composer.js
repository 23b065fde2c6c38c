// The dialog that writes a post, a reply or a quote.

import { StoredDraft, listDrafts } from '../api/drafts.js';
import { nameService } from '../api/explanations.js';
import { detectFacets } from '../api/facets.js';
import { buildPostFields } from '../api/records.js';
import { requireSession } from '../api/session.js';
import { ownReplyUris, posts, profiles } from '../api/store.js';
import { checkNotBlocked, queryView } from '../api/view.js';
import { callXrpc, isServiceFailure } from '../api/xrpc.js';
import { AttachmentList } from './attachments.js';
import { createElement } from './dom.js';
import { renderExcerpt } from './embed.js';
import { openDialog, renderButton, requestConfirmation, showErrorToast, showToast } from './feedback.js';
import { checkLength, countGraphemes, renderField, renderForm, renderSubmitButton } from './forms.js';
import { createIcon } from './icons.js';
import { formatPostRoute, invalidatePages, updateCurrentPage } from './router.js';
/** @import { DraftSummary } from '../api/drafts.js' */

const MAX_GRAPHEMES = 300;
const MAX_POLL_OPTION_BYTES = 200;
/** After this time, the dialog says what a submission is waiting for. */
const SLOW_SUBMISSION_MS = 5000;
const [MIN_POLL_OPTIONS, MAX_POLL_OPTIONS] = [2, 10];

/** @param {Draft} draft */
function validateDraft({ text, attachments, quoted, pollOptions }) {
  checkLength('text', text, MAX_GRAPHEMES);
  if (!text && attachments.length === 0 && !quoted) throw new Error('Write some text or add an image.');
  if (pollOptions && (pollOptions.length < MIN_POLL_OPTIONS || pollOptions.length > MAX_POLL_OPTIONS)) {
    throw new Error(`A poll needs from ${MIN_POLL_OPTIONS} to ${MAX_POLL_OPTIONS} options, one on each line.`);
  }
  const longIndex = (pollOptions ?? []).findIndex((option) => new TextEncoder().encode(option).length > MAX_POLL_OPTION_BYTES);
  if (longIndex >= 0) throw new Error(`Option ${longIndex + 1} of the poll has more than ${MAX_POLL_OPTION_BYTES} bytes. Shorten it.`);
}

/** @param {HTMLTextAreaElement} textInput */
function renderCounter(textInput) {
  const counter = createElement('span', { class: 'counter muted', title: 'Characters left' });
  const updateCounter = () => {
    const remainingCount = MAX_GRAPHEMES - countGraphemes(textInput.value);
    counter.textContent = String(remainingCount);
    counter.classList.toggle('exceeded', remainingCount < 0);
  };
  textInput.addEventListener('input', updateCounter);
  updateCounter();
  return counter;
}

/** @param {StoredDraft} draft */
function renderPollEditor(draft) {
  const input = createElement('textarea', { rows: 3, dir: 'auto' }, draft.fields.pollText);
  input.addEventListener('input', () => draft.saveFields({ pollText: input.value }));
  const pollField = createElement('div', { hidden: !input.value }, renderField('Poll options', input, 'One on each line. Leave this empty for no poll.'));
  const showField = () => {
    pollField.hidden = false;
    input.focus();
  };
  const pollButton = createElement('button', { type: 'button', class: 'action', click: showField }, createIcon('poll'), createElement('span', { class: 'label' }, 'Add poll'));
  return { pollField, pollButton, pollInput: input };
}

/** @param {string} uri @param {DraftReferences} references */
async function showPublishedPost(uri, { parent, quoted }) {
  posts.findEntity(parent?.uri)?.adjustCount('replyCount', 1);
  posts.findEntity(quoted?.uri)?.adjustCount('quoteCount', 1);
  profiles.findEntity(requireSession().did)?.adjustCount('postsCount', 1);
  if (parent) ownReplyUris.set(parent.uri, [uri, ...(ownReplyUris.get(parent.uri) ?? [])]);
  showToast('Posted. ', createElement('a', { href: formatPostRoute(uri) }, 'View post'));
  const canShowPost = (/** @type {string} */ route) => !parent || route.startsWith('#/post/') || route.endsWith('/replies');
  invalidatePages(canShowPost);
  if (!parent && !quoted) scrollTo(0, 0);
  // The request finds an outage also if the page has nothing to update.
  const reads = [callXrpc(location.origin, 'app.bsky.feed.getPosts', { parameters: { uris: uri } }), canShowPost(location.hash) && updateCurrentPage()];
  const context = 'Posted, but not shown here yet. Do not post it again.';
  const timer = setTimeout(() => showToast(`${context} This view has not answered.`), SLOW_SUBMISSION_MS);
  await Promise.all(reads).catch((cause) => {
    // The advice of a service failure is to try again.
    showErrorToast(isServiceFailure(cause) ? new Error(`${nameService(cause.origin)} is not available now.`, { cause }) : cause, context);
  });
  clearTimeout(timer);
}

/** Lists the other drafts, because the post that one refers to may be gone. @param {StoredDraft} current @param {() => void} closeDialog */
function renderOtherDrafts(current, closeDialog) {
  /** @param {DraftSummary} summary */
  const openDraft = async (summary) => {
    const uris = summary.parentUri ?? summary.quotedUri;
    const [post] = uris ? (await queryView('app.bsky.feed.getPosts', { uris })).posts : [];
    closeDialog();
    openComposer(summary.parentUri ? { parent: post } : { quoted: post }, summary);
  };
  const buttons = listDrafts().filter(({ storageKey }) => storageKey !== current.storageKey).map((summary) =>
    renderButton(`${(summary.parentUri && 'Reply') ?? (summary.quotedUri && 'Quote') ?? 'Post'}: ${summary.text || 'without text'}`, () => openDraft(summary), 'small'));
  return buttons.length > 0 && createElement('div', { class: 'drafts', role: 'group', 'aria-label': 'Other drafts' }, createElement('small', {}, 'Other drafts'), ...buttons);
}

/** @param {StoredDraft} draft */
function explainDiscard(draft) {
  if (draft.isBeingSubmitted) return 'Your host has not confirmed it. If your host publishes it all the same, this browser deletes the post.';
  return draft.fields.createdAt ? 'It may have been published. Discarding it deletes no post, so look at your profile.' : 'It has not been posted.';
}

/** The draft is kept until it is posted or discarded, however the dialog closes. @param {DraftReferences} [references] @param {Partial<DraftSummary>} [summary] */
export function openComposer(references = {}, summary = { parentUri: references.parent?.uri, quotedUri: references.quoted?.uri }) {
  const [{ parent, quoted }, draft] = [references, new StoredDraft(summary)];
  const isReferenceMissing = !parent && !quoted && !!(summary.parentUri ?? summary.quotedUri);
  const textInput = createElement('textarea', { 'aria-label': 'Text', placeholder: 'What is on your mind?', rows: 5, dir: 'auto', autofocus: true });
  textInput.value = draft.fields.text;
  const attachments = new AttachmentList(draft);
  const { pollField, pollButton, pollInput } = renderPollEditor(draft);
  const status = createElement('p', { class: 'muted', role: 'status' });
  /** A change during a submission would be neither posted nor kept. @param {boolean} isLocked */
  const lockInputs = (isLocked) => {
    textInput.readOnly = pollInput.readOnly = attachments.element.inert = attachments.addButton.inert = isLocked;
  };
  /** @template T @param {Promise<T>} step @param {string} text What the dialog says while step is late. */
  const explainDelay = (step, text) => {
    const timer = setTimeout(() => (status.textContent = text), SLOW_SUBMISSION_MS);
    return step.finally(() => {
      clearTimeout(timer);
      status.textContent = '';
    });
  };
  /** @type {Promise<void> | undefined} */
  let pendingDiscard;
  /** @param {Draft} content */
  const preparePost = async (content) => {
    const subject = parent ?? quoted;
    const blockCheck = subject && checkNotBlocked(subject).catch(async (error) => {
      if (!(await draft.hasPublishedPost())) throw error;
    });
    const [facets] = await explainDelay(Promise.all([detectFacets(content.text), blockCheck]), 'This view has not looked up the mentions yet, so the post has not been sent.');
    const postFields = await explainDelay(buildPostFields(content, facets), 'Your host has not received the files yet, so the post has not been sent.');
    await pendingDiscard; // Its question says that the draft has not been posted.
    return postFields;
  };
  const publishDraft = async () => {
    const pollOptions = draft.fields.pollText?.match(/\S(.*\S)?/g) ?? undefined;
    const content = { ...references, text: textInput.value.trim(), attachments: await attachments.getAttachments(), pollOptions };
    validateDraft(content);
    lockInputs(true);
    const publishPrepared = (/** @type {object} */ postFields) =>
      explainDelay(draft.publish(content, postFields), 'Your host has not confirmed this yet. The draft is kept until it does.');
    const uri = await draft.preparePost(() => preparePost(content)).then(publishPrepared).finally(() => lockInputs(false));
    dialog.close();
    await showPublishedPost(uri, references);
  };
  const discardIfConfirmed = async () => {
    const isEmpty = !textInput.value.trim() && !draft.fields.pollText && attachments.isEmpty;
    if (!isEmpty && !(await requestConfirmation('Discard this draft?', explainDiscard(draft), 'Discard'))) return;
    dialog.close();
    await attachments.getAttachments();
    await draft.discard();
  };
  const discardDraft = () => (pendingDiscard = discardIfConfirmed());
  const form = renderForm(publishDraft,
    parent && renderExcerpt(parent),
    isReferenceMissing && createElement('p', { class: 'notice' }, `The post that this draft ${summary.parentUri ? 'replies to' : 'quotes'} is deleted or not available, so it becomes a post of its own.`),
    textInput,
    attachments.element,
    pollField,
    quoted && renderExcerpt(quoted),
    status,
    createElement('div', { class: 'button-row' },
      attachments.addButton, pollButton, renderCounter(textInput), renderButton('Cancel', discardDraft), renderSubmitButton('Post')),
    !parent && !quoted && renderOtherDrafts(draft, () => dialog.close()));
  /** @type {HTMLDialogElement} */
  const dialog = openDialog((parent && 'Reply') ?? (quoted && 'Quote') ?? 'New post', form);
  dialog.addEventListener('cancel', (event) => {
    // The cancel event of the file input bubbles. A browser does not let a page refuse a repeated Escape.
    if (event.target !== dialog || !event.cancelable) return;
    event.preventDefault();
    discardDraft();
  });
  const observeStorage = draft.observeStorage.bind(draft);
  addEventListener('storage', observeStorage);
  dialog.addEventListener('close', () => removeEventListener('storage', observeStorage));
  textInput.addEventListener('input', () => draft.saveFields({ text: textInput.value }));
  textInput.addEventListener('paste', ({ clipboardData }) => textInput.readOnly || attachments.addFiles([...(clipboardData?.files ?? [])]));
  form.addEventListener('keydown', (event) => {
    if (event.key !== 'Enter') return;
    if (event.target instanceof HTMLInputElement) event.preventDefault();
    if (event.ctrlKey || event.metaKey) form.requestSubmit();
  });
}

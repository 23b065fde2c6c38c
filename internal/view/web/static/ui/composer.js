// The dialog that writes a post, a reply or a quote.

import { prepareImage } from '../api/images.js';
import { savePost } from '../api/records.js';
import { POST_COLLECTION } from '../api/syntax.js';
import { NewRecord } from '../api/writes.js';
import { createElement } from './dom.js';
import { renderExcerpt } from './embed.js';
import { openDialog, renderButton, renderError, requestConfirmation, showToast } from './feedback.js';
import { renderField, renderForm, renderSubmitButton } from './forms.js';
import { createIcon } from './icons.js';
import { formatPostRoute, reloadPage } from './router.js';

const MAX_GRAPHEMES = 300;
const MAX_IMAGES = 4;
const MAX_IMAGE_SIDE_PIXELS = 2000;

/** @param {string} text */
function countGraphemes(text) {
  return [...new Intl.Segmenter().segment(text.trim())].length;
}

/** The images of a draft, each with a field for its alt text. */
class AttachmentList {
  /** @type {Set<{image: PreparedImage, altInput: HTMLInputElement}>} */
  #attachments = new Set();
  /** Files are added in order, and a submission waits for them. */
  #pending = Promise.resolve();
  #errorRegion = createElement('div');
  #fileInput = createElement('input', { type: 'file', accept: 'image/*', multiple: true, hidden: true });
  element = createElement('div', { class: 'attachments' }, this.#errorRegion, this.#fileInput);
  addButton = createElement('button', { type: 'button', class: 'action', click: () => this.#fileInput.click() },
    createIcon('image'), createElement('span', { class: 'label' }, 'Add images'));

  constructor() {
    this.#fileInput.addEventListener('change', () => {
      this.addFiles([...(this.#fileInput.files ?? [])]);
      this.#fileInput.value = '';
    });
  }

  get isEmpty() {
    return this.#attachments.size === 0;
  }

  /** @param {File[]} files */
  addFiles(files) {
    this.#errorRegion.replaceChildren();
    for (const file of files) {
      this.#pending = this.#pending.then(() => this.#addFile(file)).catch((error) => this.#errorRegion.replaceChildren(renderError(error)));
    }
  }

  /** @param {File} file */
  async #addFile(file) {
    if (this.#attachments.size === MAX_IMAGES) throw new Error(`A post can have at most ${MAX_IMAGES} images.`);
    const attachment = { image: await prepareImage(file, MAX_IMAGE_SIDE_PIXELS), altInput: createElement('input', { placeholder: 'Describe the image' }) };
    const src = URL.createObjectURL(attachment.image.blob);
    const removeAttachment = () => {
      this.#attachments.delete(attachment);
      row.remove();
      this.addButton.focus();
    };
    const row = createElement('div', { class: 'attachment' },
      createElement('img', { src, alt: '', load: () => URL.revokeObjectURL(src) }),
      renderField(`Alt text for ${file.name}`, attachment.altInput),
      createElement('button', { type: 'button', class: 'action', 'aria-label': `Remove ${file.name}`, click: removeAttachment }, createIcon('close')));
    this.#attachments.add(attachment);
    this.#errorRegion.before(row);
  }

  async getImages() {
    await this.#pending;
    return [...this.#attachments].map(({ image, altInput }) => ({ ...image, alt: altInput.value.trim() }));
  }
}

/** @param {Draft} draft */
function validateDraft({ text, images, quoted }) {
  const graphemeCount = countGraphemes(text);
  if (graphemeCount > MAX_GRAPHEMES) throw new Error(`The text has ${graphemeCount} characters, and the limit is ${MAX_GRAPHEMES}.`);
  if (!text && images.length === 0 && !quoted) throw new Error('Write some text or add an image.');
}

/** @param {HTMLTextAreaElement} textInput */
function renderCounter(textInput) {
  const counter = createElement('span', { class: 'counter muted', title: 'Characters left' }, String(MAX_GRAPHEMES));
  textInput.addEventListener('input', () => {
    const remainingCount = MAX_GRAPHEMES - countGraphemes(textInput.value);
    counter.textContent = String(remainingCount);
    counter.classList.toggle('exceeded', remainingCount < 0);
  });
  return counter;
}

/** @param {{parent?: Post, quoted?: Post}} [references] */
export function openComposer({ parent, quoted } = {}) {
  const textInput = createElement('textarea', { 'aria-label': 'Text', placeholder: 'What is on your mind?', rows: 5, dir: 'auto', autofocus: true });
  const attachments = new AttachmentList();
  const post = new NewRecord(POST_COLLECTION);
  const publishDraft = async () => {
    const draft = { text: textInput.value.trim(), images: await attachments.getImages(), parent, quoted };
    validateDraft(draft);
    const uri = await savePost(post, draft);
    if (!dialog.open) return;
    dialog.close();
    showToast('Posted. ', createElement('a', { href: formatPostRoute(uri) }, 'View post'));
    await reloadPage();
  };
  const discardDraft = async () => {
    const isEmpty = !textInput.value.trim() && attachments.isEmpty;
    const explanation = post.isUnconfirmed ? 'If your host has saved it, it is deleted as soon as the host answers this browser.' : 'It has not been posted.';
    if (isEmpty || (await requestConfirmation('Discard this draft?', explanation, 'Discard'))) dialog.close();
  };
  const form = renderForm(publishDraft,
    parent && renderExcerpt(parent.author, parent.record),
    textInput,
    attachments.element,
    quoted && renderExcerpt(quoted.author, quoted.record),
    createElement('div', { class: 'button-row' },
      attachments.addButton, renderCounter(textInput), renderButton('Cancel', discardDraft), renderSubmitButton('Post')));
  const dialog = openDialog((parent && 'Reply') ?? (quoted && 'Quote') ?? 'New post', form);
  dialog.addEventListener('cancel', (event) => {
    // The cancel event of the file input bubbles.
    if (event.target !== dialog) return;
    event.preventDefault();
    discardDraft();
  });
  dialog.addEventListener('close', () => post.withdraw());
  textInput.addEventListener('paste', ({ clipboardData }) => attachments.addFiles([...(clipboardData?.files ?? [])]));
  form.addEventListener('keydown', ({ key, ctrlKey, metaKey }) => {
    if (key === 'Enter' && (ctrlKey || metaKey)) form.requestSubmit();
  });
}

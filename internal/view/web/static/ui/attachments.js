// The images or the video of a draft, each with a field for its alt text.

import { mayBeAnimated, prepareImage } from '../api/images.js';
import { checkVideo } from '../api/videos.js';
import { createElement } from './dom.js';
import { renderError } from './feedback.js';
import { renderField } from './forms.js';
import { createIcon } from './icons.js';
/** @import { StoredDraft } from '../api/drafts.js' */

const MAX_IMAGES = 4;
const MAX_IMAGE_SIDE_PIXELS = 2000;

/** @param {Blob} blob */
const isVideo = (blob) => blob.type.startsWith('video/');

export class AttachmentList {
  /** @type {Set<Attachment>} */
  #attachments = new Set();
  /** Changes happen in order, and a submission waits for them. @type {Promise<unknown>} */
  #pending = Promise.resolve();
  #draft;
  #errorRegion = createElement('div');
  #fileInput = createElement('input', { type: 'file', accept: 'image/*,video/mp4', multiple: true, hidden: true });
  element = createElement('div', { class: 'attachments' }, this.#errorRegion, this.#fileInput);
  addButton = createElement('button', { type: 'button', class: 'action', click: () => this.#fileInput.click() },
    createIcon('image'), createElement('span', { class: 'label' }, 'Add media'));

  /** @param {StoredDraft} draft */
  constructor(draft) {
    this.#draft = draft;
    this.#enqueueChange(async () => (await draft.loadAttachments()).forEach((attachment) => this.#showAttachment(attachment)));
    this.#fileInput.addEventListener('change', () => {
      this.addFiles([...(this.#fileInput.files ?? [])]);
      this.#fileInput.value = '';
    });
  }

  get isEmpty() {
    return this.#attachments.size === 0;
  }

  /** @param {() => unknown} change */
  #enqueueChange(change) {
    this.#pending = this.#pending.then(change).then(() => this.#draft.saveAttachments([...this.#attachments]))
      .catch((error) => this.#errorRegion.replaceChildren(renderError(error)));
  }

  /** @param {File[]} files */
  addFiles(files) {
    this.#errorRegion.replaceChildren();
    for (const file of files) this.#enqueueChange(() => this.#addFile(file));
  }

  /** @param {File} file */
  async #addFile(file) {
    if (this.#attachments.size === MAX_IMAGES) throw new Error(`A post can have at most ${MAX_IMAGES} images.`);
    if ([...this.#attachments].some(({ blob }) => isVideo(blob) || isVideo(file))) throw new Error('A post with a video can have no other media.');
    if (isVideo(file)) await checkVideo(file);
    const media = isVideo(file) ? { blob: file } : { ...(await prepareImage(file, MAX_IMAGE_SIDE_PIXELS)), isFirstFrame: await mayBeAnimated(file) };
    this.#showAttachment({ name: file.name, alt: '', ...media });
  }

  /** @param {Attachment} attachment */
  #showAttachment(attachment) {
    const { name, alt, blob, isFirstFrame } = attachment;
    const src = isVideo(blob) ? undefined : URL.createObjectURL(blob);
    const altInput = createElement('input', { placeholder: 'Describe it', value: alt });
    altInput.addEventListener('input', () => this.#enqueueChange(() => (attachment.alt = altInput.value.trim())));
    const removeAttachment = () => {
      this.#enqueueChange(() => this.#attachments.delete(attachment));
      row.remove();
      this.addButton.focus();
    };
    const row = createElement('div', { class: 'attachment' },
      src ? createElement('img', { src, alt: '', load: () => URL.revokeObjectURL(src) }) : createElement('span', { class: 'muted' }, 'Video'),
      renderField(`Alt text for ${name}`, altInput),
      createElement('button', { type: 'button', class: 'action', 'aria-label': `Remove ${name}`, click: removeAttachment }, createIcon('close')),
      isFirstFrame && createElement('p', { class: 'notice' }, `Only the first frame of "${name}" will be posted, as a still image. To keep an animation, attach it as an MP4 video.`));
    this.#attachments.add(attachment);
    this.#errorRegion.before(row);
  }

  async getAttachments() {
    await this.#pending;
    return [...this.#attachments];
  }
}

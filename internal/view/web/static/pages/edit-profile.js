// Edits the user's name, description and avatar.

import { prepareImage } from '../api/images.js';
import { getProfileRecord, updateProfile } from '../api/records.js';
import { requireSession } from '../api/session.js';
import { createElement } from '../ui/dom.js';
import { checkLength, renderField, renderForm, renderSubmitButton } from '../ui/forms.js';
import { formatRoute, navigateTo } from '../ui/router.js';

const MAX_AVATAR_SIDE_PIXELS = 400;
const [MAX_NAME_GRAPHEMES, MAX_DESCRIPTION_GRAPHEMES] = [64, 256];

/** @type {PageLoader} */
export async function loadEditProfilePage() {
  const previous = await getProfileRecord();
  const nameInput = createElement('input', { value: previous.value.displayName, dir: 'auto' });
  const descriptionInput = createElement('textarea', { rows: 4, dir: 'auto' }, previous.value.description);
  const avatarInput = createElement('input', { type: 'file', accept: 'image/*' });
  /** @type {HTMLInputElement} */
  const removalInput = createElement('input', { type: 'checkbox', change: () => (avatarInput.disabled = removalInput.checked) });
  /** @type {Set<string>} A failed save may have changed these fields on the host. */
  const sentNames = new Set();
  const saveProfile = async () => {
    checkLength('display name', nameInput.value, MAX_NAME_GRAPHEMES);
    checkLength('description', descriptionInput.value, MAX_DESCRIPTION_GRAPHEMES);
    const file = avatarInput.files?.[0];
    const avatar = removalInput.checked ? null : file && (await prepareImage(file, MAX_AVATAR_SIDE_PIXELS)).blob;
    const changedInputs = Object.entries({ displayName: nameInput, description: descriptionInput })
      .filter(([name, input]) => sentNames.has(name) || input.value !== input.defaultValue);
    for (const [name] of changedInputs) sentNames.add(name);
    await updateProfile(Object.fromEntries(changedInputs.map(([name, input]) => [name, input.value.trim()])), avatar);
    await navigateTo(formatRoute('profile', requireSession().did));
  };
  const form = renderForm(saveProfile,
    renderField('Display name', nameInput, `Up to ${MAX_NAME_GRAPHEMES} characters.`),
    renderField('Description', descriptionInput, `Up to ${MAX_DESCRIPTION_GRAPHEMES} characters.`),
    renderField('Avatar', avatarInput, 'An animation becomes a still image.'),
    !!previous.value.avatar && createElement('label', { class: 'checkbox' }, removalInput, 'Remove the current image'),
    renderSubmitButton('Save'));
  return { title: 'Edit profile', content: [form], focusTarget: nameInput, isVolatile: true };
}

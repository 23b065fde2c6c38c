// Account search, with suggestions while there is no query.

import { listSuggestions } from '../api/view.js';
import { renderActorRow } from '../ui/actor.js';
import { createElement } from '../ui/dom.js';
import { renderForm, renderSubmitButton } from '../ui/forms.js';
import { loadViewList, renderItems } from '../ui/list.js';
import { navigateTo } from '../ui/router.js';

export async function loadSuggestions() {
  const actors = await listSuggestions(10);
  return actors.length > 0 && createElement('section', {},
    createElement('h2', { class: 'caption' }, 'Suggested accounts'), ...renderItems(actors, renderActorRow));
}

/** @param {string} text */
function loadResults(text) {
  return loadViewList({
    nsid: 'app.bsky.actor.searchActors', parameters: { q: text }, outputField: 'actors',
    renderItem: renderActorRow, emptyText: `No account matches "${text}".`,
  });
}

/** @type {PageLoader} */
export async function loadSearchPage(_segments, query) {
  const text = query.get('q')?.trim() ?? '';
  const input = createElement('input', { type: 'search', 'aria-label': 'Name or handle', placeholder: 'Name or handle', value: text });
  const form = renderForm(() => navigateTo(`#/search?${new URLSearchParams({ q: input.value })}`),
    createElement('div', { class: 'button-row', role: 'search' }, input, renderSubmitButton('Search')));
  return { title: 'Search', content: [form, await (text ? loadResults(text) : loadSuggestions())], focusTarget: input };
}

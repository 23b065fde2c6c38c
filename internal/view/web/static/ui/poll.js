// The options of a poll, each a button that casts or withdraws the user's vote.

import { deleteRecord } from '../api/records.js';
import { queryView } from '../api/view.js';
import { NewRecord } from '../api/writes.js';
import { hasErrorCode } from '../api/xrpc.js';
import { createElement, setChildren } from './dom.js';
import { describeError, runAction } from './feedback.js';
import { formatCount } from './format.js';
import { runSignedIn } from './toggle.js';
/** @import { Entity } from '../api/store.js' */

const VOTE_COLLECTION = 'social.mumble.poll.vote';

/** @param {Entity<Post>} post @param {string} uri */
async function loadResults(post, uri) {
  post.updateFields({ pollOptions: (await queryView('social.mumble.poll.getResults', { uri })).options });
}

/** @param {Entity<Post>} post @param {string} uri @param {number} option */
function renderOption(post, uri, option) {
  /** @type {NewRecord | undefined} It is kept until it is confirmed. */
  let newVote;
  const toggleVote = async () => {
    const voteUri = post.value.pollOptions?.[option].viewerVote;
    await (voteUri ? deleteRecord(voteUri, VOTE_COLLECTION) : (newVote ??= new NewRecord(VOTE_COLLECTION)).save({ poll: uri, option }));
    newVote = undefined;
    await loadResults(post, uri);
  };
  /** @type {HTMLButtonElement} */
  const button = createElement('button', { type: 'button', class: 'poll-option', click: () => runSignedIn(() => runAction(button, toggleVote)) });
  return post.bindElement(button, ({ pollOptions = [] }) => {
    const { text, voteCount, viewerVote } = pollOptions[option] ?? {};
    button.ariaPressed = String(!!viewerVote);
    setChildren(button, createElement('bdi', {}, text), ' ', createElement('span', { class: 'muted' }, `${formatCount(voteCount)} ${voteCount === 1 ? 'vote' : 'votes'}`));
  });
}

/** @param {Entity<Post>} post @param {string | Promise<string>} pollUri */
export function renderPoll(post, pollUri) {
  const group = createElement('div', { class: 'poll', role: 'group', 'aria-label': 'Poll' });
  Promise.resolve(pollUri).then(async (uri) => {
    await loadResults(post, uri);
    setChildren(group, ...(post.value.pollOptions ?? []).map((_, option) => renderOption(post, uri, option)));
  }).catch((error) => {
    const text = hasErrorCode(error, 'MethodNotImplemented') ? 'This post has a poll, which this view does not count.' : `The poll is not available. ${describeError(error)}`;
    setChildren(group, createElement('p', { class: 'embed muted' }, text));
  });
  return group;
}

// The options of a poll, each a button that casts or withdraws the user's vote.

import { deleteMatchingRecords, deleteRecord } from '../api/records.js';
import { trackLoad, unindexedRelations } from '../api/unindexed.js';
import { queryView } from '../api/view.js';
import { NewRecord } from '../api/writes.js';
import { hasErrorCode } from '../api/xrpc.js';
import { createElement, setChildren } from './dom.js';
import { describeError, runAction } from './feedback.js';
import { formatCount } from './format.js';
import { runSignedIn } from './toggle.js';
/** @import { Entity } from '../api/store.js' */

const VOTE_COLLECTION = 'social.mumble.poll.vote';

/** @param {string} uri @param {number} option */
const formatVoteKey = (uri, option) => `vote ${uri} ${option}`;

/** Shows options with the user's changes that a lagging view lacks. @param {Entity<Post>} post @param {string} uri @param {Post['pollOptions']} options */
function showResults(post, uri, options = []) {
  const pollOptions = options.map((result, option) => {
    const key = formatVoteKey(uri, option);
    const viewerVote = unindexedRelations.has(key) ? unindexedRelations.get(key) : result.viewerVote;
    return { ...result, viewerVote, voteCount: result.voteCount + Number(!!viewerVote) - Number(!!result.viewerVote) };
  });
  post.updateFields({ pollOptions });
}

/** @param {Entity<Post>} post @param {string} uri */
function loadResults(post, uri) {
  return trackLoad(async () => showResults(post, uri, (await queryView('social.mumble.poll.getResults', { uri })).options));
}

/** @param {Entity<Post>} post @param {string} uri @param {number} option */
function renderOption(post, uri, option) {
  /** @type {NewRecord | undefined} It is kept until it is confirmed. */
  let newVote;
  const toggleVote = async () => {
    const voteUri = post.value.pollOptions?.[option].viewerVote;
    const savedUri = await (voteUri ? deleteRecord(voteUri, VOTE_COLLECTION) : (newVote ??= new NewRecord(VOTE_COLLECTION)).save({ poll: uri, option }));
    newVote = undefined;
    unindexedRelations.set(formatVoteKey(uri, option), savedUri ?? undefined);
    if (voteUri) await deleteMatchingRecords(VOTE_COLLECTION, (vote) => vote.poll === uri && vote.option === option);
    await loadResults(post, uri).catch((error) => {
      showResults(post, uri, post.value.pollOptions);
      throw error;
    });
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

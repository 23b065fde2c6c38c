// An account's profile, followers and follows.

import { loadMutes } from '../api/mutes.js';
import { getSession } from '../api/session.js';
import { parseWebUrl } from '../api/syntax.js';
import { queryView } from '../api/view.js';
import {
  applyAccountHue, formatHandle, getDisplayName, mergeProfile, renderActorRow, renderAvatar, renderBlockButton, renderFollowButton, renderMuteButton,
} from '../ui/actor.js';
import { createElement } from '../ui/dom.js';
import { renderError } from '../ui/feedback.js';
import { renderStatistic } from '../ui/format.js';
import { renderFeedSummary } from '../ui/generator.js';
import { loadViewList, renderTabs, renderUpdatablePart } from '../ui/list.js';
import { hasWarning, renderLabels } from '../ui/moderation.js';
import { formatRoute } from '../ui/router.js';
import { loadFeedList } from './feed.js';

const TABS = [
  { name: 'posts', label: 'Posts', nsid: 'app.bsky.feed.getAuthorFeed', filter: 'posts_no_replies' },
  { name: 'replies', label: 'With replies', nsid: 'app.bsky.feed.getAuthorFeed', filter: 'posts_with_replies' },
  { name: 'media', label: 'Media', nsid: 'app.bsky.feed.getAuthorFeed', filter: 'posts_with_media' },
  { name: 'feeds', label: 'Feeds', nsid: 'app.bsky.feed.getActorFeeds' },
  { name: 'likes', label: 'Likes', nsid: 'app.bsky.feed.getActorLikes', isOwnerOnly: true },
];

/** @param {Profile} profile */
function renderHeader(profile) {
  const [entity, bannerUrl] = [mergeProfile(profile), !hasWarning(profile.labels) && parseWebUrl(profile.banner)];
  return createElement('header', { class: 'profile' },
    applyAccountHue(createElement('div', { class: 'banner' }, bannerUrl && createElement('img', { src: bannerUrl.href, alt: '' })), profile.did),
    createElement('div', { class: 'profile-top' },
      renderAvatar(entity),
      createElement('div', { class: 'button-row' },
        renderMuteButton(entity),
        renderBlockButton(entity),
        renderFollowButton(entity) || createElement('a', { class: 'button small', href: '#/edit-profile' }, 'Edit profile'))),
    entity.bindElement(createElement('h2', { dir: 'auto' }), (actor, heading) => (heading.textContent = getDisplayName(actor))),
    createElement('p', { class: 'muted' },
      entity.bindElement(createElement('span'), (actor, span) => (span.textContent = formatHandle(actor))), profile.viewer?.followedBy && ' · Follows you'),
    renderLabels(profile.labels),
    profile.description && createElement('p', { class: 'text', dir: 'auto' }, profile.description),
    createElement('p', { class: 'statistics' },
      renderStatistic(formatRoute('graph', profile.did, 'followers'), entity, 'followersCount', 'follower'),
      renderStatistic(formatRoute('graph', profile.did, 'follows'), entity, 'followsCount', 'following', 'following'),
      renderStatistic(formatRoute('profile', profile.did, 'replies'), entity, 'postsCount', 'post')));
}

/** @param {string} actor @param {typeof TABS[number]} tab */
function loadTabList(actor, { name, nsid, filter }) {
  if (name !== 'feeds') return loadFeedList(nsid, { actor, filter }, 'No posts yet.');
  return loadViewList({ nsid, parameters: { actor }, outputField: 'feeds', renderItem: renderFeedSummary, emptyText: 'No feeds yet.' });
}

/** @type {PageLoader} */
export async function loadProfilePage([actor, tabName]) {
  const selected = TABS.find(({ name }) => name === tabName) ?? TABS[0];
  /** @param {string} identifier @returns {Promise<Profile>} */
  const fetchProfile = async (identifier) => {
    const [output, mutes] = await Promise.all([queryView('app.bsky.actor.getProfile', { actor: identifier }), loadMutes()]);
    return { ...output, isMuted: mutes.has(output.did) };
  };
  const [profile, list] = await Promise.all([
    fetchProfile(actor),
    // A block hides the posts, but not the profile.
    loadTabList(actor, selected).catch(renderError),
  ]);
  const tabs = TABS.filter(({ isOwnerOnly }) => !isOwnerOnly || profile.did === getSession()?.did)
    .map((tab) => ({ label: tab.label, href: formatRoute('profile', profile.did, tab.name), isCurrent: tab === selected }));
  const header = renderUpdatablePart(profile, () => fetchProfile(profile.did), (current) => [renderHeader(current)]);
  return { title: 'Profile', content: [header, renderTabs('Posts', tabs), list] };
}

/** @type {PageLoader} */
export async function loadGraphPage([actor, relation]) {
  const query = relation === 'follows'
    ? { title: 'Following', nsid: 'app.bsky.graph.getFollows', outputField: 'follows' }
    : { title: 'Followers', nsid: 'app.bsky.graph.getFollowers', outputField: 'followers' };
  return { title: query.title, content: [await loadViewList({ ...query, parameters: { actor }, renderItem: renderActorRow, emptyText: 'No accounts yet.' })] };
}

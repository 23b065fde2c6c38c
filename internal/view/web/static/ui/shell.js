// The navigation and sidebar around every page.

import { hasUnfinishedMove } from '../account/move.js';
import { refreshMutes } from '../api/mutes.js';
import { skipHost } from '../api/outage.js';
import { getSession } from '../api/session.js';
import { callNotifications, listSuggestions } from '../api/view.js';
import { completeWithdrawals } from '../api/withdrawals.js';
import { renderActorRow } from './actor.js';
import { openComposer } from './composer.js';
import { createElement, setChildren } from './dom.js';
import { renderButton, toastRegion } from './feedback.js';
import { updateAges } from './format.js';
import { createIcon } from './icons.js';
import { formatRoute, reloadAllPages } from './router.js';

const UNREAD_POLL_INTERVAL_MS = 30_000;

const unreadBadge = createElement('span', { class: 'badge' });

export async function updateUnreadBadge() {
  if (!getSession() || document.hidden) return;
  // After a failure, the next poll corrects the badge.
  const { count } = await callNotifications('getUnreadCount').catch(() => ({ count: 0 }));
  setChildren(unreadBadge, ...(count > 0 ? [count > 99 ? '99+' : String(count), createElement('span', { class: 'visually-hidden' }, ' unread')] : []));
}

/** @param {string} href @param {import('./icons.js').IconName} icon @param {string} label @param {Child} [badge] */
function renderNavigationLink(href, icon, label, badge) {
  return createElement('a', { href, class: 'navigation-link' }, createIcon(icon), createElement('span', { class: 'label' }, label), badge);
}

function renderAccountLinks() {
  const session = getSession();
  if (!session) {
    return [renderNavigationLink('#/sign-in', 'person', 'Sign in'), createElement('a', { href: '#/sign-up', class: 'button primary' }, 'Sign up')];
  }
  return [
    renderNavigationLink('#/notifications', 'bell', 'Notifications', unreadBadge),
    renderNavigationLink(formatRoute('profile', session.did), 'person', 'Profile'),
    renderNavigationLink('#/account', 'settings', 'Account'),
    createElement('button', { class: 'button primary compose', click: () => openComposer() },
      createIcon('compose'), createElement('span', { class: 'label' }, 'New post')),
  ];
}

/** @param {HTMLElement} navigation */
function markCurrentLink(navigation) {
  const route = location.hash.replace(/^(#\/feed\/.*)?$/, '#/').split('?')[0];
  for (const link of navigation.querySelectorAll('.navigation-link')) {
    link.ariaCurrent = link.getAttribute('href') === route ? 'page' : null;
  }
}

/** @param {HTMLElement} sidebar */
async function renderSidebar(sidebar) {
  // The main page reports a view that fails.
  const actors = await listSuggestions(5).catch(() => []);
  setChildren(sidebar,
    actors.length > 0 && createElement('section', { class: 'card' },
      createElement('h2', {}, 'Who to follow'),
      ...actors.map((actor) => renderActorRow({ ...actor, description: undefined }))),
    createElement('p', { class: 'muted' },
      `You are reading the view at ${location.host}. Select `, createIcon('shield'), ' on a post to verify its signature in your browser.'));
}

/** Says that reads wait for the user's host, and offers to read without it. */
function renderHostNotice() {
  const notice = createElement('div', { class: 'notice host-notice', 'aria-live': 'polite' });
  /** @type {HostState} */
  let shownState = 'answering';
  addEventListener('hoststate', (event) => {
    const [previousState, state] = [shownState, /** @type {CustomEvent<HostState>} */ (event).detail];
    if (state === previousState) return;
    shownState = state;
    setChildren(notice,
      state !== 'answering' && `Your host is not answering.${state === 'skipped' ? ' Your blocks and mutes may not apply.' : ''}`,
      state === 'silent' && renderButton('Read as a visitor', skipHost, 'small'));
    if ([previousState, state].includes('skipped')) reloadAllPages();
  });
  return notice;
}

/** Shows a notice on every page but that of the move, because an account cannot post after its move has been signed. */
function renderMoveNotice() {
  const notice = createElement('p', { class: 'notice move-notice', hidden: true }, 'Your move to another host is not finished. ',
    createElement('a', { href: '#/account/move' }, 'Finish or abandon it'));
  let [isUnfinished, checkCount] = [false, 0];
  const updateVisibility = () => (notice.hidden = !isUnfinished || location.hash === '#/account/move');
  const checkMove = async () => {
    const checkIndex = ++checkCount;
    const result = !!getSession() && (await hasUnfinishedMove());
    if (checkIndex === checkCount) isUnfinished = result;
    updateVisibility();
  };
  addEventListener('movechange', checkMove);
  addEventListener('routechange', updateVisibility);
  return { moveNotice: notice, checkMove };
}

export function createShell() {
  const { moveNotice, checkMove } = renderMoveNotice();
  const navigation = createElement('nav', { class: 'navigation', 'aria-label': 'Main' });
  const main = createElement('main', { tabindex: -1 });
  const sidebar = createElement('aside', { class: 'sidebar', 'aria-label': 'Suggestions' });
  const renderAccount = () => {
    unreadBadge.replaceChildren();
    setChildren(navigation,
      createElement('a', { href: '#/', class: 'brand' }, createElement('img', { src: new URL('../icon.svg', import.meta.url).href, alt: '' }), 'Mumble'),
      renderNavigationLink('#/', 'home', 'Home'),
      renderNavigationLink('#/search', 'search', 'Search'),
      ...renderAccountLinks());
    renderSidebar(sidebar);
    updateUnreadBadge();
    checkMove();
    completeWithdrawals();
  };
  document.body.append(renderButton('Skip to content', () => main.focus(), 'skip-link'), navigation, main, sidebar, renderHostNotice(), toastRegion);
  addEventListener('routechange', () => markCurrentLink(navigation));
  addEventListener('routechange', () => main.querySelector('h1')?.after(moveNotice));
  for (const poll of [updateUnreadBadge, completeWithdrawals]) setInterval(poll, UNREAD_POLL_INTERVAL_MS);
  for (const refresh of [updateAges, refreshMutes]) {
    addEventListener('routechange', refresh);
    setInterval(refresh, UNREAD_POLL_INTERVAL_MS);
  }
  renderAccount();
  return { main, renderAccount };
}

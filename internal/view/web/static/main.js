// The entry point: connects the pages, the router and the shell.

import { clearStoredAnswers } from './api/outage.js';
import { currentHost, getSession, refreshHandle, watchAccount } from './api/session.js';
import { ownReplyUris, posts, profiles } from './api/store.js';
import { unindexedRelations } from './api/unindexed.js';
import { prefetchHostAnswers } from './api/view.js';
import { loadAccountPage } from './pages/account.js';
import { loadEditProfilePage } from './pages/edit-profile.js';
import { loadFeedPage } from './pages/feed.js';
import { loadNotificationsPage } from './pages/notifications.js';
import { loadGraphPage, loadProfilePage } from './pages/profile.js';
import { loadSearchPage } from './pages/search.js';
import { loadSignInPage, resumeAuthorization } from './pages/sign-in.js';
import { loadSignUpPage } from './pages/sign-up.js';
import { loadReactionsPage, loadThreadPage } from './pages/thread.js';
import { showToast } from './ui/feedback.js';
import { discardCachedPages, reloadAllPages, startRouter } from './ui/router.js';
import { createShell } from './ui/shell.js';
import { resumeForms, suspendForms } from './ui/suspended-forms.js';

await resumeAuthorization();
const shell = createShell();
watchAccount((lastDid) => {
  clearStoredAnswers();
  prefetchHostAnswers();
  posts.clear();
  profiles.clear();
  ownReplyUris.clear();
  unindexedRelations.clear();
  shell.renderAccount();
  if (currentHost.hasExpired ? suspendForms() : getSession()?.did === lastDid && resumeForms()) return discardCachedPages();
  if (currentHost.hasExpired) showToast('Your session has ended. Sign in again.');
  for (const dialog of document.querySelectorAll('dialog')) dialog.close(); // It belongs to the previous account.
  reloadAllPages();
});
addEventListener('staleread', () => showToast('Your last change is saved at your host, but this view does not show it yet.'));
addEventListener('accountmoved', () => showToast('Your account has moved to another host. Sign in again.'));
refreshHandle();
prefetchHostAnswers();
startRouter(shell.main, new Map(Object.entries({
  '': loadFeedPage,
  'feed': loadFeedPage,
  'post': loadThreadPage,
  'reactions': loadReactionsPage,
  'profile': loadProfilePage,
  'graph': loadGraphPage,
  'edit-profile': loadEditProfilePage,
  'notifications': loadNotificationsPage,
  'search': loadSearchPage,
  'sign-in': loadSignInPage,
  'sign-up': loadSignUpPage,
  'account': loadAccountPage,
})));

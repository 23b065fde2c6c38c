// Servers write their errors for programmers. These texts tell a user what has happened, and what to do.

import { config } from './config.js';

const UNAVAILABLE_ACCOUNT = 'This account does not exist, or is not available.';
const UNAVAILABLE_ITEM = 'This is deleted or not available.';
const BUSY_SERVICE = 'SERVICE is busy or still catching up. Try again in a moment.';

/** By the error's name. The key of an InvalidRequest is the start of its message. SERVICE stands for the result of nameService. */
const EXPLANATIONS = new Map(Object.entries({
  'AccountDeactivated': 'The account is deactivated. If it is yours, you can reactivate it on the Account page.',
  'AccountMigrated': 'Your account is being moved, so it cannot change now. Finish or abandon the move on the Account page.',
  'AccountTakedown': 'The account has been taken down. If it is yours, you can still download a backup and move it on the Account page.',
  'ActorNotFound': UNAVAILABLE_ACCOUNT,
  'BadQueryString': 'This search is not valid. It needs a word or filter that is not excluded. Write a date as since:2026-01-31, and an account as from:alice.test.',
  'BlockedActor': 'You have blocked this account.',
  'BlockedByActor': 'This account has blocked you.',
  'DidDeactivated': UNAVAILABLE_ACCOUNT,
  'DidNotFound': UNAVAILABLE_ACCOUNT,
  'EmailUnavailable': 'Your host sends no email.',
  'HandleNotFound': 'No account has that handle.',
  'InvalidHandle': 'That is not a valid handle. A name has only the letters a to z, digits and hyphens.',
  'InvalidInviteCode': 'The invite code is wrong or has been used. Ask the operator of the host for one.',
  'InvalidSwap': 'Another device changed this at the same moment. Try again.',
  'InvalidToken': 'The code is wrong, has expired or has been used. Get a new one.',
  'MethodNotImplemented': 'SERVICE does not offer this.',
  'MoveInProgress': 'A move that another device or tool has signed is not finished. Finish or abandon it there.',
  'NotFound': UNAVAILABLE_ITEM,
  'NotYet': BUSY_SERVICE,
  'PayloadTooLarge': 'That is larger than the host accepts.',
  'Profile not found': UNAVAILABLE_ACCOUNT,
  'RateLimitExceeded': 'You have reached a limit of this server. Wait a while, and try again.',
  'RecordNotFound': UNAVAILABLE_ITEM,
  'RecordTakendown': 'SERVICE has taken this down.',
  'RepoBehind': 'The new host lacks your last changes, so they must be copied again.',
  'RepoDeactivated': 'The account is deactivated at SERVICE, or has left that host.',
  'RepoDesynchronized': 'SERVICE has lost changes of this account, and does not serve it until its owner has recovered it.',
  'RepoNotFound': UNAVAILABLE_ACCOUNT,
  'RepoSuspended': 'SERVICE has suspended this account.',
  'RepoTakendown': 'SERVICE has taken this account down.',
  'ScopeMissingError': 'Your sign-in does not allow this. Sign out, and sign in again.',
  'ServiceUnavailable': BUSY_SERVICE,
  'StorageQuotaExceeded': 'Your files have used up your storage at the host. Delete some posts with images or videos.',
  'UnknownFeed': 'This feed is deleted or not available.',
  'UnresolvableDid': 'SERVICE could not look up the account. Try again in a moment.',
  'UnsupportedDomain': 'That domain does not name your account yet. Check its TXT record, and try again.',
  'the archive was not imported': 'The copy of your repository did not reach SERVICE intact.',
}));

/** A message without identifiers, parameters, code or a chain of wrapped errors, such as "the handle a.test is taken". */
const SENTENCE_PATTERN = /^(?!.*[a-z][A-Z])[\p{L}\p{N} .,'@-]{1,200}$/u;

/** Returns the subject of a sentence about a server. A host is named by its address, because a move involves two. @param {string} origin */
export function nameService(origin) {
  if (origin === location.origin) return 'This view';
  return config.directoryUrl && origin === new URL(config.directoryUrl).origin ? `The directory at ${origin}` : origin;
}

/** @param {string} origin @param {number} status @param {string | undefined} code @param {string} message */
export function explainError(origin, status, code = '', message) {
  const service = nameService(origin);
  if (status === 501 && origin === location.origin) return 'This view does not offer this. Use the web client of a full view.';
  const explanation = EXPLANATIONS.get(status === 501 ? 'MethodNotImplemented' : code) ?? EXPLANATIONS.get(message.split(':')[0]);
  if (explanation) return explanation.replace('SERVICE', () => service);
  if (status >= 500) return `${service} could not do this now. Try again in a moment.`;
  return SENTENCE_PATTERN.test(message) ? message[0].toUpperCase() + message.slice(1).replace(/\.?$/, '.') : `${service} refused this.`;
}

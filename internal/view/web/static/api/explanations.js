// Servers write their errors for programmers. These texts tell a user what has happened, and what to do.

const UNAVAILABLE_ACCOUNT = 'This account does not exist, or is not available.';
const BUSY_SERVER = 'The server is busy or still catching up. Try again in a moment.';

/** By the error's name. The key of an InvalidRequest is the start of its message. */
const EXPLANATIONS = new Map(Object.entries({
  'AccountDeactivated': 'The account is deactivated. If it is yours, you can reactivate it on the Account page.',
  'AccountMigrated': 'Your account is being moved, so it cannot change now. Finish or abandon the move on the Account page.',
  'AccountTakedown': 'The account has been taken down. If it is yours, you can still download a backup and move it on the Account page.',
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
  'MoveInProgress': 'A move that another device or tool has signed is not finished. Finish or abandon it there.',
  'NotFound': 'This is deleted or not available.',
  'NotYet': BUSY_SERVER,
  'PayloadTooLarge': 'That is larger than the host accepts.',
  'Profile not found': UNAVAILABLE_ACCOUNT,
  'RateLimitExceeded': 'You have reached a limit of this server. Wait a while, and try again.',
  'RepoNotFound': UNAVAILABLE_ACCOUNT,
  'ScopeMissingError': 'Your sign-in does not allow this. Sign out, and sign in again.',
  'ServiceUnavailable': BUSY_SERVER,
  'StorageQuotaExceeded': 'Your files have used up your storage at the host. Delete some posts with images or videos.',
  'UnknownFeed': 'This feed is deleted or not available.',
  'UnsupportedDomain': 'That domain does not name your account yet. Check its TXT record, and try again.',
}));

/** A message without identifiers, parameters, code or a chain of wrapped errors, such as "the handle a.test is taken". */
const SENTENCE_PATTERN = /^(?!.*[a-z][A-Z])[\p{L}\p{N} .,'@-]{1,200}$/u;

/** @param {string} origin @param {number} status @param {string | undefined} code @param {string} message */
export function explainError(origin, status, code = '', message) {
  const explanation = EXPLANATIONS.get(code) ?? EXPLANATIONS.get(message.split(':')[0]);
  if (explanation) return explanation;
  if (status >= 500) return `${origin} could not do this now. Try again in a moment.`;
  return SENTENCE_PATTERN.test(message) ? message[0].toUpperCase() + message.slice(1).replace(/\.?$/, '.') : `${origin} refused this.`;
}

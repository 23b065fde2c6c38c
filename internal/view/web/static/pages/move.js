// Moving to another host: choose it, copy the data, and confirm.

import { describeCredentials } from '../account/move-credentials.js';
import { readMoveRecord } from '../account/move-record.js';
import { FORMER_HOST_TIMEOUT_MS, abortMove, completeMove, getDestination, hasUnfinishedMove, prepareMove, startMove } from '../account/move.js';
import { destinationHost } from '../api/session.js';
import { ConnectionError, XrpcError, hasErrorCode } from '../api/xrpc.js';
import { describeMissingFiles, renderCodeFields, renderProgress } from '../ui/account-forms.js';
import { createElement } from '../ui/dom.js';
import { renderButton } from '../ui/feedback.js';
import { IDENTIFIER_ATTRIBUTES, renderField, renderForm, renderSubmitButton, submitAddress } from '../ui/forms.js';
import { reloadPage } from '../ui/router.js';
import { returnToAccount } from './account-settings.js';

/** Throws cause, with the advice that a server's error lacks. @param {any} cause @returns {never} */
function describeInterruption(cause) {
  if (!(cause instanceof XrpcError || cause instanceof ConnectionError) || hasErrorCode(cause, 'InvalidToken')) throw cause;
  throw new Error(`The move was interrupted. ${cause.message} Nothing is lost, and you can repeat this step.`, { cause });
}

function renderAbortButton() {
  return renderButton('Stay on the current host', () => abortMove().then(() => returnToAccount('Your account stays on its host.')));
}

/** @param {boolean} isUnfinished */
function renderHostStep(isUnfinished) {
  const value = isUnfinished && readMoveRecord()?.hostUrl;
  const hostInput = createElement('input', { ...IDENTIFIER_ATTRIBUTES, inputmode: 'url', placeholder: 'https://host.example', value });
  const explanation = isUnfinished
    ? 'You have begun a move. To finish it, sign in at the new host again.'
    : 'Your posts, followers and links stay. First you choose a handle and a password at the new host. Nothing changes until the last step.';
  return renderForm(() => submitAddress(hostInput, startMove),
    createElement('p', {}, explanation),
    renderField('Address of the new host', hostInput),
    renderSubmitButton('Continue'),
    isUnfinished && renderAbortButton());
}

/** The handle can change in another tab or app, so the notice is read again whenever the user returns to this one. */
function renderCredentialsNotice() {
  const notice = createElement('p', { class: 'notice', hidden: true, 'aria-live': 'polite' });
  let readCount = 0;
  const updateNotice = async () => {
    if (readCount > 0 && !notice.isConnected) return removeEventListener('focus', updateNotice);
    const [readIndex, isUnsigned] = [++readCount, !destinationHost.getSession()?.operation];
    const text = await describeCredentials(FORMER_HOST_TIMEOUT_MS, isUnsigned).catch(() => ''); // After a failure, completeMove reports the credentials.
    if (readIndex === readCount) Object.assign(notice, { textContent: text + (isUnsigned ? ' A change of your handle before the move applies there too.' : ''), hidden: !text });
  };
  addEventListener('focus', updateNotice);
  updateNotice();
  return notice;
}

/** @param {Session} destination */
function renderTransferStep({ hostUrl, copy, operation }) {
  const [{ status, reportProgress }, { codeInput, codeFields }] = [renderProgress(), renderCodeFields()];
  const abortButton = renderAbortButton();
  if (!copy) {
    return renderForm(() => prepareMove(reportProgress).finally(() => reportProgress('')).then(() => reloadPage(), describeInterruption),
      createElement('p', {}, `Your data is copied to ${hostUrl} through this browser. You can keep posting meanwhile.`),
      renderSubmitButton('Copy my data'), status, abortButton);
  }
  const moveAccount = async () => {
    const { missingCount, isDeactivated, credentialsText } = await completeMove(codeInput.value.trim(), reportProgress).catch(describeInterruption).finally(() => reportProgress(''));
    await returnToAccount(`Your account is now on ${hostUrl}.${isDeactivated ? ' It stays deactivated.' : ''}${describeMissingFiles(missingCount)} ${credentialsText}`);
  };
  return renderForm(moveAccount,
    createElement('p', {}, `${hostUrl} has your data.${describeMissingFiles(copy.missingCount)} You cannot post during the last step. If it is interrupted, return here and repeat it.`),
    renderCredentialsNotice(), ...(operation ? [] : codeFields), renderSubmitButton('Move my account'), status, abortButton);
}

/** @returns {Promise<Page>} */
export async function loadMovePage() {
  const destination = getDestination();
  return { title: 'Move to another host', content: [destination ? renderTransferStep(destination) : renderHostStep(await hasUnfinishedMove())] };
}

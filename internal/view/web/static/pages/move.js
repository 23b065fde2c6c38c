// Moving to another host: choose it, copy the data, and confirm.

import { describeCredentials } from '../account/move-credentials.js';
import { readMoveRecord } from '../account/move-record.js';
import { FORMER_HOST_TIMEOUT_MS, abortMove, completeMove, getDestination, hasUnfinishedMove, prepareMove, startMove } from '../account/move.js';
import { describeMissingFiles, renderCodeFields, renderProgress } from '../ui/account-forms.js';
import { createElement } from '../ui/dom.js';
import { renderButton } from '../ui/feedback.js';
import { IDENTIFIER_ATTRIBUTES, renderField, renderForm, renderSubmitButton, submitAddress } from '../ui/forms.js';
import { reloadPage } from '../ui/router.js';
import { returnToAccount } from './account-settings.js';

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

/** @param {Session} destination */
function renderTransferStep({ hostUrl, copy, operation }) {
  const [{ status, reportProgress }, { codeInput, codeFields }] = [renderProgress(), renderCodeFields()];
  const abortButton = renderAbortButton();
  if (!copy) {
    return renderForm(() => prepareMove(reportProgress).then(() => reloadPage()),
      createElement('p', {}, `Your data is copied to ${hostUrl} through this browser. You can keep posting meanwhile.`),
      renderSubmitButton('Copy my data'), status, abortButton);
  }
  const moveAccount = async () => {
    const { missingCount, isDeactivated, credentialsText } = await completeMove(codeInput.value.trim(), reportProgress).finally(() => reportProgress(''));
    await returnToAccount(`Your account is now on ${hostUrl}.${isDeactivated ? ' It stays deactivated.' : ''}${describeMissingFiles(missingCount)} ${credentialsText}`);
  };
  const credentialsNotice = createElement('p', { class: 'notice', hidden: true });
  // After a failure, completeMove reports the credentials.
  describeCredentials(FORMER_HOST_TIMEOUT_MS).then((textContent) => Object.assign(credentialsNotice, { textContent, hidden: false }), () => {});
  return renderForm(moveAccount,
    createElement('p', {}, `${hostUrl} has your data.${describeMissingFiles(copy.missingCount)} You cannot post during the last step. If it is interrupted, return here and repeat it.`),
    credentialsNotice, ...(operation ? [] : codeFields), renderSubmitButton('Move my account'), status, abortButton);
}

/** @returns {Promise<Page>} */
export async function loadMovePage() {
  const destination = getDestination();
  return { title: 'Move to another host', content: [destination ? renderTransferStep(destination) : renderHostStep(await hasUnfinishedMove())] };
}

# Refusals had no reason, or named the wrong service

**Found by** an independent, model-run test of the web client in Chromium.

**Symptom.** "URL refused this" was the whole message for an invalid search, an email address at sign-in and a deactivated author. A visitor read about service tokens. Status 501 advised to try again. A view's failure behind the host's proxy named the host.

**Cause.** The table of explanations lacked these errors, and the server's words were only in a tooltip.

**Fix.** `nameService` names the view, the directory or a host in every message. The table has the missing errors, 501 is permanent, and each error has the server's words under "Details".

**Cost.** None.

**Test.** "a visitor is told what is wrong with a search or an identifier", "the words of the server are available for a refusal without an explanation", "a page that the view never serves, or that it fails through the host, names the view" in `test/browser/messages.test.js`.

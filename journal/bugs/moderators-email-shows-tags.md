# A moderator's email showed its HTML tags

**Found by** an independent, model-run test of the operator's tools.

**Symptom.** The recipient of `com.atproto.admin.sendEmail` read `<p>A <b>warning</b></p>`.

**Cause.** Every message was sent as `text/plain`. The reference PDS sends this content as HTML, so moderation tools do too.

**Fix.** That method sends `text/html`. The host's own messages stay plain text.

**Cost.** A caller that sent plain text must escape it, and mark its line breaks.

**Tests.** `TestOnlyAModeratorsEmailIsHTML`.

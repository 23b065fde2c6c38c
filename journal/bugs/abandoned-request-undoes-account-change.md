# An abandoned request undid a later change of an account

**Found by** an independent, model-run check of a record of requests.

**Symptom.** A follower's link to the leader stalled. Its client timed out, and made the opposite change at the leader. The link
recovered, and the first request restored an old draft, ended a mute, or made a deactivated or taken-down account public.

**Cause.** The [check of overtaken requests](delayed-duplicate-undoes-later-write.md) covered only records.

**Fix.** These requests are now sent again, after another check of their client, if the account has changed since the last one:
preferences and private state, status, takedowns, identity changes, app passwords, the email address and an operator's new password.
An activation or deactivation emits an event even if it changes nothing, since that too must end an earlier request.

**Rejected.** One check in every change of an account would hash a password, or upload a blob, five times for an account that is
posting. A limit on the request's age misses a later change that follows at once.

**Mistakes.** A model-run test of the first fix showed that an unchanged email address, or the delete of an absent record, did not end an
earlier request. That fix also counted posts as changes, so a busy account used up its attempts.

**Left.** The fifth attempt has no condition, as for records. With one, an idle host would refuse every change of a record after a write
that changed nothing, because no event advances the seq. The forms of the host's pages have no check: they render a refusal as a page, and
each further attempt would count as a sign-in. [Both were fixed later](fifth-attempt-undoes-later-write.md).

**Cost.** Up to four further attempts, about 15 ms in all, beside other changes of the account. On an idle host, so does a change of a record
after a write that changed nothing. Each counts toward the rate limit.

**Tests.** `TestOvertakenChangeOfAnAccountWaitsForAnotherCheckOfItsClient`, `TestDeleteOfAnAbsentRecordOvertakesItsDelayedCreation`,
`TestPostDoesNotOvertakeAChangeOfItsAccount`.

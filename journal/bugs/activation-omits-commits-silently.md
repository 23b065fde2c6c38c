# An activation omitted commits without a word

**Found by** an independent, model-run test of faults.

**Symptom.** `activateAccount` answered 200 with an empty body, although it had left out a commit that the old host acknowledged after the move.

**Cause.** The activation [may give up such commits](../decisions/previous-host-keeps-signing.md), and discarded the error that named them.

**Fix.** A Mumble host with a relay [no longer signs them](former-host-without-the-directory.md). For any other, the response has `omittedRev`, and the new host logs it. It does not store the commits: the old host has them, and they may be forged.

**Tests.** `TestActivationNamesTheRevisionThatItOmits`.

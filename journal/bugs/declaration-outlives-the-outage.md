# A host stayed declared gone after it had returned

**Found by** two independent, model-run tests, of the core and of the operator's tools. A host was declared gone and returned. When the view later started on an old disk
while that host was down or slow, it served a deleted post at an earlier revision, and denied a later account.

**Cause.** Nothing but the operator cleared the policy. It was only ignored while the host answered, so it applied to every later outage.

**Fix.** The leader clears it once the host completes a listing that was requested after the declaration. The change has a version and is archived, so it wins over an old disk.

**Cost.** Declaring a host that still answers has no lasting effect. The end is archived within about two seconds of that listing; a disk that is lost sooner keeps the declaration.

**Test.** `TestDeclarationEndsWhenItsHostAnswers`.

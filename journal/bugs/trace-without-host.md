# `mumble trace` said "up to date" while the host was unreachable

**Found by** a model-run review, as a lead.

**Symptom.** The command failed and named the host, but listed each relay and view as up to date, at any revision.

**Cause.** Without an answer, the host's revision was zero, and no node is behind that.

**Fix.** A node that shows the account is now reported as possibly behind.

**Test.** `TestNodeIsNotUpToDateWhileTheHostIsUnreachable`.

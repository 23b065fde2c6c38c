# An import dropped `Mumble-Incomplete` if the named view supplied only some accounts

**Found by** a developer, reading the fix for an independent, model-run test of the operator's tools.

**Symptom.** A view with an empty or old disk omitted a dead host's accounts without a mark in three cases: the named view had taken one down, had itself lost one beside others that it supplied, or reported them all as absent.

**Cause.** The importer counted every account without an offer as a sign-up during the outage, except for one status. `getHeads` gave the same answer for a new account and a lost one.

**Fix.** An account counts as a sign-up only if the views supply others of its host, have no revision of it, and do not report `mayBeLost`. An account of an old disk that no view confirms is always lost.

**Cost.** One takedown in the named view keeps responses marked until the host answers or counts as gone, as without `--import-from`. A named view of 2ed7ce04 sends no `mayBeLost`, so a partial loss there still looks like sign-ups.

**Test.** `TestOmissionsStayMarkedWhileTheNamedViewSuppliesOnlySomeAccounts`, `TestOmissionsStayMarkedWhileTheNamedViewReportsTheAccountsAsAbsent`.

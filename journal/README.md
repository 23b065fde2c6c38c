# Journal

The journal records why Mumble is built as it is: each problem, the options that were tried with their numbers, and what failed. An entry describes the code
at the time of its writing, and is kept when that changes. For today's product, read [the manual](../docs/README.md).

| Directory | An entry is |
|---|---|
| [decisions](decisions) | A design decision, with its alternatives |
| [bugs](bugs) | A bug, with its symptom, cause, fix and test. The open ones are in the [known issues](../README.md#known-issues). |
| [measurements](measurements) | A benchmark run, a profile or a check of the product, with its method |

## Start here

These entries explain most of today's design.

| Entry | Explains |
|---|---|
| [One state machine for relays and views, and how it is tested](decisions/sync-state-machine.md) | How relays and views decide what to apply |
| [The identity barrier](decisions/identity-barrier.md) | Why a former key is never accepted |
| [Taking the directory off the critical path](decisions/barrier-candidates.md) | What the barrier costs between sites, and the alternatives |
| [When the head audit may fetch, and who asks the hosts](decisions/head-audit.md) | How a lost commit is told from a late one |
| [Deferring commits instead of dropping them](decisions/deferral.md) | What happens to commits under overload |
| [A view receives each frame once](decisions/one-copy-of-each-frame.md) | How a view uses several relays |
| [The event log's files](decisions/event-log-format.md) | The log under every stream |
| [The replicated write path](decisions/replicated-write-path.md) | Raft for hosts, directories and indexers |
| [Recovery from an old or empty disk](decisions/recovery-from-an-old-disk.md) | What Raft lacks when a disk forgets |
| [The log archive](decisions/log-archive.md) | How a service outlives its machines |
| [One restore path for a host](decisions/host-restore-from-the-archive.md) | Where a restored host gets its data |
| [A relay on the Raft layer, without writing its stream twice](decisions/replicated-relay.md) | A relay that survives a machine |
| [How a host stores repositories](decisions/host-repository-storage.md) | A host's tables |
| [Migration as one state machine](decisions/migration-state-machine.md) | Why a move loses no write |
| [The storage layout of a view](decisions/view-storage-layout.md) | An indexer's tables |
| [A read keeps the snapshot at which it began](decisions/pinned-reads.md) | Why a read is consistent |
| [An index of every account's newest feed items](decisions/timeline-index.md) | How timelines are merged |
| [Admitting reads without a queue](decisions/admission-without-a-queue.md) | How a view refuses excess reads |
| [One scheduler per node](decisions/scheduler.md) | How a node divides its processors |
| [Checking histories](decisions/history-checker.md) | How the promises are checked |
| [A simulation of the whole system](decisions/whole-system-simulation.md) | How rare faults are found |
| [Where the time goes](measurements/where-the-time-goes.md) | What limits freshness on many machines |

## Decisions

### Hosts

- [A follower refuses for an overloaded leader](decisions/follower-refusal.md)
- [A purge beside other accounts' writes](decisions/host-fairness.md)
- [A purge is a selection, followed by idempotent batches](decisions/purge-is-a-selection-and-idempotent-batches.md)
- [A retried write happens once](decisions/retried-writes.md)
- [Creates share a commit while a host has a backlog](decisions/creates-share-a-commit-in-a-backlog.md)
- [How a host stores repositories](decisions/host-repository-storage.md)
- [Listing changed repositories and finding commits](decisions/host-change-listing.md)
- [OAuth and other credentials on a replicated host](decisions/oauth.md)
- [One hosting state, and one path for changes](decisions/one-hosting-state-and-one-mutation-path.md)
- [One JSON library](decisions/one-json-library.md)
- [One MST editor over encoded nodes](decisions/mst-over-encoded-nodes.md)
- [Service tokens without a JWT library](decisions/service-tokens.md)
- [The host's write path at ordinary load](decisions/host-write-path.md)
- [The order of a sign-up's two writes](decisions/publishing-a-sign-up.md)
- [What a client causes is budgeted, takes turns, and ends when it leaves](decisions/work-of-clients.md)
- [What a commit costs a host](decisions/host-cost-per-commit.md)
- [What a host adds to the tail of freshness](decisions/tail-of-host-writes.md)
- [Which services the host keeps private state for](decisions/proxy-to-other-services.md)
- [Single deletes at the limit of connections](decisions/purges-at-the-connection-limit.md)

### Moves between hosts

- [A departed copy is never public](decisions/departed-copy-is-private.md)
- [A move names the revision that it kept](decisions/a-move-names-its-revision.md)
- [A return is authorized like a first arrival](decisions/return-replaces-credentials.md)
- [Activation while the previous host keeps signing](decisions/previous-host-keeps-signing.md)
- [Migration as one state machine](decisions/migration-state-machine.md)
- [The order of a migration](decisions/migration-order.md)
- [What a resumed recovery trusts](decisions/what-a-resumed-recovery-trusts.md)
- [When a host stops signing, and what it fetches before it starts](decisions/host-fencing-and-recovery.md)

### Directory and identities

- [A host retains the operations that its accounts depend on](decisions/lost-directory-operations.md)
- [A node's copy of the directory from a relay](decisions/directory-copy-from-a-relay.md)
- [Directory timestamps](decisions/directory-timestamps.md)
- [Following a standard directory](decisions/following-a-standard-directory.md)
- [Following a standard directory](decisions/standard-directory.md)
- [How often a node reads the directory](decisions/barrier-pacing.md)
- [Identity barrier or directory lease](decisions/barrier-or-lease.md)
- [Recovering a directory from copies of its log](decisions/directory-recovery.md)
- [Storing 30 million identities](decisions/identity-mirror-storage.md)
- [Taking the directory off the critical path](decisions/barrier-candidates.md)
- [The identity barrier](decisions/identity-barrier.md)
- [Two limits that stay](decisions/limits-that-stay-after-review.md)
- [Which response counts as a did:web document](decisions/web-documents-behind-caches.md)

### Replication and storage

- [A full disk](decisions/full-disks.md)
- [A probe before each proxied request](decisions/probe-before-each-proxied-request.md)
- [A rolling restart behind nginx](decisions/restart-behind-a-proxy.md)
- [A second accepted secret, and a relay's bans of domains and rates](decisions/group-secret-rotation-and-relay-policies.md)
- [An erasure that checks its result](decisions/erasure-that-checks-its-result.md)
- [Erasing deleted data from a member's files](decisions/erasing-deleted-data.md)
- [Format versions and rolling upgrades](decisions/format-migrations.md)
- [How a client finds the members of a replicated service](decisions/finding-members.md)
- [One fsync for each commit of a single host, with two copies](decisions/one-fsync-with-two-copies.md)
- [Removal of a local witness](decisions/removal-of-a-local-witness.md)
- [Spare nodes](decisions/spare-nodes.md)
- [Splitting replication.Group](decisions/splitting-the-replicated-group.md)
- [The cost of an idle group](decisions/idle-groups.md)
- [The event log's files](decisions/event-log-format.md)
- [The replicated write path](decisions/replicated-write-path.md)
- [Timeouts and pauses](decisions/timeouts-and-pauses.md)
- [Writes that a deposed leader displaces](decisions/writes-that-a-deposed-leader-displaces.md)

### Restores and the archive

- [A host's changes wait for the archive unless they say otherwise](decisions/host-changes-wait-for-the-archive.md)
- [A partition keeps its position and its policies in the archive](decisions/view-record-in-the-archive.md)
- [A relay's replay confirms an old disk](decisions/replay-confirms-an-old-disk.md)
- [An old disk or a reboot, and a pause across a restore](decisions/old-disk-or-reboot.md)
- [Blobs as objects in the archive](decisions/blobs-in-the-archive.md)
- [Consumers report the revisions that a restore has lost](decisions/consumers-report-lost-revisions.md)
- [One restore path for a host](decisions/host-restore-from-the-archive.md)
- [Recovery from an old or empty disk](decisions/recovery-from-an-old-disk.md)
- [Restoring a host](decisions/host-restore.md) (**partly superseded** by [One restore path for a host](decisions/host-restore-from-the-archive.md))
- [Starting with a record outside the disks](decisions/start-decision.md)
- [The archive's object store and encryption](decisions/archive-object-store.md)
- [The log archive](decisions/log-archive.md)
- [The log carries its own times, and a restore reads what it gives up](decisions/restore-to-a-time.md)
- [Transfers are timed by the bytes that they move](decisions/timing-of-transfers.md)
- [Two waits of a host with asynchronous commits cannot end by themselves](decisions/waits-of-an-async-host.md)
- [What a relay keeps outside its disk](decisions/relay-record.md)
- [A copy of a host announces itself only from its public URL](decisions/a-copy-announces-only-from-its-public-url.md)
- [The limits that were added after 2ed7ce04](decisions/limits-added-after-2ed7ce04.md)
- [One batch of commits for each segment](decisions/one-batch-for-each-segment.md)

### Relays and synchronization

- [A commit waits for one identity barrier](decisions/provisional-commits.md)
- [A crawl must not delay a takedown](decisions/repair-priorities.md)
- [A new account waits for its host](decisions/new-accounts-wait-for-their-host.md)
- [A purge without proofs](decisions/purges-without-proofs.md)
- [A relay on the Raft layer, without writing its stream twice](decisions/replicated-relay.md)
- [A relay used half of eight processors](decisions/relay-saturation.md)
- [A relay's cost per commit below saturation](decisions/relay-cost-at-peak.md)
- [A relay's cost per commit, with and without AVX-512](decisions/relay-cost-per-commit.md)
- [A view receives each frame once](decisions/one-copy-of-each-frame.md)
- [CPU per commit in the sync pipeline](decisions/sync-pipeline-cost.md)
- [Dead, idle and rate-limited hosts](decisions/dead-and-idle-hosts.md)
- [Deferring commits instead of dropping them](decisions/deferral.md)
- [Importing from a named view](decisions/named-views.md)
- [K-256 verification in eight lanes](decisions/k256-verification-in-lanes.md)
- [Keeping live commits fresh during a purge](decisions/purge-overload.md) (**partly superseded** by [Deferring commits instead of dropping them](decisions/deferral.md))
- [One deadline for every wait for a stream](decisions/deadline-for-streams.md)
- [One fsync for a relay's frames, heads and cursors](decisions/relay-durability.md)
- [One scheduler per node](decisions/scheduler.md)
- [One state machine for relays and views, and how it is tested](decisions/sync-state-machine.md)
- [Packed proofs](decisions/packed-proofs.md)
- [Readiness per host, and status in order with commits](decisions/readiness-per-host.md)
- [Records and commits of other implementations](decisions/foreign-content.md)
- [Removing the SHA-256 assembly](decisions/sha256-assembly.md)
- [Splitting the sync engine into packages](decisions/sync-packages.md)
- [Subscribers that are behind](decisions/lagging-subscribers.md)
- [Two relays in full, or one in full and one as heads only](decisions/relay-heads-only.md) (**superseded** by [A view receives each frame once](decisions/one-copy-of-each-frame.md))
- [When the head audit may fetch, and who asks the hosts](decisions/head-audit.md)
- [What an empty relay has announced before](decisions/announced-accounts.md)
- [Catching up beside reads](decisions/catch-up-speed.md)
- [Further connections for a distant stream](decisions/stream-lanes.md)
- [Wrong answers that have no fix](decisions/wrong-answers-without-a-fix.md)

### Views

- [A count is exact, absent or marked](decisions/exact-counts.md)
- [A feed loads new posts before it applies them](decisions/preloading-new-posts.md)
- [A queue of fills for each partition](decisions/fill-queues.md)
- [A read keeps the snapshot at which it began](decisions/pinned-reads.md)
- [A reader's follows and likes, without packed rows](decisions/first-read.md)
- [A timeline waits for memory](decisions/read-memory-latency.md) (**partly superseded** by [Cells live in segments that the collector does not scan](decisions/cache-segments.md))
- [A view of one process becomes partitions](decisions/splitting-a-view-of-one-process.md)
- [A view's recent writes are not in Pebble's memtable](decisions/write-back-tables.md)
- [Admitting reads without a queue](decisions/admission-without-a-queue.md)
- [An index of every account's newest feed items](decisions/timeline-index.md)
- [Applying a view's commands on many cores](decisions/parallel-apply.md)
- [Backfill and the serial part of the indexer](decisions/view-backfill.md)
- [Cells live in segments that the collector does not scan](decisions/cache-segments.md)
- [Compaction, purges and restarts of a view](decisions/view-compaction.md)
- [Compressing responses](decisions/response-compression.md)
- [DEFLATE with vectors](decisions/vector-deflate.md)
- [Fills keep their connection](decisions/fill-streams.md)
- [Fills of many partitions](decisions/fills-of-many-partitions.md)
- [HTTP and compression for reads](decisions/read-http-path.md) (**partly superseded** by [Compressing responses](decisions/response-compression.md))
- [IDs of followed accounts have a budget](decisions/ids-of-followed-accounts.md)
- [Indexes change online](decisions/online-indexes.md)
- [Large changes to one repository](decisions/view-large-changes.md)
- [Leaders spread over the machines](decisions/leaders-spread-over-machines.md)
- [Media as browsers show it, within limits](decisions/media-as-browsers-show-it.md)
- [Notifications and continuations have indexes](decisions/notifications-by-recipient.md)
- [Notifications without an index of their own](decisions/notifications-on-read.md) (**superseded** by [Notifications and continuations have indexes](decisions/notifications-by-recipient.md))
- [One history: what a start without a proof does](decisions/one-history.md)
- [One visibility decision, tested on every route](decisions/one-visibility-decision.md)
- [Overload of a query node](decisions/read-overload.md) (**superseded** by [Admitting reads without a queue](decisions/admission-without-a-queue.md))
- [Reading a viral post](decisions/hot-objects.md)
- [Reads while a partition is down or slow](decisions/partial-responses.md)
- [Resized images and video from the view](decisions/media-through-the-view.md)
- [Restarting a view under reads](decisions/warm-start.md)
- [Scheduling a view's storage, and one memory budget](decisions/scheduling-storage.md)
- [Search in segments](decisions/search-segments.md)
- [Sorted lists, the follow graph and mutes for apps](decisions/sorted-lists-for-apps.md)
- [Splitting partitions, and feed positions](decisions/view-partition-handover.md)
- [Takedowns in a view](decisions/view-takedowns.md)
- [The cost of a cold read over many partitions](decisions/partition-fan-out.md)
- [The cost of a miss](decisions/fill-cost.md)
- [The CPU time of a read](decisions/read-cost.md)
- [The fixed cost of a read](decisions/fixed-cost-of-a-read.md)
- [The margin of a view in a purge](decisions/purge-margin.md)
- [The methods of the official app](decisions/app-methods.md)
- [The query tier: a coherent cache against scatter-gather](decisions/query-cache.md) (**partly superseded** by [A read keeps the snapshot at which it began](decisions/pinned-reads.md))
- [The search index](decisions/search-index.md) (**superseded** by [Search in segments](decisions/search-segments.md))
- [The serial stage of a view: parallel commit and the account cache](decisions/parallel-commit.md)
- [The storage layout of a view](decisions/view-storage-layout.md)
- [Threadgates, postgates and list blocks](decisions/gates-on-read.md)
- [Trending from indexes alone](decisions/trending-by-multilevel-sampling.md)
- [Views export what they have verified](decisions/views-export-repositories.md)
- [Views of selected collections](decisions/views-of-selected-collections.md)
- [What a search keeps between assemblies](decisions/search-windows.md)
- [What a write costs a view](decisions/view-write-cost.md)
- [Which responses an unknown account marks](decisions/marks-of-unknown-accounts.md)
- [One limit of calls in flight to each partition](decisions/calls-in-flight.md)
- [What a fill costs in a large partition](decisions/fills-of-a-large-partition.md)
- [Each partition's filter of lists in every query node](decisions/list-filters-in-query-nodes.md)
- [Admitting reads beside an indexer](decisions/reads-beside-an-indexer.md)
- [A purge of single deletes in a view of one process](decisions/single-purge-in-a-view.md)
- [What a delete costs a view](decisions/view-delete-cost.md)
- [Whose takedowns an empty partition inherits](decisions/inheritance-of-policies.md)

### Streams of a view, and labels

- [A Jetstream cursor over many partitions](decisions/jetstream-cursors.md)
- [Exact snapshots and cursors in subscribeChanges](decisions/exact-change-streams.md)
- [Jetstream has one horizon](decisions/jetstream-horizon.md)
- [Labels and feed generators](decisions/labels.md)
- [One subscription for each labeler](decisions/one-label-subscription.md)

### Web client and Go client

- [No command destroys the last copy](decisions/no-command-destroys-the-last-copy.md)
- [The browser: one way to restore a page](decisions/web-page-revalidation.md)
- [The web client: no build step, and where credentials go](decisions/web-client.md)
- [Verifying a post in the browser](decisions/web-provenance.md)

### Tests and tools

- [A commit is acknowledged only once it is archived](decisions/acknowledged-means-archived.md)
- [A host without the directory reads its relays](decisions/former-host-reads-its-relays.md)
- [A population of realistic readers](decisions/realistic-readers.md)
- [A simulation of the whole system](decisions/whole-system-simulation.md)
- [Checking histories](decisions/history-checker.md)
- [Faults are injected from outside the daemons](decisions/fault-injection-by-interposition.md)
- [How the load generator knows the right answer](decisions/load-generator-model.md)
- [One process per test](decisions/one-process-per-test.md)
- [One view of 30 million accounts, without loading them](decisions/synthetic-hosts.md)
- [Requests are counted in fixed arrays, and alerts are tested with their real durations](decisions/request-metrics-and-alerts.md)
- [When the simulation counts an unpublished commit as being at a relay](decisions/unpublished-commits-in-the-simulation.md)

## Measurements

### Speed and cost

- [CPU per operation beside the peers](measurements/peer-comparison.md)
- [Figures of earlier releases](measurements/figures-of-earlier-releases.md)
- [Loading 2 million accounts into 25 views](measurements/loading-a-population.md)
- [One view of 16 million accounts](measurements/large-view-run.md)
- [One view on many machines](measurements/scale-out.md)
- [Overload of a view and a host, at a small size](measurements/small-overload-runs.md)
- [The baseline, and later versions against it](measurements/baseline.md)
- [The cost of archived commits, and of the fixes since 2ed7ce04](measurements/cost-of-archived-commits-and-fixes.md)
- [The cost of the correctness fixes on the main job](measurements/cost-of-the-correctness-fixes.md)
- [The main job, timed alternately with the previous release](measurements/final-timings.md)
- [The peak load after the overload redesign](measurements/peak-after-the-overload-redesign.md)
- [The purges at a smaller scale](measurements/purges-at-a-smaller-scale.md)
- [The redesigned read and write paths at full size](measurements/redesigned-paths-at-full-size.md)
- [The runs on many machines after the spreading of leaders](measurements/final-runs-on-many-machines.md)
- [Purges and a view of 30 million accounts, on many machines](measurements/limits-on-many-machines.md)
- [The whole network on 1,000 machines](measurements/whole-network-run.md)
- [The workloads at full size](measurements/full-size-runs.md)
- [What limits a view's ingestion](measurements/view-ingestion-limits.md)
- [What makes the tail of freshness at peak](measurements/tail-of-freshness-at-peak.md)
- [What the archive and the fixes beside it cost the main job](measurements/cost-of-the-archive-at-peak.md)
- [What the fixes of full disks and clients' budgets cost at the peak](measurements/cost-of-the-budgets-and-disk-fixes.md)
- [Where a read spends its time](measurements/where-a-read-spends-its-time.md)
- [Where a small host spends a commit](measurements/where-a-host-spends-a-commit.md)
- [Where the time goes in a purge](measurements/purge-at-full-size.md)
- [Where the time goes](measurements/where-the-time-goes.md)
- [Archived commits at peak](measurements/archived-commits-at-peak.md)
- [Catching up, and a view that lags on a small disk](measurements/catch-up.md)
- [Fills of many query nodes](measurements/fills-of-many-query-nodes.md)
- [Three limits on an idle machine: 2ed7ce04 and d54bcc33](measurements/limits-on-an-idle-machine.md)
- [Single deletes at a host](measurements/single-deletes.md)
- [Single deletes in a view of one process](measurements/single-purge-in-a-view.md)
- [A view above its capacity](measurements/view-above-its-capacity.md)
- [Where a view spends a delete](measurements/where-a-view-spends-a-delete.md)

### Checks and reviews

- [A review of changed tests](measurements/review-of-changed-tests.md)
- [A review of the changed tests of clients' budgets, the web client and media](measurements/review-of-changed-tests-budgets-and-browser.md)
- [A review of the changed tests of synchronization, relays and upgrades](measurements/review-of-changed-tests-sync.md)
- [A review of the changed tests of views and streams](measurements/review-of-changed-tests-views.md)
- [A review of the tests that changed with media and the fill queues](measurements/review-of-changed-tests-final.md)
- [A review of the tests that changed with restores and object stores](measurements/review-of-changed-tests-restores.md)
- [A review of the tests that changed with the archive](measurements/review-of-changed-tests-archive.md)
- [A review of the tests that changed with the redesigns](measurements/review-of-changed-tests-redesigns.md)
- [A review of the tests that changed with the tuning of the main paths](measurements/review-of-changed-tests-tuning.md)
- [A timeline lacked its last post during a move (not reproduced)](measurements/timeline-without-its-last-post.md)
- [An independent check after the tuning](measurements/independent-check-of-the-tuning.md)
- [An independent check of procedures](measurements/independent-check-of-procedures.md)
- [An independent check of restores, the audit, search and labels](measurements/independent-check-of-changes.md)
- [An independent check of the release](measurements/independent-check-of-the-release.md)
- [Changed tests of full disks, groups and the operator's tools](measurements/review-of-changed-tests-disks-and-groups.md)
- [Changed tests of the testers' own fixes](measurements/review-of-changed-tests-fixes-of-testers.md)
- [Checking restores, status changes, interrupted moves and subscriptions](measurements/checking-procedures.md)
- [Comparing answers with the reference AppView and PDS](measurements/comparison-with-the-reference.md)
- [Does a takedown outlast a move in a view? (not a bug)](measurements/takedown-status-after-a-move.md)
- [Finding four mechanisms from the architecture page alone](measurements/newcomer-check-of-the-architecture.md)
- [First use from the documentation alone](measurements/newcomer-check.md)
- [Independent check of archived commits under faults](measurements/independent-check-of-archived-commits.md)
- [Independent check of identity barriers](measurements/independent-check-of-barriers.md)
- [Independent check of the promises](measurements/independent-check.md)
- [Independent checks of recorded requests after the correctness fixes](measurements/independent-check-of-the-fixes.md)
- [Regression tests for the faults of release bbd5010](measurements/regression-tests-of-procedures.md)
- [Review of changed tests: a relay's lost disk, and a view's answers](measurements/review-of-changed-tests-relay-and-view-answers.md)
- [Review of the changed tests of a view's reads](measurements/review-of-changed-tests-reads.md)
- [Review of the changed tests of archived commits, starts and members](measurements/review-of-changed-tests-archived-commits.md)
- [Review of the changed tests of media](measurements/review-of-changed-tests-media.md)
- [Review of the changed tests of moves and restores](measurements/review-of-changed-tests-moves-and-restores.md)
- [Review of the changed tests of moves, backups and the Go client](measurements/review-of-changed-tests-moves.md)
- [Review of the changed tests of the last fixes](measurements/review-of-changed-tests-late-fixes.md)
- [Review of the changed tests of web identities, replays and ranked searches](measurements/review-of-changed-tests-web-identities-and-replays.md)
- [Suspected bugs of hosts and replication](measurements/suspects-of-hosts.md)
- [Suspected bugs of query nodes, clients and tools](measurements/suspects-of-queries-and-clients.md)
- [Suspected bugs of relays and ingestion](measurements/suspects-of-ingestion.md)
- [Suspected bugs of restores](measurements/suspects-of-restores.md)
- [Testing limits at their boundaries](measurements/limit-tests.md)
- [Two leads about upgrades of views](measurements/unconfirmed-leads-of-view-upgrades.md)
- [Two suspects of overload that were no defects of ingestion](measurements/fetches-during-a-pause-of-all-relays.md)
- [A review of the tests that changed with the speed of hosts and with admission](measurements/review-of-changed-tests-host-speed.md)
- [Review of the tests that 5d6846cd to 26e89b98 have changed](measurements/review-of-changed-tests-losses-and-answers.md)
- [Review of the changed tests of the sync engine, streams and the simulation's losses](measurements/review-of-changed-tests-sync-speed.md)
- [Review of the changed tests of a view's storage and caches](measurements/review-of-changed-tests-view-speed.md)

## Bugs

### Hosts

- [A blocked download held three buffers](bugs/blocked-downloads-hold-three-buffers.md)
- [A moderator's email showed its HTML tags](bugs/moderators-email-shows-tags.md)
- [A repeated upload counted its blob twice](bugs/repeated-upload-exceeds-the-quota.md)
- [Bodies that had arrived counted against no budget](bugs/proxied-bodies-exhaust-host-memory.md)
- [`doctor` and `status` passed a host whose archive had been emptied](bugs/doctor-passes-an-emptied-archive.md)
- [Each download of a blob read all of its deleted records](bugs/deleted-records-slow-their-blob.md)
- [Every takedown decoded all open reports](bugs/takedown-scans-all-reports.md)
- [`mumble admin subscribers` showed the connections of one member](bugs/subscribers-of-one-member.md)
- [Public routes did unbounded work without a turn](bugs/public-routes-without-turns.md)
- [`QueryView` got 501 for an app's query](bugs/app-query-through-the-host.md)
- [A backup overwrote the posts that its host had lost](bugs/backup-overwrites-lost-writes.md)
- [A backup with an app password dropped the birth date](bugs/app-password-backup-drops-birth-date.md)
- [A boot on an old disk declared no loss to views](bugs/reboot-declares-no-loss.md)
- [A compressed upload was stored compressed](bugs/compressed-upload-is-stored-as-is.md)
- [A deactivated account's OAuth export hid the 401 challenge](bugs/export-hides-nonce-challenge.md)
- [A delayed or repeated write undid a later one](bugs/delayed-duplicate-undoes-later-write.md)
- [A deleted account shadowed its reused handle](bugs/deleted-account-shadows-handle.md)
- [A deleted account's handle resolved in a view](bugs/handle-of-a-deleted-account.md)
- [A deposed leader denied an uploaded blob](bugs/deposed-leader-denies-blob.md)
- [A did.json with a byte-order mark stopped its account](bugs/web-document-with-byte-order-mark.md)
- [A directory's clock expired a new blob](bugs/directory-clock-expires-blob.md)
- [A double click on the account page reported a failure for a change that took effect](bugs/double-click-on-account-page.md)
- [A double click on the sign-in or sign-up page gave an error](bugs/double-click-on-sign-in.md)
- [A failover invalidated a fresh emailed code](bugs/failover-invalidates-code.md)
- [A feed generator's 429 paused all anonymous reads through a host](bugs/proxied-retry-after-pauses-host.md)
- [A follower sent the client's address to another service](bugs/group-headers-reach-other-services.md)
- [A former host without the directory acknowledged writes and served its copy](bugs/former-host-without-the-directory.md)
- [A former leader consumed a new DPoP proof](bugs/former-leader-consumes-proof.md)
- [A former leader kept a relayed move that had been undone](bugs/former-leader-keeps-relayed-move.md)
- [A full pool aborted progressing transfers and kept stalled ones](bugs/progressing-transfers-are-aborted.md)
- [A handover of leadership failed a change of handle](bugs/handover-fails-identity-change.md)
- [A handover of leadership failed OAuth requests and forms](bugs/handover-fails-oauth-requests.md)
- [A hijacker's changes defeated the operator's password reset](bugs/account-changes-defeat-password-reset.md)
- [A host accepted a post that no view shows](bugs/large-post-is-accepted-but-not-shown.md)
- [A host buffered large proxied responses without a bound](bugs/proxied-responses-are-buffered-without-a-bound.md)
- [A host group accepted state that its oldest member could not keep](bugs/new-state-in-mixed-host-group.md)
- [A host panicked at its shutdown while the directory was unreachable](bugs/lease-renewal-reads-a-closed-store.md)
- [A leaked session could use another host's rotation key](bugs/leaked-session-uses-other-host.md)
- [A legacy blob reference had no size limit, and a move changed a blob's type](bugs/blob-size-and-type-checks.md)
- [A list of email patterns or references selected nothing](bugs/list-of-email-patterns-selected-nothing.md)
- [A missing value canceled `--dry-run`](bugs/purge-took-a-flag-as-a-value.md)
- [A moderator could publish an account that its owner had deactivated](bugs/moderator-activates-account.md)
- [A move or an abort deleted a download that was the last copy](bugs/move-deletes-its-download.md)
- [A move or an import forgot which revisions were lost](bugs/move-forgets-lost-revisions.md)
- [A named token's change was audited as root's](bugs/named-token-audited-as-root.md)
- [A new host adopted a commit that the former host had signed after the move](bugs/host-adopts-commit-of-lagging-relay.md)
- [A node's first administration token survived every rotation](bugs/first-admin-token-survives-rotation.md)
- [A paused indexer member undid a takedown](bugs/delayed-takedown-copies.md)
- [A paused view made a host run out of file descriptors](bugs/outbound-connections-exhaust-descriptors.md)
- [A proxied read got 401 during a key rotation](bugs/proxied-read-fails-in-key-rotation.md)
- [A purge counted its own changes as unneeded, and did not leave a dead member](bugs/purge-miscounts-after-failover.md)
- [A purge deleted an account that no longer matched](bugs/purge-ignores-later-changes.md)
- [A purge hid only its first batch while the archive was unavailable](bugs/purge-stops-in-archive-outage.md)
- [A purge's patterns were not a shell's](bugs/patterns-differ-from-a-shell.md)
- [A read through the host lacked its own write while a query node stopped](bugs/own-read-while-query-node-stops.md)
- [A reassigned domain stayed taken](bugs/reassigned-handle-stays-taken.md)
- [A recovery named a host that lacked the account](bugs/recovery-names-a-host-without-the-account.md)
- [A recovery rolled back an account that its user had not named](bugs/recovery-ignores-account-flag.md)
- [A recovery took a lagging view's revision](bugs/recovery-takes-older-view.md)
- [A repeated applyWrites committed again, or failed](bugs/repeated-apply-writes.md)
- [A repeated flag kept only its last value](bugs/repeated-flag-keeps-last-value.md)
- [A repeated revocation of a token hid that it was not archived](bugs/repeated-revocation-hides-outage.md)
- [A report whose URI had a handle stayed open after the takedown](bugs/report-with-handle-stays-open.md)
- [A request in progress outlived a password change](bugs/request-outlives-revocation.md)
- [A response with status 101 defeated every timeout](bugs/unrequested-status-101.md)
- [A resumed recovery moved a stale export](bugs/resumed-recovery-uses-stale-export.md)
- [A return to a former host replaced writes that a recovery had left there](bugs/return-replaces-writes-of-the-earlier-stay.md)
- [A revoked token completed a request that it had opened](bugs/revoked-token-completes-request.md)
- [A session prevented a change of the password by changing the handle or key](bugs/identity-change-prevents-password-change.md)
- [A session prevented a change of the password while hashing was slow](bugs/slow-hash-outlasts-reservation.md)
- [A sign-in through a follower failed when the leader changed](bugs/sign-in-fails-with-its-leader.md)
- [A test posted before its relay had subscribed](bugs/relay-subscribes-after-its-backfill.md)
- [A view misjudged the revisions of a did:web that had moved](bugs/web-account-reports-no-stay.md)
- [A wait for a lock or a did:web document starved a request](bugs/lock-wait-outlasts-reservation.md)
- [A write waited for eight retries of a failed key rotation](bugs/write-waits-for-failed-rotation.md)
- [Abandoned `listBlobs` calls starved a host, and five addresses took all imports](bugs/few-clients-starve-a-host.md)
- [An abandoned form undid a later change](bugs/overtaken-form-undoes-later-change.md)
- [An abandoned request undid a later change of an account](bugs/abandoned-request-undoes-account-change.md)
- [An access token could take over an account through `getServiceAuth`](bugs/service-token-takeover.md)
- [An account that moved back was selected by its first sign-up](bugs/return-keeps-first-arrival-time.md)
- [An activation omitted commits without a word](bugs/activation-omits-commits-silently.md)
- [An empty variable dropped a purge's condition](bugs/empty-variable-widens-purge.md)
- [An interrupted identity change was denied, or never ended](bugs/interrupted-identity-change.md)
- [An OAuth grant for preferences included drafts, bookmarks and mutes](bugs/preference-scope-includes-private-state.md)
- [Any private peer could choose the address of its rate limits](bugs/private-peer-chooses-its-address.md)
- [Deletes that met a key rotation were committed one at a time](bugs/rotation-serializes-deletes.md)
- [Deleting and recreating an account cleared its takedowns](bugs/recreation-clears-takedowns.md)
- [describeRepo cut its list of collections silently](bugs/describe-repo-cuts-collections.md)
- [Excess writes waited in a connection pool until they timed out](bugs/writes-behind-a-pool.md)
- [Followers failed writes that the leader accepts](bugs/follower-fails-uploads.md)
- [Large replies made a proxied thread fail](bugs/large-replies-fail-proxied-reads.md)
- [Locally served methods ignored the audience of an `rpc:` scope](bugs/local-method-ignores-audience.md)
- [Notifications were read before they were seen, and new after a move](bugs/notification-read-state.md)
- [One device's preferences undid another's](bugs/concurrent-preference-changes.md)
- [One failed probe lifted all mutes for an hour](bugs/failed-probe-lifts-mutes.md)
- [Pages of bookmarks and mutes ignored revisions, or called a post deleted](bugs/pages-of-private-lists.md)
- [Periodic stalls of a host's writes](bugs/write-stalls.md)
- [Revoking a mistyped invite code reported success](bugs/revoking-unknown-invite-succeeds.md)
- [Saving settings erased newer private state while an account was deactivated](bugs/preferences-erase-private-state.md)
- [`ScopeMissingError` named a scope that cannot be granted](bugs/scope-error-names-invalid-scope.md)
- [The audit log did not say which invite code was disabled](bugs/audit-log-names-no-invite.md)
- [The audit log had a change of handle that had failed](bugs/audit-log-has-failed-handle-change.md)
- [The audit log's text had the wrong last change](bugs/audit-log-misorders-changes.md)
- [The fifth attempt of an overtaken request undid a later write](bugs/fifth-attempt-undoes-later-write.md)
- [The host's own retries used up an account's rate limit](bugs/attempts-consume-rate-limit.md)
- [The host's pages accepted a password of one character](bugs/short-password-at-reset.md)
- [The host's proxy followed redirects](bugs/proxy-follows-redirects.md)
- [The lookup of a request ID ignored the last level's bloom filters](bugs/request-lookup-ignores-filters.md)
- [The move of an inactive account made every notification unread](bugs/read-state-of-inactive-account.md)
- [The policy of a new host made a relay describe every host](bugs/new-policy-describes-every-host.md)
- [The printed reversal of a purge reinstated other accounts](bugs/reversal-names-another-purge.md)
- [The redaction of invite codes read two rows for each letter](bugs/long-reports-stall-a-viewer.md)
- [The revision of a deleted record counted as lost](bugs/deleted-record-counts-as-lost.md)
- [Three kinds of 429 lacked `Retry-After`, and a generator's empty page lost its cursor](bugs/missing-retry-after.md)
- [Deferred deletes were never answered beside busy connections](bugs/deferred-deletes-starve-beside-busy-connections.md)
- [A saturated host refused batches of deletes, which came back at a higher cost](bugs/refused-deletes-return-through-followers.md)
- [Single deletes failed other accounts' writes](bugs/single-deletes-fail-other-writes.md)

### Moves between hosts

- [`--abort` reported a success that was none](bugs/abort-reports-false-success.md)
- [`--late-writes keep` overwrote a deactivated account on a standard host](bugs/late-writes-on-a-host-that-reports-no-arrival.md)
- [`--late-writes keep` overwrote an account that another device had moved](bugs/late-writes-after-another-devices-move.md)
- [A backup from before an import restored an empty account](bugs/backup-before-an-import.md)
- [A blob that the new host had taken down stopped every move](bugs/taken-down-blob-stops-a-move.md)
- [A continued recovery could not download the later posts from a view](bugs/continued-recovery-cannot-download-from-a-view.md)
- [A continued recovery ignored a view that it had never read](bugs/continued-recovery-ignores-a-named-view.md)
- [A continued recovery made a deactivated account public if its view had rebooted](bugs/continued-recovery-ignores-an-unconfirmed-deactivation.md)
- [A delayed import replaces an active repository at the reference PDS](bugs/delayed-import-at-a-standard-host.md)
- [A delayed request of a migration undid a later one](bugs/delayed-migration-request.md)
- [A fenced host acknowledged drafts, mutes, bookmarks and preferences](bugs/fenced-host-acknowledges-private-state.md)
- [A fenced host acknowledged updateSeen](bugs/fenced-host-acknowledges-read-state.md)
- [A former host reported changes of its old copy as the account's](bugs/former-host-reports-success.md)
- [A host acknowledged writes with a key that a recovery had revoked](bugs/revoked-host-acknowledges-writes.md)
- [A large audit log made a takeover permanent](bugs/large-audit-log-prevents-recovery.md)
- [A move adopted or lost the late writes of a standard host](bugs/late-writes-of-a-standard-host.md)
- [A move could not be completed after a sign-out](bugs/signed-out-move-cannot-resume.md)
- [A move dropped an upload whose content had a record that was deleted later](bugs/move-drops-an-upload-that-precedes-a-deletion.md)
- [A move dropped two kinds of acknowledged upload](bugs/move-drops-acknowledged-uploads.md)
- [A move failed for preferences that the host had accepted](bugs/escaped-preferences-block-move.md)
- [A move made a deactivated account public](bugs/move-publishes-deactivated-account.md)
- [A move made every notification unread while the old host's view was down](bugs/move-without-a-view-loses-read-state.md)
- [A move made recently read notifications unread](bugs/move-reads-seen-time-before-the-fence.md)
- [A move to the reference PDS omitted a blob that had been uploaded there before](bugs/temporary-blob-on-the-reference-host.md)
- [A move took an emptied account for a new one](bugs/resumed-move-reactivates-emptied-account.md)
- [A move undid a deactivation during its last copy](bugs/deactivation-after-the-fence.md)
- [A move with the standard methods skipped the last commits](bugs/move-skips-previous-host.md)
- [A new host signed below a revision that views had accepted](bugs/imported-revision-is-lowered.md)
- [A preference outside `app.bsky` blocked a move to the reference PDS](bugs/foreign-preference-blocks-move.md)
- [A recovery after a failure in the step `create` made a deactivated account public](bugs/recovery-forgets-a-deactivation.md)
- [A recovery back to the revoked host reported success and did nothing](bugs/recovery-to-the-revoked-host-does-nothing.md)
- [A recovery changed the directory before it found a damaged backup](bugs/recovery-verifies-too-little.md)
- [A recovery changed the identity before the new host refused its handle](bugs/recovery-checks-handle-too-late.md)
- [A recovery discarded the newer download of an interrupted move](bugs/recovery-discards-download.md)
- [A recovery kept earlier preferences, and reported them as later](bugs/recovery-keeps-earlier-preferences.md)
- [A recovery left a thief's key in control](bugs/recovery-leaves-thief-in-control.md)
- [A recovery made a deactivated account public](bugs/backup-omits-a-deactivation.md)
- [A recovery overwrote a newer copy on a former host](bugs/recovery-overwrites-newer-copy.md)
- [A recovery published an account that one of its sources knew to be deactivated](bugs/recovery-takes-the-status-of-one-source.md)
- [A recovery replaced the only copy of later preferences and drafts](bugs/recovery-overwrites-later-preferences.md)
- [A recovery that completed a move undid a change of the handle](bugs/recovery-undoes-a-handle-change.md)
- [A recovery that continued an unfinished move overwrote a newer copy](bugs/resumed-recovery-overwrites-a-newer-copy.md)
- [A repeated upload overwrote an account that another device had moved](bugs/repeated-upload-overwrites-a-moved-account.md)
- [A resumed migration forgot its source and options](bugs/resumed-migration-forgets-its-intent.md)
- [A resumed move gave up the commits that a restore had lost](bugs/resumed-move-ignores-lost-commits.md)
- [A resumed move left a deactivated account public](bugs/resumed-move-publishes-a-deactivated-account.md)
- [A resumed move never imported again after the new host's restore](bugs/resumed-move-skips-lost-import.md)
- [A resumed move or recovery kept conclusions that no longer held](bugs/resumed-move-keeps-outdated-conclusions.md)
- [A resumed move overwrote an account that was already in use](bugs/resumed-move-overwrites-used-account.md)
- [A resumed move to the reference PDS blamed another device](bugs/import-time-is-taken-for-a-revision.md)
- [A resumed move undid a change of the handle](bugs/move-undoes-a-handle-change.md)
- [A return to a former host revived old mutes, bookmarks and drafts](bugs/return-revives-private-state.md)
- [A second import at the reference PDS lost a record](bugs/second-import-loses-shared-block.md)
- [A split or move put deleted accounts into the successor's Raft log](bugs/move-copies-deleted-account-into-raft-log.md)
- [A takedown at a standard host counted as a deactivation](bugs/takedown-is-backed-up-as-deactivation.md)
- [A truncated blob stopped every migration, and a return ignored the handle](bugs/truncated-blob-stops-migration.md)
- [A verified backup lacked a blob, or kept a damaged one](bugs/verified-backup-lacks-blobs.md)
- [`account delete` did not name the hosts that keep a copy](bugs/delete-command-names-no-other-host.md)
- [An abort confirmed the removal of a second rotation key without a message](bugs/abort-confirms-a-removed-rotation-key.md)
- [An abort restored the rotation keys from before the move](bugs/abort-restores-former-rotation-keys.md)
- [An account that was taken down could not move in the browser](bugs/taken-down-account-cannot-move-in-browser.md)
- [An export forgot the revisions that the account had lost](bugs/export-forgets-lost-revisions.md)
- [`migrate --abort` discarded a published move of the first release](bugs/abort-of-published-format-2-move.md)
- [New views refuse the kept revisions of an earlier release's recovery to a standard host](bugs/earlier-recovery-to-a-standard-host-loses-every-revision.md)
- [The activations of a did:web passed for losses](bugs/activations-of-a-web-account-pass-for-losses.md)
- [The advised `--from-backup` lost the writes of a healthy old host](bugs/advised-backup-loses-writes.md)
- [The advised deletion of a newer copy blocked the recovery](bugs/advised-deletion-blocks-a-recovery.md)
- [The browser reported that a signed move of a taken-down account was canceled](bugs/taken-down-abort-leaves-fence.md)
- [The check of blobs exceeded the rate limit of the reference PDS](bugs/blob-check-exceeds-a-rate-limit.md)
- [The copy of an abandoned move acknowledged `updateSeen`](bugs/abandoned-copy-acknowledges-read-state.md)
- [The former copy of a `did:web` account was never erased](bugs/former-copy-of-a-web-account.md)
- [The former host of a did:web acknowledged writes after the move](bugs/former-host-acknowledges-web-writes.md)
- [The hourly pass erased accounts that had not left](bugs/erasure-of-arriving-account.md)
- [The old host acknowledged writes after a published move](bugs/writes-after-published-move.md)
- [A recovery from an export file activated a deactivated account](bugs/export-omits-a-deactivation.md)
- [A move to a standard host forgot the revisions that a restore had lost](bugs/standard-host-forgets-lost-revisions.md)
- [A move lost a blob that no record referred to yet](bugs/unreferenced-blob-is-not-moved.md)
- [A view met a lost revision after a did:web had returned to a host that had not noticed its departure](bugs/web-account-returns-to-an-unaware-host.md)
- [Views took the revisions that a recovery had kept for lost](bugs/recovery-marks-kept-revisions-as-lost.md)

### Directory and identities

- [A 301 at the directory turned identity changes into false successes](bugs/redirect-discards-directory-operation.md)
- [A cached 404 erased a live did:web](bugs/cached-404-erases-web-account.md)
- [A cached `did:web` document fenced an account on its current host](bugs/cached-document-fences-account.md)
- [A cached did:web document hid an account that had moved in](bugs/cached-web-document.md)
- [A change of the rotation key nullified a concurrent change by the host](bugs/rotation-key-change-nullifies-host-operation.md)
- [A deposed leader published an outdated operation](bugs/deposed-leader-publishes-operation.md)
- [A did:web whose server fails every query was unavailable behind a cache](bugs/failing-queries-make-web-account-unavailable.md)
- [A did:web without a document stayed visible](bugs/removed-web-document.md)
- [A directory leader's clock closes every recovery window](bugs/directory-clock-ahead.md)
- [A directory without its key starts a second log](bugs/directory-without-key-starts-second-log.md)
- [A failed checkpoint request hid a directory's second log](bugs/failed-checkpoint-hides-second-log.md)
- [A first rotation key undid a change of handle or signing key](bugs/first-rotation-key-reverts-identity.md)
- [A former directory passed barriers after a restore](bugs/former-directory-passes-barriers.md)
- [A handle lookup cancelled a later `#identity` event](bugs/identity-event-during-a-lookup.md)
- [A host missed a move in a restored directory](bugs/host-cursor-in-a-restored-directory.md)
- [A host that rebooted during a directory outage answered nothing](bugs/reboot-during-directory-outage.md)
- [A local witness that was removed while cut off passed barriers](bugs/removed-witness-passes-barriers.md)
- [A missing account on the former host ended a fence](bugs/missing-account-ends-web-fence.md)
- [A paused query node understated its identity age](bugs/identity-age-in-transit.md)
- [A relay with `--standard-directory` omitted the events of sign-ups](bugs/standard-directory-drops-sign-ups.md)
- [A replaced rotation key cannot undo its replacement](bugs/replaced-key-cannot-undo.md)
- [A restored directory loses identities that other nodes hold](bugs/restored-directory-loses-identities.md)
- [A slow directory ended its recovery in the middle of a copy's page](bugs/slow-restore-ends-directory-recovery.md)
- [A stranger blocks or weakens a directory's recovery](bugs/stranger-blocks-directory-recovery.md)
- [A view kept the former key and host of a did:web](bugs/former-key-of-a-web-identity.md)
- [A view that restarted during a directory outage refused every read](bugs/restart-without-directory.md)
- [An account stayed fenced after its lost operation had returned to the directory](bugs/returned-operation-leaves-fence.md)
- [An indexer with a new disk knew only the directory member that was down](bugs/empty-indexer-lacks-directory-members.md)
- [An outage behind a cache returned a did:web to its former host](bugs/origin-outage-returns-web-account.md)
- [Hanging handles failed the others of their batch](bugs/hanging-handles-fail-their-batch.md)
- [One paused member stopped a directory's reads during an outage of the archive](bugs/paused-member-stops-a-directory-in-an-archive-outage.md)
- [The export by time skips operations](bugs/export-by-time-skips-operations.md)
- [Two tests failed on a starved processor](bugs/tests-on-a-starved-processor.md)
- [Valid DID documents were misread](bugs/did-documents-are-misread.md)
- [With a standard directory, a token of a new key gets 401](bugs/standard-directory-refuses-a-new-key.md)

### Replication and storage

- [A failed write of a store ended the process without a message](bugs/storage-failure-without-message.md)
- [A paused node hung its share of the requests behind the supplied proxy](bugs/paused-node-hangs-requests-behind-nginx.md)
- [A restart on a full ext4 lost the reserve](bugs/restart-loses-the-disk-reserve.md)
- [A restart on nearly full disks lost a member](bugs/restart-on-nearly-full-disks-loses-a-member.md)
- [A view or relay that restarted on a full disk answered no read](bugs/restart-on-a-full-disk-serves-nothing.md)
- [Concurrent deletions on a full disk ended a host](bugs/concurrent-deletions-exceed-the-disk.md)
- [Deleting an account freed nothing on a full disk](bugs/deleted-account-frees-no-space.md)
- [Deletions ended the followers of a host](bugs/deletions-fill-the-disks-of-followers.md)
- [`Mumble-Members` was trusted too far](bugs/member-lists-trusted-too-far.md)
- [A backup in a new group did not replace a group that still ran](bugs/backup-does-not-replace-running-group.md)
- [A clean shutdown after a long idle time archived nothing](bugs/final-upload-after-retention.md)
- [A crash undoes a change of membership](bugs/crash-undoes-membership-change.md)
- [A dead learner kept a group from registering in its archive](bugs/dead-learner-prevents-registration.md)
- [A disk from before a lost majority serves the abandoned history](bugs/abandoned-history-returns.md)
- [A few requests blocked everyone's writes or sign-ins at a follower](bugs/bodies-block-forwarded-requests.md)
- [A follower with a blocked disk is elected and stays](bugs/blocked-follower-elected.md)
- [A large entry deposes every leader](bugs/large-entry-deposes-leader.md)
- [A member wins one term twice](bugs/term-won-twice.md)
- [A new voter that failed cost its group the majority](bugs/promotion-costs-the-majority.md)
- [A query node stayed on the feed of a stalled or removed member](bugs/feed-of-a-stalled-member.md)
- [A rebooted majority waited for a lost member without end](bugs/rebooted-majority-waits-for-lost-member.md)
- [A removal right after a failure left a group without a majority](bugs/removal-after-a-failure-loses-majority.md)
- [A removed member stays ready](bugs/removed-member-stays-ready.md)
- [A removed member's log kept a group from electing a leader](bugs/non-voter-sets-vote-floor.md)
- [A repeated upgrade merged two histories](bugs/second-upgrade-merges-histories.md)
- [A restore needed more disk than the service](bugs/restore-needs-more-disk-than-the-service.md)
- [A restore of an old disk was forgotten if its takeover failed](bugs/failed-takeover-forgets-restore.md)
- [A restore succeeded without the archive's last objects](bugs/restore-misses-the-end-of-the-log.md)
- [A restored backup applied a change that the host had refused](bugs/backup-applies-refused-change.md)
- [A snapshot or an absent member prolongs deleted data](bugs/deleted-data-outlives-bound.md)
- [A survivor's uncommitted entries reuse sequence numbers (open)](bugs/survivor-tail-reuses-sequence-numbers.md)
- [An empty relay waited for a member that a spare had replaced](bugs/empty-relay-waits-for-replaced-member.md)
- [An old disk answered before it had applied an archived operation](bugs/old-disk-serves-before-release.md)
- [Containers deleted each other's witnesses](bugs/containers-share-a-witness-directory.md)
- [Damage to the last commit is dropped silently](bugs/damaged-last-commit.md)
- [Failover without a tail](bugs/failover-without-a-tail.md)
- [No spare replaced a member whose disk was blocked](bugs/spare-ignores-blocked-disk.md)
- [Nodes stayed with a stopped member behind a reverse proxy](bugs/failover-behind-a-proxy.md)
- [One damaged event stops a member](bugs/damaged-event-stops-member.md)
- [One foreign identity hid a replicated host while its first member was down](bugs/foreign-identity-blocks-member-discovery.md)
- [One member's full disk stopped the writes of its group](bugs/one-full-disk-stops-a-group.md)
- [Repairs, splits and snapshots wrote through the reserve](bugs/bulk-writers-ignore-a-full-disk.md)
- [Requests to a member carried the public URL's Host header](bugs/host-header-of-member-requests.md)
- [Sign-ups ended or blocked a relay or view with a full disk](bugs/directory-replica-spends-the-reserve.md)
- [The erasure trims entries that the store lacks](bugs/erasure-trims-unflushed-entries.md)
- [The first member of a grown group formed a second group on an empty disk](bugs/empty-founder-splits-grown-group.md)
- [The mark of a clean shutdown proved an old copy current](bugs/shutdown-mark-outlives-restart.md)
- [The Raft log for others and the media cache could fill a disk](bugs/caches-fill-the-disk.md)
- [The reserve was too small for an erasure's compaction](bugs/reserve-is-too-small-for-an-erasure.md)
- [The supplied proxy keeps a client on a paused host member](bugs/proxy-keeps-client-on-paused-member.md)
- [Two healthy members elect no leader](bugs/vote-floor-deadlock.md)
- [With a slow archive, a host applied every retry and acknowledged none](bugs/slow-store-applies-every-retry.md)

### Restores and the archive

- [A full disk blocked a deletion with a local archive, and a shutdown during an erasure](bugs/full-disk-blocks-erasure-and-archive.md)
- [A host on an earlier copy of its archive reported no missing blob](bugs/old-copy-of-archive-hides-missing-blobs.md)
- [A host that had crashed did not notice an archive that was rolled back in place](bugs/old-copy-of-the-archive-after-a-crash.md)
- [A rehearsal stopped a running host of 2ed7ce04](bugs/rehearsal-stops-host-of-last-release.md)
- [A relay on the disk of an abandoned upgrade undid later changes of a ban](bugs/abandoned-upgrade-restores-a-lifted-ban.md)
- [A restore during a rolling upgrade did not wait for a relay with an acknowledged commit](bugs/restore-during-upgrade-skips-relay.md)
- [A restored host could not take a commit from a view that had rebooted](bugs/restore-lacks-commit-of-rebooted-view.md)
- [A restored host could not take a commit from a view that hid the account](bugs/restore-skips-what-the-view-hides.md)
- [A restored host made an account public that only its view knew to be hidden](bugs/restore-from-a-view-publishes-a-hidden-account.md)
- [An `async` commit waited for two timeouts of the archive](bugs/async-commit-waits-twice-for-the-archive.md)
- [`checkAccountStatus` counted the blobs of a lost archive as imported](bugs/account-status-counts-lost-blobs.md)
- [`listMissingBlobs` was empty after a lost archive was replaced](bugs/blobs-of-a-lost-archive-are-not-listed.md)
- [Members with separate archives formed a group that failed at its first failover](bugs/members-with-separate-archives.md)
- [`mumble up` waited for the archive of a deleted network](bugs/new-network-waits-for-a-deleted-archive.md)
- [One late member made a later restore wait for a dead relay](bugs/late-member-makes-a-restore-wait-for-every-relay.md)
- [`restore --at` gave states that never existed](bugs/restore-to-a-time-gives-a-state-that-never-existed.md)
- [A change of an identity was reported as not applied, and took effect](bugs/published-change-reported-as-not-applied.md)
- [A delayed upload stopped a service on old disks](bugs/delayed-upload-stops-old-disks.md)
- [A host lost commits that it had acknowledged before the archive had them](bugs/commit-acknowledged-before-it-is-archived.md)
- [A host moved its blobs to a store that it then refused](bugs/blobs-moved-to-a-refused-store.md)
- [A host on an old disk started without the relay that had its last commit](bugs/old-disk-skips-silent-relay.md)
- [A host that restarts on an empty disk denies its accounts](bugs/empty-host-denies-accounts.md)
- [A key rotation on an old disk took a view back](bugs/rotation-on-an-old-disk.md)
- [A large import never completed, and made other accounts' changes fail](bugs/large-import-outruns-the-archive.md)
- [A late relay fenced new accounts repeatedly](bugs/late-relay-fences-repeatedly.md)
- [A late relay's cursor counted as a loss](bugs/late-relay-cursor-counts-as-a-loss.md)
- [A leader took its follower's event for a lost one](bugs/disk-check-before-apply.md)
- [A leftover no-archive setting silently disabled the archive](bugs/no-archive-overrides-variable.md)
- [A lying relay fenced accounts, or returned an old seal](bugs/lying-relay-in-recovery.md)
- [A minimum revision of a lost write was met](bugs/minimum-revision-of-a-lost-write.md)
- [A move back from a restored host replaced the only complete repository](bugs/move-from-restored-host-replaces-former-copy.md)
- [A recovering host waited for requests that it held itself](bugs/recovery-waits-for-its-own-requests.md)
- [A relay could mark a request as executed](bugs/relay-marks-request-as-executed.md)
- [A relay demoted a restored host](bugs/relay-demotes-restored-host.md)
- [A relay gave anyone the skipped commits of an inactive account](bugs/recovery-frames-of-inactive-account.md)
- [A relay that stopped soon after its first subscription skipped events](bugs/relay-forgets-first-cursor.md)
- [A repeated key rotation superseded a silent relay's commits](bugs/former-machine-repeats-rotation.md)
- [A repeated restore to a time disabled current credentials](bugs/repeated-restore-disables-current-credentials.md)
- [A restarted relay's cursor hid its later events from a host](bugs/stored-cursor-hides-later-events.md)
- [A restore announced an inactive account as active](bugs/restore-announces-earlier-activation.md)
- [A restore around a key rotation locked the account](bugs/restore-around-key-rotation.md)
- [A restore gave up an arrival whose commits a relay still had](bugs/restore-ignores-previous-host.md)
- [A restore hid a commit that a reboot had lost](bugs/restore-ends-pending-comparison.md)
- [A restore ignored skipped commits above a relay's head](bugs/restore-ignores-skipped-commits.md)
- [A restore left a departed account's copy outdated, without a mark](bugs/restore-skips-departed-account.md)
- [A restore left an account with `handle.invalid`](bugs/restore-keeps-outdated-handle.md)
- [A restore missed events in a relay's socket](bugs/restore-misses-unread-events.md)
- [A restore never ended after a start on an empty disk](bugs/restore-waits-after-not-found.md)
- [A restore published commits of a desynchronized account](bugs/restore-publishes-hidden-commits.md)
- [A restore to a time by the last release lost every password in an upgrade](bugs/restore-by-the-last-release-disables-every-password.md)
- [A restored host forked below a revision that a relay could not prove](bugs/restore-forks-below-unsigned-revision.md)
- [A restored host missed events that a relay had received but not stored](bugs/restore-misses-events-in-relay.md)
- [A restored host served a head that it knew to be outdated](bugs/restored-host-serves-outdated-head.md)
- [A restored host waited for a dead relay without a reason](bugs/restored-host-waits-for-dead-relay.md)
- [A retry after a restore republished a deleted post](bugs/restore-forgets-request-ids.md)
- [A second restore forgot that an inactive account must be signed again](bugs/second-restore-forgets-deferred-signature.md)
- [A second restore took a departed account's outdated copy for complete](bugs/second-restore-forgets-departed-loss.md)
- [A starting relay reported no cursor for its hosts](bugs/starting-relay-reports-no-cursor.md)
- [A survivor and a backup answer from a state that may be old](bugs/answers-before-recovery.md)
- [A witness vouches for a disk after the member ran elsewhere](bugs/witness-of-former-machine.md)
- [A write that had waited for the archive started after its client had left](bugs/write-started-after-its-client-left.md)
- [An existing host acknowledged changes with an empty archive](bugs/acknowledged-before-the-registration.md)
- [An old disk from a group of one elects itself](bugs/old-disk-of-sole-voter.md)
- [An unmounted volume became a new archive](bugs/unmounted-volume-becomes-a-new-archive.md)
- [Any client could make a host give up a relay's commit](bugs/claim-supersedes-a-relays-commit.md)
- [During an outage of the archive, each retry of a refused commit published it again](bugs/commit-applied-during-an-archive-outage.md)
- [FutureCursor lowered the seq that a relay had stored for a host](bugs/future-cursor-lowers-stored-seq.md)
- [The archive's latency limited a view's repairs](bugs/slow-archive-slows-repairs.md)
- [The backup of an empty node replaced a complete backup](bugs/backup-of-empty-node-replaces-backup.md)
- [The final upload omitted the last commit](bugs/final-upload-omits-last-commit.md)
- [The first commit after a restore declares the revisions that it skips](bugs/first-commit-after-a-restore.md)
- [The former group served beside a restored host](bugs/former-group-after-restore.md)
- [The import of a restored head leaves `RepoBehind`](bugs/import-of-the-restored-head.md)
- [The minimum revision of a lost write was met after a deletion](bugs/minimum-revision-of-a-lost-write-after-a-deletion.md)
- [The rehearsal of a restore stopped the real host](bugs/rehearsal-stops-the-real-host.md)
- [Transfers failed for ever on slow, interrupted or slightly different stores](bugs/transfers-fail-on-real-object-stores.md)
- [Views disagreed with a host that had gone back](bugs/views-disagree-after-host-rollback.md)
- [A restore to a time did not announce an account that it gave up](bugs/given-up-account-is-not-announced.md)
- [The limit of segments doubled the write time of a large host](bugs/limit-of-segments-doubles-write-time.md)
- [The download of a snapshot started again after an outage of 25 s](bugs/snapshot-download-restarts-after-an-outage.md)

### Relays and synchronization

- [A banned host's commit kept a replay from confirming a view's disk](bugs/banned-commit-blocks-replay.md)
- [A did:web without a document blocked a relay's replay of statuses](bugs/dead-web-account-blocks-status-replay.md)
- [A healthy view fetched the commits of a busy did:web](bugs/late-web-commits-are-fetched.md)
- [A lagging relay made a restored host ignore its view's inactive status](bugs/lagging-relay-overrides-a-views-inactive-status.md)
- [A mirror resumed a reused cursor without a notice](bugs/mirror-resumes-reused-cursor.md)
- [A partition never reached the end of a relay's replay](bugs/partition-never-ends-its-replay.md)
- [A relay forgot a held commit that a later one had replaced](bugs/replaced-held-commit-is-forgotten.md)
- [A relay that had lost a deactivation published no reactivation](bugs/unarchived-deactivation-hides-a-reactivation.md)
- [A relay's replay confirmed a recent copy of a view's disk too early](bugs/replay-confirms-unsettled-accounts.md)
- [A stalled standard relay confirms a recent copy of a view's disk (open)](bugs/stalled-standard-relay-ends-its-replay.md)
- [A throttled repair downloaded its whole backlog for every few commits](bugs/throttled-repairs-download-their-backlog-repeatedly.md)
- [An account whose requests fail blocks a relay's replay of statuses](bugs/failing-account-blocks-status-replay.md)
- [An empty relay never published a commit that another account had overtaken](bugs/empty-relay-omits-overtaken-commit.md)
- [An empty relay omitted a commit of a host whose clock was behind](bugs/audit-covers-revisions-of-a-slow-clock.md)
- [One host with endless pages stopped a relay's `listReposByCollection`](bugs/endless-pages-stop-a-collection-listing.md)
- [`pendingGaps` stayed above zero after a host's upgrade](bugs/postponed-gap-is-not-retried.md)
- [A backlog that expired by age was not spooled](bugs/retention-age-is-not-announced.md)
- [A ban by name missed a host without TLS](bugs/ban-by-name-misses-host.md)
- [A busy host never compared itself with a late relay](bugs/busy-host-skips-late-comparison.md)
- [A busy repository was exported again and again](bugs/busy-repository-is-exported-forever.md)
- [A catch-up or a purge took the readers' processors](bugs/catch-up-delays-reads.md)
- [A corrupt spooled frame displaced another relay's copy](bugs/corrupt-spooled-frame-displaces-valid-copy.md)
- [A deactivation or takedown was lost](bugs/status-change-is-lost.md)
- [A deactivation right after a key rotation or a move gave 503](bugs/deactivation-after-new-epoch.md)
- [A distant relay trimmed a backlog before the view had copied it](bugs/backlog-copier-limited-by-round-trip.md)
- [A dozen slow exports froze a view](bugs/slow-exports-freeze-view.md)
- [A few failing accounts delayed every check of their host](bugs/failing-accounts-delay-their-host.md)
- [A few hundred broken accounts hid their whole host after a reboot](bugs/broken-accounts-hide-host.md)
- [A flood of small commits kept every bulk commit waiting](bugs/small-commits-starve-bulk-ones.md)
- [A host did not tell an empty relay to crawl it](bugs/host-does-not-renew-crawl.md)
- [A lagging mirror reported no staleness](bugs/mirror-reports-no-staleness.md)
- [A lying relay postponed a repair without limit](bugs/announcements-postpone-repair.md)
- [A mirror answered a valid cursor with FutureCursor](bugs/mirror-of-lagging-member.md)
- [A mirror behind a congested link reported no staleness](bugs/congested-mirror-reports-no-staleness.md)
- [A mirror dropped its relay's OutdatedCursor](bugs/mirror-hides-outdated-cursor.md)
- [A mirror refused a cursor that its relay had issued](bugs/mirror-refuses-a-lost-cursor.md)
- [A named view that was behind an old disk confirmed it](bugs/lagging-named-view-confirms-old-disk.md)
- [A named view that was down kept a whole view from serving](bugs/named-view-blocks-readiness.md)
- [A purge that is slow to store exceeds its share of a view](bugs/slow-purge-exceeds-its-share.md)
- [A relay dropped commits that its own repair had overtaken](bugs/relay-drops-overtaken-commits.md)
- [A relay dropped most of a backlog that it skipped](bugs/relay-drops-a-skipped-backlog.md)
- [A relay hid the status of an inactive account after a key rotation](bugs/relay-hides-status-in-new-epoch.md)
- [A relay never crawled a host on a private http:// address](bugs/crawl-request-omits-scheme.md)
- [A relay postponed a repair, or readiness, without end](bugs/relay-postpones-repair-without-end.md)
- [A relay published commits that a host had signed while the account was elsewhere](bugs/relay-publishes-commits-from-before-a-return.md)
- [A relay published commits twice after a partial write, and refused its own cursor](bugs/relay-repeats-torn-batch.md)
- [A relay reserved no numbers in a replaced archive](bugs/replaced-archive-lacks-reservation.md)
- [A relay sent no `#sync` for an account that returned from a deletion](bugs/relay-omits-sync-after-return.md)
- [A relay that had never read a host stood in for one that had banned it](bugs/empty-relay-beside-a-ban.md)
- [A relay that started empty denied that accounts exist](bugs/empty-relay-denies-accounts.md)
- [A relay uses a directory entry before it is durable](bugs/relay-uses-entry-before-it-is-durable.md)
- [A relay's archive lifted a later ban](bugs/archive-lifts-a-later-ban.md)
- [A restarted relay did not look for a host's members again](bugs/restarted-relay-forgets-host-members.md)
- [A restarted view fetched repositories whose commits its relay retained](bugs/restored-spool-opens-false-gap.md)
- [A stall was charged as work](bugs/stall-is-charged-as-work.md)
- [A standard host was never audited or repaired](bugs/standard-host-is-not-audited.md)
- [A view and a relay that started empty together denied existing accounts](bugs/rebuilt-view-and-relay-deny-accounts.md)
- [A view fetched an account that was waiting in a busy relay](bugs/overtaken-account-is-fetched.md)
- [A view never erased an account that a standard host had deleted](bugs/standard-deletion-is-not-erased.md)
- [A view of selected collections missed a takedown during its first export](bugs/partial-view-misses-takedown-during-export.md)
- [A view that lagged in a purge lost its backlog, and fetched the repositories](bugs/purge-outlasts-the-relays-retention.md)
- [A view that was paused during a catch-up fetched undamaged repositories](bugs/paused-view-drops-its-backlog.md)
- [A view waited for a commit from before its first subscription](bugs/late-first-subscription.md)
- [A view without relays alternated between stale and ready](bugs/staleness-flaps-without-relays.md)
- [A view's restart discarded its spooled backlog](bugs/restart-discards-spooled-backlog.md)
- [Accounts that moved in bypassed a relay's limit](bugs/moved-accounts-bypass-limit.md)
- [After a restart of a host, a view met lost revisions for good](bugs/outage-of-a-host-hides-its-lost-revisions.md)
- [An account that its host had lost stayed visible](bugs/lost-account-stays-visible.md)
- [An account that was inactive without a known reason stayed unknown](bugs/desynchronized-account-stays-unknown.md)
- [An account that was not fetched was "not found"](bugs/unfetched-account-is-not-found.md)
- [An empty relay admitted other accounts under a limit](bugs/empty-relay-admits-other-accounts.md)
- [An empty relay listed a part of a collection as all of it](bugs/empty-relay-lists-a-collection-as-complete.md)
- [An empty relay repeated or omitted commits](bugs/empty-relay-misjudges-published-commits.md)
- [An empty relay whose clock was behind lowered its sequence numbers](bugs/empty-relay-clock.md)
- [An import abandoned accounts for good](bugs/import-abandons-accounts.md)
- [An import canceled every attempt at a large repository](bugs/import-cancels-slow-export.md)
- [An import overrode the host that had returned](bugs/import-overrides-returned-host.md)
- [An inactive account with a new key stayed unavailable](bugs/inactive-account-stays-unavailable.md)
- [Another spelling of a name evaded a domain's ban](bugs/unicode-spelling-evades-domain-ban.md)
- [Changes of status kept a new view from serving](bugs/status-changes-block-new-view.md)
- [Commits of `did:web` accounts were dropped, or cost an export](bugs/web-commits-are-dropped.md)
- [Declaring a host gone did not release its accounts](bugs/declared-gone-host-stays-unavailable.md)
- [Events ended the wait for a new host early](bugs/hints-end-the-wait-for-an-activation.md)
- [Fetched commits were outside the memory budget](bugs/fetched-commits-outside-budget.md)
- [Hosts of `did:web` accounts were forgotten, and moves were not noticed](bugs/web-only-host-is-not-audited.md)
- [Listings used the reserve for repairs](bugs/listings-use-the-reserve-for-repairs.md)
- [One account's backlog delayed its whole host in a relay, and was fetched by a view](bugs/relay-backlog-delays-host.md)
- [One failed or silent `getFrames` cost fetches or 10 s](bugs/get-frames-failure-discards-backlog.md)
- [One failing account blocked a view of selected collections](bugs/failing-probe-blocks-partial-view.md)
- [One failing page of listRepos stopped the audit of a standard host](bugs/failing-page-stops-sweep.md)
- [One large frame blocked a stream for good](bugs/oversized-frame-blocks-stream.md)
- [Repairs published several times the rate of `throttle-host`, which nothing reported](bugs/repairs-exceed-a-hosts-rate.md)
- [Replays of a stream competed with commits as equals](bugs/replays-bypass-the-scheduler.md)
- [Slow hosts kept others from repairs and from the copy of their seals](bugs/slow-hosts-starve-others.md)
- [The deletion of an inactive account was lost](bugs/deletion-of-inactive-account-is-lost.md)
- [Three kinds of request used up a host's rate limit](bugs/requests-bypass-the-pacing-of-a-host.md)
- [Valid repositories could not be read](bugs/valid-repositories-are-unreadable.md)
- [A distant relay or mirror never caught up](bugs/distant-backlog-never-drains.md)
- [An empty relay omitted the changes of status and identity that it had missed](bugs/empty-relay-omits-changes-of-status-and-identity.md)
- [A view that started empty with its relay denied the accounts of a host that was down](bugs/empty-view-trusts-an-empty-relay.md)
- [A slow store passed for an outage of the directory](bugs/slow-sink-passes-for-an-outage.md)
- [A sweep after an outage hid the host's next outage](bugs/fallback-sweep-hides-a-second-outage.md)
- [A view that was behind demoted honest relays, and fetched undamaged repositories](bugs/lagging-view-blames-its-relays.md)
- [A mirror with a backlog exited on a full disk](bugs/mirror-overfills-its-disk.md)
- [An overload postponed the repair of a withheld commit by 30 minutes](bugs/overload-postpones-a-repair.md)
- [A purge stayed throttled in a view with idle processors](bugs/promoted-worker-keeps-a-stale-limit.md)
- [A relay dropped the only copy of a commit when a host on an old disk answered first](bugs/relay-drops-a-held-commit-for-an-old-disk.md)
- [A relay whose retention exceeded its disk stopped each second](bugs/relay-on-a-small-disk-stalls.md)
- [Views and mirrors could not catch up with a saturated relay](bugs/replays-starve-on-a-saturated-relay.md)

### Views

- [`#C++` also counted as `#c`](bugs/hashtag-matches-its-prefix.md)
- [A chain of false roots lifted a threadgate outside threads](bugs/chain-of-false-roots.md)
- [A detached quote hid the mention in the same post](bugs/detached-quote-drops-mention.md)
- [A grouped notification showed a parent across a block](bugs/grouped-notification-shows-parent-across-block.md)
- [A move retired its source for a partition that had been emptied](bugs/move-to-an-emptied-partition.md)
- [A partitioned view ranked too few candidates](bugs/top-search-ranks-short-window.md)
- [A query node kept every DID that a reader had ever followed](bugs/followed-dids-stay-in-memory.md)
- [A rebuilt partition inherited the takedowns of another view](bugs/views-with-one-secret-share-takedowns.md)
- [A split into partitions with other collections named no cause](bugs/split-with-other-collections.md)
- [A takedown that was imported from another view could not be reversed](bugs/imported-takedown-outlasts-reinstatement.md)
- [A topic's word with punctuation never matched](bugs/topic-word-never-matches.md)
- [A view applied two PNG chunks that Chromium ignores](bugs/png-chunks-that-chromium-ignores.md)
- [A view dropped `Mumble-Incomplete` after an import that had supplied nothing](bugs/import-without-accounts-drops-the-mark.md)
- [A view on a recent copy of its disk showed an earlier revision](bugs/recent-copy-lacks-a-fetched-commit.md)
- [An animated PNG was served as its fallback image](bugs/animated-png-shows-its-fallback.md)
- [An import dropped `Mumble-Incomplete` if the named view supplied only some accounts](bugs/import-from-a-view-that-lacks-some-accounts.md)
- [Each deep reply of a feed searched its whole thread](bugs/deep-replies-slow-feeds.md)
- [ffmpeg outlived a killed view](bugs/ffmpeg-outlives-a-killed-view.md)
- [`followersCount` included blocked followers while a list's owner was withheld](bugs/followers-count-with-a-withheld-list-owner.md)
- [`getFollowers?sort=top` refused its own cursor](bugs/ranked-followers-refuse-their-cursor.md)
- [Jobs that waited for ffmpeg kept evicted originals open](bugs/waiting-jobs-keep-evicted-originals.md)
- [`Mumble-Incomplete` came as two header lines](bugs/incomplete-header-has-two-lines.md)
- [`partition move` refused a new partition that was still starting](bugs/partition-move-refuses-a-starting-successor.md)
- [`posts_and_author_threads` kept replies to a deleted root](bugs/own-threads-keep-replies-to-a-deleted-root.md)
- [Requests without a body held every export slot of a view](bugs/stalled-requests-block-exports.md)
- [The thumbnail of an HDR video had another contrast than in Chromium](bugs/hdr-thumbnail-has-another-contrast.md)
- [`video.mp4` served files that were no MP4](bugs/original-video-is-not-validated.md)
- [A backup from just before a split passed for current](bugs/backup-from-before-a-split.md)
- [A busy timeline or a gated viral post was never served](bugs/late-items.md) (**superseded** by [A read keeps the snapshot at which it began](decisions/pinned-reads.md))
- [A cold cache refused reads beside idle processors](bugs/cold-cache-refuses-reads.md)
- [A color profile could exhaust a view's time or memory](bugs/color-profile-exhausts-time-and-memory.md)
- [A deactivation lifted the account's threadgates](bugs/deactivation-lifts-threadgates.md)
- [A deep read of a changing list needed a fill for each cached window](bugs/window-eviction-repeats-fills.md) (**superseded** by [A read keeps the snapshot at which it began](decisions/pinned-reads.md))
- [A feed repeated a post that two entries named](bugs/listed-feed-repeats-a-post.md)
- [A feed showed a refused reply as a parent](bugs/feed-shows-a-refused-parent.md)
- [A host stayed declared gone after it had returned](bugs/declaration-outlives-the-outage.md)
- [A Jetstream cursor from a burst repeated events after a split](bugs/successor-counts-as-trimmed.md)
- [A labeler's takedown of an author refused the replies that the author's list allows](bugs/label-takedown-empties-the-list-of-a-gate.md)
- [A leftover `--standby` stopped a partition's rebuild](bugs/leftover-standby-flag.md)
- [A long list showed part of a commit](bugs/part-of-a-commit-in-a-long-list.md) (**superseded** by [A read keeps the snapshot at which it began](decisions/pinned-reads.md))
- [A long trimmed video got no playlist, and trimmed audio was played](bugs/trimmed-videos-without-playlist-or-with-cut-audio.md)
- [A minimum position was met while the feed had none](bugs/minimum-position-while-feed-starts.md)
- [A move retired its source before the successor could ingest](bugs/successor-without-a-directory.md)
- [A muted list lapsed while its owner was unknown](bugs/muted-list-lapses.md)
- [A page behind many hidden items timed out](bugs/hidden-items-time-out-a-page.md)
- [A page of muted notifications kept older ones unread](bugs/muted-notifications-keep-badge.md)
- [A page showed only the older posts of an account that had just been confirmed](bugs/account-confirmed-during-an-assembly.md)
- [A parent that named a false root lifted the threadgate for its replies](bugs/false-root-of-a-parent-lifts-a-threadgate.md)
- [A partition that became slow failed the reads of healthy ones](bugs/slow-partition-takes-the-turns-of-others.md)
- [A playlist showed the frames that its author had trimmed](bugs/playlist-shows-trimmed-frames.md)
- [A PNG with the transfer function of video was too bright](bugs/png-with-video-transfer-is-too-bright.md)
- [A portrait video played sideways from its playlist](bugs/playlist-drops-rotation.md)
- [A query node acknowledged a takedown that its reads did not apply](bugs/takedown-acknowledged-before-it-holds.md)
- [A query node with a lagging feed reported no staleness](bugs/lagging-query-node-reports-no-staleness.md)
- [A query node without `--default-labeler` lifted the other nodes' takedowns](bugs/node-without-flag-withdraws-takedowns.md)
- [A read with a minimum revision gave 401 or an empty timeline](bugs/first-read-of-a-new-account.md)
- [A rebuilt view omits the replies under an inactive account's post](bugs/rebuilt-view-omits-replies-under-an-inactive-root.md)
- [A record that violated its lexicon's `key` reached `Extract`](bugs/app-indexes-a-record-with-an-invalid-key.md)
- [A refused quote notified once its subject was deleted](bugs/refused-quote-of-a-deleted-post.md)
- [A reply to a parent that the view never received chooses its own root](bugs/reply-to-an-unknown-parent-names-its-root.md)
- [A request with an accept header relied on the partition's copy of a takedown](bugs/accept-header-lifts-default-takedowns.md)
- [A rolling upgrade left one member with wrong counts](bugs/format-2-follower-counts.md)
- [A search across a move of a partition omitted new posts](bugs/search-keeps-windows-of-a-replaced-cache.md)
- [A search omitted a match of an account whose revision it reported](bugs/search-omits-match-of-a-shown-account.md)
- [A search omitted a withheld account without a mark](bugs/search-loses-the-mark-of-an-earlier-window.md)
- [A search omitted an account that was renamed during it](bugs/account-search-omits-a-renamed-account.md)
- [A search or a page of bookmarks mixed revisions](bugs/search-and-bookmarks-at-one-revision.md)
- [A search showed a part of a reactivated account](bugs/search-shows-part-of-a-reactivated-account.md)
- [A second suspicion discarded the result of a check](bugs/second-suspicion-discards-a-check.md)
- [A shared ranking had no mark](bugs/shared-ranking-loses-its-mark.md)
- [A split did not say why it never ended](bugs/split-does-not-say-why-it-waits.md)
- [A split or move lost a claimed handle and the status beneath a takedown](bugs/state-lost-in-a-split.md)
- [A stranger's record made the official client reject whole responses](bugs/record-fails-the-official-client.md)
- [A takedown stayed if its labeler discarded the negation unread](bugs/discarded-negation-leaves-a-takedown.md)
- [A timeline lacked the newest posts of a withheld account without a mark](bugs/timeline-omits-part-of-a-withheld-account.md)
- [A timeline stayed refused after the follows fell below the limit](bugs/timeline-stays-refused-below-the-follow-limit.md)
- [A video of 8.5 KB took ffmpeg to 2.1 GB](bugs/small-video-exhausts-memory.md)
- [A video with PCM audio had no playlist](bugs/playlist-refuses-pcm-audio.md)
- [A video's stream was served for up to 60 s after its host's takedown](bugs/derived-video-files-outlive-a-takedown.md)
- [A view fetched and served media of a host that it had banned](bugs/media-of-a-banned-host.md)
- [A view never erased an account whose owner had emptied it](bugs/emptied-account-is-not-erased.md)
- [A view of selected collections ignored the block of an untracked account's list](bugs/partial-view-ignores-a-list-block.md)
- [A view of selected collections streamed one that it does not store](bugs/partial-view-streams-an-absent-collection.md)
- [A view served while its record still said that it had stopped](bugs/view-serves-before-clearing-its-shutdown-mark.md)
- [A view that missed a move guessed which writes it had lost](bugs/view-guesses-what-a-move-lost.md)
- [A view's exports ignored minimum revisions, and ran ahead of its other reads](bugs/export-ignores-minimum-revision.md)
- [A view's old disk at the archived position showed a deleted post](bugs/view-copy-at-recorded-position.md)
- [A withheld account stayed in counts](bugs/superseded-accounts-in-counts.md)
- [A withheld or unconfirmed account counted as absent](bugs/unknown-accounts-counted-as-absent.md)
- [An account without a valid handle was not found by its DID](bugs/search-by-did-needs-a-handle.md)
- [An animation was cropped to the rectangle of its first frame](bugs/animation-is-cropped-to-first-frame.md)
- [An app could not read the list of the empty key](bugs/app-ignores-the-empty-key.md)
- [An app's `FollowersOf` included the followers that the account blocks](bugs/app-followers-include-blocked-accounts.md)
- [An app's page of two lists skipped entries](bugs/page-of-two-lists.md)
- [An app's query listed an unknown account as empty](bugs/app-lists-an-unknown-account-as-empty.md)
- [An app's result had the field `omitMutedFrom`](bugs/app-result-has-an-internal-field.md)
- [An app's search covered half of a Chinese or Japanese text](bugs/app-search-misses-unspaced-text.md)
- [An assembly could see an account as confirmed, and then as unconfirmed](bugs/account-refilled-as-unconfirmed-during-an-assembly.md)
- [An author's deactivation let blocked followers pass a threadgate](bugs/inactive-author-lifts-blocks-of-a-gate.md)
- [An author's replies to their own post ignored the size limit of a page](bugs/continuations-exceed-the-page-size.md)
- [An import revived a deleted account, and adopted another operator's takedown](bugs/named-views-ranked-statuses-wrongly.md)
- [An inactive viewer read without its own blocks and follows](bugs/inactive-viewer-reads-without-its-blocks.md)
- [An unconfirmed account was served with a deleted post](bugs/unconfirmed-account-is-served.md)
- [Anonymous requests filled a relay's and a view's memory](bugs/anonymous-requests-fill-memory.md)
- [Apps received placeholder times and creators](bugs/placeholder-times-in-apps.md)
- [Blocked accounts and redacted records stayed in lists](bugs/blocks-and-redaction-in-lists.md)
- [Concurrent requests got a damaged cached file after a restart](bugs/damaged-media-file-after-restart.md)
- [Counts and some lists omitted an unknown account silently](bugs/counts-omit-unknown-accounts.md)
- [Counts changed part by part without a mark](bugs/counts-change-in-parts-without-a-mark.md)
- [Counts include what lists omit](bugs/counts-differ-from-lists.md) (**superseded** by [A count is exact, absent or marked](decisions/exact-counts.md))
- [Counts were newer than the reported revision](bugs/counts-newer-than-a-pin.md) (**superseded** by [A read keeps the snapshot at which it began](decisions/pinned-reads.md))
- [getPostThreadV2 omitted replies to a deleted reply](bugs/flat-thread-omits-detached-replies.md)
- [Hidden notifications end the unread count](bugs/hidden-items-end-the-unread-count.md)
- [Images had other colors than in a browser](bugs/images-have-other-colors-than-in-browsers.md)
- [Immediate refusals took a view's processors](bugs/immediate-refusals-collapse.md)
- [Incomplete bodies and unread responses held memory without a bound](bugs/slow-clients-hold-memory.md)
- [Likes and reposts were listed without a revision of their subject](bugs/likes-without-a-revision.md)
- [Lists omitted a possible blocker without saying so](bugs/possible-blocker-is-omitted-silently.md)
- [Lists omitted a withheld or never fetched account without saying so](bugs/unknown-account-without-entries-is-omitted-silently.md)
- [Lists omitted unconfirmed accounts without saying so](bugs/unconfirmed-account-is-omitted-silently.md)
- [One account's slow images or videos blocked all others](bugs/slow-media-blocks-other-media.md)
- [One sampled like could lead `trending`](bugs/trending-with-one-like.md)
- [Only the limit of open files bounded the memory of connections](bugs/connections-outside-budget.md)
- [Paging skipped items](bugs/paging-that-skipped-items.md)
- [Partitions ordered labels with one `cts` differently from the query node](bugs/labels-with-one-creation-time.md)
- [Queries in `apptest` missed earlier writes](bugs/apptest-misses-earlier-writes.md)
- [Query nodes changed their routing table too early](bugs/routing-table-too-early.md)
- [Query nodes ignored a partition restored from before its move](bugs/restored-partition-after-move.md)
- [Queued requests were served for clients that had left](bugs/reads-of-disconnected-clients.md)
- [Reads waited for seconds in a client's connection pool](bugs/reads-behind-a-pool.md)
- [Replays delivered a taken-down record once it was deleted](bugs/replay-shows-a-taken-down-version.md)
- [Reversing a declaration or a ban left unfetched accounts absent](bugs/reversed-host-policy-keeps-accounts-absent.md)
- [Search missed links and handles without a facet](bugs/search-misses-plain-links.md)
- [Search missed matching posts](bugs/search-misses.md)
- [Search missed words with invisible characters, and topics missed hashtags](bugs/search-misses-invisible-characters.md)
- [Slow reads made each other slower](bugs/slow-reads-index-all-commits.md)
- [Some images lost their orientation](bugs/image-orientation-is-ignored.md)
- [Stalled clients displaced a slow one](bugs/stalled-clients-displace-a-slow-one.md)
- [The backup of a retired partition replaced the last usable one](bugs/retired-partition-replaces-its-backup.md)
- [The documented upgrade order failed timelines](bugs/upgrade-order-fails-timelines.md)
- [The failover of an indexer under read load](bugs/indexer-failover.md)
- [The first fetch of a large repository marked every response](bugs/first-fetch-marks-every-response.md)
- [The pages of an app's query had no size limit](bugs/app-page-has-no-size-limit.md)
- [The responses of fills could take 768 MiB per partition](bugs/fill-responses-outside-budget.md)
- [The thread of a deep reply took one fill for each ancestor](bugs/deep-reply-takes-a-fill-for-each-ancestor.md)
- [The thumbnail of a video had other colors and proportions than the video](bugs/video-thumbnail-has-wrong-colors.md)
- [Threadgates and postgates could be bypassed](bugs/bypassed-gates.md)
- [Threadgates, lists and starter packs were shown across a block](bugs/nested-records-cross-a-block.md)
- [Three endpoints lacked the size limit of a page](bugs/pages-without-a-size-limit.md)
- [Transparency was blended before the color profile was applied](bugs/transparency-was-blended-before-the-profile.md)
- [Two views at the same revisions disagreed on a gate](bugs/views-disagree-on-a-gate.md)
- [Undone reposts starved a timeline](bugs/undone-reposts-starve-a-timeline.md) (**superseded** by [A read keeps the snapshot at which it began](decisions/pinned-reads.md))
- [Valid images were refused](bugs/valid-images-are-refused.md)
- [Many cold query nodes made their partitions refuse most fills](bugs/cold-query-nodes-collapse.md)
- [A saturated view let its heap grow to twice the intended size](bugs/heap-grows-under-saturation.md)
- [The scheduler limited commits while reads yielded to them](bugs/live-credit-limits-commits-while-reads-yield.md)
- [Refused reads took most of the time of overloaded partitions](bugs/refused-reads-take-the-partitions-time.md)
- [Each window of a search parsed every record that arrived during the read](bugs/search-scans-new-records.md)
- [A split to a slow partition never ended](bugs/split-to-a-slow-partition-never-ends.md)
- [A view of one process collapsed just above its capacity](bugs/view-collapses-above-its-capacity.md)

### Streams of a view, and labels

- [A clock difference made a Jetstream cursor skip events](bugs/jetstream-clock-differences.md)
- [A crash lost applied labels](bugs/labels-lost-in-a-crash.md)
- [A Jetstream cursor from a burst skipped events](bugs/jetstream-cursor-from-a-burst.md)
- [A Jetstream cursor of the last time plus 1 repeated an event and hid a gap](bugs/jetstream-cursor-plus-one.md)
- [A read was older than the same node's stream](bugs/read-older-than-stream.md)
- [A ready view lacked labels of a default labeler](bugs/incomplete-labelers.md)
- [A replay showed an account that its host no longer had](bugs/replay-shows-lost-account.md)
- [A split or move renumbered Jetstream events](bugs/move-renumbers-jetstream.md)
- [A subscriber's options delayed a view's reads](bugs/jetstream-options-bypass-the-scheduler.md)
- [A view missed the labels of a restored labeler](bugs/restored-labeler-passes-the-cursor.md)
- [An unsupported label made a key rotation repeat a labeler's stream](bugs/unsupported-label-rewinds-stream.md)
- [Checks for takedowns made live streams fall behind](bugs/takedown-checks-delay-live-streams.md)
- [Jetstream accepted a cursor from the period that a restore had lost](bugs/jetstream-after-a-restored-view.md)
- [Jetstream deleted an account that returned](bugs/jetstream-deletes-account-that-returns.md)
- [Jetstream misjudged a replay's cursor after two rebuilds](bugs/jetstream-rebuild-during-a-replay.md)
- [Jetstream named records that a taken-down account had written](bugs/jetstream-names-records-of-hidden-account.md)
- [Jetstream refused a cursor that it had delivered](bugs/jetstream-refuses-a-delivered-cursor.md) (**superseded** by [Jetstream has one horizon](decisions/jetstream-horizon.md))
- [Jetstream refused the documented number of DIDs](bugs/jetstream-dids-in-the-url.md)
- [Jetstream silently skipped events](bugs/jetstream-gaps.md)
- [Jetstream skipped events after a clock's correction or a rebuild](bugs/jetstream-after-a-clock-step-or-a-rebuild.md)
- [Labels that preceded the publication of their key were lost](bugs/labels-before-their-key.md)
- [One commit stopped a view with many apps](bugs/oversized-change-event.md)
- [Streams replayed what a view had taken down](bugs/replay-serves-taken-down-content.md)
- [Without an archive, Jetstream misses the gap of a lowered cursor](bugs/lowered-cursor-without-an-archive.md)

### Web client and Go client

- ["Stay on the current host" left the account fenced](bugs/web-abort-leaves-fence.md)
- [A blocked account followed from a page that was older than the block](bugs/web-follow-after-a-block.md)
- [A browser test typed a handle into the search field](bugs/web-test-types-into-previous-page.md)
- [A deletion after a move was reported wrongly on both hosts](bugs/web-deletion-after-a-move.md)
- [A like was lost if the user left while the view hung](bugs/web-like-waits-for-block-check.md)
- [A post during an outage of the view blamed the host, or reported nothing](bugs/web-post-during-a-view-outage.md)
- [A published reply was reported as blocked](bugs/web-published-reply-reported-as-blocked.md)
- [A reload lost the position, and Back showed old content](bugs/web-pages-lose-position-or-stay-old.md)
- [A repeated move offered to create an unrelated account](bugs/web-repeated-move.md)
- [A sign-up with an existing handle and its password signed in](bugs/web-sign-up-signs-in.md)
- [A thread omitted a new deep reply, and a quote its inner post](bugs/web-thread-omits-reply-and-inner-quote.md)
- [`account login` kept the revision of a lost write](bugs/login-keeps-a-lost-revision.md)
- [An animation became a still image silently, and a text file became a video](bugs/web-attachments-are-not-checked.md)
- [An edit and a maintenance page were reported as forgeries](bugs/web-edit-reported-as-forgery.md)
- [An interrupted move had no explanation](bugs/web-move-interruptions.md)
- [Back closed an open provenance panel](bugs/web-back-closes-provenance-panel.md)
- [Back showed newer notifications without marking them as read](bugs/web-back-leaves-notifications-unread.md)
- [`follow --allow-stale` wrote nothing after an unfollow](bugs/follow-trusts-stale-view.md)
- [`post` waited for a paused member, and `UploadBlob` failed at a stopped one](bugs/clients-do-not-fail-over.md)
- [A browser repeated a move that had been completed and reversed](bugs/web-move-keeps-outdated-operation.md)
- [A command's first write went to a stopped or paused member](bugs/first-write-goes-to-stopped-member.md)
- [A contended draft that was delayed and edited was published twice](bugs/web-contended-draft-is-published-twice.md)
- [A contended post failed beside another device's mutes](bugs/web-post-fails-beside-mutes.md)
- [A delayed profile save undid later edits after a reload](bugs/web-profile-request-id-lost-in-a-reload.md)
- [A delayed profile, preference or mute of the browser undid a later change](bugs/web-delayed-settings-undo-later-ones.md)
- [A did:web move adopted a commit of the former host](bugs/web-move-adopts-later-commit.md)
- [A draft that another tab had corrected was published twice](bugs/web-draft-corrected-in-another-tab.md)
- [A draft that was edited after an unknown outcome was published twice](bugs/web-edited-draft-is-published-twice.md)
- [A lagging view made the browser vote twice](bugs/web-duplicate-poll-votes.md)
- [A late response lowered a client's position token](bugs/late-response-lowers-position.md)
- [A leftover draft overwrote or deleted a published post](bugs/web-draft-changes-published-post.md)
- [A mute did not reach another tab](bugs/mute-in-another-tab.md)
- [A poll did not follow its post](bugs/web-poll-outlives-post.md)
- [A post that was killed just before its output was published twice](bugs/post-is-confirmed-before-its-output.md)
- [A profile save omitted a name that was typed back](bugs/web-profile-save-ignores-a-restored-name.md)
- [A repeated `post` was saved twice, and a second one was dropped silently](bugs/repeated-post-is-saved-twice.md)
- [A repeated follow or block in the browser saved nothing](bugs/repeated-follow-in-browser-not-saved.md)
- [A second device changed only the former host's copy](bugs/commands-act-on-former-host.md)
- [A second sign-in at the new host forgot a signed move](bugs/web-sign-in-forgets-signed-move.md)
- [A slow copy in the browser replaced a later one](bugs/web-slow-copy-replaces-later-one.md)
- [A stored handle selected another account](bugs/stale-handle-selects-wrong-account.md)
- [A verified post implied a verified poll](bugs/web-verification-omits-poll.md)
- [A view at `localhost` could not sign in at the reference PDS](bugs/web-sign-in-at-reference-host.md)
- [An edited draft reused a deleted URI, or its delayed version appeared later](bugs/web-delayed-draft-version.md)
- [An emoji became part of a domain, and `#2024年` was no tag](bugs/web-facets-cross-scripts.md)
- [An undo in the browser kept a duplicate while the view lagged](bugs/web-undo-keeps-duplicate.md)
- [An undo in the browser left a duplicate that the view had not indexed](bugs/undo-in-lagging-view-keeps-duplicate.md)
- [An undo kept a duplicate that its view had taken down](bugs/undo-keeps-taken-down-duplicate.md)
- [An undo left a record that the host had taken down](bugs/undo-skips-record-hidden-by-host.md)
- [An undo succeeded at a former host](bugs/undo-at-a-former-host.md)
- [An undo timed out while it listed a large collection](bugs/undo-lists-every-record.md)
- [Another app's writes made every post of the browser fail](bugs/web-post-starved-by-other-writes.md)
- [Cached pages and a lagging view showed an undone state](bugs/web-pages-disagree.md)
- [Drafts were lost, posted twice or posted under another account](bugs/web-drafts-across-tabs.md)
- [Four errors of the web client](bugs/web-client-small-cases.md)
- [Notifications that were never shown became read](bugs/unshown-notifications-become-read.md)
- [One of eight concurrent mutes in the browser got `InvalidSwap`](bugs/web-concurrent-mutes-fail.md)
- [One tab's image appeared in another tab's draft](bugs/web-draft-takes-another-tabs-image.md)
- [Refusals had no reason, or named the wrong service](bugs/web-refusals-without-a-reason.md)
- [Signing out one device on the account page ended all of that app's](bugs/sign-out-ends-every-device.md)
- [The browser moved an account from hosts that could not hand over every write](bugs/web-move-loses-writes-of-source.md)
- [The browser sent preferences and mutes without a version](bugs/web-settings-without-a-version.md)
- [The browser verified a post with a key that the directory could forge](bugs/web-verification-trusts-directory.md)
- [The browser's backup did not report a blob that the host lacks](bugs/web-backup-hides-missing-blob.md)
- [The browser's move overwrote newer data](bugs/web-move-uses-stale-copy.md)
- [The browser's move undid a deactivation during its last step](bugs/web-move-undoes-late-deactivation.md)
- [The browser's settings needed the directory on a host of an earlier release](bugs/web-settings-on-an-earlier-host-need-the-directory.md)
- [The browser: discarded drafts, counts and cached lists](bugs/browser-discards-and-list-updates.md)
- [The Go client and `mumble timeline` dropped `Mumble-Incomplete`](bugs/client-drops-incomplete-mark.md)
- [The Go client repeated a put or delete under a new request ID](bugs/repeated-put-has-new-request-id.md)
- [The Go client saved a write twice beyond 1,000 unconfirmed ones](bugs/client-drops-unconfirmed-keys.md)
- [The Go client trusted a view that lagged or omitted data](bugs/client-trusts-an-incomplete-view.md)
- [The Go client's undo succeeded without deleting](bugs/go-undo-keeps-record.md)
- [The last step of a move showed another handle than it published](bugs/web-move-shows-earlier-handle.md)
- [The web client's reactivation gave up lost commits without a warning](bugs/web-reactivation-gives-up-commits.md)
- [Two pins at once lost one](bugs/web-preference-updates-overlap.md)

### Tests and tools

- [`mumble audit` accepted forged feed items, and omitted takedowns](bugs/audit-accepts-forged-items.md)
- [`mumble audit` accused a view with a default labeler](bugs/audit-accuses-labeled-view.md)
- [`mumble audit` held the whole feed, and the export twice](bugs/audit-holds-the-whole-feed.md)
- [`mumble bench` reported a moved account's first post as never visible](bugs/bench-reads-with-the-token-of-a-former-key.md)
- [`mumble check` accepted four kinds of wrong response](bugs/checker-accepts-wrong-responses.md)
- [`mumble post help` posted nothing](bugs/post-named-help.md)
- [`mumble status` called a view ready that was over 25 s behind](bugs/status-hides-a-stale-view.md)
- [`mumble status` hid nodes that could not reach a healthy host](bugs/status-hides-unreachable-host.md)
- [`mumble status` listed a proxy as a member, and printed its error page](bugs/status-behind-a-proxy.md)
- [`mumble trace` called a lagging query node up to date](bugs/trace-reports-the-partitions-revision.md)
- [`mumble trace` called a node up to date that refused the account](bugs/trace-misses-unconfirmed-account.md)
- [`mumble trace` called a view up to date that hid the post](bugs/trace-calls-hidden-post-up-to-date.md)
- [`mumble trace` reported a view of selected collections as behind](bugs/trace-of-a-partial-view.md)
- [`mumble trace` said "up to date" while the host was unreachable](bugs/trace-without-host.md)
- [`mumble up` moved nodes to machines without their data](bugs/up-moves-nodes-to-empty-machines.md)
- [The dashboard lost the start of a crash loop, and blamed other nodes for a brief hang](bugs/dashboard-first-exit-and-brief-hang.md)
- [The release had 345 broken links, and two steps of the manual failed](bugs/release-has-broken-links.md)
- [`trace` and `audit` checked only the first node of each service](bugs/tools-check-only-the-first-node.md)
- [`trace` took a takedown for a missing commit](bugs/trace-misreports-takedown.md)
- [A restore of `https://localhost` lost its sign-ups](bugs/bare-hostname-selects-wrong-scheme.md)
- [An account of a deleted network made a name ambiguous](bugs/deleted-network-shadows-a-name.md)
- [Cached reads of an absent account fail in an outage, once a view has had a host policy](bugs/host-policy-fails-cached-reads-in-an-outage.md)
- [Intermittent test failures](bugs/intermittent-tests.md)
- [The advice for a move's lost session did not help](bugs/advice-omits-new-host.md)
- [The audit of a former host waited for a moved account](bugs/audit-waits-for-moved-account.md)
- [The benchmark missed an unmarked omission](bugs/omissions-during-a-move.md)
- [The dashboard missed or misdated outages](bugs/dashboard-misses-outages.md)
- [The manual contradicted itself and the requirements](bugs/contradictions-in-the-manual.md)
- [The test of a forged handle failed by chance](bugs/provenance-test-races-with-suggestions.md)
- [The benchmark's final check had no free connections](bugs/benchmark-has-no-free-connections.md)
- [The benchmark counted marked omissions as wrong answers](bugs/benchmark-rejects-marked-omissions.md)
- [The dashboard counted a host's hang as staleness, and named the host by an unknown URL](bugs/dashboard-counts-a-hang-as-staleness.md)

### Seals and copies at relays (superseded)

A host once kept an encrypted copy of each account, called a seal, and its exports at its relays. The archive has replaced both: see
[One restore path for a host](decisions/host-restore-from-the-archive.md). These bugs were in that mechanism.

- [86 mutes replace the preferences of a late seal](bugs/mutes-replace-late-preferences.md)
- [A backup with unmerged changes hid a late relay's seal](bugs/backup-with-interim-seal.md)
- [A busy leader read every seal from its relay](bugs/busy-leader-reads-all-seals.md)
- [A change of an account superseded the seal of a relay that returned later](bugs/account-change-supersedes-late-seal.md)
- [A deletion superseded a late relay's takedown](bugs/deletion-supersedes-late-takedown.md)
- [A key rotation undid the deletion in a late relay's seal](bugs/rotation-undoes-late-deletion.md)
- [A late relay replaced its export with an older one](bugs/late-relay-replaces-its-export.md)
- [A new host's copies evicted the recovery data of other hosts](bugs/backfill-evicts-recovery-exports.md)
- [A reboot dropped a late relay's takedown](bugs/reboot-drops-late-takedown.md)
- [A recovery superseded the seal of a relay that returned later](bugs/recovery-supersedes-late-seal.md)
- [A recovery's seq jump makes a relay skip a seal](bugs/seq-jump-skips-seal.md)
- [A relay discarded a seal that the next one lacked](bugs/concurrent-seals.md)
- [A relay dropped the first seal of a former copy](bugs/former-copy-loses-its-first-seal.md)
- [A relay missed seals, and a restore undid them](bugs/relay-misses-seals.md)
- [A relay that had started empty could not restore a host](bugs/empty-relay-protects-no-commit.md)
- [A replaced password undid a deactivation](bugs/replaced-password-undoes-deactivation.md)
- [A reset through a discarded address survived the merge](bugs/reset-without-an-address-survives-merge.md)
- [A restore lost preferences above 32 KiB](bugs/restore-loses-large-preferences.md)
- [A restore lost private state, blobs and reports](bugs/restore-loses-private-state.md)
- [A restore lost the records of an account that moved in and was deactivated](bugs/restore-loses-inactive-moved-account.md)
- [A restore never ended after an activation that the relay had not confirmed](bugs/restore-waits-for-unconfirmed-activation.md)
- [A restore silently undid a second import, or the last commits of a move](bugs/restore-undoes-later-import.md)
- [A restore silently undid the import of an older export](bugs/restore-undoes-older-import.md)
- [A restore skips the commits of an account with a superseded deletion](bugs/superseded-deletion-skips-commits.md)
- [A restore supersedes a change made after one reboot](bugs/restore-supersedes-change-after-reboot.md)
- [A second restore activated an inactive account](bugs/second-restore-activates-account.md)
- [A second upgrade erased an account that was in use](bugs/second-upgrade-erases-account.md)
- [A sign-up superseded a late relay's takedown](bugs/sign-up-supersedes-late-takedown.md)
- [A write during a second upgrade erased a revived account](bugs/write-during-upgrade-erases-revived-account.md)
- [An activation undoes the deletion in a late seal](bugs/activation-undoes-late-deletion.md)
- [An empty placeholder superseded the repository of a late relay](bugs/placeholder-supersedes-late-repository.md)
- [An upgraded relay could not prove its earlier heads](bugs/upgraded-relay-lacks-signed-heads.md)
- [Merged preferences above a limit were dropped](bugs/merged-preferences-exceed-limits.md)
- [No relay copied the import of an account that stayed inactive](bugs/inactive-import-is-not-copied.md)
- [Revoked and spent credentials worked again](bugs/revoked-credentials-return.md)
- [The comparison with a late relay missed its backlog](bugs/late-relay-backlog-is-ignored.md)
- [The merge of a late seal undid later changes](bugs/merge-discards-later-changes.md)
- [The merge of seals kept a password that a revoked one had set](bugs/merge-replays-credentials.md)
- [The order of a merge decided whether preferences survived](bugs/small-seal-merge-order.md)
- [The rollback of an upgrade lost sign-ups, deletions and password changes](bugs/rollback-of-an-upgrade-ignores-seals.md)
- [The times of changed preferences made seals too large](bugs/change-times-exceed-seal.md)
- [The upgrade from format 2 sealed no account](bugs/upgrade-seals-no-account.md)
- [Thousands of signed moves made relays ignore an account's seal](bugs/pending-moves-overflow-a-seal.md)

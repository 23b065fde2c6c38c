# Every phase of large.yaml in seconds, without speed thresholds. For `mumble bench synthetic`.
name: synthetic-quick
seed: 1
topology:
  hosts: 3
  relays: 2
  viewPartitions: 2
  viewQueryNodes: 1
  args:
    indexer: [--cache-bytes, 64MiB, --app, following]
    view: [--cache-bytes, 64MiB, --app, following]
dataset: {accounts: 12000, meanFollows: 10, followers: 3200}
backfillTimeout: 5m
warmup: 1s
duration: 6s
convergenceTimeout: 2m
writeRate: 200
readRate: 200
probeRate: 10
readers: 40
damage: {at: 1s, duration: 1s, repositories: 240}
migrationAt: 4s
checkedAccounts: 600
recordedAccounts: 200
thresholds:
  - {figure: backfill_repositories, min: 12000, max: 12000}
  - {figure: repositories_fetched_damaged, min: 240}
  - {figure: repair.failed, max: 0}
  - {figure: migration.failed, max: 0}
  - {figure: followers_after_migration, min: 3200}
  - {figure: responses_checked_deeply, min: 1}

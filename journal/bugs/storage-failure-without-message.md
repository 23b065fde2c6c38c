# A failed write of a store ended the process without a message

**Found by** an independent, model-run test of faults.

**Symptom.** When a write of a store's WAL or manifest failed, the process exited with status 1, and its last log line was many seconds old.

**Cause.** Pebble requires that its `Fatalf` not return. Ours queued the message for the log's goroutine, and called `os.Exit`.

**Fix.** `fatal.Exit` logs at a level that the node's handler writes before it returns. It drains the queue first, because a full queue drops lines. A blocked log sink delays the exit by two seconds at most.

**Cost.** One comparison for each log record.

**Test.** `TestFatalRecordIsWrittenBeforeLogReturns`.

# Every takedown decoded all open reports

**Found by** a model that read the code for a test of moderation. It was not reproduced as a timeout.

**Cause.** Reports are stored by their ID only.

**Fix.** The leader keeps the IDs of each subject's reports in memory. It loads them at the first takedown of its term, and adds each new one before storing it. Rows for an index would need a new format, because a leader of an earlier release would not write them.

**Cost.** About 100 bytes for each report. The first takedown of a term still reads all.

**Tests.** `TestTakedownReadsOnlyTheReportsOfItsSubject`, `TestTakedownClosesTheReportsOfEveryTerm`.

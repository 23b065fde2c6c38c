// Package repostate is the state of a synchronized repository, and the state machine that changes it.
//
// A Head is what is stored about a repository. A Machine takes verified inputs and the time, and decides what follows:
// Machine.ObserveCommit applies a commit that extends the head, and otherwise detects the gap, buffers the commit and
// schedules a repair. Its transitions reach a Sink as Changes, in Batches with the ResumeState that they complete.
//
// A Machine is deterministic, reads no clock, does no I/O and takes no lock. Package reposync runs one for each
// repository with work in progress.
package repostate

package repo

import "mumble.social/mumble/internal/atproto/firehose"

// CommitCheck is one event for CheckCommits, with the results of CheckCommit.
type CommitCheck struct {
	Event   *firehose.Commit
	Checked Checked
	Err     error
}

// CheckCommits calls CheckCommit for each event.
func CheckCommits(checks []CommitCheck) {
	for index := range checks {
		check := &checks[index]
		check.Checked, check.Err = CheckCommit(check.Event)
	}
}

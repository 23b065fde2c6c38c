package scheduler

// IsThrottled reports whether the turn's class was limited to its guaranteed share when the turn began. Work that
// costs more after its turn than during it should then have little in progress.
func (t *Ticket) IsThrottled() bool { return t.grant.usesCredit }

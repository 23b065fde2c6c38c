package backlog

// A commit is deferred if it would make others miss delivery.FreshnessTarget.
const (
	// MaxLiveInputs of a repository are ahead of a commit that is deferred for that reason.
	MaxLiveInputs = 32
	// MaxLiveQueue commits may wait for a verifier, and as many for the sink. That is a tenth of the target on one processor.
	MaxLiveQueue = 1024
	// MaxLiveCommits may wait for their barrier in a view with readers. They all reach the sink at once when the
	// directory returns, so further ones are a catch-up.
	MaxLiveCommits = 4 * MaxLiveQueue
	// MaxResidentBytes of a host's frames may be deferred in a relay's memory.
	MaxResidentBytes = 32 << 20
	// AccountBacklogDivisor gives the part of the memory budget that one account may fill, so that it cannot stop a stream. Its
	// frames are then in the spool or in its relay's log, and a longer backlog costs more than the export that replaces it.
	AccountBacklogDivisor = 8
	// deferredOverheadBytes are charged to the memory budget for a frame that is not in memory.
	deferredOverheadBytes = 256
)

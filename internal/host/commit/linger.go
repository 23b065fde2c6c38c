package commit

import "time"

const (
	// lingerDuration is how long a batch of a purging account stays open. It is an eighth of the freshness target.
	lingerDuration = 250 * time.Millisecond
	// lingerSampleSize is the number of undelayed deletes from which an account's rate is measured.
	lingerSampleSize = 16
	// lingerBackoff makes a client that waits for its responses lose about 2% of its time to the attempts.
	lingerBackoff = 100 * lingerDuration
)

// lingerPolicy decides whether an account's batch stays open although nothing else delays it. That pays if further
// deletes arrive meanwhile, and slows a client that sends them only after its responses. So the policy lingers only
// while the account keeps half of the rate that it had without. The zero value is ready.
type lingerPolicy struct {
	// undelayedRate is in deletes per second. It is 0 unless batches linger.
	undelayedRate float64
	// credit is the number of deletes by which the account is ahead of half of undelayedRate, at updatedAt.
	credit    float64
	updatedAt time.Time

	sampleCount int // The deletes since sampleStart, inclusive.
	sampleStart time.Time
	retryAt     time.Time
}

// observeDelete reports whether a batch that starts with this delete should linger.
func (l *lingerPolicy) observeDelete(now time.Time) bool {
	if l.undelayedRate > 0 {
		maxCredit := max(lingerSampleSize/2, l.undelayedRate*lingerDuration.Seconds())
		l.credit, l.updatedAt = min(l.credit+1-now.Sub(l.updatedAt).Seconds()*l.undelayedRate/2, maxCredit), now
		if l.credit >= 0 {
			return true
		}
		*l = lingerPolicy{retryAt: now.Add(lingerBackoff)}
	}
	if l.sampleCount++; l.sampleCount == 1 {
		l.sampleStart = now
	}
	if l.sampleCount <= lingerSampleSize {
		return false
	}
	// A burst says nothing about the rate, so a sample also lasts as long as a batch would.
	elapsed := now.Sub(l.sampleStart)
	if elapsed < lingerDuration {
		return false
	}
	rate := float64(l.sampleCount-1) / elapsed.Seconds()
	const minBatchSize = 2
	if l.sampleCount = 0; rate*lingerDuration.Seconds() >= minBatchSize && !now.Before(l.retryAt) {
		l.undelayedRate, l.credit, l.updatedAt = rate, rate*lingerDuration.Seconds()/2, now
	}
	return l.undelayedRate > 0
}

package workload

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

// Limits of a workload.
const (
	MaxAccounts = 100_000_000
	MaxRate     = 10_000_000
	// MaxDuration keeps a run within the lifetime of its service tokens.
	MaxDuration = 45 * time.Minute
)

// validator collects every problem of a workload, each under its field's path.
type validator struct {
	problems []error
}

func (v *validator) check(field string, err error) {
	if err != nil {
		v.problems = append(v.problems, fmt.Errorf("%s: %w", field, err))
	}
}

func checkRange[T int | float64 | time.Duration](value, lowest, highest T) error {
	if value >= lowest && value <= highest {
		return nil
	}
	return fmt.Errorf("%v is outside [%v, %v]", value, lowest, highest)
}

// CheckFraction returns an error unless value is from 0 to 1.
func CheckFraction(value float64) error { return checkRange(value, 0, 1) }

func checkRate(value float64) error { return checkRange(value, 0, MaxRate) }

func checkChoice(value string, choices ...string) error {
	if slices.Contains(choices, value) {
		return nil
	}
	return fmt.Errorf("%q is not one of %s", value, strings.Join(choices, ", "))
}

func (m Mix) validate(names []string) error {
	total := 0.0
	for _, name := range slices.Sorted(maps.Keys(m)) {
		if err := checkChoice(name, names...); err != nil {
			return err
		}
		if !isNonNegative(m[name]) {
			return fmt.Errorf("the weight of %s is %v, expected a non-negative number", name, m[name])
		}
		total += m[name]
	}
	return require(total > 0, "no operation has a positive weight")
}

func (w *Workload) validate() error {
	var v validator
	v.check("name", require(w.Name != "", "missing"))
	v.check("topology", w.Topology.Validate())
	v.check("warmup", checkRange(w.Warmup, 0, MaxDuration))
	v.check("duration", checkRange(w.Duration, time.Second, MaxDuration-w.Warmup))
	v.check("requestTimeout", checkRange(w.RequestTimeout, time.Second, 5*time.Minute))
	v.check("concurrency", checkRange(w.Concurrency, 1, 16_384))
	v.checkPopulation(w.Population)
	v.checkTraffic(w)
	for index, event := range w.Events {
		v.checkEvent(fmt.Sprintf("events[%d]", index), event, w)
	}
	v.checkFaults(w)
	v.checkReporting(w)
	return errors.Join(v.problems...)
}

func (v *validator) checkPopulation(p Population) {
	v.check("population.hostSkew", checkRange(p.HostSkew, 0, 10))
	v.check("population.p256Fraction", CheckFraction(p.P256Fraction))
	v.check("population.linkFraction", CheckFraction(p.LinkFraction))
	v.check("population.loadTimeLimit", checkRange(p.LoadTimeLimit, 0, 24*time.Hour))
	v.check("population.postLength", p.PostLength.Validate())
	v.check("population.classes (number of classes)", checkRange(len(p.Classes), 1, 256))
	v.check("population.classes (number of accounts)", checkRange(p.AccountCount(), 2, MaxAccounts))
	for index, class := range p.Classes {
		field := fmt.Sprintf("population.classes[%d].", index)
		v.check(field+"name", require(class.Name != "" && p.FindClass(class.Name) == index, "missing or repeated"))
		v.check(field+"count", checkRange(class.Count, 1, MaxAccounts))
		v.check(field+"followers", checkRange(class.Followers, 0, p.AccountCount()-1))
		if class.Followers > 0 {
			v.check(field+"count (with followers)", checkRange(class.Count, 1, 100))
		}
		if class.Host != nil {
			v.check(field+"host", require(*class.Host >= 0, "negative"))
		}
		v.check(field+"follows", class.Follows.Validate())
		v.check(field+"popularity", class.Popularity.Validate())
		v.check(field+"posts", class.Posts.Validate())
		v.check(field+"replies", class.Replies.Validate())
		v.check(field+"likes", class.Likes.Validate())
		v.check(field+"reposts", class.Reposts.Validate())
		v.check(field+"writeActivity", class.WriteActivity.Validate())
		v.check(field+"readActivity", class.ReadActivity.Validate())
	}
}

func (v *validator) checkTraffic(w *Workload) {
	v.check("writes.rate", w.Writes.Rate.Validate())
	v.check("writes.mix", w.Writes.Mix.validate(WriteNames))
	v.check("writes.operationsPerCommit", w.Writes.OperationsPerCommit.Validate())
	v.check("writes.hostReadFraction", CheckFraction(w.Writes.HostReadFraction))
	v.check("reads.rate", w.Reads.Rate.Validate())
	v.check("reads.viewSkew", checkRange(w.Reads.ViewSkew, 0, 10))
	v.check("reads.readers", checkRange(w.Reads.Readers, 1, MaxAccounts))
	v.checkReaderBehavior(&w.Reads.ReaderBehavior)
	v.check("subscribers.perView", checkRange(w.Subscribers.PerView, 0, 1000))
	v.check("subscribers.offlineTime", checkRange(w.Subscribers.OfflineTime, 0, MaxDuration))
	v.check("freshness.rate", checkRate(w.Freshness.Rate))
	v.check("freshness.authors", checkRange(w.Freshness.Authors, 1, 100_000))
	v.check("freshness.timeout", checkRange(w.Freshness.Timeout, time.Second, 9*time.Minute))
}

func (v *validator) checkReaderBehavior(reads *ReaderBehavior) {
	v.check("reads.mix", reads.Mix.validate(ReadNames))
	v.check("reads.feeds", require(len(reads.Feeds) > 0 || reads.Mix["getFeed"] == 0, "missing, but reads.mix has getFeed"))
	v.check("reads.feeds", require(!slices.Contains(reads.Feeds, ""), "a name is empty"))
	v.check("reads.authenticatedFraction", CheckFraction(reads.AuthenticatedFraction))
	v.check("reads.pageSize", reads.PageSize.Validate())
	v.check("reads.pageDepth", reads.PageDepth.Validate())
	v.check("reads.minRevFraction", CheckFraction(reads.MinRevFraction))
	v.check("reads.recentFraction", CheckFraction(reads.RecentFraction))
}

// ValidateReadsAndReport checks only Reads.ReaderBehavior, Windows and Thresholds, for a caller that sets few other fields.
func (w *Workload) ValidateReadsAndReport() error {
	var v validator
	v.checkReaderBehavior(&w.Reads.ReaderBehavior)
	v.checkWindows(w)
	return errors.Join(v.problems...)
}

func checkClass(name string, p Population) error {
	if p.FindClass(name) < 0 {
		return fmt.Errorf("%q is not a class of the population", name)
	}
	return nil
}

func (v *validator) checkEvent(field string, event Event, w *Workload) {
	v.check(field+".at", checkRange(event.At, 0, w.Duration))
	v.check(field+".duration", checkRange(event.Duration, time.Millisecond, w.Duration-event.At))
	kindCount := 0
	if hot := event.HotPost; hot != nil {
		kindCount++
		v.check(field+".hotPost.post", require(hot.Post >= 0, "negative"))
		v.check(field+".hotPost.author", checkClass(hot.Author, w.Population))
		v.check(field+".hotPost", errors.Join(checkRate(hot.Likes), checkRate(hot.Replies), checkRate(hot.Reads)))
	}
	if purge := event.Purge; purge != nil {
		kindCount++
		v.check(field+".purge.class", checkClass(purge.Class, w.Population))
		v.check(field+".purge.mode", checkChoice(purge.Mode, PurgeContiguous, PurgeRandom, PurgeSingle, PurgeTakedown))
		v.check(field+".purge.rate", checkRange(purge.Rate, 1, MaxRate))
	}
	if event.Import != nil {
		kindCount++
		v.check(field+".import.class", checkClass(event.Import.Class, w.Population))
		v.check(field+".import.rate", checkRange(event.Import.Rate, 1, MaxRate))
	}
	v.check(field, require(kindCount == 1, "expected exactly one of hotPost, purge and import"))
}

func (v *validator) checkReporting(w *Workload) {
	v.check("checks.deepFraction", CheckFraction(w.Checks.DeepFraction))
	v.check("checks.listingFraction", CheckFraction(w.Checks.ListingFraction))
	v.check("checks.convergenceTimeout", checkRange(w.Checks.ConvergenceTimeout, time.Second, 24*time.Hour))
	v.check("checks.viewsPerAccount", require(w.Checks.ViewsPerAccount >= 0, "negative"))
	v.check("checks.allViewsTime", checkRange(w.Checks.AllViewsTime, 0, 24*time.Hour))
	v.check("history.accountFraction", CheckFraction(w.History.AccountFraction))
	v.check("history.readFraction", CheckFraction(w.History.ReadFraction))
	for index, note := range w.Notes {
		v.check(fmt.Sprintf("notes[%d].at", index), checkRange(note.At, 0, w.Duration))
	}
	v.checkWindows(w)
}

func (v *validator) checkWindows(w *Workload) {
	windows := map[string]bool{}
	for index, window := range w.Windows {
		field := fmt.Sprintf("windows[%d]", index)
		v.check(field+".name", require(window.Name != "" && !windows[window.Name], "missing or repeated"))
		v.check(field+".from", checkRange(window.From, 0, w.Duration))
		v.check(field+".to", checkRange(window.To, window.From+time.Second, w.Duration))
		v.check(field, require(window.From%time.Second == 0 && window.To%time.Second == 0, "from and to must be whole seconds"))
		windows[window.Name] = true
	}
	for index, window := range w.Windows {
		isValid := window.BaselineWindow == "" || windows[window.BaselineWindow] && window.BaselineWindow != window.Name
		v.check(fmt.Sprintf("windows[%d].baselineWindow", index), require(isValid, "not the name of another window"))
	}
	for index, threshold := range w.Thresholds {
		v.check(fmt.Sprintf("thresholds[%d]", index), threshold.validate(windows))
	}
}

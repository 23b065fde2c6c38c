package population

import (
	"fmt"
	"strconv"
	"strings"
)

// Share is one load generator's part of a workload: every Count-th account, and 1/Count of every rate.
type Share struct {
	Index int // From 0; its text form counts from 1.
	Count int
}

// WholeShare is the share of a load generator that runs alone.
var WholeShare = Share{Index: 0, Count: 1}

// ParseShare parses the form "3/16".
func ParseShare(text string) (Share, error) {
	numberText, countText, _ := strings.Cut(strings.TrimSpace(text), "/")
	number, numberErr := strconv.Atoi(numberText)
	count, countErr := strconv.Atoi(countText)
	if numberErr != nil || countErr != nil || number < 1 || number > count || count > 1000 {
		return Share{}, fmt.Errorf("share is %q, expected N/COUNT with 1 <= N <= COUNT <= 1000, such as 3/16", text)
	}
	return Share{Index: number - 1, Count: count}, nil
}

func (s Share) String() string { return fmt.Sprintf("%d/%d", s.Index+1, s.Count) }

// Owns reports whether this share writes to the account.
func (s Share) Owns(id ID) bool { return int(id)%s.Count == s.Index }

// Divide returns this share's part of total, rounded up.
func (s Share) Divide(total int) int { return (total + s.Count - 1) / s.Count }

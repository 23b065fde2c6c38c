//go:build linux

package reference

import (
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
)

const (
	manualPath = "../../docs/reference.md"
	// maxExampleCount is the number of differences that are printed of each group.
	maxExampleCount = 5
)

// rule accepts the differences that one row of the manual's table explains.
type rule struct {
	row     string
	accepts func(difference) bool
}

// report collects the differences of a comparison. It is safe for concurrent use.
type report struct {
	rules []rule
	// abbreviate replaces DIDs with names.
	abbreviate *strings.Replacer

	mutex        sync.Mutex
	requestCount int
	// acceptedCounts is parallel to rules.
	acceptedCounts []int
	unexplained    map[string][]difference
}

func newReport(rules []rule, abbreviate *strings.Replacer) *report {
	return &report{rules: rules, abbreviate: abbreviate, acceptedCounts: make([]int, len(rules)), unexplained: map[string][]difference{}}
}

func (r *report) compare(sent request, ours, theirs object) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.requestCount++
	findDifferences(difference{request: sent, ours: ours, theirs: theirs}, func(found difference) {
		if index := slices.IndexFunc(r.rules, func(candidate rule) bool { return candidate.accepts(found) }); index >= 0 {
			r.acceptedCounts[index]++
			return
		}
		// A nested view's difference recurs in every method, so it is grouped by the end of its path.
		group := found.method + " " + found.path
		if names := strings.Split(found.path, "."); len(names) > 3 && found.kind == fieldDiffers {
			group = "*." + strings.Join(names[len(names)-2:], ".")
		}
		group += fmt.Sprintf(": %s (%T, %T)", found.kind, found.ours, found.theirs)
		if found.path == ".status" {
			group += fmt.Sprint(found.ours, found.theirs)
		}
		r.unexplained[group] = append(r.unexplained[group], found)
	})
}

func summarizeValue(found difference, value any) string {
	if items, isArray := value.([]any); isArray && found.kind == orderDiffers {
		keys := make([]any, len(items))
		for index, item := range items {
			keys[index] = getItemKey(item)
		}
		return fmt.Sprint(keys)
	} else if key := getItemKey(value); key != "" && found.kind != fieldDiffers {
		return key
	}
	return mustEncodeJSON(value)
}

// check fails t for each difference that no rule accepts, and for each rule that accepted none.
func (r *report) check(t *testing.T) {
	t.Logf("compared %d requests", r.requestCount)
	for _, group := range slices.Sorted(maps.Keys(r.unexplained)) {
		differences := r.unexplained[group]
		message := fmt.Sprintf("%s, %d times", group, len(differences))
		for index := 0; index < len(differences); index += 1 + len(differences)/maxExampleCount {
			example := differences[index]
			message += fmt.Sprintf("\n%.150s at %s in %s\n  Mumble %.250s; reference %.250s", r.abbreviate.Replace(example.String()), example.path,
				r.abbreviate.Replace(getItemKey(example.findEnclosingItem())), r.abbreviate.Replace(summarizeValue(example, example.ours)), r.abbreviate.Replace(summarizeValue(example, example.theirs)))
		}
		t.Error(message)
	}
	for index, count := range r.acceptedCounts {
		if count == 0 {
			t.Errorf("rule %d, of the row %q, accepted no difference; remove it, and update %s", index, r.rules[index].row, manualPath)
		}
	}
}

// findEnclosingItem returns the innermost of Mumble's objects around the difference that has a key, or nil.
func (d difference) findEnclosingItem() object {
	for _, parent := range slices.Backward(d.ourParents) {
		if getItemKey(parent) != "" {
			return parent
		}
	}
	return nil
}

func TestManualListsExactlyTheAcceptedDifferences(t *testing.T) {
	manual, err := os.ReadFile(manualPath)
	requireNoError(t, err)
	var listed, accepted []string
	for _, match := range regexp.MustCompile(`(?m)^\| \*\*(.+?)\*\* \|`).FindAllSubmatch(manual, -1) {
		listed = append(listed, string(match[1]))
	}
	for _, next := range slices.Concat(new(dataset).listViewRules(), listHostRules()) {
		accepted = append(accepted, next.row)
	}
	slices.Sort(listed)
	slices.Sort(accepted)
	if accepted = slices.Compact(accepted); !slices.Equal(listed, accepted) {
		t.Errorf("%s has the rows %q, and the tests have rules for %q", manualPath, listed, accepted)
	}
}

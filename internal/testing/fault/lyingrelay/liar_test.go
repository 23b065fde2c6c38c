package lyingrelay

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/repo/repotest"
)

// classify says at which step of verification a frame fails, or else which of the real commits it is.
func classify(t *testing.T, frame []byte, source *repotest.Repo, first *firehose.Commit) string {
	t.Helper()
	event, err := firehose.Decode(frame)
	var checked repo.Checked
	switch event := event.(type) {
	case *firehose.Account:
		return "account"
	case *firehose.Sync:
		checked, err = repo.CheckSync(event)
	case *firehose.Commit:
		checked, err = repo.CheckCommit(event)
	}
	switch {
	case errors.Is(err, repo.ErrInvalid), errors.Is(err, repo.ErrIncomplete):
		return "invalid"
	case err != nil:
		t.Fatal(err)
	case checked.Commit.Verify(source.Key.Public()) != nil:
		return "wrongly signed"
	case len(checked.Ops) > 1:
		return "merged"
	case checked.CID == first.Commit:
		return "first"
	}
	return "second"
}

// TestEachLieFailsOnlyTheIntendedCheck guards against lies that a consumer would reject for a trivial reason.
func TestEachLieFailsOnlyTheIntendedCheck(t *testing.T) {
	for name, expected := range map[string][]string{
		"forge":   {"first", "wrongly signed", "second"},
		"alter":   {"invalid", "second"},
		"merge":   {"merged"},
		"corrupt": {"invalid", "first", "second"},
		"drop":    {"second"},
		"reorder": {"second", "first"},
		"account": {"first", "account", "second"},
		"sync":    {"first", "wrongly signed", "second"},
	} {
		source := repotest.NewNamed(name)
		source.Apply()
		first := source.Apply(repotest.Put("app.bsky.feed.post/a", map[string]any{"text": "a"}))
		second := source.Apply(repotest.Put("app.bsky.feed.post/b", map[string]any{"text": "b"}))
		liar, random := &Liar{Names: []string{name}, Fraction: 1, OnLie: func(Lie) {}}, rand.New(rand.NewPCG(1, 1))
		frames := liar.appendFrames(nil, first.Append(nil), random)
		liar.Fraction = 0
		var actual []string
		for _, frame := range liar.appendFrames(frames, second.Append(nil), random) {
			actual = append(actual, classify(t, frame, source, first))
		}
		if !slices.Equal(actual, expected) {
			t.Errorf("%s published %q, expected %q", name, actual, expected)
		}
	}
}

package changestream

import (
	"fmt"
	"net/url"
	"slices"
	"testing"

	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/indexer/repostore"
)

func TestSnapshotOmitsARecordThatIsTakenDown(t *testing.T) {
	f := startFixture(t)
	live := f.newConsumer(url.Values{})
	live.readUntilConverged()
	for did, repository := range f.Repositories {
		for path := range repository.Records {
			partition := f.indexers[did.Slot()/512].Service
			if err := partition.UpdateTakedown(t.Context(), repostore.Takedown{DID: did, Path: path, IsApplied: true}); err != nil {
				t.Fatal(err)
			}
			delete(repository.Records, path)
			break
		}
	}
	live.readUntilConverged()
	f.newConsumer(url.Values{}).readUntilConverged()
}

// updateTakedown applies to the first account, or to its record at path.
func (f *fixture) updateTakedown(path string, isApplied bool) {
	did := f.Accounts[0].DID
	if err := f.indexers[did.Slot()/512].Service.UpdateTakedown(f.t.Context(), repostore.Takedown{DID: did, Path: path, IsApplied: isApplied}); err != nil {
		f.t.Fatal(err)
	}
}

func TestJetstreamReplayOmitsWhatIsTakenDown(t *testing.T) {
	f := startFixture(t)
	did, removedKey, keptKey := f.Accounts[0].DID, f.createPost(), f.createPost()
	times := f.readUntilPost(1, keptKey)
	listCreations := func(isLast func(jetstreamEvent) bool) (creationTimes []int64, lastTime int64) {
		for _, event := range f.readEvents(url.Values{"cursor": {"1"}, "wantedDids": {string(did)}}, "", isLast) {
			if lastTime = event.Time; event.Commit.Operation == "create" {
				creationTimes = append(creationTimes, event.Time)
			}
		}
		return creationTimes, lastTime
	}
	f.updateTakedown(bsky.PostCollection+"/"+removedKey, true)
	if actual, _ := listCreations(func(event jetstreamEvent) bool { return event.Commit.RKey == keptKey }); !slices.Equal(actual, []int64{times[keptKey]}) {
		t.Errorf("creation times after the takedown of a record = %v, expected only %d", actual, times[keptKey])
	}
	f.updateTakedown("", true)
	actual, cursor := listCreations(func(event jetstreamEvent) bool { return event.Kind == "account" && event.Time > times[keptKey] })
	if len(actual) > 0 {
		t.Fatalf("creation times after the takedown of the account = %v, expected none", actual)
	}
	f.updateTakedown("", false)
	f.readUntilPost(cursor, keptKey)
}

func TestResumedChangesOmitWhatIsTakenDown(t *testing.T) {
	for _, isAccount := range []bool{false, true} {
		t.Run(fmt.Sprint("isAccount=", isAccount), func(t *testing.T) {
			f := startFixture(t)
			did, c := f.Accounts[0].DID, f.newConsumer(url.Values{})
			c.readUntilConverged()
			cursor, key := c.params.Get("cursor"), f.createPost()
			f.readUntilPost(1, key)
			expectNoContent := func() {
				t.Helper()
				c.params.Set("cursor", cursor)
				err := c.connect()
				for c.lastMessage.DID = ""; err == nil && (c.lastMessage.DID != did || c.lastMessage.Visible && len(c.lastMessage.Ops) == 0); {
					err = c.applyNextMessage()
				}
				if message := c.lastMessage; err != nil || message.Visible == isAccount || message.Visible && message.Ops[0].Action != "delete" {
					t.Fatalf("message = %+v and error = %v, expected a deletion or a hidden account", message, err)
				}
			}
			postPath := bsky.PostCollection + "/" + key
			subjectPath := postPath
			if isAccount {
				subjectPath = ""
			}
			f.updateTakedown(subjectPath, true)
			expectNoContent()
			if f.updateTakedown(subjectPath, false); isAccount {
				expectNoContent() // The subscriber may have deleted its copy at an earlier change.
			}
			for !c.repositories[did][postPath].Defined() {
				if err := c.applyNextMessage(); err != nil {
					t.Fatalf("the post was not repeated after the reversal: %v", err)
				}
			}
		})
	}
}

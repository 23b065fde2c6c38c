package backend

import (
	"crypto/sha256"
	"encoding/json"
	"net/http"
	"slices"
	"sync"

	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
)

// Standard apps write back the whole list of preferences without a condition, so the leader remembers what each session
// has read. See journal/concurrent-preference-changes.md.

const maxPreferenceReaders = 50_000

var errUnreadPreferences = xrpc.NewError(http.StatusBadRequest, "InvalidSwap",
	"another session has changed the preferences since this one read them; call getPreferences, and repeat the change")

// preferenceReader includes the term, because the reads that another leader has served are unknown.
type preferenceReader struct {
	did               ids.DID
	sessionID, termID int64
}

type settingsDigest [16]byte

// preferenceReads has the lists before and after each session's last request, of which a write may have failed.
// The zero value is ready for concurrent use.
type preferenceReads struct {
	once  sync.Once
	cache *otter.Cache[preferenceReader, [2]settingsDigest]
}

func (p *preferenceReads) getCache() *otter.Cache[preferenceReader, [2]settingsDigest] {
	p.once.Do(func() {
		p.cache = otter.Must(&otter.Options[preferenceReader, [2]settingsDigest]{MaximumSize: maxPreferenceReaders})
	})
	return p.cache
}

// digestSettings omits the private state, which putPreferences does not replace.
func (p *Preferences) digestSettings() settingsDigest {
	settings := Preferences{Items: append([]map[string]json.RawMessage{}, p.Items...)}
	for _, itemType := range privateStateTypes {
		if index := settings.findItem(itemType); index >= 0 {
			settings.Items = slices.Delete(settings.Items, index, index+1)
		}
	}
	encoded, _ := json.Marshal(settings) // The items were decoded from JSON.
	sum := sha256.Sum256(encoded)
	return settingsDigest(sum[:])
}

// findPreferenceReader fails before state.Format4, because a member of an earlier release serves reads itself.
func (b *Backend) findPreferenceReader(r *http.Request) (_ preferenceReader, isFound bool) {
	claims := b.Auth.FindClaims(r)
	if claims == nil || !b.Store.HasFormat(state.Format4) {
		return preferenceReader{}, false
	}
	return preferenceReader{claims.Subject, claims.SessionID, b.Store.GetTermID()}, true
}

// RecordPreferenceRead runs on the leader before r gets encoded, a result of ReadPreferences.
func (b *Backend) RecordPreferenceRead(r *http.Request, encoded []byte) error {
	var preferences Preferences
	if err := json.Unmarshal(encoded, &preferences); err != nil {
		return err
	}
	if reader, isFound := b.findPreferenceReader(r); isFound {
		digest := preferences.digestSettings()
		b.preferenceReads.getCache().Set(reader, [2]settingsDigest{digest, digest})
	}
	return nil
}

// checkPreferencesWereRead refuses a replacement that would undo a change since the last read of the session of r.
func (b *Backend) checkPreferencesWereRead(r *http.Request, stored, replacement *Preferences, hasSwapVersion bool) error {
	reader, isFound := b.findPreferenceReader(r)
	known, hasRead := b.preferenceReads.getCache().GetIfPresent(reader)
	if !isFound || !hasRead {
		return nil
	}
	before, after := stored.digestSettings(), replacement.digestSettings()
	if !hasSwapVersion && before != after && !slices.Contains(known[:], before) {
		return errUnreadPreferences
	}
	b.preferenceReads.getCache().Set(reader, [2]settingsDigest{before, after})
	return nil
}

// confirmPreferenceWrite forgets the list that r has replaced, unless a later request of its session is recorded.
func (b *Backend) confirmPreferenceWrite(r *http.Request, replacement *Preferences) {
	if reader, isFound := b.findPreferenceReader(r); isFound {
		written := replacement.digestSettings()
		b.preferenceReads.getCache().ComputeIfPresent(reader, func(known [2]settingsDigest) ([2]settingsDigest, otter.ComputeOp) {
			if known[1] == written {
				known[0] = written
			}
			return known, otter.WriteOp
		})
	}
}

package relay

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"net/http"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/storage/store"
)

// Releases up to 68e91c97 stored seals, which are encrypted copies of hosts' accounts. An upgraded relay stores no more,
// and keeps those for one retention age, so that their hosts can merge them.

// sealPrefixes are in key order. Each is followed by the host's URL, a space, the DID, and possibly a space and more.
var sealPrefixes = []string{"Ee", "e"}

const (
	// sealsKeptSinceKey holds the Unix time of the first start of this release.
	sealsKeptSinceKey = "U"
	// maxSealPageBytes is the size of the seals at which a page of listSeals ends.
	maxSealPageBytes = 1 << 20
	// maxSealListings bounds the pages of one client, each of which is held while its host is asked for its key.
	maxSealListings = 32
)

// obsoletePrefixes are those of the work queues that those releases kept beside the seals, and of their other rows.
var obsoletePrefixes = []string{"B", "F", "T", appliedSeqKey, "g", "o", "r"}

// deletePrefixes deletes each range that has a row, so that the rows leave the disk.
func (s *session) deletePrefixes(prefixes []string) error {
	for _, prefix := range prefixes {
		bounds, hasRow := store.PrefixBounds([]byte(prefix)), false
		err := s.storage.scanRows(bounds, func(_, _ []byte) error {
			hasRow = true
			return store.ErrStopScan
		})
		if hasRow {
			err = s.sink.write(func(update *pebble.Batch) error { return update.DeleteRange(bounds.LowerBound, bounds.UpperBound, nil) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// expireSeals deletes the obsolete rows at the upgrade, and the seals once the retention age has passed since.
func (s *session) expireSeals(ctx context.Context) error {
	keptSince, err := s.storage.loadInteger(sealsKeptSinceKey)
	if keptSince == 0 && err == nil {
		if keptSince, err = s.node.Now().Unix(), s.deletePrefixes(obsoletePrefixes); err == nil {
			err = s.sink.writeRow(sealsKeptSinceKey, binary.AppendVarint(nil, keptSince))
		}
	}
	if err != nil || s.config.Retention.Age == 0 {
		return err
	}
	select {
	case <-ctx.Done():
		return nil
	case <-time.After(time.Unix(keptSince, 0).Add(s.config.Retention.Age).Sub(s.node.Now())):
		return s.deletePrefixes(sealPrefixes)
	}
}

func (s *session) handleListSeals(w http.ResponseWriter, request *http.Request) error {
	query := request.URL.Query()
	hostURL, err := s.resolveHostname(query.Get("hostname"))
	if err != nil {
		return err
	}
	if request.Header.Get("Authorization") == "" { // An empty list would let an earlier host revive replaced passwords.
		return xrpc.NewError(http.StatusUnauthorized, "AuthMissing", "only the host itself may read its seals; upgrade a host of 68e91c97 or earlier")
	}
	afterKey, err := base64.RawURLEncoding.DecodeString(query.Get("cursor"))
	if err != nil {
		return xrpc.InvalidRequest("cursor=%.100q is not a cursor of listSeals", query.Get("cursor"))
	}
	page, err := s.storage.listSeals(hostURL, afterKey)
	if err != nil {
		return err
	}
	if len(page.Seals) > 0 { // No other host is contacted.
		if err := s.authenticateHost(request.Context(), request.Header, hostapi.MethodListSeals, hostURL); err != nil {
			return err
		}
	}
	return xrpc.WriteJSON(w, page)
}

// listSeals returns a page of the host's seals whose key sorts above afterKey.
func (s storage) listSeals(hostURL string, afterKey []byte) (hostapi.SealList, error) {
	page, byteCount := hostapi.SealList{Seals: []hostapi.ListedSeal{}}, 0
	for _, table := range sealPrefixes {
		prefix := table + hostURL + " "
		bounds := store.PrefixBounds([]byte(prefix))
		if bounds.LowerBound = []byte(max(prefix, string(afterKey)+"\x00")); bytes.Compare(bounds.LowerBound, bounds.UpperBound) >= 0 {
			continue
		}
		err := s.scanRows(bounds, func(key, seal []byte) error {
			did, _, _ := strings.Cut(string(key[len(prefix):]), " ")
			page.Seals = append(page.Seals, hostapi.ListedSeal{DID: ids.DID(did), Seal: bytes.Clone(seal)})
			if byteCount += len(key) + len(seal); byteCount < maxSealPageBytes {
				return nil
			}
			page.Cursor = base64.RawURLEncoding.EncodeToString(key)
			return store.ErrStopScan
		})
		if err != nil || page.Cursor != "" {
			return page, err
		}
	}
	return page, nil
}

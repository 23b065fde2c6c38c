package relay

import (
	"bytes"
	"context"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"net/http"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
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
)

// deleteRecoveryStores removes the skipped frames, the exports and the work queues that those releases kept beside the seals.
func deleteRecoveryStores(node *daemon.Node, db *pebble.DB) error {
	if _, isUpgraded, err := store.Get(db, []byte(sealsKeptSinceKey)); isUpgraded || err != nil {
		return err
	}
	for _, name := range []string{"recovery", "recovery-backfill"} {
		if err := node.FS.RemoveAll(node.FS.PathJoin(node.DataDir, name)); err != nil {
			return err
		}
	}
	if err := deletePrefixes(db, "B", "T", "g", "r"); err != nil {
		return err
	}
	return db.Set([]byte(sealsKeptSinceKey), binary.AppendVarint(nil, node.Now().Unix()), pebble.Sync)
}

// deletePrefixes also compacts each range that had a row, so that the rows leave the disk.
func deletePrefixes(db *pebble.DB, prefixes ...string) error {
	for _, prefix := range prefixes {
		bounds := store.PrefixBounds([]byte(prefix))
		hasRow := false
		err := store.Scan(db, bounds, func(_, _ []byte) error {
			hasRow = true
			return store.ErrStopScan
		})
		if hasRow {
			err = errors.Join(err, db.DeleteRange(bounds.LowerBound, bounds.UpperBound, pebble.Sync), db.Compact(context.Background(), bounds.LowerBound, bounds.UpperBound, false))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// expireSeals deletes the seals once the retention age has passed since the upgrade.
func (r *Relay) expireSeals(ctx context.Context) error {
	row, _, err := store.Get(r.storage.db, []byte(sealsKeptSinceKey))
	if err != nil || r.config.Retention.Age == 0 {
		return err
	}
	keptSince, _ := binary.Varint(row)
	select {
	case <-ctx.Done():
		return nil
	case <-time.After(time.Unix(keptSince, 0).Add(r.config.Retention.Age).Sub(r.node.Now())):
		return deletePrefixes(r.storage.db, sealPrefixes...)
	}
}

func (r *Relay) handleListSeals(w http.ResponseWriter, request *http.Request) error {
	query := request.URL.Query()
	hostURL, err := r.resolveHostname(query.Get("hostname"))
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
	page, err := listSeals(r.storage.db, hostURL, afterKey)
	if err != nil {
		return err
	}
	if len(page.Seals) > 0 { // No other host is contacted.
		if err := r.authenticateHost(request.Context(), request.Header, hostapi.MethodListSeals, hostURL); err != nil {
			return err
		}
	}
	return xrpc.WriteJSON(w, page)
}

// listSeals returns a page of the host's seals whose key sorts above afterKey.
func listSeals(db *pebble.DB, hostURL string, afterKey []byte) (hostapi.SealList, error) {
	page, byteCount := hostapi.SealList{Seals: []hostapi.ListedSeal{}}, 0
	for _, table := range sealPrefixes {
		prefix := table + hostURL + " "
		bounds := store.PrefixBounds([]byte(prefix))
		if bounds.LowerBound = []byte(max(prefix, string(afterKey)+"\x00")); bytes.Compare(bounds.LowerBound, bounds.UpperBound) >= 0 {
			continue
		}
		err := store.Scan(db, bounds, func(key, seal []byte) error {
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

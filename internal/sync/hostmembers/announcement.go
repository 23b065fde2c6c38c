package hostmembers

import (
	"context"
	"net/http"
	"net/url"
	"strconv"
	"time"

	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/syncutil"
)

// A host also announces its members to the directory, for a relay that no other relay can tell. That list only says whom to
// ask: the relay still needs a member's signature of its own nonce.

// AnnounceNSID is the directory's procedure that takes an announcement. Its query NSID has the parameters host and key.
const AnnounceNSID = "social.mumble.sync.putHostMembers"

const (
	// announceInterval bounds how long a directory's new leader lacks a list.
	announceInterval = 30 * time.Second
	// unsupportedInterval applies to a directory without the procedure, whose rate limit may be low.
	unsupportedInterval = time.Hour
	// maxAnnouncementAge bounds the replay of a list, and the difference between two clocks.
	maxAnnouncementAge = 10 * time.Minute
	// maxAnnouncementBytes and maxAnnouncements bound the table, to which anyone can add.
	maxAnnouncementBytes = 3 << 10
	maxAnnouncements     = 20_000
)

// announcement is a signedList whose nonce is its decimal Time.
type announcement struct {
	signedList
	HostURL string `json:"host"`
	Time    int64  `json:"time"` // In Unix seconds.
}

func (a *announcement) computeDigest() [32]byte {
	return computeDigest(a.HostURL, "announced "+strconv.FormatInt(a.Time, 10), a.Members)
}

// Announcer is a host's side.
type Announcer struct {
	Directory      xrpc.Client
	HostURL        string
	ListMembers    func() []string
	GetRotationKey func() signing.PrivateKey
	Now            func() time.Time
}

// Run announces a host of several members until ctx ends.
func (a Announcer) Run(ctx context.Context) {
	for delay := time.Duration(0); syncutil.Sleep(ctx, delay, nil) == nil; {
		if delay = announceInterval; len(a.ListMembers()) < 2 {
			continue
		}
		// Any other failure only delays the list.
		if err := a.announce(ctx); err != nil && (xrpc.ToError(err).Status == http.StatusNotFound || xrpc.HasErrorName(err, "MethodNotImplemented")) {
			delay = unsupportedInterval
		}
	}
}

func (a Announcer) announce(ctx context.Context) (err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	key := a.GetRotationKey()
	input := announcement{signedList{Members: a.ListMembers(), Key: key.Public()}, a.HostURL, a.Now().Unix()}
	if input.Signature, err = key.Sign(input.computeDigest()); err != nil {
		return err
	}
	return a.Directory.Procedure(ctx, AnnounceNSID, input, nil)
}

// announcementKey includes the key that has signed, so that nobody else can replace a host's entry.
type announcementKey struct{ hostURL, didKey string }

// ServeOnDirectory keeps the announcements in the memory of the member on which onLeader runs a handler.
func ServeOnDirectory(router *xrpc.Router, now func() time.Time, onLeader func(xrpc.HandlerFunc) xrpc.HandlerFunc) {
	entries := otter.Must(&otter.Options[announcementKey, signedList]{MaximumSize: maxAnnouncements})
	router.Query(NSID, onLeader(func(w http.ResponseWriter, r *http.Request) error {
		query := r.URL.Query()
		list, isKnown := entries.GetIfPresent(announcementKey{query.Get("host"), query.Get("key")})
		if !isKnown {
			return xrpc.NewError(http.StatusNotFound, "HostNotFound", "host %.300q has announced no members with key %.100q", query.Get("host"), query.Get("key"))
		}
		return xrpc.WriteJSON(w, list)
	}))
	router.Procedure(AnnounceNSID, onLeader(func(w http.ResponseWriter, r *http.Request) error {
		var input announcement
		if err := xrpc.ReadJSON(r, maxAnnouncementBytes, &input); err != nil {
			return err
		}
		if age := now().Sub(time.Unix(input.Time, 0)); age.Abs() > maxAnnouncementAge {
			return xrpc.InvalidRequest("time=%d differs from the directory's clock by more than %v", input.Time, maxAnnouncementAge)
		}
		if !input.Key.Defined() || input.Key.Verify(input.computeDigest(), input.Signature) != nil {
			return xrpc.InvalidRequest("the members of host %.300q are not signed by its key", input.HostURL)
		}
		entries.Set(announcementKey{input.HostURL, input.Key.DIDKey()}, input.signedList)
		return xrpc.WriteJSON(w, struct{}{})
	}))
}

// listAnnouncedMembers returns what the directory has for the keys that can be the host's.
func (d *discovery) listAnnouncedMembers(ctx context.Context, directoryURL, hostURL string) (members []string) {
	d.scanMutex.Lock()
	startedAt := time.Now()
	didKeys := d.replica.FindRotationKeys(ctx, hostURL)
	// Anyone can cause this scan, so it takes at most a quarter of one processor.
	_ = syncutil.Sleep(ctx, 3*time.Since(startedAt), nil)
	d.scanMutex.Unlock()
	for _, didKey := range didKeys {
		if list, err := fetchList(ctx, d.node.Network, directoryURL, url.Values{"host": {hostURL}, "key": {didKey}}); err == nil {
			members = append(members, list.Members...)
		}
	}
	return members
}

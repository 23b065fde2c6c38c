package directory

import (
	"context"
	"math"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/storage/store"
)

// Methods of the administration API. Both return a CopyReportList, and RemoveCopyNSID takes a plc.CopyRegistration.
const (
	ListCopiesNSID = "social.mumble.admin.listLogCopies"
	RemoveCopyNSID = "social.mumble.admin.removeLogCopy"
)

const (
	// maxListedCopies bounds the signed list. Registrations have only a rate limit, so that nobody can use them up.
	maxListedCopies      = 1024
	maxRegistrationBytes = 1 << 9
	registrationTimeout  = 5 * time.Second
)

// CopyReport describes one registered copy of the log.
type CopyReport struct {
	URL string `json:"url"`
	// Awaited is set, to the reason, while a recovery waits for this copy.
	Awaited string `json:"awaited,omitempty"`
}

// CopyReportList is the output of the methods about copies.
type CopyReportList struct {
	Copies []CopyReport `json:"copies"`
}

// listCopies returns the sorted URLs of the copies that have not been removed, with at most maxRegisteredCount of those
// that are not configured.
func (d *Directory) listCopies(maxRegisteredCount int) (urls []string, err error) {
	for _, url := range d.config.RelayURLs {
		if isListed, err := d.isCopyListed(url); err != nil {
			return nil, err
		} else if isListed {
			urls = append(urls, url)
		}
	}
	if configuredCount := len(urls); d.includesRegisteredCopies() {
		err = store.Scan(d.Reader(), store.PrefixBounds([]byte{prefixCopy}), func(key, value []byte) error {
			if len(urls)-configuredCount == maxRegisteredCount {
				return store.ErrStopScan
			}
			if len(value) == 0 {
				urls = append(urls, string(key[1:]))
			}
			return nil
		})
	}
	slices.Sort(urls)
	return slices.Compact(urls), err
}

// includesRegisteredCopies is false if configured copies replace them, except in a rebuild, whose operator may not know all.
func (d *Directory) includesRegisteredCopies() bool {
	return len(d.config.RelayURLs) == 0 || d.machine.isRebuilding.Load()
}

func (d *Directory) isCopyListed(url string) (bool, error) {
	removalMark, isStored, err := store.Get(d.Reader(), makeCopyKey(url))
	return len(removalMark) == 0 && (slices.Contains(d.config.RelayURLs, url) || isStored && d.includesRegisteredCopies()), err
}

func readCopyURL(r *http.Request) (string, error) {
	var registration plc.CopyRegistration
	if err := xrpc.ReadJSON(r, maxRegistrationBytes, &registration); err != nil {
		return "", err
	}
	url, err := netclient.NormalizeURL(registration.URL)
	if err != nil {
		return "", xrpc.InvalidRequest("url: %v", err)
	}
	return url, nil
}

// serveRegistration also runs during a recovery, which then waits for the new copy too.
func (d *Directory) serveRegistration(w http.ResponseWriter, r *http.Request) error {
	isCurrent, signer := d.isCurrent(), d.machine.signer.Load()
	if signer == nil {
		return errUnsigned
	}
	url, err := readCopyURL(r)
	if err != nil {
		return err
	}
	isListed, err := d.isCopyListed(url)
	if err == nil && !isListed {
		err = d.registerCopy(r, url)
	}
	if err != nil {
		return err
	}
	if !isCurrent { // The copy's stored list may be newer.
		return xrpc.WriteJSON(w, plc.CopyList{})
	}
	urls, err := d.listCopies(maxListedCopies)
	if err != nil {
		return err
	}
	list, err := signer.SignCopyList(urls)
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, list)
}

func (d *Directory) registerCopy(r *http.Request, url string) error {
	if len(d.config.RelayURLs) > 0 && !slices.Contains(d.config.RelayURLs, url) {
		return xrpc.NewError(http.StatusForbidden, "RegistrationClosed", "the directory's operator must name %s with --relay", url)
	}
	if err := d.submissionLimiter.Take(ratelimit.GetClientKey(r), 1); err != nil {
		return err
	}
	copyKey, err := d.fetchCopyKey(r.Context(), url)
	if err != nil {
		return xrpc.InvalidRequest("the directory cannot read the copy at %s: %v", url, err)
	}
	if key := d.machine.signer.Load().Key; copyKey != key {
		return xrpc.InvalidRequest("the copy at %s has the key %q, expected %s", url, copyKey, key)
	}
	return d.propose(r.Context(), &command{AddedCopy: url})
}

// fetchCopyKey returns the key of a copy's checkpoint, or "" if it has none. It reads no body, so it needs little memory.
func (d *Directory) fetchCopyKey(ctx context.Context, url string) (string, error) {
	ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	checkpoint, err := d.newCopyClient(url).FetchCopyCheckpoint(ctx)
	return checkpoint.Key, err
}

// hasLongerCopy reports whether a copy has a checkpoint that this directory has signed beyond its stored log.
func (d *Directory) hasLongerCopy(ctx context.Context) bool {
	signer := d.machine.signer.Load()
	urls, listErr := d.listCopies(maxRegisteredCopyReads)
	headSeq, err := d.getHeadSeq()
	if signer == nil || listErr != nil || err != nil {
		return signer != nil // The recovery reports the error.
	}
	var isLonger atomic.Bool
	var requests sync.WaitGroup
	for _, url := range urls {
		requests.Go(func() {
			if checkpoint, err := d.newCopyClient(url).FetchCopyCheckpoint(ctx); err == nil && checkpoint.Key == signer.Key && checkpoint.N > headSeq {
				isLonger.Store(true)
			}
		})
	}
	requests.Wait()
	return isLonger.Load()
}

func (d *Directory) serveCopyList(w http.ResponseWriter, _ *http.Request) error {
	awaited := d.recovery.listAwaited()
	urls, err := d.listCopies(math.MaxInt)
	if err != nil {
		return err
	}
	list := CopyReportList{Copies: []CopyReport{}}
	for _, url := range urls {
		list.Copies = append(list.Copies, CopyReport{URL: url, Awaited: awaited[url]})
	}
	return xrpc.WriteJSON(w, list)
}

func (d *Directory) serveCopyRemoval(w http.ResponseWriter, r *http.Request) error {
	url, err := readCopyURL(r)
	if err != nil {
		return err
	}
	isListed, err := d.isCopyListed(url)
	switch {
	case err != nil:
		return err
	case d.machine.signer.Load() == nil:
		return errUnsigned
	case !isListed:
		return xrpc.InvalidRequest("%s is not a registered copy; `mumble log-copy list` shows them", url)
	}
	if err := d.propose(r.Context(), &command{RemovedCopy: url}); err != nil {
		return err
	}
	return d.serveCopyList(w, r)
}

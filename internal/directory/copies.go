package directory

import (
	"context"
	"net/http"
	"slices"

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
	// MaxCopies limits the relays that register themselves.
	MaxCopies            = 64
	maxRegistrationBytes = 1 << 10
	// maxConcurrentRegistrations bounds the memory of the pages that registrations read.
	maxConcurrentRegistrations = 8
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

// listCopies returns the sorted URLs of the copies that have not been removed. Configured ones replace the registered
// ones, except in a rebuild, whose operator may not know all of them.
func (d *Directory) listCopies() ([]string, error) {
	urls := slices.Clone(d.config.RelayURLs)
	includesRegistered := len(urls) == 0 || d.machine.isRebuilding.Load()
	err := store.Scan(d.Reader(), store.PrefixBounds([]byte{prefixCopy}), func(key, value []byte) error {
		if url := string(key[1:]); len(value) > 0 {
			urls = slices.DeleteFunc(urls, func(listed string) bool { return listed == url })
		} else if includesRegistered {
			urls = append(urls, url)
		}
		return nil
	})
	slices.Sort(urls)
	return slices.Compact(urls), err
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
	if err := d.submissionLimiter.Take(ratelimit.GetClientKey(r), 1); err != nil {
		return err
	}
	isCurrent, signer := d.isCurrent(), d.machine.signer.Load()
	if signer == nil {
		return errUnsigned
	}
	url, err := readCopyURL(r)
	if err != nil {
		return err
	}
	urls, err := d.listCopies()
	if err != nil {
		return err
	}
	if !slices.Contains(urls, url) {
		if err := d.registerCopy(r.Context(), url, len(urls)); err != nil {
			return err
		}
		urls = append(urls, url)
	}
	if !isCurrent { // The copy's stored list may be newer.
		return xrpc.WriteJSON(w, plc.CopyList{})
	}
	list, err := signer.SignCopyList(urls)
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, list)
}

func (d *Directory) registerCopy(ctx context.Context, url string, copyCount int) error {
	if !slices.Contains(d.config.RelayURLs, url) && (len(d.config.RelayURLs) > 0 || copyCount >= MaxCopies) {
		return xrpc.NewError(http.StatusForbidden, "RegistrationClosed", "the directory's operator must name %s with --relay", url)
	}
	if !d.registrations.TryAcquire(1) {
		return xrpc.Unavailable("%d registrations are in progress", maxConcurrentRegistrations)
	}
	defer d.registrations.Release(1)
	page, err := d.fetchCopyPage(ctx, url)
	if err != nil {
		return xrpc.InvalidRequest("the directory cannot read the copy at %s: %v", url, err)
	}
	if key := d.machine.signer.Load().Key; page.Checkpoint.Key != key {
		return xrpc.InvalidRequest("the copy at %s has the key %q, expected %s", url, page.Checkpoint.Key, key)
	}
	return d.propose(ctx, &command{AddedCopy: url})
}

func (d *Directory) serveCopyList(w http.ResponseWriter, _ *http.Request) error {
	awaited := d.recovery.listAwaited()
	urls, err := d.listCopies()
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
	urls, err := d.listCopies()
	switch {
	case err != nil:
		return err
	case d.machine.signer.Load() == nil:
		return errUnsigned
	case !slices.Contains(urls, url):
		return xrpc.InvalidRequest("%s is not one of the registered copies %v", url, urls)
	}
	if err := d.propose(r.Context(), &command{RemovedCopy: url}); err != nil {
		return err
	}
	return d.serveCopyList(w, r)
}

package media

import (
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"net/http"
	"net/url"
	"os"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/activetime"
	"mumble.social/mumble/internal/view/media/mediaurl"
)

const (
	// A request for a cached file waits at most maxCheckWait for the check with its host, which continues for checkTimeout.
	maxCheckWait = 500 * time.Millisecond
	checkTimeout = 20 * time.Second
	// banCheckTimeout covers an election in a partition.
	banCheckTimeout = 5 * time.Second
)

func (s *Server) requestBlob(ctx context.Context, blob hostedBlob, header http.Header) (*http.Response, error) {
	host := xrpc.Client{HTTP: s.node.Network.HTTP(), BaseURL: blob.hostURL, Header: header}
	return host.Send(ctx, xrpc.Request{NSID: "com.atproto.sync.getBlob", Params: url.Values{"did": {string(blob.DID)}, "cid": {blob.CID.String()}}})
}

// isBlobRefusal reports whether the host itself has refused this blob, as opposed to a proxy in front of a host that is down.
// The reference PDS answers InvalidRequest.
func isBlobRefusal(err error) bool {
	response, isResponse := errors.AsType[*xrpc.Error](err)
	return isResponse && response.Status/100 == 4 && (strings.HasPrefix(response.Name, "Blob") || strings.EqualFold(response.Message, "Blob not found"))
}

// checkBan fails if the view has banned the blob's host. It neither contacts such a host, nor serves what it cannot check there.
func (s *Server) checkBan(ctx context.Context, blob hostedBlob) (isBanned bool, err error) {
	ctx, cancel := activetime.WithTimeout(ctx, banCheckTimeout)
	defer cancel()
	if isBanned, err = s.isBanned(ctx, blob.DID); err != nil {
		return false, xrpc.Unavailable("this view cannot say now whether it has banned the host of %s", blob.DID)
	} else if isBanned {
		return true, NewNotFoundError("this view has banned the host of %s", blob.DID)
	}
	return false, nil
}

// findWithdrawal returns the response for a blob that must no longer be served, or nil. Any other failure keeps it in use.
func (s *Server) findWithdrawal(blob hostedBlob) error {
	ctx, cancel := activetime.WithTimeout(s.lifetime, checkTimeout)
	defer cancel()
	if isBanned, err := s.checkBan(ctx, blob); isBanned {
		return err
	}
	response, err := s.requestBlob(ctx, blob, http.Header{"If-None-Match": {`"` + blob.CID.String() + `"`}, "Range": {"bytes=0-0"}})
	if err == nil {
		_ = response.Body.Close() // A host that ignores both headers sends the whole blob.
	} else if isBlobRefusal(err) {
		return NewNotFoundError("the account's host no longer serves the blob %s", blob.CID)
	}
	return nil
}

// checkWithHost removes the files of blob if the host has taken it down, which no stream announces, or is banned.
// It fails if that happened within maxCheckWait.
func (s *Server) checkWithHost(blob hostedBlob) error {
	result := make(chan error, 1)
	s.mutex.Lock()
	err := s.startWorker(blob, func() {
		withdrawal := s.findWithdrawal(blob)
		if withdrawal != nil {
			s.removeFiles(blob)
		}
		result <- withdrawal
	})
	if s.mutex.Unlock(); err != nil {
		return nil
	}
	select {
	case withdrawal := <-result:
		return withdrawal
	case <-time.After(maxCheckWait):
		return nil
	}
}

func (s *Server) removeFiles(blob hostedBlob) {
	for _, variant := range []string{mediaurl.OriginalFile, mediaurl.StreamFile, mediaurl.PlaylistFile, mediaurl.PosterFile} {
		s.files.removeFile(blob.formatName(variant))
	}
	for preset := range presets {
		s.files.removeFile(blob.formatName(string(preset)))
	}
}

// downloadBlob writes the verified blob to path. Its errors omit their causes, which can name private addresses.
func (s *Server) downloadBlob(ctx context.Context, blob hostedBlob, path string, maxBytes int64, timeout time.Duration) error {
	ctx, cancel := activetime.WithTimeout(ctx, timeout)
	defer cancel()
	if _, err := s.checkBan(ctx, blob); err != nil {
		return err
	}
	errUpstream := xrpc.NewError(http.StatusBadGateway, "UpstreamFailure", "the account's host did not send the blob %s", blob.CID)
	errTooLarge := newContentError("MediaTooLarge", "the blob %s has more than %d bytes", blob.CID, maxBytes)
	response, err := s.requestBlob(ctx, blob, nil)
	if isBlobRefusal(err) {
		s.removeFiles(blob)
		return NewNotFoundError("the account's host does not serve the blob %s", blob.CID)
	} else if err != nil {
		return errUpstream
	}
	defer response.Body.Close()
	if response.ContentLength > maxBytes {
		return errTooLarge
	}
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	digest := sha256.New()
	sizeBytes, err := io.Copy(io.MultiWriter(file, digest), io.LimitReader(response.Body, maxBytes+1))
	_, isDiskError := errors.AsType[*os.PathError](err)
	switch closeErr := file.Close(); {
	case isDiskError || closeErr != nil:
		return errors.Join(err, closeErr)
	case err != nil:
		return errUpstream
	case sizeBytes > maxBytes:
		return errTooLarge
	case [sha256.Size]byte(digest.Sum(nil)) != blob.CID.Digest():
		return newContentError("InvalidMedia", "the account's host sent other bytes than those of the blob %s", blob.CID)
	}
	return nil
}

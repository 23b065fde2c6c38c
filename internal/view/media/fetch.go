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
)

const (
	// A request for a cached file waits at most maxCheckWait for the check with its host, which continues for checkTimeout.
	maxCheckWait = 500 * time.Millisecond
	checkTimeout = 20 * time.Second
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

// checkWithHost removes the file name if the host has taken its blob down, which no stream announces.
// It reports whether that happened within maxCheckWait.
func (s *Server) checkWithHost(blob hostedBlob, name string) (isWithdrawn bool) {
	result := make(chan bool, 1)
	s.mutex.Lock()
	err := s.startWorker(blob, func() {
		ctx, cancel := activetime.WithTimeout(s.lifetime, checkTimeout)
		defer cancel()
		response, err := s.requestBlob(ctx, blob, http.Header{"If-None-Match": {`"` + blob.CID.String() + `"`}, "Range": {"bytes=0-0"}})
		if err == nil {
			_ = response.Body.Close() // A host that ignores both headers sends the whole blob.
		} else if isBlobRefusal(err) {
			s.files.removeFile(name)
		}
		result <- isBlobRefusal(err)
	})
	if s.mutex.Unlock(); err != nil {
		return false
	}
	select {
	case isWithdrawn = <-result:
	case <-time.After(maxCheckWait):
	}
	return isWithdrawn
}

// downloadBlob writes the verified blob to path. Its errors omit their causes, which can name private addresses.
func (s *Server) downloadBlob(ctx context.Context, blob hostedBlob, path string, maxBytes int64, timeout time.Duration) error {
	ctx, cancel := activetime.WithTimeout(ctx, timeout)
	defer cancel()
	errUpstream := xrpc.NewError(http.StatusBadGateway, "UpstreamFailure", "the account's host did not send the blob %s", blob.CID)
	errTooLarge := newContentError("MediaTooLarge", "the blob %s has more than %d bytes", blob.CID, maxBytes)
	response, err := s.requestBlob(ctx, blob, nil)
	if isBlobRefusal(err) {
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

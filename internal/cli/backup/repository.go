package backup

import (
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"slices"

	"github.com/dustin/go-humanize"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/schema"
)

const (
	maxRepositoryBytes = 16 << 30
	// maxUnorderedBytes bounds the memory for an export whose blocks are not in streamable order.
	maxUnorderedBytes = 2 << 30
	progressStepBytes = 1 << 20
)

// Repository describes a verified export.
type Repository struct {
	DID         ids.DID `json:"did"`
	Rev         ids.TID `json:"rev"`
	Commit      cid.CID `json:"commit"`
	RecordCount int64   `json:"records"`

	recordPathByBlob map[cid.CID]string // One record that refers to each blob.
}

func (r Repository) listBlobs() []cid.CID { return slices.Collect(maps.Keys(r.recordPathByBlob)) }

// FetchLatestCommit returns the head of the account's repository, also while the account is deactivated.
func FetchLatestCommit(ctx context.Context, host *client.Client) (latest hostapi.LatestCommit, err error) {
	err = host.Query(ctx, "com.atproto.sync.getLatestCommit", url.Values{"did": {host.Session().DID}}, xrpc.RequireFields(&latest, "cid", "rev"))
	return latest, err
}

// DownloadRepository writes the account's export to path, once it is known to
// be complete and signed by one of keys.
func DownloadRepository(ctx context.Context, host *client.Client, path string, keys []signing.PublicKey, reportProgress func(string)) (repository Repository, err error) {
	session := host.Session()
	export, err := openExport(ctx, host)
	if err != nil {
		return repository, err
	}
	defer export.Close()
	body := io.TeeReader(export, &progressWriter{report: reportProgress})
	err = downloadFile(path, body, func(archive io.Reader) (err error) {
		if repository, err = verifyRepository(archive, keys); err == nil && string(repository.DID) != session.DID {
			err = fmt.Errorf("it belongs to %s", repository.DID)
		}
		return err
	})
	if err != nil {
		return repository, fmt.Errorf("download the repository of %s from %s: %w", session.DID, session.Host, err)
	}
	return repository, nil
}

func openExport(ctx context.Context, host *client.Client) (io.ReadCloser, error) {
	response, err := host.Send(ctx, client.Request{NSID: "com.atproto.sync.getRepo", Params: url.Values{"did": {host.Session().DID}}})
	if err != nil {
		return nil, err
	}
	return http.MaxBytesReader(nil, response.Body, maxRepositoryBytes), nil
}

// FetchHead returns the commit at the start of the host's export, unverified.
func FetchHead(ctx context.Context, host *client.Client) (repo.Head, error) {
	export, err := openExport(ctx, host)
	if err != nil {
		return repo.Head{}, err
	}
	defer export.Close()
	return ReadExportHead(export)
}

// ReadExportHead returns the commit at the start of an export, unverified.
func ReadExportHead(archive io.Reader) (repo.Head, error) {
	snapshot, err := repo.ReadSnapshot(archive, repo.SnapshotOptions{MaxBufferBytes: maxUnorderedBytes})
	if err != nil {
		return repo.Head{}, err
	}
	return snapshot.Head, nil
}

// ReadHead returns the commit of the backup in directory, unverified.
func ReadHead(directory string) (repo.Head, error) {
	path := Backup{Directory: directory}.locateRepository()
	file, err := os.Open(path)
	if err != nil {
		return repo.Head{}, err
	}
	defer file.Close()
	head, err := ReadExportHead(file)
	if err != nil {
		return head, fmt.Errorf("read %s: %w", path, err)
	}
	return head, nil
}

func verifyRepository(archive io.Reader, keys []signing.PublicKey) (Repository, error) {
	snapshot, err := repo.ReadSnapshot(archive, repo.SnapshotOptions{MaxBufferBytes: maxUnorderedBytes})
	if err != nil {
		return Repository{}, err
	}
	if !slices.ContainsFunc(keys, func(key signing.PublicKey) bool { return snapshot.Commit.Verify(key) == nil }) {
		return Repository{}, fmt.Errorf("commit %s is not signed by a key of %s", snapshot.CID, snapshot.Commit.DID)
	}
	repository := Repository{DID: snapshot.Commit.DID, Rev: snapshot.Commit.Rev, Commit: snapshot.CID, recordPathByBlob: make(map[cid.CID]string)}
	err = snapshot.Walk(repo.SnapshotVisitor{Record: func(path string, _ cid.CID, record []byte) error {
		repository.RecordCount++
		for _, blob := range schema.FindAllBlobs(record) {
			repository.recordPathByBlob[blob.CID] = path
		}
		return nil
	}})
	return repository, err
}

// progressWriter reports the number of bytes written to it.
type progressWriter struct {
	report                  func(string)
	byteCount, nextReportAt uint64
}

func (w *progressWriter) Write(data []byte) (int, error) {
	if w.byteCount += uint64(len(data)); w.byteCount >= w.nextReportAt {
		w.nextReportAt += progressStepBytes
		w.report("Downloading the repository: " + humanize.Bytes(w.byteCount))
	}
	return len(data), nil
}

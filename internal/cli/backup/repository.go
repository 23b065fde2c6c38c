package backup

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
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

func (r Repository) getCommit() hostapi.LatestCommit {
	return hostapi.LatestCommit{CID: r.Commit, Rev: r.Rev}
}

// FetchLatestCommit returns the head of the account's repository, also while the account is deactivated.
func FetchLatestCommit(ctx context.Context, host *client.Client) (latest hostapi.LatestCommit, err error) {
	err = host.Query(ctx, "com.atproto.sync.getLatestCommit", url.Values{"did": {host.Session().DID}}, xrpc.RequireFields(&latest, "cid", "rev"))
	return latest, err
}

// DownloadRepository writes the account's export to the file path. It refuses to replace an export with other or lost writes.
func (b Backup) DownloadRepository(ctx context.Context, host *client.Client, path string) (repository Repository, err error) {
	var stored *repo.Head
	if info, err := os.Stat(path); err == nil && info.Mode().IsRegular() {
		if head, err := readFileHead(path); err == nil {
			stored = &head
		}
	}
	if did := host.Session().DID; stored != nil && string(stored.Commit.DID) != did {
		return repository, fmt.Errorf("%s is an export of %s, not of %s; use another name", path, stored.Commit.DID, did)
	}
	b.Directory = path // Only errors use it.
	var status *ExportStatus
	if b.IncludesStatus {
		status = new(ExportStatus)
		if status.IsDeactivated, err = b.fetchDeactivation(ctx, host, stored != nil && isExportDeactivated(path)); err != nil {
			return repository, err
		}
	}
	repository, _, err = b.replaceRepository(ctx, host, path, stored, status)
	return repository, err
}

// replaceRepository writes the account's export to path, whose head is stored unless that is nil, once the export is known to
// be complete and signed by one of Keys. Unless status is nil, it appends that, with the lost revisions.
func (b Backup) replaceRepository(ctx context.Context, host *client.Client, path string, stored *repo.Head, status *ExportStatus) (repository Repository, lostRevs []hostapi.RevRange, err error) {
	session := host.Session()
	export, err := openExport(ctx, host)
	if err != nil {
		return repository, nil, err
	}
	defer export.Close()
	var suffix bytes.Buffer // It is filled only after the verification.
	body := io.TeeReader(export, &progressWriter{report: b.ReportProgress})
	err = downloadFileWithSuffix(path, body, &suffix, func(archive io.Reader) (err error) {
		if repository, err = verifyRepository(archive, b.Keys); err != nil {
			return err
		}
		if string(repository.DID) != session.DID {
			return fmt.Errorf("it belongs to %s", repository.DID)
		}
		// This follows the export, so it has every loss that precedes the export's head.
		if lostRevs, err = b.FetchLostRevs(ctx, session.Host, repository.DID); err != nil {
			return err
		}
		if status != nil {
			status.LostRevs = hostapi.MergeRevRanges(lostRevs)
			suffix.Write(status.encode())
		}
		if stored == nil {
			return nil
		}
		return b.protectStored(*stored, repository.getCommit(), lostRevs, session.Host)
	})
	if err != nil {
		return repository, nil, fmt.Errorf("download the repository of %s from %s: %w", session.DID, session.Host, err)
	}
	return repository, lostRevs, nil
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
	return readFileHead(Backup{Directory: directory}.locateRepository())
}

// IsRepositoryOfBackup reports whether path is the repository in a backup's directory.
func IsRepositoryOfBackup(path string) bool {
	info, err := os.Stat(filepath.Join(filepath.Dir(path), blobDirectoryName))
	return filepath.Base(path) == repoFileName && err == nil && info.IsDir()
}

func readFileHead(path string) (repo.Head, error) {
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

package backup

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/google/renameio/v2"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/textfile"
)

// A higher revision does not show that a repository contains a lower one: a restored host and a recovery sign older
// content at a higher revision. So a stored repository is replaced or deleted only if nothing shows that its successor lacks it.
// See journal/decisions/no-command-destroys-the-last-copy.md.

const lostRevsFileName = "lost-revisions.json"

// FetchLostRevs returns the revisions that a host or a view knows to be missing from the repository of did. It returns
// none for a standard host, and without Backup.HTTP.
func (b Backup) FetchLostRevs(ctx context.Context, serviceURL string, did ids.DID) ([]hostapi.RevRange, error) {
	if b.HTTP == nil {
		return nil, nil
	}
	heads, err := hostapi.NewClient(b.HTTP, serviceURL).GetHeads(ctx, []ids.DID{did})
	if hostapi.IsUnsupported(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	return heads[0].ListLostRevs(), nil
}

// isOnlyReactivated reports whether the host of a did:web has signed previous itself, and has not been restored since. It then
// has every preference that it had, although each activation adds a lost range. A failure gives false, which only keeps a copy.
func (b Backup) isOnlyReactivated(ctx context.Context, hostURL string, previous repo.Head) bool {
	current, err := ReadHead(b.Directory)
	if err != nil || !previous.CID.Defined() || previous.Commit.DID.IsPLC() || !slices.ContainsFunc(b.Keys, func(key signing.PublicKey) bool {
		return previous.Commit.Verify(key) == nil && current.Commit.Verify(key) == nil
	}) {
		return false
	}
	heads, err := hostapi.NewClient(b.HTTP, hostURL).GetHeads(ctx, []ids.DID{previous.Commit.DID})
	return err == nil && heads[0].UnrestoredSince != 0 && heads[0].UnrestoredSince <= previous.Commit.Rev &&
		!hostapi.ContainsRev(heads[0].ListLostRevs(), previous.Commit.Rev)
}

// ReadLostRevs returns the revisions that the sources of the backup have reported as missing from its repository.
func (b Backup) ReadLostRevs() (ranges []hostapi.RevRange, err error) {
	path := filepath.Join(b.Directory, lostRevsFileName)
	content, err := textfile.Read(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &ranges)
	}
	if err != nil {
		return nil, fmt.Errorf("%s is damaged; delete it: %w", path, err)
	}
	return hostapi.MergeRevRanges(ranges), nil
}

func (b Backup) writeLostRevs(ranges []hostapi.RevRange) error {
	path := filepath.Join(b.Directory, lostRevsFileName)
	if len(ranges) == 0 {
		return os.RemoveAll(path)
	}
	content, _ := json.Marshal(ranges) // It has only revisions.
	return renameio.WriteFile(path, content, 0o600)
}

// IsLackedBy reports whether the repository at the commit successor, whose host has reported lostRevs, lacks writes of stored.
func (b Backup) IsLackedBy(stored repo.Head, successor hostapi.LatestCommit, lostRevs []hostapi.RevRange) bool {
	if stored.CID == successor.CID {
		return false
	}
	return successor.Rev <= stored.Commit.Rev || hostapi.ContainsRev(lostRevs, stored.Commit.Rev) || b.IsLostInMove(stored)
}

// IsLostInMove reports whether a move, after the epoch that signed stored, has kept an earlier revision. A standard host
// does not report that.
func (b Backup) IsLostInMove(stored repo.Head) (isLost bool) {
	var isAfterSigner bool
	var previousKeptRev ids.TID
	for _, operation := range b.History.Operations {
		keptRev := operation.Data.KeptRev()
		if isAfterSigner && keptRev != 0 && (keptRev != previousKeptRev || operation.CopyEpoch() != 0) {
			isLost = keptRev < stored.Commit.Rev || isLost && keptRev != stored.Commit.Rev
		}
		previousKeptRev = keptRev
		if key, err := signing.ParseDIDKey(operation.Data.SigningKey()); err == nil && stored.Commit.Verify(key) == nil {
			isAfterSigner, isLost = true, false
		}
	}
	return isLost
}

// protectStored precedes the replacement of stored by successor, from hostURL. If that would destroy writes, it retains
// them or fails.
func (b Backup) protectStored(stored repo.Head, successor hostapi.LatestCommit, lostRevs []hostapi.RevRange, hostURL string) error {
	isLacked := b.IsLackedBy(stored, successor, lostRevs)
	switch {
	case !isLacked && (!b.RetainsEveryRevision || stored.CID == successor.CID):
		return nil
	case b.RetainedDirectory != "":
		return b.Retain(fmt.Sprintf("writes that %s may lack", hostURL))
	case successor.Rev < stored.Commit.Rev:
		return fmt.Errorf("%s is at revision %s, which is older than revision %s in %s; keep that backup, and use another name",
			hostURL, successor.Rev, stored.Commit.Rev, b.Directory)
	}
	return fmt.Errorf("a restore or a recovery has lost revision %s, so %s may have the last copy of its writes; keep that backup, and use another name",
		stored.Commit.Rev, b.Directory)
}

// Retain copies the backup to a directory under RetainedDirectory, and reports that it has the given content.
func (b Backup) Retain(content string) error {
	head, err := ReadHead(b.Directory)
	if err != nil {
		return err
	}
	retained := Backup{Directory: filepath.Join(b.RetainedDirectory, head.Commit.Rev.String())}
	if err := retained.AddFiles(b); err != nil {
		return err
	}
	for _, name := range []string{repoFileName, lostRevsFileName, deactivationFileName} {
		if err := copyFile(filepath.Join(retained.Directory, name), filepath.Join(b.Directory, name)); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	b.ReportWarning(fmt.Sprintf("the backup %s is kept, because it has %s", retained.Directory, content))
	return nil
}

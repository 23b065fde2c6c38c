package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/mst"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/signing"
)

// ImportRepository uploads the repository to an inactive account.
func (b Backup) ImportRepository(ctx context.Context, host *client.Client) error {
	b.ReportProgress("Uploading the repository")
	return uploadFile(b.locateRepository(), func(body *io.SectionReader) error { return b.importArchive(ctx, host, body) })
}

func (b Backup) importArchive(ctx context.Context, host *client.Client, body *io.SectionReader) error {
	return b.callInOrder(ctx, host, "com.atproto.repo.importRepo", "application/vnd.ipld.car", nil, body, nil)
}

// ImportAndVerifyRepository also reads the repository back. The reference PDS applies an import as a difference,
// and so can delete a block that two records share. It then gets an empty repository, which key signs, and the
// whole one again.
func (b Backup) ImportAndVerifyRepository(ctx context.Context, host *client.Client, key signing.PrivateKey) error {
	head, err := ReadHead(b.Directory)
	if err != nil {
		return err
	}
	if err := b.ImportRepository(ctx, host); err != nil || b.verifyImport(ctx, host, head) == nil {
		return err
	}
	emptyHead, err := repo.SignHead(repo.Commit{DID: head.Commit.DID, Rev: head.Commit.Rev, Data: mst.EmptyRoot}, key)
	var archive bytes.Buffer
	if err := errors.Join(err, repo.WriteExport(&archive, emptyHead, nil, nil)); err != nil {
		return err
	}
	if err := b.importArchive(ctx, host, NewBody(archive.Bytes())); err != nil {
		return err
	}
	if err := b.ImportRepository(ctx, host); err != nil {
		return err
	}
	return b.verifyImport(ctx, host, head)
}

func (b Backup) verifyImport(ctx context.Context, host *client.Client, expected repo.Head) error {
	export, err := openExport(ctx, host)
	if err != nil {
		return err
	}
	defer export.Close()
	imported, err := verifyRepository(export, b.Keys)
	if err == nil && imported.Commit != expected.CID {
		err = fmt.Errorf("it has commit %s, expected %s", imported.Commit, expected.CID)
	}
	if err != nil {
		return fmt.Errorf("%s does not hold the imported repository: %w", host.Session().Host, err)
	}
	return nil
}

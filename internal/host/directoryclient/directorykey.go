package directoryclient

import (
	"context"
	"errors"
	"net/http"
	"time"

	"golang.org/x/mod/sumdb/tlog"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/activetime"
)

const (
	// directoryKeyLifetime is shorter than the replacement of a directory's disk.
	directoryKeyLifetime = 100 * time.Millisecond
	directoryKeyTimeout  = 2 * time.Second
	maxSampledIdentities = 8
)

// CheckDirectoryKey must follow the submission of a genesis operation. It fails if the directory has started a second log,
// which its restore would discard. See journal/bugs/directory-without-key-starts-second-log.md.
func (c *Client) CheckDirectoryKey(ctx context.Context) error {
	startedAt := time.Now()
	if checkedAt := c.directoryKeyCheckedAt.Load(); checkedAt != nil && startedAt.Sub(*checkedAt) < directoryKeyLifetime {
		return nil
	}
	err := c.compareDirectoryKey(ctx)
	if err == nil {
		c.directoryKeyCheckedAt.Store(&startedAt)
	}
	return err
}

func (c *Client) buildDirectoryKeyKey() []byte {
	return state.MetadataKey("directory key " + c.Directory.BaseURL)
}

func (c *Client) compareDirectoryKey(ctx context.Context) error {
	rowKey := c.buildDirectoryKeyKey()
	knownKey, err := c.store.ReadRow(rowKey)
	if err != nil || knownKey == nil && c.HasStandardDirectory() {
		return err
	}
	requestContext, cancel := activetime.WithTimeout(ctx, directoryKeyTimeout)
	defer cancel()
	checkpoint, fetchErr := c.Directory.FetchCheckpoint(requestContext, tlog.Hash{})
	if knownKey == nil && lacksCheckpoints(fetchErr) || fetchErr == nil && string(knownKey) == checkpoint.Key {
		return nil
	}
	if lacksIdentities, err := c.lacksSampledIdentities(ctx); err != nil {
		return err
	} else if lacksIdentities {
		return xrpc.Unavailable("the directory has started a new log, which lacks this host's identities; its operator must restore it, " +
			"or this host's must delete those accounts")
	}
	if fetchErr != nil {
		return ctx.Err()
	}
	var command state.Command
	command.Set(rowKey, []byte(checkpoint.Key))
	return c.store.Execute(ctx, &command)
}

// lacksCheckpoints reports whether err is how a standard directory answers FetchCheckpoint.
func lacksCheckpoints(err error) bool {
	response, isResponse := errors.AsType[*xrpc.Error](err)
	return isResponse && (response.Status < http.StatusInternalServerError && response.Status != http.StatusTooManyRequests || response.Status == http.StatusNotImplemented)
}

// lacksSampledIdentities reports whether the host has did:plc accounts, and the directory knows none of the first ones.
func (c *Client) lacksSampledIdentities(ctx context.Context) (bool, error) {
	const pageSize = 1000
	accounts, err := c.store.ListRepos("", pageSize)
	missingCount := 0
	for _, account := range accounts {
		if account.IsDeleted() || !account.DID.IsPLC() || missingCount == maxSampledIdentities {
			continue
		}
		if _, err := c.ResolveIdentity(ctx, account.DID); !xrpc.HasErrorName(err, "UnresolvableDid") {
			return false, err
		}
		missingCount++
	}
	return missingCount > 0, err
}

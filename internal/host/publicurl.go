package host

import (
	"context"
	"errors"
	"fmt"
	"time"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/netclient"
)

// The identities of a host's accounts name its public URL. Under another URL it would acknowledge writes that no view shows.

const (
	maxSampledIdentities = 8
	sampleTimeout        = time.Second
)

var (
	publicURLKey        = state.MetadataKey("public URL")
	errPublicURLChanged = errors.New("a host cannot change its URL; to use another, start a second host and move the accounts there")
)

// checkPublicURL returns errPublicURLChanged if the stored accounts belong to another URL. A state of an earlier release
// has no stored URL, so the directory decides; any other error means that it has not answered.
func (h *Host) checkPublicURL(ctx context.Context) error {
	store, publicURL := h.backend.Store, h.backend.PublicURL
	stored, err := store.ReadRow(publicURLKey)
	expected := string(stored)
	if err != nil || expected == publicURL || store.CountRepos() == 0 {
		return err
	}
	if expected == "" {
		if expected, err = h.findURLInIdentities(ctx); err != nil || expected == publicURL {
			return err
		}
	}
	return fmt.Errorf("--public-url is %s, but the accounts in %s belong to %s: %w", publicURL, h.backend.DataDir, expected, errPublicURLChanged)
}

// findURLInIdentities returns the configured URL unless the sampled active accounts have all never named it. The
// present host of an account is no evidence by itself, because the account may have moved while this host was down.
func (h *Host) findURLInIdentities(ctx context.Context) (string, error) {
	const pageSize = 1000
	ctx, cancel := context.WithTimeout(ctx, sampleTimeout)
	defer cancel()
	accounts, err := h.backend.Store.ListRepos("", pageSize)
	foundURL, sampledCount := h.backend.PublicURL, 0
	for _, account := range accounts {
		if account.Status() != "" || !account.DID.IsPLC() || sampledCount == maxSampledIdentities {
			continue
		}
		sampledCount++
		hasNamedURL := false
		if _, err := h.backend.Directory.VisitOperations(ctx, account.DID, func(operation plc.AcceptedOperation) {
			if hostURL, err := netclient.NormalizeURL(operation.Data.Host()); err == nil {
				foundURL, hasNamedURL = hostURL, hasNamedURL || hostURL == h.backend.PublicURL
			}
		}); err != nil || hasNamedURL {
			return h.backend.PublicURL, err
		}
	}
	return foundURL, err
}

// storePublicURL lets later starts check the URL without the directory.
func (h *Host) storePublicURL(ctx context.Context) error {
	stored, err := h.backend.Store.ReadRow(publicURLKey)
	if err != nil || string(stored) == h.backend.PublicURL {
		return err
	}
	if err := h.checkPublicURL(ctx); err != nil {
		return err
	}
	var command state.Command
	command.Set(publicURLKey, []byte(h.backend.PublicURL))
	return h.backend.Store.Execute(ctx, &command)
}

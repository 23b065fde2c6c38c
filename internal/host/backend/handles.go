package backend

import (
	"context"
	"net/http"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/sync/identity"
)

// CompleteHandle puts a bare name under the host's domain.
func (b *Backend) CompleteHandle(text string) string {
	if text = strings.TrimSpace(text); !strings.ContainsAny(text, ".:") {
		return text + b.HandleDomain
	}
	return text
}

// ReserveHandle normalizes a handle and checks that owner may have it. owner is the zero Identity
// for an account that has no DID yet. The caller must call release after it has stored the handle.
func (b *Backend) ReserveHandle(ctx context.Context, text string, owner identity.Identity) (handle string, release func(), err error) {
	if handle, err = identity.NormalizeHandle(text); err != nil {
		return "", nil, xrpc.NewError(http.StatusBadRequest, "InvalidHandle", "%v; this host's handles look like alice%s", err, b.HandleDomain)
	}
	if err := b.checkHandleDomain(ctx, handle, owner); err != nil {
		return "", nil, err
	}
	if release, err = b.Locks.Acquire(ctx, "handle "+handle); err != nil {
		return "", nil, err
	}
	holder, err := b.Store.ReadRow(state.HandleKey(handle))
	if err == nil && holder != nil && ids.DID(holder) != owner.DID {
		err = b.releaseReassignedHandle(ctx, handle, ids.DID(holder))
	}
	if err == nil && holder == nil && slices.Contains(reservedNames, strings.TrimSuffix(handle, b.HandleDomain)) {
		err = xrpc.NewError(http.StatusBadRequest, "HandleNotAvailable", "the handle %s is reserved", handle)
	}
	if err != nil {
		release()
		return "", nil, err
	}
	return handle, release, nil
}

// releaseReassignedHandle takes a handle from an account whose domain now names another one, and otherwise refuses it.
func (b *Backend) releaseReassignedHandle(ctx context.Context, handle string, holder ids.DID) error {
	refusal := xrpc.NewError(http.StatusBadRequest, "HandleNotAvailable", "the handle %s is taken", handle)
	if strings.HasSuffix(handle, b.HandleDomain) {
		return refusal
	}
	claim, err := b.ResolveIdentity(ctx, holder)
	if err != nil {
		return err
	}
	if claim.Handle = handle; !b.Resolver.VerifyHandle(ctx, claim).IsReassigned {
		return refusal
	}
	_, err = b.Mutate(mutation.ByHost(holder), func(change *commit.Change) error {
		if change.Account.Handle == handle {
			change.Account.Handle = ""
		}
		return nil
	})
	return err
}

// ProbeName is a reserved name under the handle domain, with which `mumble doctor` checks DNS and certificates.
const ProbeName = "mumble-doctor"

// reservedNames would pass for the operator, or name a service under the host's domain.
var reservedNames = strings.Fields(ProbeName + `
	abuse account accounts admin administrator api app atproto auth autoconfig autodiscover bluesky bsky did directory dns
	ftp help hostmaster imap localhost login mail mod moderation moderator mta-sts mumble mx no-reply noreply ns ns1 ns2 oauth
	official operator pds plc pop postmaster relay root security signin signup smtp staff status support system webmail
	webmaster wpad www xrpc`)

func (b *Backend) checkHandleDomain(ctx context.Context, handle string, owner identity.Identity) error {
	if name, isOwn := strings.CutSuffix(handle, b.HandleDomain); isOwn {
		if strings.Contains(name, ".") {
			return xrpc.NewError(http.StatusBadRequest, "InvalidHandle", "the part of %s before %s must not contain a dot", handle, b.HandleDomain)
		}
		return nil
	}
	if owner.Handle = handle; owner.DID != "" {
		result := b.Resolver.VerifyHandle(ctx, owner)
		if result.Err != nil {
			return xrpc.Unavailable("resolving the handle %s: %v", handle, result.Err)
		}
		if result.Verified {
			return nil
		}
	}
	return xrpc.NewError(http.StatusBadRequest, "UnsupportedDomain",
		"the handle %s neither ends in %s nor resolves to the account's DID", handle, b.HandleDomain)
}

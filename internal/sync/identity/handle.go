package identity

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/syntax"
	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
)

// ResolveHandlesNSID is the host procedure that resolves many of the host's
// own handles at once. Its bodies are ResolveHandlesInput and ResolveHandlesOutput.
const ResolveHandlesNSID = "social.mumble.identity.resolveHandles"

// MaxHandlesPerRequest limits ResolveHandlesInput.Handles.
const MaxHandlesPerRequest = 1000

const (
	handleTimeout         = 10 * time.Second
	maxConcurrentHandles  = 16
	maxWellKnownBodyBytes = 4096
)

// ErrHandleNotFound means that a handle names no DID, as opposed to a failure that a retry may cure.
var ErrHandleNotFound = errors.New("handle not found")

// ResolveHandlesInput is the request of ResolveHandlesNSID.
type ResolveHandlesInput struct {
	Handles []string `json:"handles"`
}

// ResolveHandlesOutput has one DID per requested handle, in order, and "" for an unknown handle.
type ResolveHandlesOutput struct {
	DIDs []ids.DID `json:"dids"`
}

// NormalizeHandle accepts a handle as people type it, such as "@Alice.Test".
func NormalizeHandle(text string) (string, error) {
	handle, err := syntax.ParseHandle(strings.TrimPrefix(strings.TrimSpace(text), "@"))
	if err != nil {
		return "", fmt.Errorf("%.300q is not a handle such as alice.example.com", text)
	}
	return handle.Normalize().String(), nil
}

// ResolveHandle returns the DID that a normalized handle names. It asks
// hostURL about a .test handle, and DNS and then HTTPS about any other. The
// result is only one direction: the DID must also claim the handle.
func (r *Resolver) ResolveHandle(ctx context.Context, handle, hostURL string) (ids.DID, error) {
	ctx, cancel := context.WithTimeout(ctx, handleTimeout)
	defer cancel()
	if IsTestHandle(handle) {
		return r.resolveWithHost(ctx, handle, hostURL)
	}
	if parsed, err := syntax.ParseHandle(handle); err != nil || !parsed.AllowedTLD() {
		return "", fmt.Errorf("%w: %.300q is malformed or has a reserved top-level domain", ErrHandleNotFound, handle)
	}
	did, dnsErr := r.LookupDID(ctx, "_atproto."+handle)
	if dnsErr == nil {
		return did, nil
	}
	did, httpsErr := r.resolveWithHTTPS(ctx, handle)
	if errors.Is(httpsErr, ErrHandleNotFound) && !errors.Is(dnsErr, ErrHandleNotFound) {
		return "", dnsErr
	}
	return did, httpsErr
}

func (r *Resolver) resolveWithHost(ctx context.Context, handle, hostURL string) (ids.DID, error) {
	if hostURL == "" || !r.network.AllowsPrivateNetwork() {
		return "", fmt.Errorf("%w: %s resolves only at its host, and only on a development network", ErrHandleNotFound, handle)
	}
	if err := r.checkHostQuota(hostURL); err != nil {
		return "", err
	}
	var output struct {
		DID string `json:"did"`
	}
	host := xrpc.Client{HTTP: r.network.HTTP(), BaseURL: hostURL}
	err := host.Query(ctx, "com.atproto.identity.resolveHandle", url.Values{"handle": {handle}}, &output)
	if failure, ok := errors.AsType[*xrpc.Error](err); ok && failure.Status == http.StatusBadRequest {
		return "", fmt.Errorf("%w: %s does not know %s", ErrHandleNotFound, hostURL, handle)
	}
	if err != nil {
		return "", err
	}
	return parseResolvedDID(handle, output.DID)
}

// checkHostQuota keeps the lookups of a backfill from using the part of a rate limit that takedowns need.
func (r *Resolver) checkHostQuota(hostURL string) error {
	if remaining := time.Until(r.network.GetResumeTime(hostURL, netclient.QuotaGeneral, netclient.BackgroundReservedPercent)); remaining > 0 {
		return fmt.Errorf("the rate limit of %s is nearly used up for another %s", hostURL, remaining.Round(time.Second))
	}
	return nil
}

// LookupDID returns the DID in the TXT record of a DNS name.
func (r *Resolver) LookupDID(ctx context.Context, name string) (ids.DID, error) {
	ctx, cancel := context.WithTimeout(ctx, handleTimeout/2) // Leaves time for HTTPS.
	defer cancel()
	records, err := r.network.Resolver().LookupTXT(ctx, name+".")
	if err != nil && !isUnknownName(err) {
		return "", err
	}
	var values []string
	for _, record := range records {
		if value, ok := strings.CutPrefix(record, "did="); ok && !slices.Contains(values, value) {
			values = append(values, value)
		}
	}
	if len(values) != 1 {
		return "", fmt.Errorf("%w: %s has %d TXT records with a DID, expected 1", ErrHandleNotFound, name, len(values))
	}
	return parseResolvedDID(name, values[0])
}

func (r *Resolver) resolveWithHTTPS(ctx context.Context, handle string) (ids.DID, error) {
	body, _, err := r.fetchURL(ctx, "https://"+handle+"/.well-known/atproto-did", maxWellKnownBodyBytes, ErrHandleNotFound)
	if isUnknownName(err) {
		return "", fmt.Errorf("%w: %s has no TXT record and no address", ErrHandleNotFound, handle)
	}
	if err != nil {
		return "", err
	}
	firstLine, _, _ := strings.Cut(strings.TrimLeft(string(body), "\ufeff \t\r\n"), "\n")
	return parseResolvedDID(handle, firstLine)
}

func isUnknownName(err error) bool {
	failure, ok := errors.AsType[*net.DNSError](err)
	return ok && failure.IsNotFound
}

func parseResolvedDID(handle, text string) (ids.DID, error) {
	did, err := ids.ParseDID(strings.TrimSpace(text))
	if err != nil {
		return "", fmt.Errorf("%w: %s resolves to a malformed DID: %w", ErrHandleNotFound, handle, err)
	}
	return did, nil
}

// HandleResult is the outcome of verifying one claimed handle.
type HandleResult struct {
	Verified     bool  // The handle resolves to the DID that claims it.
	IsReassigned bool  // It resolves to another DID.
	IsSkipped    bool  // The context ended before its lookup began. Err is set.
	Err          error // Set if the answer is unknown, so that the caller should retry later.
}

// VerifyHandles checks the claimed handles of identities, and returns one
// result for each. The .test handles of one host cost one request per
// MaxHandlesPerRequest.
func (r *Resolver) VerifyHandles(ctx context.Context, identities []Identity) []HandleResult {
	results := make([]HandleResult, len(identities))
	indexesByHost := make(map[string][]int)
	var group errgroup.Group
	group.SetLimit(maxConcurrentHandles)
	for index, claim := range identities {
		switch {
		case claim.Handle == "":
		case IsTestHandle(claim.Handle):
			if hostURL := findTestHandleHost(claim); hostURL != "" && r.network.AllowsPrivateNetwork() {
				indexesByHost[hostURL] = append(indexesByHost[hostURL], index)
			}
		default:
			group.Go(func() error {
				if results[index] = (HandleResult{IsSkipped: true, Err: ctx.Err()}); results[index].Err == nil {
					results[index] = r.VerifyHandle(ctx, claim)
				}
				return nil
			})
		}
	}
	for hostURL, indexes := range indexesByHost {
		for chunk := range slices.Chunk(indexes, MaxHandlesPerRequest) {
			group.Go(func() error {
				r.verifyWithHost(ctx, hostURL, identities, chunk, results)
				return nil
			})
		}
	}
	_ = group.Wait() // Failures are in results.
	return results
}

// VerifyHandle checks the claimed handle of one identity.
func (r *Resolver) VerifyHandle(ctx context.Context, claim Identity) HandleResult {
	did, err := r.ResolveHandle(ctx, claim.Handle, findTestHandleHost(claim))
	if errors.Is(err, ErrHandleNotFound) {
		return HandleResult{}
	}
	return HandleResult{Verified: err == nil && did == claim.DID, IsReassigned: err == nil && did != claim.DID, Err: err}
}

// verifyWithHost sets the results at indexes. It asks a standard host about each handle separately.
func (r *Resolver) verifyWithHost(ctx context.Context, hostURL string, identities []Identity, indexes []int, results []HandleResult) {
	var input ResolveHandlesInput
	for _, index := range indexes {
		input.Handles = append(input.Handles, identities[index].Handle)
	}
	requestCtx, cancel := context.WithTimeout(ctx, handleTimeout)
	defer cancel()
	var output ResolveHandlesOutput
	err := r.checkHostQuota(hostURL)
	if err == nil {
		err = xrpc.Client{HTTP: r.network.HTTP(), BaseURL: hostURL}.Procedure(requestCtx, ResolveHandlesNSID, input, &output)
	}
	if err == nil && len(output.DIDs) != len(indexes) {
		err = fmt.Errorf("%s resolved %d handles, expected %d", hostURL, len(output.DIDs), len(indexes))
	}
	failure, isResponse := errors.AsType[*xrpc.Error](err)
	isStandardHost := isResponse && failure.Status != http.StatusServiceUnavailable && failure.Status != http.StatusTooManyRequests
	for position, index := range indexes {
		if isStandardHost {
			results[index] = r.VerifyHandle(ctx, identities[index])
		} else if results[index].Err = err; err == nil {
			did, claimant := output.DIDs[position], identities[index].DID
			results[index] = HandleResult{Verified: did == claimant, IsReassigned: did != claimant && did != ""}
		}
	}
}

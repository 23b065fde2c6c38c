package relay

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/servicetoken"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/reposync"
)

const (
	// exportTimeout bounds the requests for one batch of gaps. A host gets one request at a time.
	exportTimeout       = time.Hour
	minExportRetryDelay = 100 * time.Millisecond
	maxExportRetryDelay = 5 * time.Second
	// maxExportRevisionLead is the clock skew that does not set recoveryRow.IsFuture.
	maxExportRevisionLead = time.Minute
)

// runGapFills returns once ctx is canceled and its goroutines have exited.
func (r *Relay) runGapFills(ctx context.Context) error {
	var hosts sync.WaitGroup
	defer hosts.Wait()
	for q := r.storage.gaps; ; {
		select {
		case <-q.wake:
		case <-ctx.Done():
			return nil
		}
		q.mutex.Lock()
		for _, host := range q.newHosts {
			hosts.Go(func() { r.fillHostGaps(ctx, host) })
		}
		q.newHosts = nil
		q.mutex.Unlock()
	}
}

func (r *Relay) fillHostGaps(ctx context.Context, host reposync.HostID) {
	for retryDelay := time.Duration(0); ; {
		select {
		case <-time.After(retryDelay):
		case <-ctx.Done():
			return
		}
		batch := r.storage.gaps.selectBatch(host)
		if len(batch) == 0 {
			return
		}
		err := r.fillGaps(ctx, host, batch)
		if retryDelay = min(max(2*retryDelay, minExportRetryDelay), maxExportRetryDelay); err == nil {
			retryDelay = 0
		} else if retryDelay == minExportRetryDelay && ctx.Err() == nil {
			r.node.Logger.Warn("copying repositories for a host's recovery failed and will be retried", "error", err)
		}
	}
}

func (r *Relay) fillGaps(ctx context.Context, host reposync.HostID, gaps map[ids.DID]gap) error {
	sources := r.engine.ListSources()
	index := slices.IndexFunc(sources, func(source reposync.SourceStatus) bool { return reposync.NewHostID(source.URL) == host })
	if index < 0 || sources[index].Banned {
		return fmt.Errorf("the host with ID %x is banned or not crawled", host)
	}
	ctx, cancel := context.WithTimeout(ctx, exportTimeout)
	defer cancel()
	client := hostapi.NewClient(r.node.Network.HTTP(), sources[index].URL)
	err := r.copySeals(ctx, client, gaps)
	var hiddenHeads map[ids.DID]bool
	if err == nil {
		r.storage.gaps.markSealed(gaps)
		r.storage.gaps.deferBackfills(gaps)
		hiddenHeads, err = r.findHiddenHeads(ctx, client, gaps)
		err = cmp.Or(r.copyExports(ctx, client, gaps, hiddenHeads), err)
	}
	lacksSeals := r.lacksSeals(sources[index].URL, err) // Such a host does not read recovery data.
	if err != nil && !lacksSeals {
		return err
	}
	for did, closed := range gaps {
		if lacksSeals || !closed.hasExport() && !hiddenHeads[did] {
			if err := r.storage.gaps.closeGap(did, closed); err != nil {
				return err
			}
		}
	}
	return nil
}

func (r *Relay) copySeals(ctx context.Context, host hostapi.Client, gaps map[ids.DID]gap) error {
	seals, err := host.GetSeals(ctx, netclient.Hostname(host.XRPC.BaseURL), slices.Collect(maps.Keys(gaps)))
	if err != nil {
		return err
	}
	seals = slices.DeleteFunc(seals, func(listed hostapi.ListedSeal) bool { return gaps[listed.DID] == gap{} })
	return r.storeListedSeals(host.XRPC.BaseURL, seals, new(int64))
}

func (r *Relay) copyExports(ctx context.Context, host hostapi.Client, gaps map[ids.DID]gap, hiddenHeads map[ids.DID]bool) error {
	batch := hostapi.RepoBatch{SealsInactive: true}
	for did, open := range gaps {
		if open.hasExport() || hiddenHeads[did] {
			batch.DIDs = append(batch.DIDs, did)
		}
	}
	if len(batch.DIDs) == 0 {
		return nil
	}
	var unavailable error
	err := host.GetRepos(ctx, batch, func(header hostapi.SectionHeader, archive *hostapi.SectionReader) error {
		if header.Error != "" && !gaps[header.DID].head.Active() { // The host has no repository yet, or cannot seal it.
			r.storage.gaps.postponeGap(header.DID, gaps[header.DID])
			return nil
		}
		if header.Error != "" {
			unavailable = fmt.Errorf("%s reported %.40q for %s", host.XRPC.BaseURL, header.Error, header.DID)
			return nil
		}
		// A host that has lost commits must not replace an export that may have them.
		if head := gaps[header.DID].head; header.Rev >= head.Rev {
			row := recoveryRow{Rev: header.Rev, Host: head.Host, IsFuture: header.Rev.Time().After(r.node.Now().Add(maxExportRevisionLead))}
			log := r.storage.recovery.selectLog(gaps[header.DID].isBackfill)
			if err := r.storage.recovery.storeExport(log, header.DID, row, header.Requests, archive); err != nil {
				return err
			}
		}
		return r.storage.gaps.closeGap(header.DID, gaps[header.DID])
	})
	return cmp.Or(err, unavailable)
}

func (r *Relay) handleGetRecoveryData(w http.ResponseWriter, request *http.Request) error {
	var selected hostapi.RecoveryRange
	if err := xrpc.ReadJSON(request, maxInputBytes, &selected); err != nil {
		return err
	}
	if _, err := ids.ParseDID(string(selected.DID)); err != nil {
		return xrpc.InvalidRequest("did: %v", err)
	}
	head, err := r.storage.LoadHead(selected.DID)
	if err != nil {
		return err
	}
	export, frameSeqs, err := r.storage.recovery.findData(selected)
	if err != nil {
		return err
	}
	var framesHeader hostapi.SectionHeader
	framesHeader.DID = selected.DID
	framesHeader.Active, framesHeader.Status = describeStatus(head)
	exportHeader := framesHeader
	isWithheld := !exportHeader.Active && !r.isSignedByAccount(request, selected.DID)
	switch exportHeader.Rev = export.Rev; {
	case export.Seqs == nil:
		exportHeader.Error = hostapi.ErrorNotRetained
	case isWithheld:
		exportHeader.Error, export.Seqs = hostapi.ErrorInactive, nil
	case export.RequestsSeq != 0:
		event, err := r.storage.recovery.readChunk(export.RequestsSeq)
		if err != nil {
			return err
		}
		exportHeader.Requests = event.Payload
	}
	if isWithheld && !head.Active() {
		framesHeader.Error, frameSeqs = hostapi.ErrorInactive, nil
	}
	w.Header().Set("Content-Type", hostapi.SectionsContentType)
	output := hostapi.NewSectionWriter(w)
	if r.storage.recovery.writeSection(output, exportHeader, export.Seqs) != nil || r.storage.recovery.writeSection(output, framesHeader, frameSeqs) != nil {
		xrpc.AbortResponse()
	}
	return nil
}

// isSignedByAccount reports whether request has a service token of did. Its audience is did too, because a host does
// not know its relays' DIDs.
func (r *Relay) isSignedByAccount(request *http.Request, did ids.DID) bool {
	token, err := servicetoken.Parse(strings.TrimPrefix(request.Header.Get("Authorization"), "Bearer "))
	resolved, isKnown := r.identities.Lookup(did)
	return err == nil && isKnown && resolved.SigningKey.Defined() && token.Issuer == did &&
		token.Check(r.node.Now(), hostapi.MethodGetRecoveryData, string(did)) == nil && token.VerifySignature(resolved.SigningKey) == nil
}

package view

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/clientlimit"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/labels"
	"mumble.social/mumble/internal/view/viewstate"
)

// exportServer serves the repositories that the view has verified, so that they outlive their hosts.
type exportServer struct {
	routing *viewstate.Routing
	labels  *labels.Set
	// catchUp makes the node's reads include the present state of the partition of a DID.
	catchUp func(context.Context, ids.DID) error
}

func registerExportEndpoints(node *daemon.Node, routing *viewstate.Routing, labelSet *labels.Set, catchUp func(context.Context, ids.DID) error) {
	s := &exportServer{routing: routing, labels: labelSet, catchUp: catchUp}
	limitConcurrency := clientlimit.LimitConcurrency("exports", remote.MaxExports/2, clientlimit.ListAddress)
	admit := func(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
		handler = limitConcurrency(handler)
		return func(w http.ResponseWriter, r *http.Request) error {
			// The client chooses how long its body takes, so it holds no slot meanwhile.
			if err := xrpc.BufferBody(r, hostapi.MaxBatchRequestBytes); err != nil {
				return err
			}
			err := handler(w, r.WithContext(node.Scheduler.WithClient(r.Context(), ratelimit.GetClientKey(r))))
			if errors.Is(err, viewstate.ErrUnavailable) {
				return xrpc.Unavailable("%v", err)
			}
			return err
		}
	}
	node.Router.Query("com.atproto.sync.getRepo", admit(s.serveRepo))
	node.Router.Procedure(hostapi.MethodGetHeads, admit(s.serveHeads))
}

// serveRepo answers "since" with the whole repository, which includes every diff.
func (s *exportServer) serveRepo(w http.ResponseWriter, r *http.Request) error {
	did, err := ids.ParseDID(r.URL.Query().Get("did"))
	if err != nil {
		return xrpc.InvalidRequest("did: %v", err)
	}
	if since := r.URL.Query().Get("since"); since != "" {
		if _, err := ids.ParseTID(since); err != nil {
			return xrpc.InvalidRequest("since: %v", err)
		}
	}
	partition, err := s.routing.Table().FindPartition(did)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.Context(), partitionCallTimeout)
	defer cancel()
	if err := s.labels.WaitUntilForwarded(ctx, partition.Slots()); err != nil {
		return err
	}
	r = r.WithContext(remote.WithOwnerToken(r.Context(), strings.TrimPrefix(r.Header.Get("Authorization"), "Bearer ")))
	return remote.ServeExport(w, r, monotonicExporter{partition.(remote.Exporter), s.catchUp}, did)
}

// monotonicExporter reveals a state of a partition only once the node's reads include it.
type monotonicExporter struct {
	remote.Exporter
	catchUp func(context.Context, ids.DID) error
}

// GetHeads requires at least one DID.
func (e monotonicExporter) GetHeads(ctx context.Context, dids []ids.DID) ([]hostapi.SignedHead, error) {
	heads, err := e.Exporter.GetHeads(ctx, dids)
	if err != nil {
		return nil, err
	}
	return heads, e.catchUp(ctx, dids[0])
}

func (e monotonicExporter) WriteExport(ctx context.Context, did ids.DID, output io.Writer) error {
	return e.Exporter.WriteExport(ctx, did, gatedWriter{output, sync.OnceValue(func() error { return e.catchUp(ctx, did) })})
}

// gatedWriter writes only after open has succeeded.
type gatedWriter struct {
	io.Writer
	open func() error
}

func (w gatedWriter) Write(data []byte) (int, error) {
	if err := w.open(); err != nil {
		return 0, err
	}
	return w.Writer.Write(data)
}

func (s *exportServer) serveHeads(w http.ResponseWriter, r *http.Request) error {
	var input hostapi.DIDBatch
	if err := xrpc.ReadJSON(r, hostapi.MaxBatchRequestBytes, &input); err != nil {
		return err
	}
	if len(input.DIDs) > hostapi.MaxBatchSize {
		return xrpc.InvalidRequest("the request names %d repositories; the limit is %d", len(input.DIDs), hostapi.MaxBatchSize)
	}
	table, indexesByPartition := s.routing.Table(), make(map[viewstate.Partition][]int)
	for index, did := range input.DIDs {
		if _, err := ids.ParseDID(string(did)); err != nil {
			return xrpc.InvalidRequest("dids: %v", err)
		}
		partition, err := table.FindPartition(did)
		if err != nil {
			return err
		}
		indexesByPartition[partition] = append(indexesByPartition[partition], index)
	}
	ctx, cancel := context.WithTimeout(r.Context(), partitionCallTimeout)
	defer cancel()
	output := hostapi.SignedHeads{Heads: make([]hostapi.SignedHead, len(input.DIDs))}
	var calls errgroup.Group
	for partition, indexes := range indexesByPartition {
		calls.Go(func() error {
			dids := make([]ids.DID, 0, len(indexes))
			for _, index := range indexes {
				dids = append(dids, input.DIDs[index])
			}
			heads, err := monotonicExporter{partition.(remote.Exporter), s.catchUp}.GetHeads(ctx, dids)
			for position := range min(len(heads), len(indexes)) {
				output.Heads[indexes[position]] = heads[position]
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil && ctx.Err() != nil {
		return xrpc.Unavailable("a partition did not answer within %s", partitionCallTimeout)
	} else if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, output)
}

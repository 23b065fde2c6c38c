package indexer

import (
	"cmp"
	"context"
	"crypto/subtle"
	"fmt"
	"net/http"
	"strings"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/sync/reposync/auditgateway"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	// maxFills bounds the fills that run or wait for the scheduler. More are refused.
	maxFills       = 512
	maxFeedStreams = 1024
	// maxFillStreams bounds the connections that are upgraded. Further fills use ordinary requests.
	maxFillStreams = 1024
	// fillTimeout is the longest that a caller waits. On a stream, nothing else ends the fill of one that has left.
	fillTimeout = 30 * time.Second
	// feedWriteTimeout disconnects a reader that has stopped reading. It resumes at its position.
	feedWriteTimeout = 30 * time.Second
	maxJSONBodyBytes = 4 << 20
)

// server serves the internal protocol of package remote.
type server struct {
	*Indexer
	authorization []byte
	admittedFills chan struct{}
	feedStreams   chan struct{}
	versions      subjectVersions
	// fillRequestCount includes the requests whose connections are upgraded.
	fillRequestCount atomic.Int64
}

func (x *Indexer) newConnector() remote.Connector {
	return remote.NewConnector(x.node.Network, x.config.Replication.Secret, x.schema).ExpectCollections(x.config.Collections)
}

func (x *Indexer) registerRoutes() {
	if x.config.Replication.Secret == "" {
		return
	}
	s := &server{
		Indexer:       x,
		authorization: []byte("Bearer " + remote.DeriveToken(x.config.Replication.Secret)),
		admittedFills: make(chan struct{}, maxFills),
		feedStreams:   make(chan struct{}, maxFeedStreams),
	}
	router := x.node.Router
	onLeader := func(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
		return s.authenticate(x.group.ForwardToLeader(convertErrors(handler)))
	}
	router.Query(remote.DescribeNSID, s.checkToken(s.serveDescription))
	router.Procedure(remote.FillNSID, s.authenticate(convertErrors(s.serveFills)))
	router.Query(remote.FollowNSID, s.authenticate(convertErrors(s.serveFeed)))
	router.Query(remote.GetProgressNSID, onLeader(x.serveProgress))
	router.Procedure(remote.BarrierNSID, onLeader(serveProcedure(func(ctx context.Context, input remote.BarrierInput) (viewstate.FeedPosition, error) {
		return x.Barrier(ctx, input.Awaited)
	})))
	router.Procedure(remote.SeekFeedNSID, onLeader(serveProcedure(x.SeekFeed)))
	router.Procedure(remote.UpdateTakedownNSID, onLeader(s.newTakedownHandler()))
	router.Procedure(remote.UpdateHostNSID, onLeader(s.newHostUpdateHandler()))
	router.Procedure(remote.ListTakedownsNSID, onLeader(serveProcedure(x.ListTakedowns)))
	router.Procedure(remote.UpdateLabelTakedownsNSID, onLeader(serveProcedure(x.UpdateLabelTakedowns)))
	router.Procedure(remote.ClaimLabelersNSID, onLeader(serveProcedure(x.ClaimLabelers)))
	router.Procedure(remote.ListLabelTakedownsNSID, onLeader(serveProcedure(x.ListLabelTakedowns)))
	router.Procedure(remote.FindTakedownsNSID, s.authenticate(convertErrors(serveProcedure(x.FindTakedowns))))
	router.Query(remote.ReadFeedHeadsNSID, s.authenticate(convertErrors(s.newFeedHeadsHandler())))
	router.Query(remote.ReadListFilterNSID, s.authenticate(convertErrors(s.newListFilterHandler())))
	router.Query(remote.ExportNSID, s.authenticate(s.newExportHandler()))
	router.Procedure(remote.GetHeadsNSID, s.authenticate(convertErrors(serveProcedure(x.GetHeads))))
	router.Procedure(remote.GetCommitBlocksNSID, s.authenticate(convertErrors(serveProcedure(x.GetCommitBlocks))))
	router.Query(remote.GetStatusNSID, onLeader(s.serveStatus))
	router.Procedure(remote.RequestRepairNSID, onLeader(serveCommand(func(ctx context.Context, input remote.RepairInput) error {
		return x.RequestRepair(ctx, input.DID)
	})))
	router.Query(remote.GetResumeStateNSID, onLeader(s.serveResumeState))
	router.Procedure(remote.ImportNSID, onLeader(s.serveImport))
	router.Procedure(remote.RetireNSID, onLeader(s.serveRetire))
	if x.config.GatewayURL == "" {
		x.directoryReplica.ServeGateway(router)
		router.Procedure(auditgateway.NSID, s.authenticate(x.auditGateway.Serve))
	}
}

// authenticate also refuses a query node whose view's policies the partition has yet to inherit.
func (s *server) authenticate(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return s.checkToken(func(w http.ResponseWriter, r *http.Request) error {
		if err := s.admitView(r.Header.Get(remote.ViewHeader)); err != nil {
			return remote.EncodeError(err)
		}
		return handler(w, r)
	})
}

func (s *server) checkToken(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		if subtle.ConstantTimeCompare([]byte(r.Header.Get("Authorization")), s.authorization) != 1 {
			s.metrics.refusals.WithLabelValues("authentication").Inc()
			return xrpc.NewError(http.StatusUnauthorized, "AuthenticationRequired", "this endpoint requires the secret in the view's --group-secret-file")
		}
		return handler(w, r)
	}
}

func convertErrors(handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error { return remote.EncodeError(handler(w, r)) }
}

// checkCaller returns the fingerprints of the caller's indexes. It refuses a caller that would
// misread the answer: one without index definitions, or one that expects another partition or other collections at this address.
func (s *server) checkCaller(r *http.Request) ([]string, error) {
	fingerprints, isValid := remote.ParseSchema(r.Header.Get(remote.SchemaHeader))
	if !isValid {
		s.metrics.refusals.WithLabelValues("schema").Inc()
		return nil, s.newUnavailableError("needs the caller's index definitions")
	}
	if slots := r.Header.Get(remote.SlotsHeader); slots != s.config.Slots.String() {
		s.metrics.refusals.WithLabelValues("slots").Inc()
		return nil, s.newUnavailableError(fmt.Sprintf("is at this address, and the caller expects slots %.20q", slots))
	}
	if r.Header.Get(remote.CollectionsHeader) != remote.FormatCollections(s.config.Collections) {
		s.metrics.refusals.WithLabelValues("collections").Inc()
		return nil, s.newUnavailableError(fmt.Sprintf("has the flags %q, and its caller has other values of --collection or --with-collection", s.config.Collections))
	}
	return fingerprints, nil
}

// admit adds a request to a bounded set, without waiting.
func (s *server) admit(admitted chan struct{}) (release func(), err error) {
	select {
	case admitted <- struct{}{}:
		return func() { <-admitted }, nil
	default:
		s.metrics.refusals.WithLabelValues("overload").Inc()
		return nil, xrpc.Unavailable("the indexer already has %d such requests", cap(admitted))
	}
}

func (s *server) serveDescription(w http.ResponseWriter, r *http.Request) error {
	metadata, err := s.loadMetadata(s.group.Store())
	if err != nil {
		return err
	}
	description := remote.Description{
		ID: metadata.ID, Slots: s.config.Slots, Phase: metadata.Phase, BuildingIndexes: s.listBuildingIndexes(metadata),
		Successors: metadata.Successors, FinalOffset: metadata.FinalOffset, IsLeader: s.IsLeader(), Offset: s.group.Events().LastSeq(),
		Collections: new(s.config.Collections.String()),
	}
	_, servingErr := s.checkServing()
	if err := cmp.Or(servingErr, s.admitView(r.Header.Get(remote.ViewHeader))); err != nil {
		description.NotReady = strings.TrimPrefix(err.Error(), viewstate.ErrUnavailable.Error()+": ")
	}
	if engine := s.getEngine(); engine != nil {
		description.Staleness, description.HostStaleness = new(engine.GetStaleness()), engine.GetHostStaleness()
	}
	if session := s.session.Load(); session != nil && metadata.Phase == repostore.PhaseImporting {
		description.Import = session.describeImport()
	}
	return xrpc.WriteJSON(w, description)
}

func (s *server) serveFills(w http.ResponseWriter, r *http.Request) error {
	fingerprints, err := s.checkCaller(r)
	if err != nil {
		return err
	}
	viewURL := r.Header.Get(remote.ViewHeader)
	defer s.fillRequestCount.Add(-1)
	return remote.ServeFills(w, r, s.fillRequestCount.Add(1) <= maxFillStreams, func(ctx context.Context, request []byte) ([]byte, error) {
		if err := s.admitView(viewURL); err != nil { // A stream can be older than the partition's first session.
			return nil, remote.EncodeError(err)
		}
		response, err := s.answerFill(ctx, request, fingerprints)
		return response, remote.EncodeError(err)
	})
}

func (s *server) answerFill(ctx context.Context, request []byte, fingerprints []string) ([]byte, error) {
	release, err := s.admit(s.admittedFills)
	if err != nil {
		return nil, err
	}
	defer release()
	minPosition, queries, err := wire.DecodeFillRequest(request)
	if err != nil {
		s.metrics.refusals.WithLabelValues("invalid").Inc()
		return nil, fmt.Errorf("%w: %w", viewstate.ErrInvalidQuery, err)
	}
	if err := s.translateQueries(queries, fingerprints); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, fillTimeout)
	defer cancel()
	return s.fillEncoded(ctx, minPosition, queries)
}

func (s *server) serveFeed(w http.ResponseWriter, r *http.Request) error {
	fingerprints, err := s.checkCaller(r)
	if err != nil {
		return err
	}
	release, err := s.admit(s.feedStreams)
	if err != nil {
		return err
	}
	defer release()
	after, err := remote.ParseFollowParams(r.URL.Query())
	if err != nil {
		return err
	}
	reader, err := s.openFeed(r.Context(), after, func(metadata *repostore.Metadata, afterOffset int64) []repostore.StoredID {
		return metadata.Catalog.MapFeedIndexes(fingerprints, afterOffset)
	})
	if err != nil {
		return err
	}
	w.Header().Set(remote.StoredIDsHeader, remote.FormatStoredIDs(reader.storedIDs))
	controller := http.NewResponseController(w)
	isBrief := r.URL.Query().Get(remote.BriefParam) == "true"
	reader.ignoresWithheldKeys = r.URL.Query().Get(remote.WithheldKeysParam) != "true"
	if isBrief {
		reader.getBatchInterval = func() time.Duration { return computeBriefBatchInterval(s.config.Slots, len(s.feedStreams)) }
	}
	reader.ignoresUnconfirmedDigest = r.URL.Query().Get(remote.UnconfirmedDigestParam) != "true"
	if client := r.URL.Query().Get(remote.ClientParam); client != "" {
		reader.turns = s.node.Scheduler.NewTurns(client)
	}
	var buffer []byte
	err = reader.deliverBatches(r.Context(), func(batch remote.FeedBatch) error {
		select {
		case <-s.node.Stopping:
			return xrpc.Unavailable("the indexer is stopping")
		default:
		}
		batch.IsBrief, batch.Elapsed = isBrief, max(1, batch.BuildTime.Sub(reader.openTime))
		buffer = batch.AppendFrame(buffer[:0])
		reader.turns.Release()
		deadline := time.Now().Add(feedWriteTimeout)
		// A read deadline that passes would cancel the request, although nothing more is read.
		_, _ = controller.SetReadDeadline(deadline), controller.SetWriteDeadline(deadline) // A failure shows in Write.
		if _, err := w.Write(buffer); err != nil {
			return err
		}
		return controller.Flush()
	})
	if buffer != nil {
		xrpc.AbortResponse() // The reader learns the cause when it connects again.
	}
	return err
}

// serveProcedure returns the handler of a procedure whose input and output are JSON.
func serveProcedure[Input, Output any](call func(context.Context, Input) (Output, error)) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) error {
		var input Input
		if err := xrpc.ReadJSON(r, maxJSONBodyBytes, &input); err != nil {
			return err
		}
		output, err := call(r.Context(), input)
		if err != nil {
			return err
		}
		return xrpc.WriteJSON(w, output)
	}
}

// serveCommand is serveProcedure without an output.
func serveCommand[Input any](call func(context.Context, Input) error) xrpc.HandlerFunc {
	return serveProcedure(func(ctx context.Context, input Input) (struct{}, error) { return struct{}{}, call(ctx, input) })
}

func (s *server) serveStatus(w http.ResponseWriter, r *http.Request) error {
	did, err := ids.ParseDID(r.URL.Query().Get("did"))
	if err != nil {
		return xrpc.InvalidRequest("did: %v", err)
	}
	status, err := s.Status(r.Context(), did)
	if err != nil {
		return err
	}
	return xrpc.WriteJSON(w, status)
}

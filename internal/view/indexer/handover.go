package indexer

import (
	"context"
	"net/http"
	"slices"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/view/indexer/remote"
	"mumble.social/mumble/internal/view/indexer/repostore"
)

const resumeStatePageSize = 10_000

// resumeStateKeyLimit is above every key of the engine's resume state.
const resumeStateKeyLimit = "\xff"

func (s *server) serveImport(w http.ResponseWriter, r *http.Request) error {
	var input remote.ImportInput
	if err := xrpc.ReadJSON(r, maxJSONBodyBytes, &input); err != nil {
		return err
	}
	if err := checkMemberURLs(input.Source); err != nil {
		return err
	}
	if err := s.changePhase(r.Context(), repostore.Control{ImportFrom: input.Source}); err != nil {
		return err
	}
	return xrpc.WriteJSON(w, struct{}{})
}

func (s *server) serveRetire(w http.ResponseWriter, r *http.Request) error {
	var input remote.RetireInput
	if err := xrpc.ReadJSON(r, maxJSONBodyBytes, &input); err != nil {
		return err
	}
	for _, successor := range input.Successors {
		if err := checkMemberURLs(successor.Members); err != nil {
			return err
		}
	}
	if err := remote.CheckSuccessors(s.config.Slots, input.Successors); err != nil {
		return xrpc.InvalidRequest("%v", err)
	}
	if _, err := s.loadServedPosition(); err != nil {
		return err
	}
	if err := s.changePhase(r.Context(), repostore.Control{Retire: input.Successors}); err != nil {
		return err
	}
	return xrpc.WriteJSON(w, struct{}{})
}

func checkMemberURLs(memberURLs []string) error {
	isInvalid := func(memberURL string) bool {
		normalized, err := netclient.NormalizeURL(memberURL)
		return err != nil || normalized != memberURL
	}
	if len(memberURLs) == 0 || slices.ContainsFunc(memberURLs, isInvalid) {
		return xrpc.InvalidRequest("expected one or more normalized member URLs, not %q", memberURLs)
	}
	return nil
}

// changePhase applies control, and then starts a session for the new phase.
func (x *Indexer) changePhase(ctx context.Context, control repostore.Control) error {
	session := x.session.Load()
	if session == nil {
		return x.newUnavailableError("has no leader yet")
	}
	err := session.executeControl(context.WithoutCancel(ctx), control)
	if err == nil {
		session.end(errPhaseChanged)
	}
	return err
}

// ListSuccessorURLs returns the members of the partitions that have replaced this one, or nil.
func (x *Indexer) ListSuccessorURLs() (memberURLs []string, err error) {
	metadata, err := x.loadMetadata(x.group.Store())
	if err != nil || metadata.Phase != repostore.PhaseRetired {
		return nil, err
	}
	for _, successor := range metadata.Successors {
		memberURLs = append(memberURLs, successor.Members...)
	}
	return memberURLs, nil
}

func (s *server) serveResumeState(w http.ResponseWriter, r *http.Request) error {
	metadata, err := s.loadMetadata(s.group.Store())
	if err != nil {
		return err
	}
	if metadata.Phase != repostore.PhaseRetired {
		return s.newUnavailableError("is not retired, so its checkpoint is not final")
	}
	if err := s.recordRetirement(r.Context(), metadata); err != nil {
		return s.newUnavailableError("cannot record its retirement in the archive: " + err.Error())
	}
	start := min(r.URL.Query().Get("start"), resumeStateKeyLimit)
	resumeState, err := repostore.ScanResumeState(s.group.Store(), start, resumeStateKeyLimit, resumeStatePageSize)
	if err != nil {
		return err
	}
	remote.WriteBinary(w, resumeState.Append(nil))
	return nil
}

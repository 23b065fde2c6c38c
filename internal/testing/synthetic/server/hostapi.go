package server

import (
	"bufio"
	"bytes"
	"cmp"
	"io"
	"net/http"
	"slices"
	"strconv"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/sync/identity"
	"mumble.social/mumble/internal/testing/synthetic/dataset"
)

const (
	methodGetRepo = "com.atproto.sync.getRepo"
	// exportBufferBytes is at least the buffer of a car.Writer, which then allocates none per repository.
	exportBufferBytes = 64 << 10
)

func (h *Host) registerRoutes(router *xrpc.Router) {
	router.Query(hostapi.MethodListChangedRepos, h.listChangedRepos)
	router.Procedure(hostapi.MethodGetHeads, h.getHeads)
	router.Procedure(hostapi.MethodGetCommits, h.getCommits)
	router.Procedure(hostapi.MethodGetRepos, h.getRepos)
	router.Query(methodGetRepo, h.getRepo)
	router.Procedure(identity.ResolveHandlesNSID, h.resolveHandles)
	router.HandleFunc("GET /export", h.serveGenesisPage)
}

// serveGenesisPage answers the requests that the Directory redirects.
func (h *Host) serveGenesisPage(w http.ResponseWriter, r *http.Request) error {
	request, err := plc.ParseExportRequest(r.URL.Query())
	if err != nil {
		return err
	}
	return writeExportPage(w, r, h.data, nil, selectEntries(h.data, h.data.Accounts, request))
}

func (h *Host) listChangedRepos(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	limit, err := xrpc.ParseLimit(query, hostapi.DefaultListLimit, hostapi.MaxListLimit)
	if err != nil {
		return err
	}
	position, err := xrpc.ParseInteger("cursor", query.Get("cursor"), 0, 0, 1<<40)
	if err != nil {
		return err
	}
	slots, err := ids.ParseSlotRange(cmp.Or(query.Get("slots"), ids.AllSlots.String()))
	if err != nil {
		return xrpc.InvalidRequest("slots: %v", err)
	}
	accounts, nextPosition, hasMore := h.selectChanged(int(position), limit, slots)
	page := hostapi.ChangedRepos{Repos: make([]hostapi.Head, len(accounts)), Cursor: strconv.Itoa(nextPosition), More: hasMore}
	for index, account := range accounts {
		page.Repos[index] = h.GetRepository(account).describe().Head
	}
	return xrpc.WriteJSON(w, page)
}

// selectChanged pages through the sequence of the initial accounts followed by the change log. It skips each
// element whose account changes again later.
func (h *Host) selectChanged(position, limit int, slots ids.SlotRange) (accounts []dataset.Account, nextPosition int, hasMore bool) {
	h.mutex.RLock()
	defer h.mutex.RUnlock()
	end := len(h.initialHeads) + len(h.changeLog)
	for ; position < end && len(accounts) < limit; position++ {
		account, changeIndex := h.getInitialAccount(position), position-len(h.initialHeads)
		if changeIndex >= 0 {
			account = h.changeLog[changeIndex]
		}
		if !slots.Contains(h.data.GetSlot(account)) {
			continue
		}
		if changed := h.changed[account]; changed == nil || changed.changeIndex == changeIndex {
			accounts = append(accounts, account)
		}
	}
	return accounts, position, position < end
}

func (r *Repository) describe() hostapi.SignedHead {
	head := hostapi.Head{DID: r.Head.Commit.DID, Rev: r.Head.Commit.Rev, Commit: r.Head.CID, Active: true}
	return hostapi.SignedHead{Head: head, Block: r.Head.Block}
}

// findRepository returns the state and the head of did. The state is nil if the host does not have it.
func (h *Host) findRepository(did ids.DID) (*Repository, hostapi.SignedHead) {
	account, found := h.findAccount(did)
	if !found {
		return nil, hostapi.SignedHead{Head: hostapi.Head{DID: did, Status: hostapi.StatusNotFound}}
	}
	repository := h.GetRepository(account)
	return repository, repository.describe()
}

func (h *Host) getHeads(w http.ResponseWriter, r *http.Request) error {
	var input hostapi.DIDBatch
	if err := xrpc.ReadJSON(r, hostapi.MaxBatchRequestBytes, &input); err != nil {
		return err
	}
	output := hostapi.SignedHeads{Heads: make([]hostapi.SignedHead, len(input.DIDs))}
	for index, did := range input.DIDs {
		_, output.Heads[index] = h.findRepository(did)
	}
	return xrpc.WriteJSON(w, output)
}

// writeSections writes one section per DID. writeContent writes the data of each repository that the host has.
func (h *Host) writeSections(w http.ResponseWriter, dids []ids.DID, writeContent func(io.Writer, int, *Repository) error) error {
	w.Header().Set("Content-Type", hostapi.SectionsContentType)
	output := hostapi.NewSectionWriter(w)
	for index, did := range dids {
		var err error
		repository, head := h.findRepository(did)
		if repository == nil {
			err = output.BeginSection(hostapi.SectionHeader{SignedHead: head, Error: hostapi.ErrorInactive})
		} else if err = output.BeginSection(hostapi.SectionHeader{SignedHead: head}); err == nil {
			err = writeContent(output, index, repository)
		}
		if err != nil || output.EndSection() != nil {
			xrpc.AbortResponse() // The status has been sent.
		}
	}
	return output.Flush()
}

func (h *Host) getCommits(w http.ResponseWriter, r *http.Request) error {
	var input hostapi.CommitBatch
	if err := xrpc.ReadJSON(r, hostapi.MaxBatchRequestBytes, &input); err != nil {
		return err
	}
	dids := make([]ids.DID, len(input.Repos))
	for index, commitRange := range input.Repos {
		dids[index] = commitRange.DID
	}
	return h.writeSections(w, dids, func(output io.Writer, index int, repository *Repository) error {
		first, _ := slices.BinarySearch(repository.revs, input.Repos[index].Since+1)
		if input.Repos[index].HeadOnly || first == len(repository.frames) {
			return nil
		}
		h.onFetch(hostapi.MethodGetCommits, repository.Account)
		for _, frame := range repository.frames[first:] {
			if _, err := output.Write(frame); err != nil {
				return err
			}
		}
		return nil
	})
}

func (h *Host) getRepos(w http.ResponseWriter, r *http.Request) error {
	var input hostapi.RepoBatch
	if err := xrpc.ReadJSON(r, hostapi.MaxBatchRequestBytes, &input); err != nil {
		return err
	}
	var archive bytes.Buffer
	buffered := bufio.NewWriterSize(&archive, exportBufferBytes)
	return h.writeSections(w, input.DIDs, func(output io.Writer, _ int, repository *Repository) error {
		h.onFetch(hostapi.MethodGetRepos, repository.Account)
		h.exportSlots <- struct{}{}
		err := h.WriteExport(buffered, repository)
		<-h.exportSlots
		if err == nil {
			_, err = archive.WriteTo(output)
		}
		return err
	})
}

func (h *Host) getRepo(w http.ResponseWriter, r *http.Request) error {
	did := r.URL.Query().Get("did")
	repository, _ := h.findRepository(ids.DID(did))
	if repository == nil {
		return xrpc.NewError(http.StatusBadRequest, "RepoNotFound", "this host does not have did=%.100q", did)
	}
	h.onFetch(methodGetRepo, repository.Account)
	w.Header().Set("Content-Type", "application/vnd.ipld.car")
	return h.WriteExport(w, repository)
}

// WriteExport writes a repository as a CAR file.
func (h *Host) WriteExport(output io.Writer, repository *Repository) error {
	records := h.data.ListRecords(repository.Account, repository.Changes)
	_, nodes, err := dataset.BuildTree(records)
	if err != nil {
		return err
	}
	return repo.WriteExport(output, repository.Head, nodes, func(string, cid.CID) ([]byte, error) {
		record := records[0].Record // They are requested in path order.
		records = records[1:]
		return record, nil
	})
}

func (h *Host) resolveHandles(w http.ResponseWriter, r *http.Request) error {
	var input identity.ResolveHandlesInput
	if err := xrpc.ReadJSON(r, hostapi.MaxBatchRequestBytes, &input); err != nil {
		return err
	}
	output := identity.ResolveHandlesOutput{DIDs: make([]ids.DID, len(input.Handles))}
	for index, handle := range input.Handles {
		if account, found := h.data.ParseHandle(handle); found {
			output.DIDs[index] = h.data.GetDID(account)
		}
	}
	return xrpc.WriteJSON(w, output)
}

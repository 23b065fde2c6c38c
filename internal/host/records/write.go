package records

import (
	"bytes"
	"context"
	"errors"
	"net/http"
	"slices"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/firehose"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/blobs"
	"mumble.social/mumble/internal/host/commit"
	"mumble.social/mumble/internal/host/mutation"
	"mumble.social/mumble/internal/host/schema"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/diskspace"
)

// batch is the commit that one request asks for.
type batch struct {
	service
	account  *state.Repo
	input    writeInput
	request  commit.Request
	statuses []string // The validationStatus of each write.
}

func (s service) readBatch(r *http.Request, account *state.Repo) (*batch, error) {
	origin, err := s.readOrigin(r)
	if err != nil {
		return nil, err
	}
	input, err := s.readWriteInput(r, account)
	if err != nil {
		return nil, err
	}
	return &batch{service: s, account: account, input: input, request: commit.Request{SwapCommit: input.swapCommit, Origin: origin}}, nil
}

func (b *batch) addWrite(action repo.Action, input writeInput) error {
	collection, recordKey := input.collection, input.recordKey
	if recordKey == "" && action == repo.ActionCreate {
		generated := commit.GeneratedKey{WriteIndex: len(b.request.Writes), Key: b.Committer.Clock.NewRecordKey()}
		recordKey, b.request.GeneratedKeys = generated.Key.String(), append(b.request.GeneratedKeys, generated)
	}
	path, err := JoinPath(collection, recordKey)
	if err != nil {
		return err
	}
	write, status := repo.Write{Action: action, Path: path, Swap: input.swapRecord}, ""
	if action != repo.ActionDelete {
		if err := b.Store.Group.CheckGrowth(); err != nil {
			return err
		}
		if write.Record, status, err = prepareRecord(collection, recordKey, input.record, b.input.validate); err != nil {
			return xrpc.InvalidRequest("Invalid %s record: %v", collection, err)
		}
	}
	if status == statusValid {
		if err := b.checkLegacyBlobs(collection, recordKey, write.Record); err != nil {
			return err
		}
	}
	for _, reference := range schema.FindBlobs(write.Record) {
		condition, err := blobs.CheckReference(b.Backend, b.account, reference)
		if err != nil {
			return err
		}
		b.request.Conditions = append(b.request.Conditions, condition)
	}
	b.request.Writes, b.statuses = append(b.request.Writes, write), append(b.statuses, status)
	return nil
}

// checkLegacyBlobs applies the schema's size limits to the references that state no size.
func (b *batch) checkLegacyBlobs(collection, recordKey string, record []byte) error {
	upgraded, err := schema.UpgradeLegacyBlobs(record, func(blob cid.CID) (int64, error) { return blobs.ReadSize(b.Store, b.account.DID, blob) })
	if err != nil || bytes.Equal(upgraded, record) {
		return err
	}
	if err := schema.Validate(collection, recordKey, upgraded); err != nil {
		return xrpc.InvalidRequest("Invalid %s record: %v", collection, err)
	}
	return nil
}

func (b *batch) addWrites(writes dagcbor.Value) error {
	if writes.Kind() != dagcbor.KindArray || writes.Len() > firehose.MaxOps {
		return xrpc.InvalidRequest("writes must be an array of at most %d items, and has %d", firehose.MaxOps, writes.Len())
	}
	b.request.Writes = make([]repo.Write, 0, writes.Len())
	for item := range writes.Items() {
		input, err := parseWriteInput(item)
		if err != nil {
			return err
		}
		action, known := batchActions[input.typeName]
		if !known {
			return xrpc.InvalidRequest("writes[%d].$type=%.100q is not com.atproto.repo.applyWrites#create, #update or #delete",
				len(b.request.Writes), input.typeName)
		}
		if err := b.addWrite(action, input); err != nil {
			return err
		}
	}
	return nil
}

// commit leaves the paths of the executed attempt in b.request.Writes.
func (b *batch) commit(r *http.Request) (commit.Result, error) {
	result, err := b.commitWrites(r)
	for index, key := range result.ExecutedKeys {
		write := &b.request.Writes[b.request.GeneratedKeys[index].WriteIndex]
		write.Path = write.Path[:len(write.Path)-ids.TIDLength] + key.String()
	}
	return result, err
}

func (b *batch) commitWrites(r *http.Request) (commit.Result, error) {
	ctx, did := r.Context(), b.account.DID
	if err := b.Auth.AuthorizeWrites(r, b.request.Writes); err != nil {
		return commit.Result{}, err
	}
	if err := mutation.CountRequest(r, b.Limits.RecordWrites, did, max(len(b.request.Writes), 1)); err != nil {
		return commit.Result{}, err
	}
	var err error
	if b.request.Origin.Authorize, err = b.GuardCommit(r, b.account); err != nil {
		return commit.Result{}, err
	}
	reservation, err := b.reserveSpace(ctx)
	if err != nil {
		return commit.Result{}, err
	}
	defer reservation.Release()
	const maxRotationWaits, rotationTimeout = 8, 20 * time.Second
	deadline := time.Now().Add(rotationTimeout)
	for range maxRotationWaits {
		result, err := b.Committer.Commit(ctx, did, b.request)
		if !errors.Is(err, state.ErrRotatingKey) {
			return result, err
		}
		// A rotation holds the account's lock, so waiting for it hides the rotation from the client.
		lockCtx, cancel := context.WithDeadline(ctx, deadline)
		release, err := b.Locks.Acquire(lockCtx, string(did))
		cancel()
		if err != nil {
			return commit.Result{}, state.ErrRotatingKey
		}
		current := b.Store.GetRepo(did)
		release() // The writes that have waited must be able to share commits.
		if current == nil || current.PendingSigningKey().Defined() {
			break // The rotation has failed, and each of its retries can hold the lock as long.
		}
	}
	return b.Committer.Commit(ctx, did, b.request)
}

// reserveSpace counts each record in the Raft log, the event log and the store, and pathBytes for the tree nodes of each write.
func (b *batch) reserveSpace(ctx context.Context) (diskspace.Reservation, error) {
	const copyCount, pathBytes = 3, 8 << 10
	recordBytes := 0
	for index := range b.request.Writes {
		recordBytes += len(b.request.Writes[index].Record)
	}
	return b.Store.Group.ReserveSpace(ctx, int64(copyCount*recordBytes+pathBytes*len(b.request.Writes)), recordBytes > 0)
}

func (s service) createRecord(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	return s.writeRecord(w, r, account, repo.ActionCreate)
}

func (s service) putRecord(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	const createOrUpdate = 0
	return s.writeRecord(w, r, account, createOrUpdate)
}

func (s service) deleteRecord(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	return s.writeRecord(w, r, account, repo.ActionDelete)
}

// responseBytes is the usual size of the response to one write.
const responseBytes = 1024

var responseBuffers = sync.Pool{New: func() any { return new([responseBytes]byte) }}

func (s service) writeRecord(w http.ResponseWriter, r *http.Request, account *state.Repo, action repo.Action) error {
	b, err := s.readBatch(r, account)
	if err != nil {
		return err
	}
	if err := b.addWrite(action, b.input); err != nil {
		return err
	}
	b.request.IsShareable = true
	result, err := b.commit(r)
	if err != nil {
		return err
	}
	buffer := responseBuffers.Get().(*[responseBytes]byte)
	defer responseBuffers.Put(buffer)
	body := append(buffer[:0], '{')
	if action != repo.ActionDelete {
		body = b.appendResultFields(body, 0)
	}
	xrpc.WriteEncodedJSON(w, append(b.appendHeadFields(body, result), '}'))
	return nil
}

func (s service) applyWrites(w http.ResponseWriter, r *http.Request, account *state.Repo) error {
	b, err := s.readBatch(r, account)
	if err != nil {
		return err
	}
	if err := b.addWrites(b.input.writes); err != nil {
		return err
	}
	result, err := b.commit(r)
	if err != nil {
		return err
	}
	const resultBytes = 256
	body := append(make([]byte, 0, responseBytes+resultBytes*len(b.request.Writes)), `{"results":[`...)
	for index, write := range b.request.Writes {
		body = append(appendSeparator(body), `{"$type":"com.atproto.repo.applyWrites#`...)
		body = append(append(body, write.Action.String()...), `Result"`...)
		if write.Action != repo.ActionDelete {
			body = b.appendResultFields(body, index)
		}
		body = append(body, '}')
	}
	xrpc.WriteEncodedJSON(w, append(b.appendHeadFields(append(body, ']'), result), '}'))
	return nil
}

// The responses are built by appending. No DID, path, CID or TID has a character that JSON escapes.

func appendSeparator(body []byte) []byte {
	if last := body[len(body)-1]; last == '{' || last == '[' {
		return body
	}
	return append(body, ',')
}

func (b *batch) appendResultFields(body []byte, index int) []byte {
	write := b.request.Writes[index]
	body = append(append(appendSeparator(body), `"uri":"at://`...), b.account.DID...)
	body = append(append(body, '/'), write.Path...)
	body = cid.SumCBOR(write.Record).AppendString(append(body, `","cid":"`...))
	if status := b.statuses[index]; status != "" {
		body = append(append(body, `","validationStatus":"`...), status...)
	}
	return append(body, '"')
}

func (b *batch) appendHeadFields(body []byte, result commit.Result) []byte {
	headName := "commit"
	if result.IsUnchanged {
		if !slices.ContainsFunc(b.request.Writes, func(write repo.Write) bool { return write.Action == repo.ActionCreate }) {
			headName = "head" // Standard clients tell a put or a delete without effect by the absence of commit.
		}
		body = append(appendSeparator(body), `"unchanged":true`...)
	}
	head := result.Head
	body = append(append(appendSeparator(body), '"'), headName...)
	body = head.Commit.AppendString(append(body, `":{"cid":"`...))
	body = head.Rev.Append(append(body, `","rev":"`...))
	body = hostapi.Bytes(head.Block).AppendJSON(append(body, `","block":`...))
	return append(body, '}')
}

package records

import (
	"encoding/json"
	"fmt"
	"net/http"

	"mumble.social/mumble/internal/cid"
	"mumble.social/mumble/internal/dagcbor"
	"mumble.social/mumble/internal/firehose"
	"mumble.social/mumble/internal/host/schema"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/identity"
	"mumble.social/mumble/internal/repo"
	"mumble.social/mumble/internal/xrpc"
)

// MaxWriteRequestBytes is the size limit of the JSON body of a write.
const MaxWriteRequestBytes = 4 << 20

// writeInput is the union of the inputs of the four write methods.
type writeInput struct {
	Repo       string  `json:"repo"`
	Validate   *bool   `json:"validate"`
	SwapCommit cid.CID `json:"swapCommit"`

	Collection string          `json:"collection"`
	RecordKey  string          `json:"rkey"`
	Record     json.RawMessage `json:"record"`
	SwapRecord json.RawMessage `json:"swapRecord"`

	Writes []batchWrite `json:"writes"`
}

type batchWrite struct {
	Type       string          `json:"$type"`
	Collection string          `json:"collection"`
	RecordKey  string          `json:"rkey"`
	Value      json.RawMessage `json:"value"`
}

var batchActions = map[string]repo.Action{
	"com.atproto.repo.applyWrites#create": repo.ActionCreate,
	"com.atproto.repo.applyWrites#update": repo.ActionUpdate,
	"com.atproto.repo.applyWrites#delete": repo.ActionDelete,
}

func readWriteInput(r *http.Request, account *state.Repo) (*writeInput, error) {
	var input writeInput
	if err := xrpc.ReadJSON(r, MaxWriteRequestBytes, &input); err != nil {
		return nil, err
	}
	if len(input.Writes) > firehose.MaxOps {
		return nil, xrpc.InvalidRequest("writes has %d items; the limit is %d", len(input.Writes), firehose.MaxOps)
	}
	if input.Repo == string(account.DID) {
		return &input, nil
	}
	if input.Repo == "" {
		return nil, xrpc.InvalidRequest("repo is required")
	}
	if handle, err := identity.NormalizeHandle(input.Repo); err != nil || handle != account.Handle {
		return nil, xrpc.NewError(http.StatusForbidden, "Forbidden", "the session of %s cannot write to repo=%.300q", account.DID, input.Repo)
	}
	return &input, nil
}

// parseSwapRecord returns nil for an absent swapRecord, and the undefined CID for null.
func (input *writeInput) parseSwapRecord() (*cid.CID, error) {
	if input.SwapRecord == nil {
		return nil, nil
	}
	var expected cid.CID
	if err := json.Unmarshal(input.SwapRecord, &expected); err != nil {
		return nil, xrpc.InvalidRequest("swapRecord: %v", err)
	}
	return &expected, nil
}

// Values of validationStatus. It is omitted if the client disabled validation.
const (
	statusValid   = "valid"
	statusUnknown = "unknown"
)

// encodeRecord converts a record to DAG-CBOR, and checks it against its schema as validate asks:
// always, never, or by default if there is a schema.
func encodeRecord(collection, recordKey string, document []byte, validate *bool) (record []byte, status string, err error) {
	if record, err = dagcbor.FromJSON(document); err != nil {
		return nil, "", err
	}
	if typeName := dagcbor.Value(record).Get("$type"); !typeName.Exists() {
		if record, err = addType(record, collection); err != nil {
			return nil, "", err
		}
	} else if string(typeName.TextBytes()) != collection {
		return nil, "", fmt.Errorf("$type is %.400q, expected the collection's name", typeName.Text())
	}
	switch {
	case validate != nil && !*validate:
		return record, "", nil
	case validate == nil && !schema.IsKnown(collection):
		return record, statusUnknown, nil
	}
	return record, statusValid, schema.Validate(collection, recordKey, record)
}

func addType(record dagcbor.Value, typeName string) ([]byte, error) {
	fields := map[string]any{"$type": typeName}
	for name, value := range record.Entries() {
		fields[string(name)] = value
	}
	return dagcbor.Marshal(fields)
}

package records

import (
	"errors"
	"fmt"
	"net/http"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/host/schema"
	"mumble.social/mumble/internal/host/state"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/identity"
)

// writeInput is the input of a write method, or one item of applyWrites. The whole request is
// converted to DAG-CBOR once, so its records need no further decoding.
type writeInput struct {
	repo, typeName, collection, recordKey string

	validate   *bool
	swapCommit cid.CID
	swapRecord *cid.CID // nil if it is absent, and the undefined CID if it is null.
	record     dagcbor.Value
	writes     dagcbor.Value
}

func parseWriteInput(object dagcbor.Value) (input writeInput, err error) {
	for name, value := range object.Entries() {
		switch string(name) {
		case "repo":
			input.repo, err = parseText(value)
		case "$type":
			input.typeName = value.Text()
		case "collection":
			input.collection, err = parseText(value)
		case "rkey":
			input.recordKey, err = parseText(value)
		case "swapCommit":
			input.swapCommit, err = parseCID(value)
		case "swapRecord":
			input.swapRecord = new(cid.CID)
			*input.swapRecord, err = parseCID(value)
		case "validate":
			if value.Kind() == dagcbor.KindBool {
				input.validate = new(value.Bool())
			} else if value.Kind() != dagcbor.KindNull {
				err = errors.New("expected true or false")
			}
		case "record", "value":
			input.record = value
		case "writes":
			input.writes = value
		}
		if err != nil {
			return input, xrpc.InvalidRequest("%s: %v", name, err)
		}
	}
	return input, nil
}

// parseText returns "" for null.
func parseText(value dagcbor.Value) (string, error) {
	if kind := value.Kind(); kind != dagcbor.KindText && kind != dagcbor.KindNull {
		return "", errors.New("expected a string")
	}
	return value.Text(), nil
}

// parseCID returns the undefined CID for null.
func parseCID(value dagcbor.Value) (cid.CID, error) {
	text, err := parseText(value)
	if err != nil || value.Kind() == dagcbor.KindNull {
		return cid.CID{}, err
	}
	return cid.Parse(text)
}

var batchActions = map[string]repo.Action{
	"com.atproto.repo.applyWrites#create": repo.ActionCreate,
	"com.atproto.repo.applyWrites#update": repo.ActionUpdate,
	"com.atproto.repo.applyWrites#delete": repo.ActionDelete,
}

func (s service) readWriteInput(r *http.Request, account *state.Repo) (input writeInput, err error) {
	body, err := s.budgets.readBody(r, account)
	if err != nil {
		return input, err
	}
	if len(body) >= largeBodyBytes {
		ticket, err := s.Scheduler.Acquire(r.Context(), scheduler.Key{Class: scheduler.Bulk, Account: string(account.DID)})
		if err != nil {
			return input, err
		}
		defer ticket.Release()
	}
	const envelopeDepth = 3 // The input, its writes, and one write.
	object, err := dagcbor.FromNestedJSON(body, envelopeDepth)
	if err != nil {
		return input, xrpc.InvalidRequest("the request body is not in the AT Protocol data model: %v", err)
	}
	if input, err = parseWriteInput(object); err != nil || input.repo == string(account.DID) {
		return input, err
	}
	if input.repo == "" {
		return input, xrpc.InvalidRequest("repo is required")
	}
	if handle, err := identity.NormalizeHandle(input.repo); err != nil || handle != account.Handle {
		return input, xrpc.NewError(http.StatusForbidden, "Forbidden", "the session of %s cannot write to repo=%.300q", account.DID, input.repo)
	}
	return input, nil
}

// Values of validationStatus. It is omitted if the client disabled validation.
const (
	statusValid   = "valid"
	statusUnknown = "unknown"
)

// prepareRecord gives a record its $type, and checks it against its schema as validate asks:
// always, never, or by default if there is a schema.
func prepareRecord(collection, recordKey string, record dagcbor.Value, validate *bool) (_ []byte, status string, err error) {
	if record.Kind() != dagcbor.KindMap {
		return nil, "", errors.New("expected an object")
	}
	if typeName := record.Get("$type"); !typeName.Exists() {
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

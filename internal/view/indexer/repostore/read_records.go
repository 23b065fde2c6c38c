package repostore

import (
	"bytes"
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/viewstate"
)

// maxPageBytes ends a page early, once the records read for it have this size.
const maxPageBytes = 8 << 20

// maxValuePageBytes ends the pages with values of one fill together, because a subscriber holds them
// for as long as it does not read. Only the first of them is certain to have a record.
const maxValuePageBytes = 512 << 10

// loadAccount reads the row once for the adjacent queries of one account.
func (f *fill) loadAccount(did ids.DID) (_ *account, found bool, err error) {
	if f.lastAccount == nil || f.lastAccount.did != did {
		f.lastAccount, f.hasLastAccount, err = loadAccount(f.snapshot, did)
	}
	return f.lastAccount, f.hasLastAccount, err
}

func (f *fill) readAccount(did ids.DID, result *viewstate.Result) error {
	account, found, err := f.loadAccount(did)
	if found && err == nil {
		result.Found, result.Account = true, new(account.toPublic())
	}
	return err
}

func (f *fill) readHandle(query *viewstate.Query, result *viewstate.Result) error {
	did, found, err := loadDID(f.snapshot, newHandleKey(query.Key))
	if !found || err != nil {
		return err
	}
	return f.readAccount(did, result)
}

func (f *fill) readAccounts(query *viewstate.Query, result *viewstate.Result) error {
	bounds := store.PrefixBounds([]byte{tableAccount})
	bounds.LowerBound = newSuccessorKey(newDIDKey(tableAccount, query.DID))
	return store.Scan(f.snapshot, bounds, func(key, value []byte) (err error) {
		if result.More = len(result.Accounts) == query.Limit; result.More {
			return store.ErrStopScan
		}
		var account account
		if account.did, _, err = compact.DecodeDID(key[1:]); err != nil {
			return err
		}
		err = account.decode(value)
		result.Accounts = append(result.Accounts, account.toPublic())
		return err
	})
}

func (f *fill) readRecord(query *viewstate.Query, result *viewstate.Result) error {
	record, found, err := loadRecord(f.snapshot, query.DID, query.Path)
	if found && !record.IsTakenDown {
		result.Found, result.Record = true, &record
	}
	return err
}

func (f *fill) readPaths(query *viewstate.Query, result *viewstate.Result) error {
	prefix := newDIDKey(tableRecord, query.DID)
	bounds := store.PrefixBounds(prefix)
	bounds.LowerBound = newSuccessorKey(newPathKey(tableRecord, query.DID, query.Path))
	pageBytes, maxBytes := 0, maxPageBytes
	if query.WithValues {
		maxBytes = maxValuePageBytes - int(f.responseBytes.Load())
		if query == &f.queries[slices.IndexFunc(f.queries, func(other viewstate.Query) bool { return other.WithValues })] {
			maxBytes = max(1, maxBytes)
		}
	}
	return f.scanPage(bounds, false, func(key, value []byte) (bool, error) {
		if count := len(result.Records); count == query.Limit || pageBytes >= maxBytes {
			if result.More, result.Cursor = true, query.Path; count > 0 {
				result.Cursor = result.Records[count-1].Path
			}
			return false, nil
		}
		record, err := decodeRecord(query.DID, key[len(prefix):], value)
		pageBytes += len(record.Value)
		if !query.WithValues {
			record.Value = nil
		}
		result.Records = append(result.Records, record)
		return true, err
	})
}

// maxTakedownScanRows bounds the work of one QueryTakedownPaths, at a few milliseconds.
const maxTakedownScanRows = 20_000

// readTakedownPaths reads no record of an account that has never had one taken down.
func (f *fill) readTakedownPaths(query *viewstate.Query, result *viewstate.Result) error {
	if account, _, err := loadAccount(f.snapshot, query.DID); err != nil || !account.hasRecordTakedowns {
		return err
	}
	prefix, pathPrefix := newDIDKey(tableRecord, query.DID), query.Key+"/"
	bounds := store.PrefixBounds(prefix)
	bounds.LowerBound = newSuccessorKey(newPathKey(tableRecord, query.DID, max(query.Path, pathPrefix)))
	rowCount, lastPath := 0, ""
	return f.scanPage(bounds, false, func(key, value []byte) (bool, error) {
		path, err := compact.DecodePath(key[len(prefix):])
		if err != nil || !strings.HasPrefix(path, pathPrefix) {
			return false, err
		}
		if rowCount++; rowCount > maxTakedownScanRows || len(result.Records) == query.Limit {
			result.More, result.Cursor = true, lastPath
			return false, nil
		}
		if lastPath = path; !bytes.HasPrefix(value, takedownMarker) {
			return true, nil
		}
		record, err := decodeRecordValue(query.DID, path, value)
		record.Value = nil
		result.Records = append(result.Records, record)
		return true, err
	})
}

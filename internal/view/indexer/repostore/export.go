package repostore

import (
	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/repo"
	"mumble.social/mumble/internal/storage/store"
	"mumble.social/mumble/internal/storage/writeback"
	"mumble.social/mumble/internal/view/indexer/compact"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

// Signature holds the fields of a signed commit that repostate.Head lacks: prev and sig. Accounts have one from format 7 on.
type Signature []byte

// NewSignature returns the Signature of a commit block, or nil if block is not one.
func NewSignature(block []byte) Signature {
	signature := dagcbor.Value(block).Get("sig").Bytes()
	if len(signature) == 0 {
		return nil
	}
	const maxLinkBytes = 40
	encoder := wire.Encoder{Buffer: make([]byte, 0, maxLinkBytes+len(signature))}
	encoder.PutCID(dagcbor.Value(block).Get("prev").Link())
	return append(encoder.Buffer, signature...)
}

// encodeCommitBlock returns the signed commit of the account's head, or nil if its signature is not stored.
func (a *account) encodeCommitBlock() []byte {
	if len(a.signature) == 0 {
		return nil
	}
	decoder := wire.NewDecoder(a.signature)
	commit := repo.Commit{DID: a.did, Rev: a.head.Rev, Data: a.head.Data, Prev: decoder.ReadCID()}
	commit.Signature = a.signature[len(a.signature)-decoder.Len():]
	if block := commit.Encode(); cid.SumCBOR(block) == a.head.Commit {
		return block
	}
	return nil
}

// SignedAccount is a stored account with the signed commit of its head.
type SignedAccount struct {
	viewstate.Account
	Block []byte // Nil if the account has no commit, or that was stored before format 7.
}

// LoadSignedAccount returns nil if the account is not stored.
func LoadSignedAccount(reader store.Getter, did ids.DID) (*SignedAccount, error) {
	account, found, err := loadAccount(reader, did)
	if !found || err != nil {
		return nil, err
	}
	return &SignedAccount{account.toPublic(), account.encodeCommitBlock()}, nil
}

// ScanRecords calls visit with each record of did, in path order. The partition must be published.
func ScanRecords(reader writeback.Iterable, did ids.DID, visit func(viewstate.Record) error) error {
	prefix := newDIDKey(tableRecord, did)
	return store.Scan(reader, store.PrefixBounds(prefix), func(key, value []byte) error {
		record, err := decodeRecord(did, key[len(prefix):], value)
		if err != nil {
			return err
		}
		return visit(record)
	})
}

// ListRecordCIDs is repostate.RecordLister.ListRecordCIDs. It omits the records of an account that is still in its bundle.
func ListRecordCIDs(reader writeback.Iterable, did ids.DID, afterPath string, maxBytes int, visit func(string, cid.CID) error) (lastPath string, err error) {
	prefix := newDIDKey(tableRecord, did)
	bounds := store.PrefixBounds(prefix)
	if afterPath != "" {
		bounds.LowerBound = newSuccessorKey(newPathKey(tableRecord, did, afterPath))
	}
	err = store.Scan(reader, bounds, func(key, value []byte) error {
		record, err := decodeRecord(did, key[len(prefix):], value)
		if err == nil {
			err = visit(record.Path, record.CID)
		}
		if maxBytes -= len(record.Path) + len(record.Value); maxBytes <= 0 && err == nil {
			lastPath, err = record.Path, store.ErrStopScan
		}
		return err
	})
	return lastPath, err
}

// LoadRecordValue returns the block of a record, or nil if did has none at path.
func LoadRecordValue(reader store.Getter, did ids.DID, path string) ([]byte, error) {
	record, _, err := loadRecord(reader, did, path)
	return record.Value, err
}

// ListUnsignedAccounts reads up to scanLimit accounts above a DID, and returns the active ones whose head has no
// signature. last is the last account that it read, or empty at the end.
func ListUnsignedAccounts(reader writeback.Iterable, after ids.DID, scanLimit int) (unsigned []viewstate.Account, last ids.DID, err error) {
	bounds := store.PrefixBounds([]byte{tableAccount})
	bounds.LowerBound = newSuccessorKey(newDIDKey(tableAccount, after))
	err = store.Scan(reader, bounds, func(key, value []byte) (err error) {
		var account account
		if account.did, _, err = compact.DecodeDID(key[1:]); err != nil {
			return err
		}
		if err := account.decode(value); err != nil {
			return err
		}
		if last = account.did; account.head.Active() && account.head.Commit.Defined() && len(account.signature) == 0 {
			unsigned = append(unsigned, account.toPublic())
		}
		if scanLimit--; scanLimit == 0 {
			return store.ErrStopScan
		}
		return nil
	})
	return unsigned, last, err
}

// applyCommitBlocks stores the signature of each block that is the head of its account.
func (w *repoWriter) applyCommitBlocks(blocks [][]byte) error {
	for _, block := range blocks {
		head, err := repo.DecodeHead(block)
		if err != nil {
			continue
		}
		found, err := w.openAccount(head.Commit.DID)
		if err != nil {
			return err
		}
		if found && w.account.head.Commit == head.CID {
			w.account.signature = NewSignature(block)
			w.closeAccount(false)
		}
	}
	return nil
}

package dataset

import (
	"encoding/binary"
	"fmt"
	"runtime"
	"strconv"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/platform/parallel"
	"mumble.social/mumble/internal/testing/loadgen/population"
)

const (
	didHashBytes = len(plc.DIDHash{})
	handlePrefix = "account"
	handleSuffix = ".test"
)

// FormatHandle returns the handle of an account.
func FormatHandle(account Account) string {
	return handlePrefix + strconv.Itoa(int(account)) + handleSuffix
}

// ParseHandle is the inverse of FormatHandle. It returns false for any other handle.
func (d *Dataset) ParseHandle(handle string) (Account, bool) {
	index, err := strconv.Atoi(strings.TrimSuffix(strings.TrimPrefix(handle, handlePrefix), handleSuffix))
	return Account(index), err == nil && index >= 0 && index < d.Accounts && FormatHandle(Account(index)) == handle
}

// BuildIdentity returns the state of an account's identity while it is on the given host.
func (d *Dataset) BuildIdentity(account Account, hostIndex int) plc.Data {
	return d.templates[hostIndex].WithSigningKey(d.DeriveSigningKey(account, hostIndex).Public()).WithHandle(FormatHandle(account))
}

// SignGenesis returns the operation that creates an account. It does not need the DID table.
func (d *Dataset) SignGenesis(account Account) (*plc.Operation, error) {
	hostIndex := d.GetHostIndex(account)
	return plc.NewGenesis(d.BuildIdentity(account, hostIndex), d.DeriveRotationKey(hostIndex))
}

// BuildGenesisEntry returns the directory's entry of an account. Its sequence number is the account's index plus 1.
func (d *Dataset) BuildGenesisEntry(account Account) (plc.Entry, error) {
	operation, err := d.SignGenesis(account)
	if err != nil {
		return plc.Entry{}, err
	}
	return NewEntry(int64(account)+1, operation.DID(), operation, historyStart)
}

// NewEntry returns an entry of the directory's export.
func NewEntry(seq int64, did ids.DID, operation *plc.Operation, createdAt time.Time) (plc.Entry, error) {
	encoded, err := operation.MarshalJSON()
	return plc.Entry{
		Type: plc.SequencedEntryType, Seq: seq, DID: did, Operation: encoded, CID: operation.CID.String(),
		CreatedAt: createdAt.UTC().Format(plc.TimeLayout),
	}, err
}

// GetDIDHash returns the binary form of an account's DID.
func (d *Dataset) GetDIDHash(account Account) plc.DIDHash {
	return plc.DIDHash(d.table[int(account)*didHashBytes:])
}

// GetSlot returns the slot of an account's DID.
func (d *Dataset) GetSlot(account Account) int { return int(d.slots[account]) }

func (d *Dataset) getShardBounds(shard population.Share) (first, end int) {
	return d.Accounts * shard.Index / shard.Count, d.Accounts * (shard.Index + 1) / shard.Count
}

// GetTableShard returns a part of the DID table. The caller fills it with ComputeTableShard or with a copy.
func (d *Dataset) GetTableShard(shard population.Share) []byte {
	first, end := d.getShardBounds(shard)
	return d.table[first*didHashBytes : end*didHashBytes]
}

// ComputeTableShard fills a part of the DID table, on all processors.
func (d *Dataset) ComputeTableShard(shard population.Share) error {
	first, end := d.getShardBounds(shard)
	return ForEachIndex(end-first, func(offset int) error {
		operation, err := d.SignGenesis(Account(first + offset))
		if err != nil {
			return fmt.Errorf("sign the genesis operation of account %d: %w", first+offset, err)
		}
		hash, _ := plc.ParseDIDHash(operation.DID())
		copy(d.table[(first+offset)*didHashBytes:], hash[:])
		return nil
	})
}

// IndexTable prepares GetSlot and FindDID, once the DID table is complete.
func (d *Dataset) IndexTable() {
	d.slots, d.buckets = make([]uint16, d.Accounts), make([]Account, 2*d.Accounts)
	_ = ForEachIndex(d.Accounts, func(index int) error { // The function returns no error.
		d.slots[index] = uint16(d.GetDID(Account(index)).Slot())
		return nil
	})
	for account := range Account(d.Accounts) {
		*d.findBucket(d.GetDIDHash(account)) = account + 1
	}
}

// findBucket returns the bucket of hash, or the empty one in which it belongs.
func (d *Dataset) findBucket(hash plc.DIDHash) *Account {
	for index := binary.BigEndian.Uint64(hash[:]); ; index++ {
		if bucket := &d.buckets[index%uint64(len(d.buckets))]; *bucket == 0 || d.GetDIDHash(*bucket-1) == hash {
			return bucket
		}
	}
}

// FindDID is the inverse of GetDID. It returns false for any other DID.
func (d *Dataset) FindDID(did ids.DID) (Account, bool) {
	hash, isPLC := plc.ParseDIDHash(did)
	if bucket := *d.findBucket(hash); isPLC && bucket != 0 {
		return bucket - 1, true
	}
	return 0, false
}

// ForEachIndex calls work for each index below count, in one contiguous range per processor.
func ForEachIndex(count int, work func(index int) error) error {
	rangeCount := max(1, min(count, runtime.GOMAXPROCS(0)))
	return parallel.Run(rangeCount, func(rangeIndex int) error {
		for index := count * rangeIndex / rangeCount; index < count*(rangeIndex+1)/rangeCount; index++ {
			if err := work(index); err != nil {
				return err
			}
		}
		return nil
	})
}

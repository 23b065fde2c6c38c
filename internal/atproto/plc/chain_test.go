package plc

import (
	"encoding/json"
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
)

var (
	recoveryKey = signing.DerivePrivateKey(signing.P256, []byte("recovery"))
	userKey     = signing.DerivePrivateKey(signing.K256, []byte("user"))
	hostKey     = signing.DerivePrivateKey(signing.K256, []byte("host"))
	otherKey    = signing.DerivePrivateKey(signing.K256, []byte("other"))
	sampleData  = NewData(otherKey.Public(), "alice.test", "https://host.example", recoveryKey.Public(), userKey.Public(), hostKey.Public())
	startTime   = time.Date(2026, 1, 1, 0, 0, 0, 0, time.UTC)
)

// step is an operation that follows the step at index prev, where 0 is the genesis.
type step struct {
	prev        int
	key         signing.PrivateKey
	offset      time.Duration
	isTombstone bool
}

func buildLog(t *testing.T, steps []step) (ids.DID, []Entry) {
	t.Helper()
	var operations []*Operation
	var entries []Entry
	for index, next := range slices.Insert(steps, 0, step{key: hostKey}) {
		var operation *Operation
		var err error
		switch {
		case index == 0:
			operation, err = NewGenesis(sampleData, next.key)
		case next.isTombstone:
			operation, err = NewTombstone(operations[next.prev].CID, next.key)
		default:
			operation, err = NewUpdate(operations[next.prev].CID, sampleData.WithHandle(next.offset.String()+".test"), next.key)
		}
		if err != nil {
			t.Fatal(err)
		}
		text, err := json.Marshal(operation)
		if err != nil {
			t.Fatal(err)
		}
		operations = append(operations, operation)
		entries = append(entries, Entry{Operation: text, CreatedAt: startTime.Add(next.offset).Format(TimeLayout)})
	}
	return operations[0].DID(), entries
}

func TestValidateLogAppliesPriorityAndRecoveryWindow(t *testing.T) {
	const hour = time.Hour
	hostUpdate := step{prev: 0, key: hostKey, offset: hour}
	for name, test := range map[string]struct {
		steps   []step
		isValid bool
	}{
		"updates by each key":             {[]step{hostUpdate, {1, userKey, 2 * hour, false}, {2, recoveryKey, 3 * hour, false}}, true},
		"update years later":              {[]step{{0, hostKey, 20000 * hour, false}, {1, hostKey, 40000 * hour, false}}, true},
		"unlisted key":                    {[]step{{0, otherKey, hour, false}}, false},
		"recovery by a higher key":        {[]step{hostUpdate, {1, hostKey, 2 * hour, false}, {0, userKey, 3 * hour, false}}, true},
		"recovery by the same key":        {[]step{hostUpdate, {0, hostKey, 2 * hour, false}}, false},
		"recovery by a lower key":         {[]step{{0, userKey, hour, false}, {0, hostKey, 2 * hour, false}}, false},
		"recovery of a recovery":          {[]step{hostUpdate, {0, userKey, 2 * hour, false}, {0, recoveryKey, 3 * hour, false}}, true},
		"recovery at 72 hours":            {[]step{hostUpdate, {0, userKey, 73 * hour, false}}, true},
		"recovery after 72 hours":         {[]step{hostUpdate, {0, userKey, 73*hour + time.Millisecond, false}}, false},
		"recovery to an old operation":    {[]step{{0, hostKey, 900 * hour, false}, {0, userKey, 901 * hour, false}}, true},
		"window starts at first disputed": {[]step{hostUpdate, {1, hostKey, 70 * hour, false}, {0, userKey, 80 * hour, false}}, false},
		"recovery that is not later":      {[]step{hostUpdate, {0, userKey, hour, false}}, false},
		"update of a nullified operation": {[]step{hostUpdate, {0, userKey, 2 * hour, false}, {1, recoveryKey, 3 * hour, false}}, false},
		"update of a tombstone":           {[]step{{0, hostKey, hour, true}, {1, recoveryKey, 2 * hour, false}}, false},
		"recovery from a tombstone":       {[]step{{0, hostKey, hour, true}, {0, userKey, 2 * hour, false}}, true},
	} {
		t.Run(name, func(t *testing.T) {
			did, entries := buildLog(t, test.steps)
			if _, err := ValidateLog(did, entries[:len(entries)-1]); err != nil {
				t.Fatalf("log without its last entry: %v", err)
			}
			_, err := ValidateLog(did, entries)
			if test.isValid && err != nil || !test.isValid && !errors.Is(err, ErrInvalidOperation) {
				t.Fatalf("ValidateLog error = %v, expected valid = %v", err, test.isValid)
			}
		})
	}
}

func TestValidateLogRejectsForeignAndRepeatedGenesis(t *testing.T) {
	did, entries := buildLog(t, nil)
	if _, err := ValidateLog("did:plc:aaaaaaaaaaaaaaaaaaaaaaaa", entries); !errors.Is(err, ErrInvalidOperation) {
		t.Errorf("genesis of another DID: error = %v", err)
	}
	if _, err := ValidateLog(did, append(entries, entries[0])); !errors.Is(err, ErrInvalidOperation) {
		t.Errorf("repeated genesis: error = %v", err)
	}
}

func FuzzDecodeChain(f *testing.F) {
	genesis, err := NewGenesis(sampleData, hostKey)
	if err != nil {
		f.Fatal(err)
	}
	chain, _, err := Chain{}.Append(genesis.DID(), genesis, hostKey.Public().DIDKey(), startTime)
	if err != nil {
		f.Fatal(err)
	}
	if decoded, err := DecodeChain(chain.Encode(nil)); err != nil || !reflect.DeepEqual(decoded, chain) {
		f.Fatalf("DecodeChain = %v, %v, expected %v", decoded, err, chain)
	}
	f.Add(chain.Encode(nil))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if decoded, err := DecodeChain(encoded); err == nil && !slices.Equal(decoded.Encode(nil), encoded) {
			t.Fatalf("chain %x does not round-trip", encoded)
		}
	})
}

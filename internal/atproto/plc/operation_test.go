package plc

import (
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/bluesky-social/indigo/atproto/atdata"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/signing"
)

func buildSampleOperations(t testing.TB) (texts []string) {
	t.Helper()
	genesis, genesisErr := NewGenesis(sampleData, hostKey)
	tombstone, tombstoneErr := NewTombstone(cid.SumCBOR(nil), hostKey)
	legacy, legacyErr := signOperation(wireOperation{
		Type: typeLegacy, SigningKey: new(hostKey.Public().DIDKey()), RecoveryKey: new(userKey.Public().DIDKey()),
		Handle: new("alice.test"), Service: new("host.example"),
	}, cid.CID{}, hostKey)
	if err := errors.Join(genesisErr, tombstoneErr, legacyErr); err != nil {
		t.Fatal(err)
	}
	for _, operation := range []*Operation{genesis, tombstone, legacy} {
		text, err := json.Marshal(operation)
		if err != nil {
			t.Fatal(err)
		}
		texts = append(texts, string(text))
	}
	return texts
}

func TestCIDMatchesIndigoEncoding(t *testing.T) {
	for _, text := range buildSampleOperations(t) {
		operation, parseErr := ParseOperation([]byte(text))
		generic, decodeErr := atdata.UnmarshalJSON([]byte(text))
		block, encodeErr := atdata.MarshalCBOR(generic)
		if err := errors.Join(parseErr, decodeErr, encodeErr); err != nil {
			t.Fatal(err)
		}
		if expected := cid.SumCBOR(block); operation.CID != expected {
			t.Errorf("CID of %s = %s, expected %s", text, operation.CID, expected)
		}
	}
}

func TestLegacyGenesisIsValidOnlyInHistories(t *testing.T) {
	text := []byte(buildSampleOperations(t)[2])
	operation, err := ParseOperation(text)
	if err != nil {
		t.Fatal(err)
	}
	if data := operation.Data; data.Host() != "https://host.example" || data.Handle() != "alice.test" || data.RotationKeys[0] != userKey.Public().DIDKey() {
		t.Errorf("converted data = %+v", data)
	}
	if _, err := ValidateLog(operation.DID(), []Entry{{Operation: text, CreatedAt: startTime.Format(TimeLayout)}}); err != nil {
		t.Error(err)
	}
	if err := operation.CheckLimits(); !errors.Is(err, ErrInvalidOperation) {
		t.Errorf("CheckLimits error = %v, expected a rejection", err)
	}
}

func TestParseOperationRejectsMalformedInput(t *testing.T) {
	valid := buildSampleOperations(t)[0]
	beforeSignatureEnd := strings.TrimSuffix(valid, `"}`)
	for name, text := range map[string]string{
		"null":              `null`,
		"trailing data":     valid + "{}",
		"unknown field":     strings.Replace(valid, "{", `{"extra":1,`, 1),
		"legacy field":      strings.Replace(valid, "{", `{"handle":"a.test",`, 1),
		"unknown type":      strings.Replace(valid, typeRegular, "update", 1),
		"missing field":     strings.Replace(valid, `"alsoKnownAs":["at://alice.test"],`, "", 1),
		"malformed prev":    strings.Replace(valid, `"prev":null`, `"prev":"x"`, 1),
		"signature padding": beforeSignatureEnd + `=="}`,
		"signature newline": beforeSignatureEnd + `\n"}`,
		"padding bits":      beforeSignatureEnd[:len(beforeSignatureEnd)-1] + `B"}`,
	} {
		if _, err := ParseOperation([]byte(text)); !errors.Is(err, ErrInvalidOperation) {
			t.Errorf("%s: error = %v, expected %v", name, err, ErrInvalidOperation)
		}
	}
}

func TestLimitsHoldAtTheirBoundaries(t *testing.T) {
	addEntries := func(add func(data *Data, name string)) func(*Data, int) {
		return func(data *Data, count int) {
			for index := 1; index < count; index++ { // sampleData has one entry.
				add(data, fmt.Sprint("entry", index))
			}
		}
	}
	pad := func(length int) string { return strings.Repeat("a", length) }
	for name, test := range map[string]struct {
		limit  int
		resize func(data *Data, size int)
	}{
		"rotation keys": {MaxRotationKeys, func(data *Data, count int) {
			for index := len(data.RotationKeys); index < count; index++ {
				data.RotationKeys = append(data.RotationKeys, signing.DerivePrivateKey(signing.K256, []byte{byte(index)}).Public().DIDKey())
			}
		}},
		"aliases":      {maxCollectionEntries, addEntries(func(data *Data, name string) { data.AlsoKnownAs = append(data.AlsoKnownAs, name) })},
		"services":     {maxCollectionEntries, addEntries(func(data *Data, name string) { data.Services[name] = Service{} })},
		"methods":      {maxCollectionEntries, addEntries(func(data *Data, name string) { data.VerificationMethods[name] = "did:key:z6Mk" })},
		"alias length": {maxAliasBytes, func(data *Data, size int) { data.AlsoKnownAs[0] = pad(size) }},
		"service ID":   {maxEntryIDBytes, func(data *Data, size int) { data.Services[pad(size)] = Service{} }},
		"service type": {maxServiceTypeBytes, func(data *Data, size int) { data.Services["a"] = Service{Type: pad(size)} }},
		"endpoint":     {maxEndpointBytes, func(data *Data, size int) { data.Services["a"] = Service{Endpoint: pad(size)} }},
		"method key":   {maxDIDKeyBytes, func(data *Data, size int) { data.VerificationMethods["a"] = "did:key:z" + pad(size-9) }},
	} {
		for _, size := range []int{test.limit, test.limit + 1} {
			data := sampleData.Clone()
			test.resize(&data, size)
			operation, err := NewGenesis(data, hostKey)
			if err != nil {
				t.Fatal(err)
			}
			if err := operation.CheckLimits(); (err == nil) != (size == test.limit) {
				t.Errorf("%s with size %d and limit %d: error = %v", name, size, test.limit, err)
			}
		}
	}
}

func TestOperationSizeLimit(t *testing.T) {
	const probeLength = 1000
	probe, err := NewGenesis(sampleData.WithHost(strings.Repeat("a", probeLength)), hostKey)
	if err != nil {
		t.Fatal(err)
	}
	longest := probeLength + MaxOperationBytes - len(probe.wire.encode(true))
	for _, length := range []int{longest, longest + 1} {
		if _, err := NewGenesis(sampleData.WithHost(strings.Repeat("a", length)), hostKey); (err == nil) != (length == longest) {
			t.Errorf("operation %d bytes above the limit: error = %v", length-longest, err)
		}
	}
}

func FuzzParseOperation(f *testing.F) {
	for _, text := range buildSampleOperations(f) {
		f.Add([]byte(text))
	}
	f.Fuzz(func(t *testing.T, text []byte) {
		operation, err := ParseOperation(text)
		if err != nil {
			return
		}
		_ = operation.CheckLimits() // Must not panic.
		encoded, encodeErr := json.Marshal(operation)
		reparsed, parseErr := ParseOperation(encoded)
		if err := errors.Join(encodeErr, parseErr, dagcbor.Validate(operation.wire.encode(true))); err != nil || reparsed.CID != operation.CID {
			t.Fatalf("operation %s does not round-trip: %v", text, err)
		}
	})
}

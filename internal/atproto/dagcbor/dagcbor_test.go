package dagcbor

import (
	"bytes"
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"errors"
	"math"
	"strings"
	"testing"

	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/bluesky-social/indigo/atproto/lexicon"
	"github.com/google/go-cmp/cmp"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/vectortest"
)

type dataVector struct {
	Note string
	JSON json.RawMessage
	CBOR string `json:"cbor_base64"`
	CID  cid.CID
}

const sampleLike = `{"$type":"app.bsky.feed.like","createdAt":"2025-01-02T03:04:05.678Z","subject":{` +
	`"cid":"bafyreie5cvv4h45feadgeuwhbcutmh6t2ceseocckahdoe6uat64zmz454","uri":"at://did:plc:ewvi7nxzyoun6zhxrhs64oiz/app.bsky.feed.post/3jzfcijpj2z2a"}}`

func convertJSON(t testing.TB, document string) Value {
	t.Helper()
	block, err := FromJSON([]byte(document))
	if err != nil {
		t.Fatalf("FromJSON(%.200s): %v", document, err)
	}
	return block
}

func TestDataModelFixtures(t *testing.T) {
	for _, vector := range vectortest.ReadJSON[dataVector](t, "data-model/data-model-fixtures.json") {
		block := convertJSON(t, string(vector.JSON))
		if encoded := base64.RawStdEncoding.EncodeToString(block); encoded != vector.CBOR || cid.SumCBOR(block) != vector.CID {
			t.Errorf("CBOR = %s, expected %s", encoded, vector.CBOR)
		}
		document, err := AppendJSON(nil, block)
		var actual, expected any
		if err := errors.Join(err, json.Unmarshal(document, &actual), json.Unmarshal(vector.JSON, &expected)); err != nil {
			t.Fatal(err)
		}
		if difference := cmp.Diff(expected, actual); difference != "" {
			t.Error(difference)
		}
	}
}

func TestDataModelValidity(t *testing.T) {
	for name, expectValid := range map[string]bool{"valid": true, "invalid": false} {
		for _, vector := range vectortest.ReadJSON[dataVector](t, "data-model/data-model-"+name+".json") {
			if _, err := FromJSON(vector.JSON); (err == nil) != expectValid {
				t.Errorf("%s: error = %v, expected valid = %t", vector.Note, err, expectValid)
			}
		}
	}
}

// A host converts a record with FromJSON and validates the result against its lexicon with indigo.
func TestLexiconRecordVectors(t *testing.T) {
	catalog := lexicon.NewBaseCatalog()
	if err := catalog.LoadDirectory(vectortest.GetPath("lexicon/catalog")); err != nil {
		t.Fatal(err)
	}
	validate := func(document []byte) error {
		block, err := FromJSON(document)
		if err != nil {
			return err
		}
		record, err := atdata.UnmarshalCBOR(block)
		if err != nil {
			return err
		}
		return lexicon.ValidateRecord(catalog, record, "example.lexicon.record", 0)
	}
	type recordVector struct {
		Name string
		Data json.RawMessage
	}
	for name, expectValid := range map[string]bool{"valid": true, "invalid": false} {
		for _, vector := range vectortest.ReadJSON[recordVector](t, "lexicon/record-data-"+name+".json") {
			if err := validate(vector.Data); (err == nil) != expectValid {
				t.Errorf("%s: error = %v, expected valid = %t", vector.Name, err, expectValid)
			}
		}
	}
}

func TestLexiconSchemaVectors(t *testing.T) {
	type schemaVector struct {
		Name    string
		Lexicon json.RawMessage
	}
	for name, expectValid := range map[string]bool{"valid": true, "invalid": false} {
		for _, vector := range vectortest.ReadJSON[schemaVector](t, "lexicon/lexicon-"+name+".json") {
			var schema lexicon.SchemaFile
			err := json.Unmarshal(vector.Lexicon, &schema)
			if err == nil {
				err = lexicon.NewBaseCatalog().AddSchemaFile(schema)
			}
			if (err == nil) != expectValid {
				t.Errorf("%s: error = %v, expected valid = %t", vector.Name, err, expectValid)
			}
		}
	}
}

func TestValidateRejectsNonCanonicalInput(t *testing.T) {
	for name, input := range map[string]string{
		"empty": "", "trailing byte": "0000", "one-byte 23": "1817", "two-byte 255": "1900ff", "four-byte 65535": "1a0000ffff",
		"eight-byte 2^32-1": "1b00000000ffffffff", "2^63": "1b8000000000000000", "-2^63-1": "3b8000000000000000", "reserved width": "1c",
		"float": "fb3ff0000000000000", "undefined": "f7", "indefinite array": "9fff", "truncated text": "6261", "invalid UTF-8": "61ff",
		"huge array": "9b7fffffffffffffff", "integer key": "a10000", "repeated key": "a2616100616100", "repeated empty key": "a260006000",
		"unsorted keys": "a2616200616100", "longer key first": "a262616100616200", "other tag": "c100", "link without prefix": "d82a4101",
		"link without CID": "d82a420001",
	} {
		block, _ := hex.DecodeString(input)
		if err := Validate(block); !errors.Is(err, ErrMalformed) {
			t.Errorf("%s: error = %v, expected ErrMalformed", name, err)
		}
	}
}

func TestFromJSONRejectsMalformedInput(t *testing.T) {
	for _, document := range []string{``, `[]`, `{"a":1} x`, `{"a":1,}`, `{"a":01}`, `{"a":9223372036854775808}`, `{"a":1e400}`, "{\"a\":\"\xff\"}",
		"{\"a\":\"\n\"}", `{"a":"\x"}`, `{"a":{"$bytes":"!"}}`, `{"$bytes":""}`,
		`{"a":1.0000000000000000001}`, `{"a":1e-400}`, `{"a":"\ud800"}`, `{"a":"\ude00"}`, `{"a":"\ud83dx\ude00"}`} {
		if _, err := FromJSON([]byte(document)); err == nil {
			t.Errorf("FromJSON(%q) succeeded", document)
		}
	}
}

func TestNestingLimit(t *testing.T) {
	for depth, expectValid := range map[int]bool{MaxDepth: true, MaxDepth + 1: false, 1_000_000: false} {
		if err := Validate(append(bytes.Repeat([]byte{0x81}, depth), 0)); (err == nil) != expectValid {
			t.Errorf("Validate at depth %d: error = %v", depth, err)
		}
		if _, err := FromJSON([]byte(strings.Repeat(`{"a":`, depth) + "0" + strings.Repeat("}", depth))); (err == nil) != expectValid {
			t.Errorf("FromJSON at depth %d: error = %v", depth, err)
		}
	}
}

func TestIntegersRoundTrip(t *testing.T) {
	for _, magnitude := range []int64{0, 23, 24, 255, 256, 65535, 65536, math.MaxUint32, math.MaxUint32 + 1, math.MaxInt64} {
		for _, value := range []int64{magnitude, ^magnitude} {
			if block := AppendInt(nil, value); Validate(block) != nil || Value(block).Int() != value {
				t.Errorf("%d encodes to %x, which decodes to %d", value, block, Value(block).Int())
			}
		}
	}
}

func TestValueAccessors(t *testing.T) {
	link := cid.SumRaw(nil)
	value := convertJSON(t, `{"list":[1,[2],{"a":3}],"nested":{"text":"a\u0000\\\"\n"},"yes":true,"none":null,`+
		`"link":{"$link":"`+link.String()+`"},"data":{"$bytes":"AQI="}}`)
	var kinds []Kind
	for item := range value.Get("list").Items() {
		kinds = append(kinds, item.Kind())
	}
	actual := []any{kinds, value.Get("list").Len(), value.Get("nested").Get("text").Text(), value.Get("yes").Bool(), value.Get("none").Kind(),
		value.Get("link").Link().String(), value.Get("data").Bytes(), value.Get("absent").Get("x").Exists(), value.Get("list").Text()}
	expected := []any{[]Kind{KindInt, KindArray, KindMap}, 3, "a\x00\\\"\n", true, KindNull, link.String(), []byte{1, 2}, false, ""}
	if difference := cmp.Diff(expected, actual); difference != "" {
		t.Error(difference)
	}
	like := convertJSON(t, sampleLike)
	if count := testing.AllocsPerRun(10, func() { _, _ = Validate(like), like.Get("subject").Get("uri").TextBytes() }); count != 0 {
		t.Errorf("Validate and Get allocate %v times", count)
	}
}

func FuzzDecode(f *testing.F) {
	for _, vector := range vectortest.ReadJSON[dataVector](f, "data-model/data-model-fixtures.json") {
		f.Add([]byte(convertJSON(f, string(vector.JSON))))
	}
	f.Fuzz(func(t *testing.T, block []byte) {
		for _, field := range Value(block).Entries() {
			_, _, _, _ = field.Text(), field.Int(), field.Link(), field.Get("a")
		}
		document, err := AppendJSON(nil, block)
		if err != nil {
			return
		}
		if !json.Valid(document) {
			t.Fatalf("invalid JSON %q", document)
		}
		// A CBOR map with a $link or $bytes key has no distinct JSON form, nor has a float without a fraction.
		isAmbiguous := bytes.Contains(block, []byte("$link")) || bytes.Contains(block, []byte("$bytes")) || Validate(block) != nil
		if converted, err := FromJSON(document); err == nil && !isAmbiguous && !bytes.Equal(converted, block) {
			t.Errorf("%x converts back to %x", block, converted)
		}
	})
}

func FuzzFromJSON(f *testing.F) {
	for _, vector := range vectortest.ReadJSON[dataVector](f, "data-model/data-model-fixtures.json") {
		f.Add([]byte(vector.JSON))
	}
	f.Fuzz(func(t *testing.T, document []byte) {
		if block, err := FromJSON(document); err == nil && (Validate(block) != nil || !json.Valid(document)) {
			t.Errorf("%q converts to %x: %v", document, block, Validate(block))
		}
	})
}

func BenchmarkFromJSON(b *testing.B) {
	for b.Loop() {
		convertJSON(b, sampleLike)
	}
}

func BenchmarkValidate(b *testing.B) {
	like := convertJSON(b, sampleLike)
	for b.Loop() {
		if err := Validate(like); err != nil {
			b.Fatal(err)
		}
	}
}

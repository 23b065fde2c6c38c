package render

import (
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/dagcbor"
)

func TestOnlyInvalidLegacyBlobsAreMarked(t *testing.T) {
	for members, expected := range map[string]bool{
		`"cid":"part1"`: true, `"cid":""`: true, `"cid":"BAFKREIBME22GW2H7Y2H7TG2FHQOTAQJUCNBC24DEQO72B6MKL2EGEZXHVY"`: true,
		`"cid":"bafkreibme22gw2h7y2h7tg2fhqotaqjucnbc24deqo72b6mkl2egezxhvy"`: false, `"cid":1`: false, `"cid":"a","size":1`: false,
		`"cid":"QmYwAPJzv5CZsnA625s3Xf2nemtYgPpHdWEz79ojWnPbdG"`: false,
	} {
		document := `{"a":[1,{` + members + `,"mimeType":"a/b"}],"b":null}`
		record, err := dagcbor.FromJSON([]byte(document))
		before, after, isMarked := strings.Cut(string(AppendRecordValue(nil, record)), `,"$invalid":true`)
		if err != nil || isMarked != expected || before+after != document {
			t.Errorf("%s: rendered %s, marked %t, error %v; expected marked %t", document, before+after, isMarked, err, expected)
		}
	}
}

func TestOnlyDatetimesThatClientsAcceptAreValid(t *testing.T) {
	for text, expected := range map[string]bool{
		"2024-01-01T00:00:00.123456+05:45": true, "0001-01-01T00:00:00Z": true, "9999-12-31T23:59:59-05:00": true,
		"2024-01-01T00:00:00+24:00": false, "2024-01-01T00:00:00+01:60": false, "2024-01-01T00:00:00,1+23:59": false, "9999-12-31T23:59:59-23:59": false,
	} {
		if actual := IsDatetime(text); actual != expected {
			t.Errorf("IsDatetime(%q) = %t, expected %t", text, actual, expected)
		}
	}
}

func TestTruncatedTextIsWithinTheLimitOfEachUnicodeVersion(t *testing.T) {
	for cluster, expectedCount := range map[string]int{
		"\r\n\u0301": 2, "\x01\x01\u0301": 2, "★\u200d😀": 2, "😀\u200d★": 2, "a\U00011720": 3,
		"\r\n": 6, "★\ufe0f": 6, "🏳\ufe0f\u200d⚧\ufe0f": 6, "👩🏽\u200d⚕\ufe0f": 6, "🇩🇪": 6,
	} {
		if actual := TruncateText(strings.Repeat(cluster, 7), 1000, 6); actual != strings.Repeat(cluster, expectedCount) {
			t.Errorf("TruncateText = %+q, expected %d times %+q", actual, expectedCount, cluster)
		}
	}
}

func TestDatetimeEqualsThatOfTheStandardLibrary(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		microseconds := random.Int64() >> random.IntN(64) * int64(1-2*random.IntN(2))
		if actual, expected := string(AppendDatetime([]byte("x"), microseconds)), time.UnixMicro(microseconds).UTC().Format(`x"2006-01-02T15:04:05.000Z"`); actual != expected {
			t.Fatalf("AppendDatetime(%d) = %s, expected %s", microseconds, actual, expected)
		}
	}
}

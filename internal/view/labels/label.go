package labels

import (
	"crypto/sha256"
	"math"
	"slices"
	"strings"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/view/bsky"
	"mumble.social/mumble/internal/view/query/render"
)

// fieldKinds has the fields of version 1. A signature covers no others.
var fieldKinds = map[string]dagcbor.Kind{
	"ver": dagcbor.KindInt, "src": dagcbor.KindText, "uri": dagcbor.KindText, "cid": dagcbor.KindText, "val": dagcbor.KindText,
	"neg": dagcbor.KindBool, "cts": dagcbor.KindText, "exp": dagcbor.KindText, "sig": dagcbor.KindBytes,
}

// label is the canonical encoding of a com.atproto.label.defs#label.
type label struct{ dagcbor.Value }

// parseLabel drops unknown fields. It returns false unless source issued the label, for an account or
// a record, and clients can decode it. It does not check the signature.
func parseLabel(encoded dagcbor.Value, source ids.DID) (label, bool) {
	parsed := label{label{encoded}.selectFields(func(name string) bool { return fieldKinds[name] != dagcbor.KindMissing })}
	for name, value := range parsed.Entries() {
		if value.Kind() != fieldKinds[string(name)] {
			return label{}, false
		}
	}
	_, didErr := ids.ParseDID(parsed.getURI())
	_, cidErr := cid.Parse(parsed.Get("cid").Text())
	return parsed, parsed.Get("ver").Int() == 1 && parsed.Get("src").Text() == string(source) &&
		(didErr == nil || bsky.IsRecordURI(parsed.getURI())) && (cidErr == nil || !parsed.Get("cid").Exists()) &&
		render.IsLabelValue(parsed.Get("val").Text()) && render.IsDatetime(parsed.Get("cts").Text()) &&
		(!parsed.Get("exp").Exists() || render.IsDatetime(parsed.Get("exp").Text()))
}

func (l label) selectFields(isSelected func(name string) bool) dagcbor.Value {
	var entries []byte
	entryCount := 0
	for name, value := range l.Entries() {
		if isSelected(string(name)) {
			entries = append(dagcbor.AppendText(entries, name), value...)
			entryCount++
		}
	}
	return slices.Concat(dagcbor.AppendMapHeader(nil, entryCount), entries)
}

func (l label) encodeUnsigned() dagcbor.Value {
	return l.selectFields(func(name string) bool { return name != "sig" })
}

func (l label) computeDigest() [sha256.Size]byte { return sha256.Sum256(l.encodeUnsigned()) }

func (l label) getURI() string { return l.Get("uri").Text() }

// getVersion returns the CID to which the label is limited, or "". An account has no versions, and a negation ends the label of each.
func (l label) getVersion() string {
	if l.Get("neg").Bool() || !strings.HasPrefix(l.getURI(), "at://") {
		return ""
	}
	return l.Get("cid").Text()
}

// getTime returns a timestamp of a parsed label in Unix microseconds. An absent one is later than any other.
func (l label) getTime(name string) int64 {
	if !l.Get(name).Exists() {
		return math.MaxInt64
	}
	timestamp, _ := syntax.ParseDatetimeTime(l.Get(name).Text())
	return timestamp.UnixMicro()
}

// isActive reports whether the label is neither a negation nor expired at now, in Unix microseconds.
func (l label) isActive(now int64) bool { return !l.Get("neg").Bool() && now < l.getTime("exp") }

// takedownValues are the values of the labels that redact their subject.
var takedownValues = []string{"!suspend", "!takedown"}

func (l label) isTakedown() bool { return slices.Contains(takedownValues, l.Get("val").Text()) }

// getSubject returns the DID or record URI whose view shows the labels of uri.
func getSubject(uri string) string {
	if strings.HasSuffix(uri, "/"+bsky.ProfilePath) {
		did, _ := bsky.SplitURI(uri)
		return string(did)
	}
	return uri
}

// renderedLabel is an active label as responses need it.
type renderedLabel struct {
	json       []byte // Without the signature.
	expiresAt  int64  // Unix microseconds.
	isTakedown bool
	// version is defined if the label applies only while the record at uri has that CID.
	version cid.CID
	uri     string
	// isOfProfile distinguishes the labels of an account's profile record from those of the account.
	isOfProfile bool
}

func (l label) render() renderedLabel {
	json, _ := dagcbor.AppendJSON(nil, l.encodeUnsigned()) // The kinds in fieldKinds have a JSON form.
	rendered := renderedLabel{json: json, expiresAt: l.getTime("exp"), isTakedown: l.isTakedown()}
	if version := l.getVersion(); version != "" {
		rendered.uri = l.getURI()
		rendered.version, _ = cid.Parse(version) // parseLabel has checked it.
	}
	return rendered
}

package firehose

import (
	"slices"
	"time"

	"mumble.social/mumble/internal/atproto/dagcbor"
	"mumble.social/mumble/internal/atproto/ids"
)

const timeLayout = "2006-01-02T15:04:05.000Z"

// Every function in this file appends map keys in canonical order: by length, then bytewise.

func appendKey(dst []byte, key string) []byte { return dagcbor.AppendText(dst, key) }

// appendStart appends the header of a message and the map header of its payload.
func appendStart(dst []byte, frameType Type, fieldCount int) []byte {
	dst = dagcbor.AppendText(appendKey(dagcbor.AppendMapHeader(dst, 2), "t"), frameType.String())
	dst = dagcbor.AppendInt(appendKey(dst, "op"), opMessage)
	return dagcbor.AppendMapHeader(dst, fieldCount)
}

func countIf(present bool) int {
	if present {
		return 1
	}
	return 0
}

func appendOptionalText(dst []byte, key, text string) []byte {
	if text == "" {
		return dst
	}
	return dagcbor.AppendText(appendKey(dst, key), text)
}

func appendTID(dst []byte, tid ids.TID) []byte {
	var text [ids.TIDLength]byte
	return dagcbor.AppendText(dst, tid.Append(text[:0]))
}

func appendTime(dst []byte, timestamp time.Time) []byte {
	var text [len(timeLayout)]byte
	return dagcbor.AppendText(appendKey(dst, "time"), timestamp.UTC().AppendFormat(text[:0], timeLayout))
}

// Append implements Event.
func (e *Commit) Append(dst []byte) []byte {
	const envelopeSize, typicalOpSize = 320, 160
	dst = slices.Grow(dst, envelopeSize+typicalOpSize*len(e.Ops)+len(e.Blocks)+len(e.Requests))
	dst = appendStart(dst, TypeCommit, 11+countIf(e.PrevData.Defined())+countIf(len(e.Requests) > 0))
	dst = dagcbor.AppendArrayHeader(appendKey(dst, "ops"), len(e.Ops))
	for index := range e.Ops {
		dst = e.Ops[index].append(dst)
	}
	dst = appendTID(appendKey(dst, "rev"), e.Rev)
	dst = dagcbor.AppendInt(appendKey(dst, "seq"), e.Seq)
	dst = dagcbor.AppendText(appendKey(dst, "repo"), e.DID)
	dst = appendTime(dst, e.Time)
	dst = dagcbor.AppendArrayHeader(appendKey(dst, "blobs"), 0)
	if dst = appendKey(dst, "since"); e.Since == 0 {
		dst = dagcbor.AppendNull(dst)
	} else {
		dst = appendTID(dst, e.Since)
	}
	dst = dagcbor.AppendBytes(appendKey(dst, "blocks"), e.Blocks)
	dst = dagcbor.AppendLink(appendKey(dst, "commit"), e.Commit)
	dst = dagcbor.AppendBool(appendKey(dst, "rebase"), false)
	dst = dagcbor.AppendBool(appendKey(dst, "tooBig"), false)
	if e.PrevData.Defined() {
		dst = dagcbor.AppendLink(appendKey(dst, "prevData"), e.PrevData)
	}
	if len(e.Requests) > 0 {
		dst = dagcbor.AppendBytes(appendKey(dst, "requests"), e.Requests)
	}
	return dst
}

func (op *Op) append(dst []byte) []byte {
	dst = dagcbor.AppendMapHeader(dst, 3+countIf(op.Prev.Defined()))
	dst = dagcbor.AppendLink(appendKey(dst, "cid"), op.CID)
	dst = dagcbor.AppendText(appendKey(dst, "path"), op.Path)
	if op.Prev.Defined() {
		dst = dagcbor.AppendLink(appendKey(dst, "prev"), op.Prev)
	}
	return dagcbor.AppendText(appendKey(dst, "action"), op.Action.String())
}

// Append implements Event.
func (e *Sync) Append(dst []byte) []byte {
	dst = dagcbor.AppendText(appendKey(appendStart(dst, TypeSync, 5), "did"), e.DID)
	dst = appendTID(appendKey(dst, "rev"), e.Rev)
	dst = appendTime(dagcbor.AppendInt(appendKey(dst, "seq"), e.Seq), e.Time)
	return dagcbor.AppendBytes(appendKey(dst, "blocks"), e.Blocks)
}

// Append implements Event.
func (e *Identity) Append(dst []byte) []byte {
	dst = appendStart(dst, TypeIdentity, 3+countIf(e.Handle != ""))
	dst = dagcbor.AppendText(appendKey(dst, "did"), e.DID)
	dst = appendTime(dagcbor.AppendInt(appendKey(dst, "seq"), e.Seq), e.Time)
	return appendOptionalText(dst, "handle", e.Handle)
}

// Append implements Event.
func (e *Account) Append(dst []byte) []byte {
	dst = appendStart(dst, TypeAccount, 4+countIf(e.Status != "")+countIf(e.Rev != 0))
	dst = dagcbor.AppendText(appendKey(dst, "did"), e.DID)
	if e.Rev != 0 {
		dst = appendTID(appendKey(dst, "rev"), e.Rev)
	}
	dst = dagcbor.AppendInt(appendKey(dst, "seq"), e.Seq)
	dst = appendTime(dst, e.Time)
	dst = dagcbor.AppendBool(appendKey(dst, "active"), e.Active)
	return appendOptionalText(dst, "status", e.Status)
}

// Append implements Event.
func (e *Info) Append(dst []byte) []byte {
	dst = appendStart(dst, TypeInfo, 1+countIf(e.Message != ""))
	return appendOptionalText(dagcbor.AppendText(appendKey(dst, "name"), e.Name), "message", e.Message)
}

// Append implements Event.
func (e *Error) Append(dst []byte) []byte {
	dst = dagcbor.AppendInt(appendKey(dagcbor.AppendMapHeader(dst, 1), "op"), opError)
	dst = dagcbor.AppendMapHeader(dst, 1+countIf(e.Message != ""))
	return appendOptionalText(dagcbor.AppendText(appendKey(dst, "error"), e.Name), "message", e.Message)
}

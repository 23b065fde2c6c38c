package remote

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"io"
	"net/url"
	"strconv"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/storage/eventlog"
	"mumble.social/mumble/internal/view/indexer/wire"
	"mumble.social/mumble/internal/view/viewstate"
)

const (
	frameHeaderBytes = 4
	maxFrameBytes    = eventlog.MaxPayloadBytes + 8*viewstate.MaxKeySetLength + 1<<20
)

// FeedBatch is a viewstate.ChangeBatch whose changes are still as the indexer stored them, so that
// serving one more reader costs no encoding.
type FeedBatch struct {
	Position    viewstate.FeedPosition
	IdentityAge time.Duration
	Watermark   int64
	Events      []eventlog.Event
	// BuildTime is when IdentityAge held. It is not sent.
	BuildTime time.Time
	// Elapsed is the time from the arrival of the feed's request to BuildTime.
	Elapsed time.Duration
	// These are sent only if one is true.
	HasUnknownAccounts, HasPartialCounts bool
	WithheldKeys                         *viewstate.KeySet // Sent unless it is nil.
	UnconfirmedDigest                    uint32            // Sent unless it is zero.
	// IsBrief makes AppendFrame omit what viewstate.BriefFollower allows.
	IsBrief bool
}

// Decode returns the changes. The result does not alias the events.
func (b FeedBatch) Decode(translator *EntryTranslator) (batch viewstate.ChangeBatch, err error) {
	batch = viewstate.ChangeBatch{Position: b.Position, IdentityAge: b.IdentityAge, Watermark: b.Watermark, HasUnknownAccounts: b.HasUnknownAccounts, HasPartialCounts: b.HasPartialCounts, WithheldKeys: b.WithheldKeys, UnconfirmedDigest: b.UnconfirmedDigest, Changes: make([]viewstate.Change, len(b.Events))}
	for index, event := range b.Events {
		if batch.Changes[index], err = wire.DecodeChange(event.Seq, event.Payload); err != nil {
			return viewstate.ChangeBatch{}, fmt.Errorf("change at offset %d: %w", event.Seq, err)
		}
		batch.Changes[index].Entries = translator.translateEntries(batch.Changes[index].Entries)
	}
	return batch, nil
}

// AppendFrame appends the batch, after its length, as it is sent in the response to FollowNSID.
func (b FeedBatch) AppendFrame(dst []byte) []byte {
	encoder := wire.Encoder{Buffer: binary.BigEndian.AppendUint32(dst, 0)}
	encoder.PutFeedPosition(b.Position)
	encoder.PutInt(int64(b.IdentityAge))
	encoder.PutInt(b.Watermark)
	wire.PutList(&encoder, b.Events, func(e *wire.Encoder, event *eventlog.Event) {
		e.PutInt(b.Position.Offset - event.Seq)
		if b.IsBrief {
			e.PutBriefChange(event.Payload)
		} else {
			e.PutBytes(event.Payload)
		}
	})
	encoder.PutInt(int64(b.Elapsed))
	if b.HasUnknownAccounts || b.HasPartialCounts || b.WithheldKeys != nil || b.UnconfirmedDigest != 0 {
		encoder.PutFlags(b.HasUnknownAccounts, b.HasPartialCounts, b.UnconfirmedDigest != 0)
	}
	if b.UnconfirmedDigest != 0 {
		encoder.PutInt(int64(b.UnconfirmedDigest))
	}
	if b.WithheldKeys != nil {
		wire.PutList(&encoder, b.WithheldKeys.Hashes, func(e *wire.Encoder, hash *uint64) { e.PutUint64(*hash) })
	}
	frame := encoder.Buffer[len(dst):]
	binary.BigEndian.PutUint32(frame, uint32(len(frame)-frameHeaderBytes))
	return encoder.Buffer
}

// readFrame reverses AppendFrame. The result aliases buffer.
func readFrame(reader io.Reader, buffer *bytes.Buffer) (FeedBatch, error) {
	var header [frameHeaderBytes]byte
	if _, err := io.ReadFull(reader, header[:]); err != nil {
		return FeedBatch{}, err
	}
	size := int64(binary.BigEndian.Uint32(header[:]))
	if size > maxFrameBytes {
		return FeedBatch{}, fmt.Errorf("feed frame has %d bytes, more than %d", size, maxFrameBytes)
	}
	buffer.Reset()
	if _, err := io.CopyN(buffer, reader, size); err != nil {
		return FeedBatch{}, err
	}
	decoder := wire.NewDecoder(buffer.Bytes())
	batch := FeedBatch{Position: decoder.ReadFeedPosition(), IdentityAge: time.Duration(decoder.ReadInt()), Watermark: decoder.ReadInt()}
	batch.Events = wire.ReadList(decoder, func(d *wire.Decoder, event *eventlog.Event) {
		event.Seq, event.Payload = batch.Position.Offset-d.ReadInt(), d.ViewBytes()
	})
	batch.Elapsed = time.Duration(decoder.ReadInt())
	if !decoder.IsAtEnd() {
		var hasDigest bool
		if decoder.ReadFlags(&batch.HasUnknownAccounts, &batch.HasPartialCounts, &hasDigest); hasDigest {
			batch.UnconfirmedDigest = uint32(decoder.ReadInt())
		}
	}
	if !decoder.IsAtEnd() {
		batch.WithheldKeys = viewstate.NewKeySet(wire.ReadList(decoder, func(d *wire.Decoder, hash *uint64) { *hash = d.ReadUint64() }))
	}
	return batch, decoder.Finish()
}

// BriefParam is the parameter of FollowNSID that is "true" for viewstate.BriefFollower.
const BriefParam = "brief"

// WithheldKeysParam is the parameter of FollowNSID that is "true" if the reader decodes FeedBatch.WithheldKeys.
const WithheldKeysParam = "withheldKeys"

// UnconfirmedDigestParam is the same for FeedBatch.UnconfirmedDigest.
const UnconfirmedDigestParam = "unconfirmedDigest"

func formatFollowParams(after viewstate.FeedPosition, isBrief bool) url.Values {
	return url.Values{
		"feed": {strconv.FormatUint(after.FeedID, 10)}, "offset": {strconv.FormatInt(after.Offset, 10)}, BriefParam: {strconv.FormatBool(isBrief)},
		WithheldKeysParam: {"true"}, UnconfirmedDigestParam: {"true"},
		"timed": {"true"}, "unknown": {"true"}, // An indexer of format 6 omits Elapsed and HasUnknownAccounts without these.
	}
}

// ParseFollowParams returns the position in a request of FollowNSID.
func ParseFollowParams(params url.Values) (after viewstate.FeedPosition, err error) {
	if after.FeedID, err = strconv.ParseUint(params.Get("feed"), 10, 64); err != nil {
		return after, xrpc.InvalidRequest("feed: %v", err)
	}
	after.Offset, err = xrpc.ParseInteger("offset", params.Get("offset"), 0, 0, 1<<62)
	return after, err
}

// maxDriftDivisor bounds the difference between the rates of two clocks, at 0.05%.
const maxDriftDivisor = 2000

// transitMeter measures how long batches were in transit or in buffers, without comparing clocks.
type transitMeter struct {
	// origin is a lower bound of the time, on this node's clock, from which FeedBatch.Elapsed counts.
	origin      time.Time
	lastElapsed time.Duration
}

// measureTransit returns the time since a batch was built.
func (m *transitMeter) measureTransit(elapsed time.Duration, now time.Time) time.Duration {
	// The origin follows the fastest batches as quickly as a clock can drift.
	transit := max(0, now.Sub(m.origin)-elapsed-(elapsed-m.lastElapsed)/maxDriftDivisor)
	allowedDrift := now.Sub(m.origin) - elapsed - transit
	m.origin, m.lastElapsed = m.origin.Add(allowedDrift), elapsed
	return transit
}

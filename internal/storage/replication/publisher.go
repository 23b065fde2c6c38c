package replication

import (
	"context"
	"encoding/binary"
	"errors"
	"math"

	"go.etcd.io/raft/v3/raftpb"

	"mumble.social/mumble/internal/storage/eventlog"
)

// With Config.IsPublisher, the leader supplies each command together with its events. That is a publication.

// entryPublication is the type of a log entry that holds one:
//
//	uvarint(first seq) uvarint(len(command)) command event...
//
// An event is its tag in 16 bits, the length of its payload in 32 bits, and the payload. A payload is
//
//	uvarint(len(command)) command content
//
// where the command is empty, except in the last event of a standalone member's publication. See eventcommands.go.
const entryPublication raftpb.EntryType = 21

const eventHeaderBytes = 6

var errTruncatedPublication = errors.New("a publication or the payload of its event is truncated")

// AppendContentFunc appends the content of the event at index, which gets the number seq, and returns its tag.
type AppendContentFunc func(buffer []byte, index int, seq int64) (_ []byte, tag uint16, _ error)

// Publisher proposes the commands of one run of a Lead function. A command that it refuses gives ErrNotLeader, and none is
// applied in a later leadership, so commands need no preconditions. Only Propose and IsLeading are safe for concurrent use.
type Publisher struct {
	group *Group
	// leadership ends later than the Lead function's context at a shutdown, so that the function can store its final state.
	leadership context.Context
	nextSeq    int64
	direct     *directWriter // Nil unless the member is standalone.
}

// NewPublisher takes the context of a Lead function, which must create only one Publisher.
func (g *Group) NewPublisher(leadCtx context.Context) (*Publisher, error) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	if g.leadership == nil || leadCtx.Err() != nil {
		return nil, ErrNotLeader
	}
	p := &Publisher{group: g, leadership: g.leadership.ctx, nextSeq: g.applied.NextSeq}
	if g.id == standaloneID {
		p.direct = &directWriter{group: g}
	}
	return p, nil
}

// IsLeading reports whether the leadership of p continues.
func (p *Publisher) IsLeading() bool { return p.leadership.Err() == nil }

// NextSeq returns the number of the next event.
func (p *Publisher) NextSeq() int64 { return p.nextSeq }

// AdvanceSeq raises NextSeq to minimum, as of the next publication. If the log has never had an event and that publication
// has none, the numbers below it then count as trimmed.
func (p *Publisher) AdvanceSeq(minimum int64) { p.nextSeq = max(p.nextSeq, minimum) }

// Propose is Group.Propose for a command without events. A restart can replay it before earlier publications, so it must
// not write their keys.
func (p *Publisher) Propose(command []byte) *Proposal {
	return p.group.enqueueProposal(&Proposal{entryType: raftpb.EntryNormal, command: command, leadership: p.leadership})
}

// Publish submits a non-empty command and eventCount events, as one atomic change. The member publishes the events, and wait
// returns, once they are durable and the command is applied. If one publication is lost, so is every later one.
func (p *Publisher) Publish(command []byte, eventCount int, appendContent AppendContentFunc) (wait func(context.Context) error, err error) {
	firstSeq := p.nextSeq
	if p.direct != nil && eventCount > 0 {
		wait, err = p.direct.append(command, firstSeq, eventCount, appendContent)
	} else {
		wait, err = p.proposePublication(command, eventCount, appendContent)
	}
	if err == nil {
		p.nextSeq += int64(eventCount)
	}
	return wait, err
}

func (p *Publisher) proposePublication(command []byte, eventCount int, appendContent AppendContentFunc) (wait func(context.Context) error, err error) {
	buffer := commandBuffers.Get().(*[]byte)
	*buffer = appendCommandPrefix(binary.AppendUvarint((*buffer)[:0], uint64(p.nextSeq)), command)
	if *buffer, err = appendEvents(*buffer, nil, p.nextSeq, eventCount, appendContent); err != nil {
		return nil, err
	}
	proposal := &Proposal{entryType: entryPublication, command: *buffer, buffer: buffer, leadership: p.leadership}
	if p.direct == nil {
		p.group.enqueueProposal(proposal)
	} else if err := p.direct.proposeInOrder(proposal); err != nil {
		return nil, err
	}
	return func(ctx context.Context) error {
		_, err := proposal.Wait(ctx)
		return err
	}, nil
}

func appendCommandPrefix(buffer, command []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(command))), command...)
}

func cutCommandPrefix(encoded []byte) (command, rest []byte, err error) {
	length, size := binary.Uvarint(encoded)
	if size <= 0 || length > uint64(len(encoded)-size) {
		return nil, nil, errTruncatedPublication
	}
	return encoded[size : size+int(length)], encoded[size+int(length):], nil
}

// ExtractContent returns the content of a publication's event. It cannot fail for a payload that passed the log's checksum.
func ExtractContent(payload []byte) []byte {
	_, content, _ := cutCommandPrefix(payload)
	return content
}

// appendEvents encodes the events of a publication, with lastCommand in the payload of the last.
func appendEvents(buffer, lastCommand []byte, firstSeq int64, eventCount int, appendContent AppendContentFunc) (_ []byte, err error) {
	for index := range eventCount {
		var command []byte
		if index == eventCount-1 {
			command = lastCommand
		}
		start, tag := len(buffer), uint16(0)
		buffer = appendCommandPrefix(append(buffer, make([]byte, eventHeaderBytes)...), command)
		if buffer, tag, err = appendContent(buffer, index, firstSeq+int64(index)); err != nil {
			return nil, err
		}
		binary.BigEndian.PutUint16(buffer[start:], tag)
		binary.BigEndian.PutUint32(buffer[start+2:], uint32(len(buffer)-start-eventHeaderBytes))
	}
	return buffer, nil
}

// decodeEvents appends the events that appendEvents has encoded. Their payloads alias encoded.
func decodeEvents(events []eventlog.Event, encoded []byte, firstSeq int64) ([]eventlog.Event, error) {
	for seq := firstSeq; len(encoded) > 0; seq++ {
		if len(encoded) < eventHeaderBytes {
			return nil, errTruncatedPublication
		}
		tag, length, rest := binary.BigEndian.Uint16(encoded), binary.BigEndian.Uint32(encoded[2:]), encoded[eventHeaderBytes:]
		if uint64(length) > uint64(len(rest)) {
			return nil, errTruncatedPublication
		}
		events, encoded = append(events, eventlog.Event{Seq: seq, Tag: tag, Payload: rest[:length]}), rest[length:]
	}
	return events, nil
}

// publication is a decoded entryPublication.
type publication struct {
	firstSeq int64
	command  []byte
	events   []eventlog.Event
}

func decodePublication(encoded []byte) (publication, error) {
	firstSeq, size := binary.Uvarint(encoded)
	if size <= 0 || firstSeq > math.MaxInt64 {
		return publication{}, errTruncatedPublication
	}
	command, encodedEvents, err := cutCommandPrefix(encoded[size:])
	if err != nil {
		return publication{}, err
	}
	events, err := decodeEvents(nil, encodedEvents, int64(firstSeq))
	return publication{int64(firstSeq), command, events}, err
}

func (g *Group) applyPublication(tx *Transaction, encoded []byte) error {
	decoded, err := decodePublication(encoded)
	if err != nil {
		return err
	}
	tx.AdvanceSeq(decoded.firstSeq)
	if tx.position.EmittedSeq == 0 && len(decoded.events) == 0 {
		if tx.position.EmittedSeq = decoded.firstSeq - 1; tx.position.EmittedSeq > tx.loggedSeq {
			tx.recordError(g.events.Reset(tx.position.EmittedSeq))
		}
	}
	for _, event := range decoded.events {
		tx.Emit(event.Tag, event.Payload)
	}
	return g.applyCommand(tx, decoded.command, nil)
}

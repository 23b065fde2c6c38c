// Package independent records what clients of a running network send and
// receive, and checks that history against the documented promises. It uses only
// public HTTP interfaces, the command line and indigo, and shares no protocol
// code with the product.
//
// A Recorder is safe for concurrent use. Check reads a finished history.
package independent

import (
	"bufio"
	"encoding/json"
	"errors"
	"io"
	"os"
	"time"

	"github.com/bluesky-social/indigo/atproto/atdata"
	"github.com/ipfs/go-cid"
	"github.com/klauspost/compress/zstd"
)

// Kinds of entries.
const (
	kindWrite     = "write"     // A repository write.
	kindHostRead  = "hostRead"  // A read from a member of a host.
	kindViewRead  = "viewRead"  // A read from a query node.
	kindPage      = "page"      // One page of a long list, from a query node.
	kindDirectory = "directory" // A directory operation or read.
	kindFrame     = "frame"     // A frame of subscribeRepos.
	kindProbe     = "probe"     // From the start of a write until a query node reports it.
	kindCommand   = "command"   // A key rotation or a migration.
	kindHealth    = "health"    // A change in a node's response to /healthz.
	kindFault     = "fault"     // A confirmed fault.
	kindSession   = "session"   // A request for an account or a token; not recorded.
)

// Entry is one exchange. Times are Unix nanoseconds that advance with the
// recorder's monotonic clock.
type Entry struct {
	Kind, Method  string
	Node, Service string
	DID           string
	Start, End    int64
	Final         bool              `json:",omitempty"` // Sent after the load and the faults ended.
	Query         string            `json:",omitempty"`
	MinRevs       map[string]string `json:",omitempty"`
	Traversal     int64             `json:",omitempty"` // Shared by the pages of one list.
	Operations    []Operation       `json:",omitempty"`
	SwapCommit    string            `json:",omitempty"`
	CID           string            `json:",omitempty"` // Of a directory operation, or of a frame's bytes.
	Seq           int64             `json:",omitempty"`
	Status        int               `json:",omitempty"` // Zero without a response.
	Error         string            `json:",omitempty"`
	Headers       map[string]string `json:",omitempty"`
	Body          []byte            `json:",omitempty"` // Identical frames have it only once.
}

// Operation is one change that a write requests. A delete has no CID.
type Operation struct {
	Path   string
	CID    string         `json:",omitempty"`
	Record map[string]any `json:",omitempty"`
}

func formatTime(nanoseconds int64) string {
	return time.Unix(0, nanoseconds).UTC().Format("15:04:05.000")
}

// computeCID returns the CID of DAG-CBOR bytes.
func computeCID(block []byte) string {
	const sha256Code = 0x12
	sum, _ := cid.NewPrefixV1(cid.DagCBOR, sha256Code).Sum(block) // SHA-256 is always available.
	return sum.String()
}

// computeValueCID returns the CID of a decoded JSON object, or the reason why it has none.
func computeValueCID(value map[string]any) string {
	block, err := atdata.MarshalCBOR(value)
	if err != nil {
		return err.Error()
	}
	return computeCID(block)
}

// WriteHistory saves entries as compressed JSON lines.
func WriteHistory(path string, entries []*Entry) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	compressor, err := zstd.NewWriter(file)
	if err != nil {
		return errors.Join(err, file.Close())
	}
	encoder := json.NewEncoder(compressor)
	for _, entry := range entries {
		if err = encoder.Encode(entry); err != nil {
			break
		}
	}
	return errors.Join(err, compressor.Close(), file.Close())
}

// ReadHistory loads a file that WriteHistory saved.
func ReadHistory(path string) (entries []*Entry, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := zstd.NewReader(bufio.NewReader(file))
	if err != nil {
		return nil, err
	}
	defer decompressor.Close()
	for decoder := json.NewDecoder(decompressor); ; {
		entry := new(Entry)
		if err := decoder.Decode(entry); errors.Is(err, io.EOF) {
			return entries, nil
		} else if err != nil {
			return nil, err
		}
		entries = append(entries, entry)
	}
}

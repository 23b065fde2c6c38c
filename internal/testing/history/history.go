// Package history defines the record of what clients sent and received during a benchmark run, and reads and writes it.
//
// A history file is a zstd stream of JSON lines, one Event per line (`zstd -dc FILE` prints it). The first event is the
// Header. An event is written when its operation ends, so lines are only roughly in time order. Files of several
// load generators can be read together or concatenated: each account is written by exactly one generator.
//
// Histories are sampled by account. Every account that has an Account event is sampled: all of its writes, its
// directory operations, its final export and its final listings are present. Response bodies may also mention
// accounts that are not sampled. Reads are a random sample of those that concern sampled accounts.
//
// The package holds plain strings and bytes and imports no protocol code, so that a checker can be independent.
// A Writer is safe for concurrent use.
package history

import (
	"encoding/json"
	"time"
)

// Version is the format version. Adding an optional field does not change it.
const Version = 1

// Time is microseconds since the Unix epoch on the recording machine. Times of different machines differ by their
// clock offset.
type Time int64

// TimeOf converts a time.Time.
func TimeOf(t time.Time) Time { return Time(t.UnixMicro()) }

// Now returns the current Time.
func Now() Time { return TimeOf(time.Now()) }

// Event is one line of a history. Exactly one field is set.
type Event struct {
	Header             *Header             `json:"header,omitempty"`
	Account            *Account            `json:"account,omitempty"`
	Write              *Write              `json:"write,omitempty"`
	HostRead           *Read               `json:"hostRead,omitempty"`
	ViewRead           *Read               `json:"viewRead,omitempty"`
	DirectoryRead      *Read               `json:"directoryRead,omitempty"`
	DirectoryOperation *DirectoryOperation `json:"directoryOperation,omitempty"`
	StatusChange       *StatusChange       `json:"statusChange,omitempty"`
	Subscriber         *Subscriber         `json:"subscriber,omitempty"`
	Message            *Message            `json:"message,omitempty"`
	Issued             *Issued             `json:"issued,omitempty"`
	Visibility         *Visibility         `json:"visibility,omitempty"`
	Fault              *Fault              `json:"fault,omitempty"`
	HealthyWindow      *Window             `json:"healthyWindow,omitempty"`
	LostView           *LostView           `json:"lostView,omitempty"`
	Damage             *Damage             `json:"damage,omitempty"`
	Counters           *Counters           `json:"counters,omitempty"`
	Fetch              *Fetch              `json:"fetch,omitempty"`
	FinalIdentity      *FinalIdentity      `json:"finalIdentity,omitempty"`
	FinalExport        *FinalExport        `json:"finalExport,omitempty"`
	FinalListing       *FinalListing       `json:"finalListing,omitempty"`
	End                *End                `json:"end,omitempty"`
}

// Header starts the history of one load generator.
type Header struct {
	Version  int    `json:"version"`
	Workload string `json:"workload"`
	Seed     uint64 `json:"seed"`
	Share    string `json:"share"` // For example "3/16".
	Started  Time   `json:"started"`
	// AccountSample is the fraction of accounts that is sampled.
	AccountSample float64 `json:"accountSample"`
	// PopulationReused is true if the accounts were loaded by an earlier run, whose writes are not in this history.
	PopulationReused bool   `json:"populationReused,omitempty"`
	Nodes            []Node `json:"nodes"`
}

// Node is one process of the network under test, as in cluster.json.
type Node struct {
	Name    string `json:"name"`
	Service string `json:"service"`
	Role    string `json:"role"`
	URL     string `json:"url"`
	// Collections are those that a view selects, if it does not track every account.
	Collections []string `json:"collections,omitempty"`
}

// End is the last event of a generator. A history without it was interrupted and lacks final state.
type End struct {
	Time Time `json:"time"`
}

// Account declares a sampled account. It precedes the account's other events.
type Account struct {
	DID     string `json:"did"`
	Handle  string `json:"handle"`
	Service string `json:"service"` // The host on which the account was created.
}

// Interval is the time of one request. It took effect, if at all, after Sent; unless its outcome is Unknown, also
// before Received.
type Interval struct {
	Scheduled Time `json:"scheduled,omitempty"` // The open-loop send time; absent outside the measured traffic.
	Sent      Time `json:"sent"`                // Before the first byte of the first attempt.
	Received  Time `json:"received"`            // After the last byte of the response, or the error.
}

// Outcome is what a client knows about a request that changes state.
type Outcome string

// The outcomes of a request.
const (
	Acknowledged Outcome = "acknowledged" // Status 200.
	Failed       Outcome = "failed"       // Never sent, or refused with a 4xx status: it must have no effect.
	Unknown      Outcome = "unknown"      // Timeout, lost connection or 5xx status: it may take effect at any later time.
)

// Write is one request that asks a host for one commit.
type Write struct {
	Interval
	DID        string      `json:"did"`
	Node       string      `json:"node"` // The node of the last attempt.
	Operations []Operation `json:"operations"`
	Outcome    Outcome     `json:"outcome"`
	// Retried is true if an earlier attempt with the same operations had an unknown outcome. The operations may
	// then have taken effect in an earlier commit than the receipt's.
	Retried bool     `json:"retried,omitempty"`
	Error   string   `json:"error,omitempty"`
	Receipt *Receipt `json:"receipt,omitempty"` // Set if Outcome is Acknowledged.
}

// Operation is one record change. The load generator never creates the same path twice.
type Operation struct {
	Action string          `json:"action"` // "create", "update" or "delete".
	Path   string          `json:"path"`   // Collection, "/" and record key.
	Record json.RawMessage `json:"record,omitempty"`
}

// Receipt identifies a signed commit.
type Receipt struct {
	CID   string `json:"cid"`
	Rev   string `json:"rev"`
	Block []byte `json:"block,omitempty"` // The signed commit object in DAG-CBOR.
}

// Read is one GET request and its response.
type Read struct {
	Interval
	Node   string `json:"node"`             // The node that answered.
	Viewer string `json:"viewer,omitempty"` // The DID of the service token, which itself is never recorded.
	URI    string `json:"uri"`              // Path and query.
	// RequestHeaders and ResponseHeaders hold the Mumble-*, Atproto-* and Retry-After headers, in canonical case.
	RequestHeaders  map[string]string `json:"requestHeaders,omitempty"`
	Status          int               `json:"status"` // 0 if there was no response.
	ResponseHeaders map[string]string `json:"responseHeaders,omitempty"`
	Body            json.RawMessage   `json:"body,omitempty"`
	Error           string            `json:"error,omitempty"` // A transport error, or a body that is not JSON.
}

// DirectoryOperation is a request that submits a did:plc operation, directly or through a host. Received is an upper
// bound of the time at which the directory acknowledged it.
type DirectoryOperation struct {
	Interval
	DID     string  `json:"did"`
	Purpose string  `json:"purpose"` // "create", "migrate", "abortMigration", "rotateKey", "recover" or "tombstone".
	Outcome Outcome `json:"outcome"`
	// Operation is the signed operation. It is absent if a host built it; FinalIdentity has it then.
	Operation json.RawMessage `json:"operation,omitempty"`
	// SigningKey and Host are those of the identity after the request, as far as the client knows them.
	SigningKey string `json:"signingKey,omitempty"`
	Host       string `json:"host,omitempty"`
}

// StatusChange is a request that changes an account's status on its host.
type StatusChange struct {
	Interval
	DID     string  `json:"did"`
	Status  string  `json:"status"` // "active", "deactivated", "takendown" or "deleted".
	Outcome Outcome `json:"outcome"`
}

// Subscriber declares a consumer of social.mumble.view.subscribeChanges. It copies the sampled accounts of its load
// generator, and stays connected until it has their heads or the wait for them times out.
type Subscriber struct {
	Name string `json:"name"`
}

// The values of Message.Type.
const (
	MessageChange   = "change"
	MessageSnapshot = "snapshot"
	MessageReset    = "reset"
)

// Message is a message of subscribeChanges, without record values. Only messages that a #cursor followed on their
// connection are recorded, and the next connection resumes at the last #cursor. So the messages of one subscriber form
// one stream, in the order of the file.
type Message struct {
	Subscriber string `json:"subscriber"`
	Node       string `json:"node"`
	Received   Time   `json:"received"`
	Type       string `json:"type"`
	// MayBeUnconfirmed is set by a recorder that knows that the view has started from a disk that may be old. Such a view
	// hides accounts, without a status, until it has confirmed them.
	MayBeUnconfirmed bool `json:"mayBeUnconfirmed,omitempty"`

	// The lexicon describes the remaining fields. A deletion is an operation without a CID.
	DID        string         `json:"did,omitempty"`
	Slot       int            `json:"slot,omitempty"`
	Rev        string         `json:"rev,omitempty"`
	Visible    bool           `json:"visible,omitempty"`
	Status     string         `json:"status,omitempty"`
	First      bool           `json:"first,omitempty"`
	Last       bool           `json:"last,omitempty"`
	Operations []ListedRecord `json:"ops,omitempty"`
	FirstSlot  int            `json:"firstSlot,omitempty"`
	LastSlot   int            `json:"lastSlot,omitempty"`
}

// Issued is something that a stale or lying node produced.
type Issued struct {
	Time Time   `json:"time"` // Before the data was created: nobody can have seen it earlier.
	Node string `json:"node"`
	DID  string `json:"did"`
	// Kind is "staleCommit" (validly signed by a former host or with a former key), "forgedCommit" (not signed by
	// any key of the account), "alteredCommit" (a valid signature with other operations), "account" or "sync".
	Kind       string      `json:"kind"`
	Commit     *Receipt    `json:"commit,omitempty"`
	Operations []Operation `json:"operations,omitempty"`
}

// Visibility is the result of one freshness probe.
type Visibility struct {
	DID       string `json:"did"`
	Rev       string `json:"rev,omitempty"` // Absent if the write was not acknowledged.
	Category  string `json:"category"`
	Scheduled Time   `json:"scheduled"` // The scheduled send of the write.
	// Visible maps each view service to the end of the first read that showed the write, or 0 if none did.
	Visible map[string]Time `json:"visible,omitempty"`
}

// Window is a period, Start inclusive and End exclusive.
type Window struct {
	Start Time `json:"start"`
	End   Time `json:"end"`
}

// Fault is one injected fault.
type Fault struct {
	Window
	Kind      string `json:"kind"`
	Target    string `json:"target"`
	Confirmed bool   `json:"confirmed"` // The fault was observed to have happened.
	Evidence  string `json:"evidence"`  // The observation, or why there is none.
}

// LostView is a view that was unreachable before the traffic began. The history has nothing else about it.
type LostView struct {
	Service string `json:"service"`
}

// Damage lists every repository, sampled or not, whose commits a fault withheld from all relays of some view, or
// about which it delivered invalid data.
type Damage struct {
	Window
	DIDs []string `json:"dids"`
}

// Counters holds the increase of one node's counters (repairs, rejections and others) from the start of the measured
// window until convergence, across restarts. Keys are as in the Prometheus text format; a missing one did not change.
type Counters struct {
	Time   Time               `json:"time"`
	Node   string             `json:"node"`
	Values map[string]float64 `json:"values"`
}

// Fetch is a request for repository content, observed between a consumer and a host.
type Fetch struct {
	Time   Time     `json:"time"`
	Method string   `json:"method"` // The NSID.
	DIDs   []string `json:"dids"`
}

// FinalIdentity is the directory's /:did/log/audit response after the traffic ended.
type FinalIdentity struct {
	DID      string          `json:"did"`
	AuditLog json.RawMessage `json:"auditLog"`
}

// FinalExport is a repository's state on its current host after the traffic ended.
type FinalExport struct {
	Time   Time    `json:"time"`
	DID    string  `json:"did"`
	Node   string  `json:"node"`
	Active bool    `json:"active"`
	Head   Receipt `json:"head"`          // Without Block. Empty if the account is not active.
	CAR    []byte  `json:"car,omitempty"` // Absent if the account is not active.
}

// FinalListing is a repository's state in one view, once that view converged or the wait for it timed out.
type FinalListing struct {
	Time    Time            `json:"time"`
	DID     string          `json:"did"`
	Node    string          `json:"node"`   // The view service.
	Status  json.RawMessage `json:"status"` // The social.mumble.view.getRepoStatus response.
	Rev     string          `json:"rev"`    // The revision of every page of social.mumble.view.listRecords.
	Records []ListedRecord  `json:"records"`
	// IsUntracked means that a view with Node.Collections has answered RepoNotFound.
	IsUntracked bool `json:"untracked,omitempty"`
}

// ListedRecord is one entry of social.mumble.view.listRecords.
type ListedRecord struct {
	Path string `json:"path"`
	CID  string `json:"cid"`
}

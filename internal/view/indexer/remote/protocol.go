// Package remote is the internal protocol between the nodes of one view, and its client. A Member
// calls one indexer process. A Partition implements viewstate.Partition over the members of one
// group, with failover. A Discovery finds the partitions and keeps a routing table current.
//
// The protocol is XRPC over the indexer's one HTTP port. Fills and the change feed are binary
// (package wire), and everything else is JSON. Every request carries a token that is derived from
// the view's secret. All types are safe for concurrent use; only Discovery.Run keeps goroutines.
package remote

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"net/http"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/sync/reposync"
	"mumble.social/mumble/internal/view/indexer/repostore"
	"mumble.social/mumble/internal/view/listfilter"
	"mumble.social/mumble/internal/view/viewstate"
)

// The methods of the protocol.
const (
	DescribeNSID             = "social.mumble.indexer.describe"
	FillNSID                 = "social.mumble.indexer.fill"
	FollowNSID               = "social.mumble.indexer.follow"
	GetProgressNSID          = "social.mumble.indexer.getProgress"
	BarrierNSID              = "social.mumble.indexer.barrier"
	GetStatusNSID            = "social.mumble.indexer.getStatus"
	RequestRepairNSID        = "social.mumble.indexer.requestRepair"
	GetResumeStateNSID       = "social.mumble.indexer.getCheckpoint"
	ImportNSID               = "social.mumble.indexer.import"
	SeekFeedNSID             = "social.mumble.indexer.seekFeed"
	UpdateTakedownNSID       = "social.mumble.indexer.updateTakedown"
	ListTakedownsNSID        = "social.mumble.indexer.listTakedowns"
	UpdateLabelTakedownsNSID = "social.mumble.indexer.updateLabelTakedowns"
	ClaimLabelersNSID        = "social.mumble.indexer.claimLabelers"
	ListLabelTakedownsNSID   = "social.mumble.indexer.listLabelTakedowns"
	FindTakedownsNSID        = "social.mumble.indexer.findTakedowns"
	UpdateHostNSID           = "social.mumble.indexer.updateHost"
	ExportNSID               = "social.mumble.indexer.export"
	GetHeadsNSID             = "social.mumble.indexer.getHeads"
	GetCommitBlocksNSID      = "social.mumble.indexer.getCommitBlocks"
	RetireNSID               = "social.mumble.indexer.retire"
)

// Request headers of fills and feeds, with what the caller expects of the indexer.
const (
	SchemaHeader = "Mumble-Indexer-Schema"
	SlotsHeader  = "Mumble-Indexer-Slots"
	// CollectionsHeader is a result of FormatCollections.
	CollectionsHeader = "Mumble-Indexer-Collections"
)

// ViewHeader, in every request of a query node, has its public URL.
const ViewHeader = "Mumble-Indexer-View"

// StoredIDsHeader, in the response of a feed, has the number in its entries of each index in SchemaHeader.
const StoredIDsHeader = "Mumble-Indexer-Stored-Ids"

// MaxFillRequestBytes is the size limit of an encoded fill request.
const MaxFillRequestBytes = 8 << 20

// DeriveToken returns the bearer token for a view's secret. The token does not reveal the secret,
// which also protects the traffic between members.
func DeriveToken(secret string) string {
	mac := hmac.New(sha256.New, []byte(secret))
	mac.Write([]byte("social.mumble.indexer"))
	return hex.EncodeToString(mac.Sum(nil))
}

// Description is what one member knows about its partition.
type Description struct {
	ID       uint64          `json:"id,string"` // Zero until the group has had a leader.
	Slots    ids.SlotRange   `json:"slots"`
	Phase    repostore.Phase `json:"phase"`
	Offset   int64           `json:"offset"`
	IsLeader bool            `json:"leader"`
	// Collections is viewstate.Collections.String. It is nil from an earlier release.
	Collections *string `json:"collections,omitempty"`
	// NotReady is the reason for which the member answers no reads, or empty.
	NotReady string `json:"notReady,omitempty"`
	// BuildingIndexes names the indexes that the member cannot read yet.
	BuildingIndexes []string `json:"buildingIndexes,omitempty"`
	// Members comes from a response header.
	Members []string `json:"members,omitempty"`

	// Staleness is set on the leader of an active partition.
	Staleness *reposync.Staleness `json:"staleness,omitempty"`
	// HostStaleness is that leader's reposync.Engine.GetHostStaleness.
	HostStaleness map[string]time.Duration `json:"hostStaleness,omitempty"`
	// Import is set on the leader of an importing partition.
	Import *ImportStatus `json:"import,omitempty"`
	// Successors and FinalOffset are set for a retired partition.
	Successors  []repostore.Successor `json:"successors,omitempty"`
	FinalOffset int64                 `json:"finalOffset,omitempty"`
}

// ImportStatus is the progress of a partition that copies its slots from another.
type ImportStatus struct {
	RecordCount int64 `json:"records"` // Copied under the current leader.
	IsCopied    bool  `json:"copied"`  // Only the source's change feed remains.
	// SourceOffset is the offset in the source's feed that has been applied.
	SourceOffset int64  `json:"sourceOffset"`
	LastError    string `json:"lastError,omitempty"`
}

// Progress says that every epoch change older than IdentityAge is at or before Position.
type Progress struct {
	Position    viewstate.FeedPosition `json:"position"`
	IdentityAge time.Duration          `json:"identityAgeNs"`
	Watermark   int64                  `json:"watermark"` // As in viewstate.ChangeBatch.
}

// BarrierInput is the request of BarrierNSID.
type BarrierInput struct {
	Awaited []ids.DID `json:"awaited"`
}

// RepairInput is the request of RequestRepairNSID.
type RepairInput struct {
	DID ids.DID `json:"did"`
}

// ImportInput is the request of ImportNSID.
type ImportInput struct {
	Source []string `json:"source"` // The URLs of the source partition's members.
}

// RetireInput is the request of RetireNSID.
type RetireInput struct {
	Successors []repostore.Successor `json:"successors"`
}

// partitionErrors are the errors that keep their identity across the network.
var partitionErrors = []struct {
	err    error
	name   string
	status int
}{
	{viewstate.ErrFeedReset, "FeedReset", http.StatusGone},
	{viewstate.ErrInvalidQuery, "InvalidQuery", http.StatusBadRequest},
	{viewstate.ErrResponseTooLarge, "ResponseTooLarge", http.StatusBadRequest},
	{viewstate.ErrUnavailable, "PartitionUnavailable", http.StatusServiceUnavailable},
	{listfilter.ErrSaturated, "FilterSaturated", http.StatusConflict},
	{repostore.ErrRejected, "CommandRejected", http.StatusConflict},
}

// EncodeError returns the XRPC form of an indexer's error, which may be nil.
func EncodeError(err error) error {
	for _, known := range partitionErrors {
		if errors.Is(err, known.err) {
			return xrpc.NewError(known.status, known.name, "%v", err)
		}
	}
	return err
}

// decodedError is an indexer's own message, which already includes the text of its cause.
type decodedError struct {
	message string
	cause   error
}

func (e *decodedError) Error() string { return e.message }
func (e *decodedError) Unwrap() error { return e.cause }

func decodeError(err error) error {
	if response, ok := errors.AsType[*xrpc.Error](err); ok {
		for _, known := range partitionErrors {
			if response.Name == known.name {
				return &decodedError{response.Message, known.err}
			}
		}
	}
	return err
}

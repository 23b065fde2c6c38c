package stream

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"

	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/platform/ratelimit"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/storage/eventlog"
)

const (
	// MethodGetFrames returns retained frames by sequence number. Each is a uvarint length and a message as
	// on a compressed stream, and is empty if the frame is not retained.
	MethodGetFrames = "social.mumble.sync.getFrames"
	// MaxRequestedFrames bounds FrameRequest.Seqs.
	MaxRequestedFrames   = 1024
	maxFrameRequestBytes = 96 * MaxRequestedFrames
	// ExpiringSeqHeader, in a response of getFrames, is the last sequence number that has passed half of the retention in bytes or age.
	ExpiringSeqHeader = "Mumble-Expiring-Seq"
)

// ErrFrameNotServed reports a response of getFrames that lacks an announced frame, or has another in its place.
var ErrFrameNotServed = errors.New("the server does not have the frame that it announced")

// FrameRequest is the input of getFrames.
type FrameRequest struct {
	Seqs        []int64 `json:"seqs"`
	Compression string  `json:"compression,omitempty"`
	// Digests[i], unless it is empty or absent, is ComputeDigest of a copy of Seqs[i] that the client already has.
	Digests []string `json:"digests,omitempty"`
	// OmitsProof[i], unless it is absent, lets the server send the result of repo.AppendFrameWithoutProof for Seqs[i].
	OmitsProof []bool `json:"omitsProof,omitempty"`
}

func (s *Server) serveFrames(w http.ResponseWriter, r *http.Request) error {
	var input FrameRequest
	if err := xrpc.ReadJSON(r, maxFrameRequestBytes, &input); err != nil {
		return err
	}
	if len(input.Seqs) == 0 || len(input.Seqs) > MaxRequestedFrames {
		return xrpc.InvalidRequest("seqs has %d elements, expected 1 to %d", len(input.Seqs), MaxRequestedFrames)
	}
	release, err := s.admitClient(r, slices.Max(input.Seqs))
	if err != nil {
		return err
	}
	defer release()
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set(ExpiringSeqHeader, strconv.FormatInt(s.config.Log.GetExpiringSeq(), 10))
	var encoder compressor
	turns := s.node.Scheduler.NewTurns(ratelimit.GetClientKey(r))
	defer turns.Release()
	output := bufio.NewWriterSize(turns.ReleaseBeforeWrites(w), readBufferBytes)
	defer output.Flush()
	for index, seq := range input.Seqs {
		if turns.Take(r.Context(), scheduler.Delivery) != nil {
			xrpc.AbortResponse()
		}
		var message []byte
		if event, err := s.config.Log.Read(seq); err == nil {
			message = input.SelectMessage(index, s.config.ExtractFrame(event.Payload))
		} else if !errors.Is(err, eventlog.ErrTrimmed) && !errors.Is(err, eventlog.ErrNotFound) {
			s.node.Logger.Error("cannot read the event log", "seq", seq, "error", err)
			xrpc.AbortResponse()
		}
		if input.Compression == compressionS2 {
			message = encoder.compress(message)
		}
		_, _ = output.Write(binary.AppendUvarint(nil, uint64(len(message)))) // A failure also fails the next write.
		if _, err := output.Write(message); err != nil {
			xrpc.AbortResponse()
		}
		s.sentBytes.Add(float64(len(message)))
	}
	return nil
}

// GetFrames returns the frames that a server has announced with these sequence numbers and sizes. One is shorter exactly if it has no proof.
func GetFrames(ctx context.Context, client *http.Client, serverURL string, request FrameRequest, sizes []int) ([][]byte, error) {
	frames := make([][]byte, len(sizes))
	err := VisitFrames(ctx, client, serverURL, request, sizes, func(index int, result FrameResult) error {
		if frames[index] = result.Frame; result.Frame == nil {
			return fmt.Errorf("%w: it has 0 bytes, not %d", ErrFrameNotServed, sizes[index])
		}
		return nil
	})
	if err != nil {
		return nil, err
	}
	return frames, nil
}

// FrameResult is the response for one sequence number. It is the zero value if the frame is not retained.
type FrameResult struct {
	Frame         []byte // Nil if MatchesDigest.
	MatchesDigest bool
}

var responseReaders = sync.Pool{New: func() any { return bufio.NewReaderSize(nil, readBufferBytes) }}

// VisitFrames is GetFrames for a request that may have digests, or frames that are not retained. It calls visit as each
// result arrives, and returns its first error.
func VisitFrames(ctx context.Context, client *http.Client, serverURL string, request FrameRequest, sizes []int, visit func(index int, result FrameResult) error) error {
	response, err := requestFrames(ctx, client, serverURL, request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body := responseReaders.Get().(*bufio.Reader)
	body.Reset(response.Body)
	defer responseReaders.Put(body)
	defer body.Reset(nil)
	for index, seq := range request.Seqs {
		result, err := readRequestedFrame(body, sizes[index], request.hasDigest(index), request.omitsProof(index))
		if err == nil {
			err = visit(index, result)
		}
		if err != nil {
			return fmt.Errorf("the frame with seq=%d: %w", seq, err)
		}
	}
	_, _ = body.Peek(1) // Reaching the end lets the connection be reused.
	return nil
}

// GetExpiringSeq returns a server's ExpiringSeqHeader, or 0 without one.
func GetExpiringSeq(ctx context.Context, client *http.Client, serverURL string) (int64, error) {
	response, err := requestFrames(ctx, client, serverURL, FrameRequest{Seqs: []int64{0}}) // No frame has that number.
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	_, _ = io.CopyN(io.Discard, response.Body, binary.MaxVarintLen64)
	expiringSeq, _ := strconv.ParseInt(response.Header.Get(ExpiringSeqHeader), 10, 64)
	return expiringSeq, nil
}

func requestFrames(ctx context.Context, client *http.Client, serverURL string, input FrameRequest) (*http.Response, error) {
	if !netclient.IsLoopbackURL(serverURL) {
		input.Compression = compressionS2
	}
	encoded, _ := json.Marshal(input) // Integers and a string cannot fail.
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, serverURL+xrpc.PathPrefix+MethodGetFrames, bytes.NewReader(encoded))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, xrpc.ReadError(response)
	}
	return response, nil
}

func readRequestedFrame(body *bufio.Reader, sizeBytes int, hasDigest, mayBeShorter bool) (FrameResult, error) {
	length, err := binary.ReadUvarint(body)
	if err != nil || length == 0 {
		return FrameResult{}, err
	}
	if length > uint64(sizeBytes) {
		return FrameResult{}, fmt.Errorf("%w: it has %d bytes, not %d", ErrFrameNotServed, length, sizeBytes)
	}
	message := AllocateFrame(int(length))
	if _, err := io.ReadFull(body, message); err != nil {
		return FrameResult{}, err
	}
	if hasDigest && string(message) == matchMessage {
		return FrameResult{MatchesDigest: true}, nil
	}
	frame, err := decompress(message)
	if err == nil && (len(frame) > sizeBytes || len(frame) < sizeBytes && !mayBeShorter) {
		err = fmt.Errorf("%w: it sent %d bytes, not %d", ErrFrameNotServed, len(frame), sizeBytes)
	}
	return FrameResult{Frame: frame}, err
}

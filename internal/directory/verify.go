package directory

import (
	"context"
	"runtime"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/plc"
)

// maxSignerBatchSize fills the lanes of signing.VerifyBatch several times.
const maxSignerBatchSize = 64

// signerRequest is one submission's signature check.
type signerRequest struct {
	query  plc.SignerQuery
	signer chan string // Has room for the answer.
}

// signerFinder checks the signatures of concurrent submissions together. A batch is whatever arrived
// during the previous one, so an idle directory adds no delay.
type signerFinder struct {
	requests chan signerRequest // Unbuffered: the handlers that wait are the queue.
}

// run answers requests until ctx is canceled. It uses few processors, so that batches form before all are busy.
func (f signerFinder) run(ctx context.Context) error {
	var workers errgroup.Group
	for range max(1, runtime.GOMAXPROCS(0)/4) {
		workers.Go(func() error {
			for {
				select {
				case first := <-f.requests:
					f.answerBatch(first)
				case <-ctx.Done():
					return nil
				}
			}
		})
	}
	return workers.Wait()
}

func (f signerFinder) answerBatch(first signerRequest) {
	queries, answers := []plc.SignerQuery{first.query}, []chan string{first.signer}
	for hasMore := true; hasMore && len(queries) < maxSignerBatchSize; {
		select {
		case next := <-f.requests:
			queries, answers = append(queries, next.query), append(answers, next.signer)
		default:
			hasMore = false
		}
	}
	plc.FindSigners(queries)
	for index, answer := range answers {
		answer <- queries[index].Signer
	}
}

// findSigner returns the one of keys that signed operation, or "".
func (f signerFinder) findSigner(ctx context.Context, operation *plc.Operation, keys []string) (string, error) {
	request := signerRequest{plc.SignerQuery{Operation: operation, Keys: keys}, make(chan string, 1)}
	select {
	case f.requests <- request:
		return <-request.signer, nil
	case <-ctx.Done():
		return "", ctx.Err()
	}
}

package stalecommits

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
)

const evidencePath = "/directory-evidence.json"

// Detection is a node's first evidence against the directory.
type Detection struct {
	NodeURL  string
	Delay    time.Duration // From before the first contradictory operation was sent.
	Evidence []byte
}

// CheckNoEvidence returns an error unless each node answers that it has no evidence against the directory.
func CheckNoEvidence(ctx context.Context, nodeURLs []string) error {
	for _, nodeURL := range nodeURLs {
		var status int
		var body []byte
		if err := retryUntilSuccess(ctx, func() (err error) {
			if status, body, err = sendRequest(ctx, http.MethodGet, nodeURL+evidencePath, nil); status == 0 {
				return err
			}
			return nil
		}); err != nil {
			return err
		}
		if status != http.StatusNotFound {
			return fmt.Errorf("%s%s gives status %d without a fork, expected 404: %s", nodeURL, evidencePath, status, body)
		}
	}
	return nil
}

// ForkDirectory sends a different sign-up to each directory, and waits until each of nodeURLs has evidence.
// The directories must have the same log and checkpoint key.
func ForkDirectory(ctx context.Context, directoryURLs, nodeURLs []string, hostURL string) ([]Detection, error) {
	if err := CheckNoEvidence(ctx, nodeURLs); err != nil {
		return nil, err
	}
	start, detections := time.Now(), make([]Detection, len(nodeURLs))
	var requests errgroup.Group
	for _, directoryURL := range directoryURLs {
		subject := identity{rotationKey: generateKey()}
		genesis := subject.signOperation(generateKey(), hostURL)
		requests.Go(func() error {
			return retryUntilSuccess(ctx, func() error {
				_, _, err := sendRequest(ctx, http.MethodPost, directoryURL+"/"+subject.did, genesis)
				return err
			})
		})
	}
	for index, nodeURL := range nodeURLs {
		requests.Go(func() error {
			return retryUntilSuccess(ctx, func() error {
				_, evidence, err := sendRequest(ctx, http.MethodGet, nodeURL+evidencePath, nil)
				detections[index] = Detection{NodeURL: nodeURL, Delay: time.Since(start), Evidence: evidence}
				return err
			})
		})
	}
	if err := requests.Wait(); err != nil {
		return nil, err
	}
	return detections, nil
}

package oauth_test

import (
	"fmt"
	"net/http"
	"sync"
	"testing"
)

// The leader has an overtaken request sent again, with the same proof.
func TestConcurrentWritesOfOneRecordKeepTheirProofs(t *testing.T) {
	t.Parallel()
	c := newTestClient(t, genericScope)
	token := c.obtainTokens().AccessToken
	c.expectError(c.sendWithProof(http.MethodGet, getSession, token, ""), "")
	var writers sync.WaitGroup
	for writerIndex := range 8 {
		writer := *c
		writers.Go(func() {
			for index := range 20 {
				body := fmt.Sprintf(`{"repo":%q,"collection":"test.mumble.item","rkey":"self","record":{"value":%d}}`, c.owner.DID, 100*writerIndex+index)
				if result := writer.sendWithProof(http.MethodPost, "/xrpc/com.atproto.repo.putRecord", token, body); result.Error != "" {
					t.Errorf("putRecord: error = %s", result.Error)
				}
			}
		})
	}
	writers.Wait()
}

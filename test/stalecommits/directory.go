package stalecommits

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"time"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/bluesky-social/indigo/atproto/atdata"
)

const (
	requestTimeout = 4 * time.Second
	retryInterval  = 50 * time.Millisecond
)

var httpClient = &http.Client{Timeout: requestTimeout, Transport: &http.Transport{MaxIdleConnsPerHost: 64}}

// identity is a DID whose rotation key the recorder holds.
type identity struct {
	did         string // Empty before the first operation.
	rotationKey atcrypto.PrivateKey
	lastCID     any // nil before the first operation.
}

func generateKey() atcrypto.PrivateKey { return requireValue(atcrypto.GeneratePrivateKeyK256()) }

// signOperation returns the identity's next operation as JSON.
func (i *identity) signOperation(signingKey atcrypto.PrivateKey, hostURL string) []byte {
	operation := map[string]any{
		"type": "plc_operation", "prev": i.lastCID, "alsoKnownAs": []any{},
		"rotationKeys":        []any{requireValue(i.rotationKey.PublicKey()).DIDKey()},
		"verificationMethods": map[string]any{"atproto": requireValue(signingKey.PublicKey()).DIDKey()},
		"services":            map[string]any{"atproto_pds": map[string]any{"type": "AtprotoPersonalDataServer", "endpoint": hostURL}},
	}
	signature := requireValue(i.rotationKey.HashAndSign(requireValue(atdata.MarshalCBOR(operation))))
	operation["sig"] = base64.RawURLEncoding.EncodeToString(signature)
	block := requireValue(atdata.MarshalCBOR(operation))
	if digest := sha256.Sum256(block); i.did == "" {
		i.did = "did:plc:" + strings.ToLower(base32.StdEncoding.EncodeToString(digest[:15]))
	}
	i.lastCID = hashBlock(block).String()
	return requireValue(json.Marshal(operation))
}

// sendRequest returns an error unless the status is 200. The status is 0 if there was no response.
func sendRequest(ctx context.Context, method, address string, input []byte) (status int, body []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, method, address, bytes.NewReader(input))
	if err != nil {
		return 0, nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := httpClient.Do(request)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err == nil && response.StatusCode != http.StatusOK {
		err = fmt.Errorf("%s %s: status %d: %s", method, address, response.StatusCode, body)
	}
	return response.StatusCode, body, err
}

// retryUntilSuccess returns the last error of attempt if ctx ends first.
func retryUntilSuccess(ctx context.Context, attempt func() error) error {
	for {
		err := attempt()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return err
		case <-time.After(retryInterval):
		}
	}
}

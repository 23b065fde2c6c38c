package hostapi

import (
	"context"
	"crypto/sha256"
	"encoding/base64"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"time"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
)

const (
	// MethodGetIncarnation is the query that returns a host's Incarnation. A host answers it during a restore too. A
	// directory takes the parameters host and key.
	MethodGetIncarnation = "social.mumble.sync.getIncarnation"
	// MethodPutIncarnation is the procedure that gives a HostIncarnation to a directory.
	MethodPutIncarnation = "social.mumble.sync.putIncarnation"
)

// HostIncarnation is an Incarnation with the URL that it is signed for.
type HostIncarnation struct {
	HostURL string `json:"host"`
	Incarnation
}

// Incarnation is a host's signed statement of its last restore. A former group that finds one above its own stops.
type Incarnation struct {
	// Number is the time of that restore, or 0 if there was none.
	Number ids.TID `json:"number,omitzero"`
	// Key is the host's rotation key, which a restore keeps.
	Key       signing.PublicKey `json:"key"`
	Signature Bytes             `json:"signature"`
}

// computeDigest hashes a text that is not valid DAG-CBOR, so that the signature cannot be that of a directory operation.
func computeDigest(nsid, serviceURL string, number int64) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%s %+q %d", nsid, serviceURL, number))
}

// SignIncarnation returns the statement of the host at hostURL.
func SignIncarnation(hostURL string, number ids.TID, key signing.PrivateKey) (Incarnation, error) {
	signature, err := key.Sign(computeDigest(MethodGetIncarnation, hostURL, int64(number)))
	return Incarnation{Number: number, Key: key.Public(), Signature: signature}, err
}

// IsSignedBy reports whether key has signed i for the host at hostURL.
func (i Incarnation) IsSignedBy(key signing.PublicKey, hostURL string) bool {
	return key.Verify(computeDigest(MethodGetIncarnation, hostURL, int64(i.Number)), i.Signature) == nil
}

// GetIncarnation returns the statement of the host, whose Key has signed it.
func (c Client) GetIncarnation(ctx context.Context) (Incarnation, error) {
	incarnation, err := query[Incarnation](ctx, c, MethodGetIncarnation, nil, "key", "signature")
	if err == nil && !incarnation.IsSignedBy(incarnation.Key, c.XRPC.BaseURL) {
		err = fmt.Errorf("the response of %s is not signed for %s", MethodGetIncarnation, c.XRPC.BaseURL)
	}
	return incarnation, err
}

// hostTokenLifetime allows for clock skew too.
const hostTokenLifetime = 10 * time.Minute

// NewHostToken returns the bearer token with which the holder of a host's rotation key calls nsid about that host.
func NewHostToken(nsid, hostURL string, now time.Time, key signing.PrivateKey) (string, error) {
	signature, err := key.Sign(computeDigest(nsid, hostURL, now.Unix()))
	return fmt.Sprintf("%d.%s", now.Unix(), base64.RawURLEncoding.EncodeToString(signature)), err
}

// CheckHostToken returns nil if token is a recent result of NewHostToken with the private half of key.
func CheckHostToken(token, nsid, hostURL string, now time.Time, key signing.PublicKey) error {
	timeText, signatureText, _ := strings.Cut(token, ".")
	issuedAt, timeErr := strconv.ParseInt(timeText, 10, 64)
	signature, signatureErr := base64.RawURLEncoding.DecodeString(signatureText)
	if timeErr != nil || signatureErr != nil {
		return errors.New("the token is malformed")
	}
	if age := now.Sub(time.Unix(issuedAt, 0)); age.Abs() > hostTokenLifetime {
		return fmt.Errorf("the token has an age of %v, and the limit is %v", age.Round(time.Second), hostTokenLifetime)
	}
	return key.Verify(computeDigest(nsid, hostURL, issuedAt), signature)
}

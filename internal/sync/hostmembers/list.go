// Package hostmembers lets a view find the members of a replicated host while the member at the host's URL is down.
// A relay that knows the members fetches a list from one of them. The host signs it with its rotation key, so the view
// need not trust the relay.
package hostmembers

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/netclient"
)

// NSID is the query that hosts and relays serve. Its parameters are host and nonce, and its output is a signedList.
const NSID = "social.mumble.sync.getHostMembers"

const (
	maxNonceBytes  = 64
	maxListBytes   = 16 << 10
	requestTimeout = 4 * time.Second
)

type signedList struct {
	Members   []string          `json:"members"`
	Key       signing.PublicKey `json:"key"`
	Signature []byte            `json:"signature"`
}

// computeDigest hashes a text that is not valid DAG-CBOR, so that the signature cannot be that of a directory operation.
func computeDigest(hostURL, nonce string, members []string) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(nil, "%s %+q %+q %+q", NSID, hostURL, nonce, members))
}

// NewHostHandler returns a host's handler of NSID.
func NewHostHandler(hostURL string, listMembers func() []string, getRotationKey func() signing.PrivateKey) xrpc.HandlerFunc {
	return func(w http.ResponseWriter, r *http.Request) (err error) {
		nonce := r.URL.Query().Get("nonce")
		if nonce == "" || len(nonce) > maxNonceBytes {
			return xrpc.InvalidRequest("nonce has %d bytes, expected 1 to %d", len(nonce), maxNonceBytes)
		}
		key := getRotationKey()
		list := signedList{Members: listMembers(), Key: key.Public()}
		if list.Signature, err = key.Sign(computeDigest(hostURL, nonce, list.Members)); err != nil {
			return err
		}
		return xrpc.WriteJSON(w, list)
	}
}

// ServeOnRelay registers a handler of NSID that passes each request to a host whose members the node knows.
func ServeOnRelay(node *daemon.Node) {
	node.Router.Query(NSID, func(w http.ResponseWriter, r *http.Request) error {
		hostURL := r.URL.Query().Get("host")
		if _, memberCount := node.Network.SelectMember(hostURL); memberCount == 1 {
			return xrpc.NewError(http.StatusNotFound, "HostNotFound", "this relay knows no members of host %.300q", hostURL)
		}
		// Without the parameter host, the request cannot be passed on again.
		list, err := fetchList(r.Context(), node.Network, hostURL, url.Values{"nonce": r.URL.Query()["nonce"]})
		if err != nil {
			return xrpc.NewError(http.StatusBadGateway, "UpstreamFailure", "%s: %v", hostURL, err)
		}
		return xrpc.WriteJSON(w, list)
	})
}

// FetchMembers asks a relay for a host's members, and returns them with the key that has just signed them.
// The caller decides for which accounts that key may speak.
func FetchMembers(ctx context.Context, network *netclient.Client, relayURL, hostURL string) (members []string, key signing.PublicKey, err error) {
	nonce := rand.Text()
	list, err := fetchList(ctx, network, relayURL, url.Values{"host": {hostURL}, "nonce": {nonce}})
	if err == nil {
		err = list.Key.Verify(computeDigest(hostURL, nonce, list.Members), list.Signature)
	}
	if err != nil {
		return nil, key, fmt.Errorf("member list: %w", err)
	}
	return list.Members, list.Key, nil
}

func fetchList(ctx context.Context, network *netclient.Client, serviceURL string, parameters url.Values) (list signedList, err error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	response, err := xrpc.Client{HTTP: network.HTTP(), BaseURL: serviceURL}.Send(ctx, xrpc.Request{NSID: NSID, Params: parameters})
	if err != nil {
		return signedList{}, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(io.LimitReader(response.Body, maxListBytes)).Decode(&list)
	return list, err
}

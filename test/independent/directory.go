package independent

import (
	"bytes"
	"crypto/sha256"
	"encoding/base32"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strings"

	"github.com/bluesky-social/indigo/atproto/atcrypto"
	"github.com/bluesky-social/indigo/atproto/atdata"

	"mumble.social/mumble/internal/cli/cluster"
)

const (
	methodSubmit        = "submit"
	methodLastOperation = "log/last"
	methodExport        = "export"

	exportPageSize      = 1000
	activeIdentityCount = 3
)

// identity is a DID without a host, whose rotation key the recorder holds.
type identity struct {
	did string
	key atcrypto.PrivateKey
}

func (r *Recorder) signOperation(key atcrypto.PrivateKey, prev any) (operation map[string]any, block []byte, err error) {
	publicKey, err := key.PublicKey()
	if err != nil {
		return nil, nil, err
	}
	operation = map[string]any{
		"type": "plc_operation", "prev": prev, "rotationKeys": []any{publicKey.DIDKey()},
		"alsoKnownAs":         []any{fmt.Sprintf("at://marker%d.test", r.markers.Add(1))},
		"verificationMethods": map[string]any{}, "services": map[string]any{},
	}
	if block, err = atdata.MarshalCBOR(operation); err != nil {
		return nil, nil, err
	}
	signature, err := key.HashAndSign(block)
	if err != nil {
		return nil, nil, err
	}
	operation["sig"] = base64.RawURLEncoding.EncodeToString(signature)
	block, err = atdata.MarshalCBOR(operation)
	return operation, block, err
}

func (r *Recorder) chooseRecentIdentity(random *rand.Rand) *identity {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if len(r.identities) == 0 {
		return nil
	}
	return choose(random, r.identities[max(0, len(r.identities)-activeIdentityCount):])
}

// sendDirectoryOperation creates an identity, or extends one that other clients extend too.
func (r *Recorder) sendDirectoryOperation(random *rand.Rand) {
	members := r.config.Manifest.SelectRole(cluster.RoleDirectory)
	subject, prev := r.chooseRecentIdentity(random), any(nil)
	if subject == nil || random.IntN(6) == 0 {
		key, err := atcrypto.GeneratePrivateKeyK256()
		if err != nil {
			panic(err) // The system's random source failed.
		}
		subject = &identity{key: key}
	} else if last := r.readLastOperation(choose(random, members), subject.did); last.Status == http.StatusOK {
		prev = computeValueCID(decodeObject(last.Body))
	} else {
		return
	}
	operation, block, err := r.signOperation(subject.key, prev)
	if err != nil {
		panic(err) // The key and the operation are our own.
	}
	if prev == nil {
		digest := sha256.Sum256(block)
		subject.did = "did:plc:" + strings.ToLower(base32.StdEncoding.EncodeToString(digest[:]))[:24]
	}
	entry := &Entry{Kind: kindDirectory, Method: methodSubmit, DID: subject.did, CID: computeCID(block)}
	if r.sendRequest(choose(random, members), "/"+subject.did, entry, "", operation).Status == http.StatusOK && prev == nil {
		r.mutex.Lock()
		defer r.mutex.Unlock()
		r.identities = append(r.identities, subject)
	}
}

func (r *Recorder) sendDirectoryRead(random *rand.Rand) {
	member := choose(random, r.config.Manifest.SelectRole(cluster.RoleDirectory))
	switch subject := r.chooseRecentIdentity(random); {
	case subject == nil || random.IntN(3) == 0:
		if lines := decodeLines(r.readExport(member, r.exportSeq.Load()).Body); len(lines) > 2 {
			r.exportSeq.Store(lines[len(lines)-3].getNumber("seq"))
		}
	case random.IntN(3) == 0:
		r.readLastOperation(member, choose(random, r.accounts).did)
	default:
		r.readLastOperation(member, subject.did)
	}
}

func (r *Recorder) readLastOperation(member cluster.Node, did string) *Entry {
	return r.sendRequest(member, "/"+did+"/log/last", &Entry{Kind: kindDirectory, Method: methodLastOperation, DID: did}, "", nil)
}

func (r *Recorder) readExport(member cluster.Node, after int64) *Entry {
	query := fmt.Sprintf("after=%d&count=%d", after, exportPageSize)
	return r.sendRequest(member, "/export", &Entry{Kind: kindDirectory, Method: methodExport, Seq: after, Query: query}, "", nil)
}

func decodeLines(body []byte) (lines []object) {
	for line := range bytes.Lines(body) {
		lines = append(lines, decodeObject(line))
	}
	return lines
}

package identity

import (
	"context"
	"encoding/json"
	"fmt"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/platform/netclient"
)

// Service is one entry of a DID document.
type Service struct {
	URL   string // Normalized.
	IsApp bool   // Its type is AppServiceType.
	// LabelKey is the document's #atproto_label, or undefined.
	LabelKey signing.PublicKey
}

// ResolveService is ParseService for the current document of did. A Resolver without a directory URL resolves only did:web.
func (r *Resolver) ResolveService(ctx context.Context, did ids.DID, serviceID string) (Service, error) {
	if did.IsPLC() && r.directory.BaseURL == "" {
		return Service{}, fmt.Errorf("this node has no directory in which to resolve %s", did)
	}
	document, err := r.FetchDocument(ctx, did)
	if err != nil {
		return Service{}, err
	}
	return ParseService(document, did, serviceID)
}

// AppServiceType is the type of the service of an app that a Mumble view serves.
const AppServiceType = "MumbleApp"

// ParseService finds the service whose ID has the fragment serviceID in the document of did.
func ParseService(encoded []byte, did ids.DID, serviceID string) (result Service, err error) {
	var document struct {
		VerificationMethod []struct{ ID, PublicKeyMultibase string }
		Service            []struct {
			ID                    string
			Type, ServiceEndpoint any
		}
	}
	if err := json.Unmarshal(encoded, &document); err != nil {
		return Service{}, fmt.Errorf("the DID document of %s is malformed: %w", did, err)
	}
	for _, method := range document.VerificationMethod {
		if strings.TrimPrefix(method.ID, string(did)) == "#atproto_label" && !result.LabelKey.Defined() {
			result.LabelKey, _ = signing.ParseMultibase(method.PublicKeyMultibase) // An unsupported key is undefined.
		}
	}
	for _, service := range document.Service {
		endpoint, _ := service.ServiceEndpoint.(string)
		if result.URL, err = netclient.NormalizeURL(endpoint); err == nil && strings.TrimPrefix(service.ID, string(did)) == "#"+serviceID {
			result.IsApp = service.Type == AppServiceType
			return result, nil
		}
	}
	return Service{}, fmt.Errorf("the DID document of %s has no service #%.100s with a URL", did, serviceID)
}

package plc

import (
	"slices"
	"strings"

	"mumble.social/mumble/internal/atproto/ids"
)

const didKeyPrefix = "did:key:"

// keySuiteContexts maps the multibase prefix of a key type to its JSON-LD context.
var keySuiteContexts = map[string]string{
	"zQ3s": "https://w3id.org/security/suites/secp256k1-2019/v1",
	"zDna": "https://w3id.org/security/suites/ecdsa-2019/v1",
}

// Document is a DID document.
type Document struct {
	Context            []string             `json:"@context"`
	ID                 ids.DID              `json:"id"`
	AlsoKnownAs        []string             `json:"alsoKnownAs"`
	VerificationMethod []VerificationMethod `json:"verificationMethod"`
	Service            []DocumentService    `json:"service"`
}

// VerificationMethod is a public key in a DID document.
type VerificationMethod struct {
	ID                 string  `json:"id"`
	Type               string  `json:"type"`
	Controller         ids.DID `json:"controller"`
	PublicKeyMultibase string  `json:"publicKeyMultibase"`
}

// DocumentService is an endpoint in a DID document.
type DocumentService struct {
	ID              string `json:"id"`
	Type            string `json:"type"`
	ServiceEndpoint string `json:"serviceEndpoint"`
}

// FormatDocument returns the DID document of an identity in state d.
func (d Data) FormatDocument(did ids.DID) Document {
	document := Document{
		Context:            []string{"https://www.w3.org/ns/did/v1", "https://w3id.org/security/multikey/v1"},
		ID:                 did,
		AlsoKnownAs:        append([]string{}, d.AlsoKnownAs...),
		VerificationMethod: []VerificationMethod{},
		Service:            []DocumentService{},
	}
	for _, id := range sortKeys(d.VerificationMethods) {
		multibase := strings.TrimPrefix(d.VerificationMethods[id], didKeyPrefix)
		for prefix, context := range keySuiteContexts {
			if strings.HasPrefix(multibase, prefix) && !slices.Contains(document.Context, context) {
				document.Context = append(document.Context, context)
			}
		}
		document.VerificationMethod = append(document.VerificationMethod, VerificationMethod{string(did) + "#" + id, "Multikey", did, multibase})
	}
	for _, id := range sortKeys(d.Services) {
		document.Service = append(document.Service, DocumentService{"#" + id, d.Services[id].Type, d.Services[id].Endpoint})
	}
	return document
}

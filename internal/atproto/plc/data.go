// Package plc implements the did:plc method: operations, the rules that link
// them into a history, DID documents, and a client of the directory's HTTP
// API. The directory and every mirror validate with this one implementation.
//
// Operations and Chains are immutable, so they are safe for concurrent use.
package plc

import (
	"maps"
	"slices"
	"strings"

	"github.com/bluesky-social/indigo/atproto/syntax"

	"mumble.social/mumble/internal/atproto/signing"
)

// Names that AT Protocol gives to the entries of an identity.
const (
	signingKeyID    = "atproto"
	hostServiceID   = "atproto_pds"
	hostServiceType = "AtprotoPersonalDataServer"
	handlePrefix    = "at://"
)

// Service is a named endpoint of an identity.
type Service struct {
	Type     string `json:"type"`
	Endpoint string `json:"endpoint"`
}

// Data is the state of an identity, which every operation restates in full.
// Its JSON form is that of com.atproto.identity.getRecommendedDidCredentials.
type Data struct {
	RotationKeys        []string           `json:"rotationKeys"` // did:key strings, highest priority first.
	VerificationMethods map[string]string  `json:"verificationMethods"`
	AlsoKnownAs         []string           `json:"alsoKnownAs"`
	Services            map[string]Service `json:"services"`
}

// NewData returns the state of an AT Protocol account.
func NewData(signingKey signing.PublicKey, handle, hostURL string, rotationKeys ...signing.PublicKey) Data {
	return Data{}.WithSigningKey(signingKey).WithHandle(handle).WithHost(hostURL).WithRotationKeys(rotationKeys...)
}

// Clone returns a deep copy in which no collection is nil.
func (d Data) Clone() Data {
	clone := Data{
		RotationKeys:        append([]string{}, d.RotationKeys...),
		VerificationMethods: make(map[string]string, len(d.VerificationMethods)),
		AlsoKnownAs:         append([]string{}, d.AlsoKnownAs...),
		Services:            make(map[string]Service, len(d.Services)),
	}
	maps.Copy(clone.VerificationMethods, d.VerificationMethods)
	maps.Copy(clone.Services, d.Services)
	return clone
}

// SigningKey returns the did:key that signs the repository, or "".
func (d Data) SigningKey() string {
	return d.VerificationMethods[signingKeyID]
}

// Host returns the URL of the account's host as written, or "".
func (d Data) Host() string {
	if service := d.Services[hostServiceID]; service.Type == hostServiceType {
		return service.Endpoint
	}
	return ""
}

// Handle returns the first claimed handle as written, or "".
func (d Data) Handle() string {
	if index := slices.IndexFunc(d.AlsoKnownAs, isHandleURI); index >= 0 {
		return strings.TrimPrefix(d.AlsoKnownAs[index], handlePrefix)
	}
	return ""
}

// WithSigningKey returns a copy with the repository signing key replaced.
func (d Data) WithSigningKey(key signing.PublicKey) Data {
	d = d.Clone()
	d.VerificationMethods[signingKeyID] = key.DIDKey()
	return d
}

// WithHost returns a copy with the host replaced.
func (d Data) WithHost(hostURL string) Data {
	d = d.Clone()
	d.Services[hostServiceID] = Service{Type: hostServiceType, Endpoint: hostURL}
	return d
}

// WithHandle returns a copy with the first handle replaced and other aliases kept.
func (d Data) WithHandle(handle string) Data {
	d = d.Clone()
	if index := slices.IndexFunc(d.AlsoKnownAs, isHandleURI); index >= 0 {
		d.AlsoKnownAs[index] = handlePrefix + handle
	} else {
		d.AlsoKnownAs = slices.Insert(d.AlsoKnownAs, 0, handlePrefix+handle)
	}
	return d
}

// WithRotationKeys returns a copy with exactly these rotation keys, highest priority first.
func (d Data) WithRotationKeys(keys ...signing.PublicKey) Data {
	d = d.Clone()
	d.RotationKeys = d.RotationKeys[:0]
	for _, key := range keys {
		d.RotationKeys = append(d.RotationKeys, key.DIDKey())
	}
	return d
}

func isHandleURI(alias string) bool {
	handle, hasPrefix := strings.CutPrefix(alias, handlePrefix)
	_, err := syntax.ParseHandle(handle)
	return hasPrefix && err == nil
}

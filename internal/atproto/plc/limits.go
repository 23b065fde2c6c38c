package plc

import (
	"slices"
	"strings"

	"github.com/mr-tron/base58"

	"mumble.social/mumble/internal/atproto/signing"
)

// Limits on newly submitted operations. Published histories predate some of
// them, so a mirror does not apply them.
const (
	MaxRotationKeys = 5

	maxCollectionEntries = 10 // Aliases, services, and verification methods.
	maxAliasBytes        = len(handlePrefix) + 253
	maxEntryIDBytes      = 32
	maxServiceTypeBytes  = 256
	maxEndpointBytes     = 512
	maxDIDKeyBytes       = 256
)

// CheckLimits returns an error if a directory must refuse the operation
// whatever the identity's history.
func (o *Operation) CheckLimits() error {
	if o.IsTombstone() {
		return nil
	}
	if o.wire.Type == typeLegacy {
		return newInvalidError("type %s is valid only in existing histories; submit type %s", typeLegacy, typeRegular)
	}
	for _, check := range []func() error{o.checkRotationKeys, o.checkAliases, o.checkServices, o.checkVerificationMethods} {
		if err := check(); err != nil {
			return err
		}
	}
	return nil
}

func (o *Operation) checkRotationKeys() error {
	keys := o.Data.RotationKeys
	if len(keys) == 0 || len(keys) > MaxRotationKeys {
		return newInvalidError("rotationKeys has %d entries, expected 1 to %d", len(keys), MaxRotationKeys)
	}
	for index, key := range keys {
		if _, err := signing.ParseDIDKey(key); err != nil {
			return newInvalidError("rotationKeys[%d]: %w", index, err)
		}
	}
	return checkDistinct("rotationKeys", keys)
}

func (o *Operation) checkAliases() error {
	for _, alias := range o.Data.AlsoKnownAs {
		if err := checkLength("an entry of alsoKnownAs", alias, maxAliasBytes); err != nil {
			return err
		}
	}
	if err := checkEntryCount("alsoKnownAs", len(o.Data.AlsoKnownAs)); err != nil {
		return err
	}
	return checkDistinct("alsoKnownAs", o.Data.AlsoKnownAs)
}

func (o *Operation) checkServices() error {
	for id, service := range o.Data.Services {
		if err := checkLength("service ID", id, maxEntryIDBytes); err != nil {
			return err
		}
		if err := checkLength("service type", service.Type, maxServiceTypeBytes); err != nil {
			return err
		}
		if err := checkLength("service endpoint", service.Endpoint, maxEndpointBytes); err != nil {
			return err
		}
	}
	return checkEntryCount("services", len(o.Data.Services))
}

func (o *Operation) checkVerificationMethods() error {
	for id, key := range o.Data.VerificationMethods {
		if err := checkLength("verification method ID", id, maxEntryIDBytes); err != nil {
			return err
		}
		if err := checkLength("verification method key", key, maxDIDKeyBytes); err != nil {
			return err
		}
		encoded, hasPrefix := strings.CutPrefix(key, didKeyPrefix+"z")
		if _, err := base58.Decode(encoded); !hasPrefix || err != nil {
			return newInvalidError("verification method %q is %q, expected a did:key in base58btc", id, key)
		}
	}
	return checkEntryCount("verificationMethods", len(o.Data.VerificationMethods))
}

func checkLength(name, value string, maxBytes int) error {
	if len(value) > maxBytes {
		return newInvalidError("%s (%.40q) has %d bytes, and the limit is %d", name, value, len(value), maxBytes)
	}
	return nil
}

func checkEntryCount(name string, count int) error {
	if count > maxCollectionEntries {
		return newInvalidError("%s has %d entries, and the limit is %d", name, count, maxCollectionEntries)
	}
	return nil
}

func checkDistinct(name string, values []string) error {
	for index, value := range values {
		if slices.Contains(values[:index], value) {
			return newInvalidError("%s contains %q twice", name, value)
		}
	}
	return nil
}

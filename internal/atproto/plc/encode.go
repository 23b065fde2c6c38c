package plc

import (
	"maps"
	"slices"

	"mumble.social/mumble/internal/atproto/dagcbor"
)

// encode returns the operation in DAG-CBOR. Map keys are written in canonical
// order: by length, then by bytes.
func (w *wireOperation) encode(withSignature bool) []byte {
	fieldCount := 6
	if w.Type == typeTombstone {
		fieldCount = 2
	}
	block := make([]byte, 0, 512)
	if withSignature {
		block = dagcbor.AppendMapHeader(block, fieldCount+1)
		block = appendTextField(block, "sig", w.Signature)
	} else {
		block = dagcbor.AppendMapHeader(block, fieldCount)
	}
	if w.Prev == nil {
		block = dagcbor.AppendNull(dagcbor.AppendText(block, "prev"))
	} else {
		block = appendTextField(block, "prev", *w.Prev)
	}
	block = appendTextField(block, "type", w.Type)
	switch w.Type {
	case typeRegular:
		block = appendMapField(block, "services", w.Services, appendService)
		block = appendListField(block, "alsoKnownAs", w.AlsoKnownAs)
		block = appendListField(block, "rotationKeys", w.RotationKeys)
		block = appendMapField(block, "verificationMethods", w.VerificationMethods, dagcbor.AppendText)
	case typeLegacy:
		block = appendTextField(block, "handle", *w.Handle)
		block = appendTextField(block, "service", *w.Service)
		block = appendTextField(block, "signingKey", *w.SigningKey)
		block = appendTextField(block, "recoveryKey", *w.RecoveryKey)
	}
	return block
}

func appendService(block []byte, service Service) []byte {
	block = dagcbor.AppendMapHeader(block, 2)
	block = appendTextField(block, "type", service.Type)
	return appendTextField(block, "endpoint", service.Endpoint)
}

func appendTextField(block []byte, name, value string) []byte {
	return dagcbor.AppendText(dagcbor.AppendText(block, name), value)
}

func appendListField(block []byte, name string, values []string) []byte {
	block = dagcbor.AppendArrayHeader(dagcbor.AppendText(block, name), len(values))
	for _, value := range values {
		block = dagcbor.AppendText(block, value)
	}
	return block
}

func appendMapField[V any](block []byte, name string, values map[string]V, appendValue func([]byte, V) []byte) []byte {
	block = dagcbor.AppendMapHeader(dagcbor.AppendText(block, name), len(values))
	for _, key := range sortKeys(values) {
		block = appendValue(dagcbor.AppendText(block, key), values[key])
	}
	return block
}

// sortKeys returns the keys of values in the canonical order of DAG-CBOR.
func sortKeys[V any](values map[string]V) []string {
	return slices.SortedFunc(maps.Keys(values), dagcbor.CompareKeys)
}

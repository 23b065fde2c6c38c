package state

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/signing"
)

func TestSealedExportOpensOnlyForItsHostAndAccount(t *testing.T) {
	const did = ids.DID("did:web:alice.test")
	secrets, export := &Secrets{RotationKey: signing.GenerateK256()}, bytes.Repeat([]byte("record"), sealedChunkBytes)
	var sealed bytes.Buffer
	err := secrets.WriteSealedExport(&sealed, did, func(output io.Writer) error {
		_, err := output.Write(export)
		return err
	})
	if err != nil || bytes.Contains(sealed.Bytes(), []byte("record")) {
		t.Fatalf("WriteSealedExport() error = %v, or its output has the plaintext", err)
	}
	for name, test := range map[string]struct {
		secrets  *Secrets
		did      ids.DID
		input    []byte
		expected error
	}{
		"sealed":          {secrets, did, sealed.Bytes(), nil},
		"plain":           {secrets, did, export, nil},
		"truncated":       {secrets, did, sealed.Bytes()[:sealed.Len()-1], ErrInvalidSealedExport},
		"another account": {secrets, "did:web:bob.test", sealed.Bytes(), ErrInvalidSealedExport},
		"another host":    {&Secrets{RotationKey: signing.GenerateK256()}, did, sealed.Bytes(), ErrInvalidSealedExport},
	} {
		archive, _, err := test.secrets.OpenExport(bytes.NewReader(test.input), test.did)
		if err != nil {
			t.Fatal(err)
		}
		if actual, err := io.ReadAll(archive); !errors.Is(err, test.expected) || err == nil && !bytes.Equal(actual, export) {
			t.Errorf("%s: read %d of %d bytes, error = %v, expected %v", name, len(actual), len(export), err, test.expected)
		}
	}
}

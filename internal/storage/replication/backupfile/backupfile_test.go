package backupfile

import (
	"bytes"
	"errors"
	"io"
	"testing"

	"mumble.social/mumble/internal/platform/archive/archivetest"
)

var (
	operatorKey = archivetest.NewLocation().Key()
	content     = []byte("a state file with a signing key")
)

func encryptContent(t testing.TB) []byte {
	var encrypted bytes.Buffer
	writer, err := NewWriter(&encrypted, DeriveKey(operatorKey), "an origin")
	if err == nil {
		_, err = writer.Write(content)
		err = errors.Join(err, writer.Close())
	}
	if err != nil {
		t.Fatal(err)
	}
	return encrypted.Bytes()
}

// decryptFile returns nil unless data is a valid encrypted backup.
func decryptFile(data []byte) []byte {
	file, err := Open(bytes.NewReader(data))
	if err != nil || file.Header == nil {
		return nil
	}
	reader, err := file.Decrypt(operatorKey)
	if err != nil {
		return nil
	}
	if decrypted, err := io.ReadAll(reader); err == nil {
		return decrypted
	}
	return nil
}

func TestEveryByteIsAuthenticated(t *testing.T) {
	encrypted := encryptContent(t)
	if bytes.Contains(encrypted, content) || !bytes.Equal(decryptFile(encrypted), content) {
		t.Fatal("the content is readable without the key, or not with it")
	}
	for offset := range encrypted {
		damaged := bytes.Clone(encrypted)
		if damaged[offset] ^= 1; decryptFile(damaged) != nil || decryptFile(encrypted[:offset]) != nil {
			t.Fatalf("damage or truncation at offset %d was accepted", offset)
		}
	}
}

func FuzzOpen(f *testing.F) {
	f.Add(encryptContent(f))
	f.Fuzz(func(t *testing.T, data []byte) {
		if decrypted := decryptFile(data); decrypted != nil && !bytes.Equal(decrypted, content) {
			t.Fatalf("the forged content %q was accepted", decrypted)
		}
	})
}

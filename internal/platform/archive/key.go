package archive

import (
	"bytes"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"

	"filippo.io/age"
	"golang.org/x/crypto/chacha20poly1305"
)

// MinSecretLength is the least number of characters in the operator's secret.
const MinSecretLength = 32

const stanzaType = "mumble-archive"

// Key encrypts and authenticates objects in the age format. Each has a random file key, which is wrapped together with
// the object's label, so one object cannot be passed off as another.
type Key struct {
	// Path is the file of the operator's secret, if it is from one.
	Path string

	id      string // Public. It tells another key from a damaged object.
	wrapKey []byte
	nameKey []byte
}

// NewKey derives a key from the operator's random secret.
func NewKey(secret string) (*Key, error) {
	if len(secret) < MinSecretLength {
		return nil, fmt.Errorf("the archive key has %d characters; at least %d random ones are required", len(secret), MinSecretLength)
	}
	derived, err := hkdf.Key(sha256.New, []byte(secret), nil, "mumble archive 1", 72)
	if err != nil {
		return nil, err
	}
	return &Key{wrapKey: derived[:32], nameKey: derived[32:64], id: hex.EncodeToString(derived[64:])}, nil
}

func (k *Key) hashName(text string) string {
	mac := hmac.New(sha256.New, k.nameKey)
	mac.Write([]byte(text))
	return hex.EncodeToString(mac.Sum(nil)[:20])
}

// DeriveSecret returns a secret for NewKey that depends on purpose, and reveals nothing about this key.
func (k *Key) DeriveSecret(purpose string) string {
	mac := hmac.New(sha256.New, k.nameKey)
	mac.Write([]byte("\x00" + purpose)) // No object's name starts so.
	return hex.EncodeToString(mac.Sum(nil))
}

// NewEncrypter returns a writer that encrypts to output. The result is complete only after Close.
func (k *Key) NewEncrypter(output io.Writer, label string) (io.WriteCloser, error) {
	return age.Encrypt(output, labeledKey{k, label})
}

// NewDecrypter reads what NewEncrypter wrote with the same label. It returns only authenticated bytes, and its reader
// fails at damage or truncation.
func (k *Key) NewDecrypter(input io.Reader, label string) (io.Reader, error) {
	plaintext, err := age.Decrypt(input, labeledKey{k, label})
	return plaintext, classifyDecryptionError(err)
}

func (k *Key) encrypt(plaintext []byte, label string) ([]byte, error) {
	const headerBytes = 512
	ciphertext := bytes.NewBuffer(make([]byte, 0, len(plaintext)+len(plaintext)>>11+headerBytes))
	encrypter, err := k.NewEncrypter(ciphertext, label)
	if err != nil {
		return nil, err
	}
	_, err = encrypter.Write(plaintext)
	err = errors.Join(err, encrypter.Close())
	return ciphertext.Bytes(), err
}

func (k *Key) decrypt(ciphertext []byte, label string) ([]byte, error) {
	decrypter, err := k.NewDecrypter(bytes.NewReader(ciphertext), label)
	if err != nil {
		return nil, err
	}
	plaintext := bytes.NewBuffer(make([]byte, 0, len(ciphertext)+bytes.MinRead))
	if _, err := plaintext.ReadFrom(decrypter); err != nil {
		return nil, classifyDecryptionError(err)
	}
	return plaintext.Bytes(), nil
}

func classifyDecryptionError(err error) error {
	if err == nil || errors.Is(err, ErrWrongKey) {
		return err
	}
	return fmt.Errorf("%w: %v", ErrDamaged, err)
}

// labeledKey is the age.Recipient and age.Identity of one object.
type labeledKey struct {
	*Key
	label string
}

func (k labeledKey) Wrap(fileKey []byte) ([]*age.Stanza, error) {
	aead, err := chacha20poly1305.NewX(k.wrapKey)
	if err != nil {
		return nil, err
	}
	nonce := make([]byte, aead.NonceSize())
	rand.Read(nonce)
	return []*age.Stanza{{Type: stanzaType, Args: []string{k.id}, Body: aead.Seal(nonce, nonce, fileKey, []byte(k.label))}}, nil
}

func (k labeledKey) Unwrap(stanzas []*age.Stanza) ([]byte, error) {
	aead, err := chacha20poly1305.NewX(k.wrapKey)
	if err != nil {
		return nil, err
	}
	if len(stanzas) != 1 || stanzas[0].Type != stanzaType || len(stanzas[0].Args) != 1 || len(stanzas[0].Body) < aead.NonceSize() {
		return nil, errors.New("its header is not that of an archived object")
	}
	wrapped := stanzas[0].Body
	fileKey, err := aead.Open(nil, wrapped[:aead.NonceSize()], wrapped[aead.NonceSize():], []byte(k.label))
	if id := stanzas[0].Args[0]; err != nil && id != k.id {
		return nil, fmt.Errorf("%w: the object has key ID %.32q, and --archive-key-file has %q", ErrWrongKey, id, k.id)
	}
	return fileKey, err
}

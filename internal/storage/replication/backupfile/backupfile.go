// Package backupfile encrypts the files of `mumble backup`. Such a file has a line that names the format, a line with
// a public JSON header, and then a state file in the archive's encryption, which also authenticates that header.
package backupfile

import (
	"bufio"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io"

	"mumble.social/mumble/internal/platform/archive"
)

const (
	formatLine     = "mumble-encrypted-backup-1\n"
	maxHeaderBytes = 64 << 10
)

// Key encrypts one backup. It derives from an operator's key, and reveals nothing about that or other backups.
type Key struct {
	KeyReference
	Secret string `json:"secret"`
}

// KeyReference lets the owner of the operator's key derive a Key again.
type KeyReference struct {
	Nonce string `json:"nonce"`
	// Path is the file that had the operator's key, on the machine that used it.
	Path string `json:"keyFile,omitempty"`
}

// DeriveKey returns a new key.
func DeriveKey(operatorKey *archive.Key) Key {
	nonce := rand.Text()
	return Key{KeyReference{Nonce: nonce, Path: operatorKey.Path}, deriveSecret(operatorKey, nonce)}
}

func deriveSecret(operatorKey *archive.Key, nonce string) string {
	return operatorKey.DeriveSecret("backup " + nonce)
}

// Header is readable without the key.
type Header struct {
	KeyReference
	Origin string `json:"origin,omitempty"`
}

// NewWriter returns a writer that encrypts to output. The file is complete only after Close.
func NewWriter(output io.Writer, key Key, origin string) (io.WriteCloser, error) {
	fileKey, err := archive.NewKey(key.Secret)
	if err != nil {
		return nil, err
	}
	header, _ := json.Marshal(Header{key.KeyReference, origin}) // Strings always encode.
	headerLine := string(header) + "\n"
	if _, err := io.WriteString(output, formatLine+headerLine); err != nil {
		return nil, err
	}
	return fileKey.NewEncrypter(output, headerLine)
}

// File is a backup whose header has been read.
type File struct {
	// Header is nil for the unencrypted backup of an earlier release.
	Header     *Header
	headerLine string
	content    io.Reader
}

// Open reads the header of a backup.
func Open(input io.Reader) (*File, error) {
	buffered := bufio.NewReaderSize(input, maxHeaderBytes)
	file := &File{content: buffered}
	if start, _ := buffered.Peek(len(formatLine)); string(start) != formatLine {
		return file, nil
	}
	_, _ = buffered.Discard(len(formatLine)) // It is buffered.
	line, err := buffered.ReadSlice('\n')
	if file.Header, file.headerLine = new(Header), string(line); err == nil {
		err = json.Unmarshal(line, file.Header)
	}
	if err != nil {
		return nil, fmt.Errorf("the backup's header is incomplete or damaged: %w", err)
	}
	return file, nil
}

// ErrWrongKey means that a backup was encrypted with another key.
var ErrWrongKey = errors.New("the backup was encrypted with another key")

// Decrypt returns the state file. The reader fails at damage or truncation. An unencrypted backup needs no key.
func (f *File) Decrypt(operatorKey *archive.Key) (io.Reader, error) {
	if f.Header == nil {
		return f.content, nil
	}
	fileKey, err := archive.NewKey(deriveSecret(operatorKey, f.Header.Nonce))
	if err != nil {
		return nil, err
	}
	content, err := fileKey.NewDecrypter(f.content, f.headerLine)
	if errors.Is(err, archive.ErrWrongKey) {
		return nil, ErrWrongKey
	}
	if err != nil {
		return nil, fmt.Errorf("the backup is incomplete or damaged: %w", err)
	}
	return content, nil
}

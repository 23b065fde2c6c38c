// Package credentials stores a user's sessions and rotation keys in one file
// that only the user can read. Updates are atomic and serialized by a file
// lock, so concurrent commands lose none.
package credentials

import (
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/google/renameio/v2"
	"golang.org/x/sys/unix"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/platform/durable"
	"mumble.social/mumble/internal/platform/textfile"
)

const fileName = "accounts.json"

// Account is an account that the user has signed in to. Its tokens are empty after a logout.
type Account struct {
	client.Session
	DirectoryURL string           `json:"directory"`
	Migration    *migration.State `json:"migration,omitempty"` // Set while one is unfinished.
	// MigrationOptions belong to Migration. The file of format 3 lacks them.
	MigrationOptions MigrationOptions `json:"migrationOptions,omitzero"`
	// PendingRotationKey is the one of File.RotationKeys that a migration adds, if the identity had none of them.
	PendingRotationKey string `json:"pendingRotationKey,omitempty"`
}

// MigrationOptions are the arguments of a migration that also hold for the runs that resume it.
type MigrationOptions struct {
	// BackupDirectory, if set, is the absolute path of a backup that replaces the old host as the source.
	BackupDirectory string `json:"backupDirectory,omitempty"`
	// ViewURLs, if set, supply a repository too. Each run asks them again, until the identity has changed.
	ViewURLs           []string `json:"viewUrls,omitempty"`
	Handle             string   `json:"handle,omitempty"`
	Email              string   `json:"email,omitempty"`
	KeptRotationKeys   []string `json:"keptRotationKeys,omitempty"` // As did:key.
	SkipOversizedBlobs bool     `json:"skipOversizedBlobs,omitempty"`
}

// File is the content of the credentials file.
type File struct {
	CurrentDID string     `json:"current,omitempty"`
	Accounts   []*Account `json:"accounts"`
	// RotationKeys holds every private key that was ever generated or imported,
	// in multibase. A key is stored before the network learns of it, and never
	// deleted; the directory says which account it belongs to.
	RotationKeys []string `json:"rotationKeys"`
}

// FindAccount returns the only account that ListMatches returns for name, or nil.
func (f *File) FindAccount(name string) *Account {
	if matches := f.ListMatches(name); len(matches) == 1 {
		return matches[0]
	}
	return nil
}

// ListMatches returns the accounts that have name as their DID, their stored handle or its first label.
func (f *File) ListMatches(name string) []*Account {
	return slices.DeleteFunc(slices.Clone(f.Accounts), func(account *Account) bool {
		label, _, _ := strings.Cut(account.Handle, ".")
		return name == "" || account.DID != name && account.Handle != name && label != name
	})
}

// EnsureAccount returns the account with the given DID, which it adds if necessary.
func (f *File) EnsureAccount(did string) *Account {
	account := f.FindAccount(did)
	if account == nil {
		account = &Account{Session: client.Session{DID: did}}
		f.Accounts = append(f.Accounts, account)
	}
	return account
}

// Store is the directory that holds the credentials file.
type Store struct {
	Directory string
}

// Path returns the location of the credentials file.
func (s Store) Path() string {
	return filepath.Join(s.Directory, fileName)
}

// Read returns an empty File if there is none yet.
func (s Store) Read() (*File, error) {
	file := new(File)
	content, err := textfile.Read(s.Path())
	if errors.Is(err, fs.ErrNotExist) {
		return file, nil
	}
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(content, file); err != nil {
		return nil, fmt.Errorf("%s is damaged; repair it or restore a copy, because it holds your rotation keys: %w", s.Path(), err)
	}
	file.Accounts = slices.DeleteFunc(file.Accounts, func(account *Account) bool { return account == nil })
	return file, nil
}

// Update applies change to the latest content. The result is durable on return.
func (s Store) Update(change func(*File)) error {
	lock, err := s.lock("accounts", unix.LOCK_EX)
	if err != nil {
		return err
	}
	defer lock.Close()
	file, err := s.Read()
	if err != nil {
		return err
	}
	change(file)
	content, err := json.MarshalIndent(file, "", "  ")
	if err != nil {
		return err
	}
	if err := renameio.WriteFile(s.Path(), content, 0o600, renameio.WithTempDir(s.Directory), renameio.WithStaticPermissions(0o600)); err != nil {
		return err
	}
	return durable.SyncDirectory(vfs.Default, s.Directory)
}

// AddRotationKey stores a private key, unless it is stored already.
func (s Store) AddRotationKey(key signing.PrivateKey) error {
	return s.Update(func(file *File) {
		if !slices.Contains(file.RotationKeys, key.Multibase()) {
			file.RotationKeys = append(file.RotationKeys, key.Multibase())
		}
	})
}

// ReadRotationKeys returns the stored private keys.
func (s Store) ReadRotationKeys() ([]signing.PrivateKey, error) {
	file, err := s.Read()
	if err != nil {
		return nil, err
	}
	keys := make([]signing.PrivateKey, len(file.RotationKeys))
	for index, text := range file.RotationKeys {
		if keys[index], err = signing.ParsePrivateMultibase(text); err != nil {
			return nil, fmt.Errorf("rotationKeys[%d] in %s: %w", index, s.Path(), err)
		}
	}
	return keys, nil
}

// LockIdentity keeps two commands from changing an identity at the same time.
func (s Store) LockIdentity() (io.Closer, error) {
	lock, err := s.lock("identity", unix.LOCK_EX|unix.LOCK_NB)
	if errors.Is(err, unix.EWOULDBLOCK) {
		return nil, errors.New("another migration or key rotation is running; wait for it to end")
	}
	return lock, err
}

// LockText waits until no other command is publishing text. Such a command's record key is stored as unconfirmed,
// and must not be taken for that of a killed one.
func (s Store) LockText(text string) (io.Closer, error) {
	const lockCount = 16
	return s.lock(fmt.Sprint("text-", crc32.ChecksumIEEE([]byte(text))%lockCount), unix.LOCK_EX)
}

// lock takes a lock that the operating system releases if the process is killed.
func (s Store) lock(name string, mode int) (io.Closer, error) {
	if err := durable.CreateDirectory(vfs.Default, s.Directory); err != nil {
		return nil, err
	}
	file, err := os.OpenFile(filepath.Join(s.Directory, name+".lock"), os.O_CREATE|os.O_RDWR, 0o600)
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(file.Fd()), mode); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}

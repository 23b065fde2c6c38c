// Package identitytest runs a real directory inside a test process, and
// creates and changes identities in it.
//
// Methods fail the test on an error, so they must be called from the test's goroutine.
package identitytest

import (
	"context"
	"fmt"
	"net/http"
	"testing"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/cid"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/directory"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
	"mumble.social/mumble/internal/platform/netclient"
	"mumble.social/mumble/internal/sync/identity"
)

// Directory is a running directory of one member. Its URL, Stop and Restart come from the Instance.
type Directory struct {
	*daemontest.Instance[*directory.Directory]
	PLC plc.Client

	t        testing.TB
	keyCount int
}

// Account is a test identity with all of its keys. Methods of Directory update it in place.
type Account struct {
	DID        ids.DID
	SigningKey signing.PrivateKey
	// RecoveryKey outranks RotationKey, which signs the operations.
	RecoveryKey, RotationKey signing.PrivateKey
	Data                     plc.Data
	Head                     cid.CID // The last operation.
}

// Start runs a directory until the test ends.
func Start(t testing.TB, options ...func(*daemon.Config)) *Directory {
	t.Helper()
	instance := daemontest.Start(t, "directory", func(node *daemon.Node) (*directory.Directory, error) {
		return directory.Open(node, directory.Config{DisableRateLimits: true})
	}, options...)
	return Attach(t, instance)
}

// Attach returns the Directory of an instance, which may be one member of a group.
func Attach(t testing.TB, instance *daemontest.Instance[*directory.Directory]) *Directory {
	transport := &http.Transport{DisableKeepAlives: true} // No connection goes stale in a restart.
	return &Directory{Instance: instance, PLC: plc.Client{HTTP: &http.Client{Transport: transport}, BaseURL: instance.URL}, t: t}
}

// StartReplica runs a replica until the test ends, and waits until it has caught up.
func StartReplica(t testing.TB, config identity.Config, options ...func(*daemon.Config)) *daemontest.Instance[*identity.Replica] {
	t.Helper()
	return daemontest.Start(t, "identity-mirror", func(node *daemon.Node) (*identity.Replica, error) {
		return identity.OpenReplica(node, config)
	}, options...)
}

// CreatePopulation registers accounts on hostURL concurrently.
func CreatePopulation(t testing.TB, directoryURL, hostURL string, count int) []ids.DID {
	t.Helper()
	network := netclient.NewUnguarded()
	defer network.Close()
	client := plc.Client{HTTP: network.HTTP(), BaseURL: directoryURL}
	rotationKey := signing.DerivePrivateKey(signing.K256, []byte("rotation"))
	rotationPublicKey := rotationKey.Public()
	dids := make([]ids.DID, count)
	var group errgroup.Group
	window := newSubmissionWindow()
	for index := range dids {
		release := window.acquire()
		group.Go(func() error {
			defer release()
			handle := fmt.Sprintf("user%d.host.test", index)
			signingKey := signing.DerivePrivateKey(signing.K256, []byte(handle))
			genesis, err := plc.NewGenesis(plc.NewData(signingKey.Public(), handle, hostURL, rotationPublicKey), rotationKey)
			if err != nil {
				return err
			}
			dids[index] = genesis.DID()
			return client.Submit(t.Context(), genesis.DID(), genesis)
		})
	}
	if err := group.Wait(); err != nil {
		t.Fatal(err)
	}
	return dids
}

// NewKey returns the next key of a sequence that is the same in every run of the test.
func (d *Directory) NewKey() signing.PrivateKey {
	d.keyCount++
	return signing.DerivePrivateKey(signing.K256, fmt.Appendf(nil, "%s/%d", d.t.Name(), d.keyCount))
}

// CreateAccount registers an identity with a new signing key.
func (d *Directory) CreateAccount(handle, hostURL string) *Account {
	d.t.Helper()
	return d.CreateAccountWithKey(handle, hostURL, d.NewKey())
}

// CreateAccountWithKey registers an identity with the given signing key.
func (d *Directory) CreateAccountWithKey(handle, hostURL string, signingKey signing.PrivateKey) *Account {
	d.t.Helper()
	account := &Account{SigningKey: signingKey, RecoveryKey: d.NewKey(), RotationKey: d.NewKey()}
	d.Update(account, plc.NewData(signingKey.Public(), handle, hostURL, account.RecoveryKey.Public(), account.RotationKey.Public()))
	return account
}

// Update replaces the account's state. It does not change account.SigningKey.
func (d *Directory) Update(account *Account, data plc.Data) {
	d.t.Helper()
	operation, err := plc.NewUpdate(account.Head, data, account.RotationKey)
	d.submit(account, operation, err)
}

// RotateKey gives the account a new signing key on the same host.
func (d *Directory) RotateKey(account *Account) {
	d.t.Helper()
	d.Migrate(account, account.Data.Host())
}

// Migrate moves the account to another host, with a new signing key.
func (d *Directory) Migrate(account *Account, hostURL string) {
	d.t.Helper()
	account.SigningKey = d.NewKey()
	d.Update(account, account.Data.WithHost(hostURL).WithSigningKey(account.SigningKey.Public()))
}

// Tombstone ends the identity.
func (d *Directory) Tombstone(account *Account) {
	d.t.Helper()
	operation, err := plc.NewTombstone(account.Head, account.RotationKey)
	d.submit(account, operation, err)
}

// Recover nullifies every operation since earlier, which is a copy of the account, and restores that state.
func (d *Directory) Recover(account *Account, earlier Account) {
	d.t.Helper()
	*account = earlier
	operation, err := plc.NewUpdate(account.Head, account.Data, account.RecoveryKey)
	d.submit(account, operation, err)
}

func (d *Directory) submit(account *Account, operation *plc.Operation, signingErr error) {
	d.t.Helper()
	if signingErr != nil {
		d.t.Fatalf("sign an operation of %q: %v", account.DID, signingErr)
	}
	if account.DID == "" {
		account.DID = operation.DID()
	}
	ctx, cancel := context.WithTimeout(context.Background(), daemontest.Timeout)
	defer cancel()
	if err := d.PLC.Submit(ctx, account.DID, operation); err != nil {
		d.t.Fatalf("submit an operation of %s: %v", account.DID, err)
	}
	account.Head, account.Data = operation.CID, operation.Data
}

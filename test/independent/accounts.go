package independent

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
)

const password = "independent-check"

type account struct {
	index int
	did   string

	mutex         sync.Mutex
	state         accountState
	serviceTokens map[string]serviceToken // By audience.
}

type serviceToken struct {
	token       string
	refreshTime time.Time
}

type accountState struct {
	host        cluster.Node // At the public URL.
	token       string
	rev, commit string // The highest acknowledged.
}

func (a *account) getState() accountState {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.state
}

func (r *Recorder) getDeadline() time.Time { return time.Now().Add(r.config.ConvergenceTimeout) }

func (r *Recorder) createAccounts() (err error) {
	r.accounts, err = r.signUp(0, r.config.AccountCount)
	return err
}

// signUp creates accountCount accounts, on the hosts in turn.
func (r *Recorder) signUp(firstIndex, accountCount int) (accounts []*account, _ error) {
	hosts := r.config.Manifest.SelectServices(cluster.RoleHost)
	directory := r.config.Manifest.SelectRole(cluster.RoleDirectory)[0]
	for index := firstIndex; index < firstIndex+accountCount; index++ {
		created, host := &account{index: index, serviceTokens: map[string]serviceToken{}}, hosts[index%len(hosts)]
		name := fmt.Sprintf("s%da%d", r.config.Seed, index)
		entry := r.runCommand(created, "create", name, "--host", host.URL, "--directory", directory.URL)
		created.did = decodeObject(entry.Body).getText("did")
		if created.did == "" || !r.signIn(created, host) {
			return nil, fmt.Errorf("cannot create account %s on %s: %s", name, host.URL, entry.Error)
		}
		accounts = append(accounts, created)
	}
	return accounts, nil
}

func (r *Recorder) signIn(account *account, host cluster.Node) bool {
	return retryUntil(r.getDeadline(), func() bool {
		entry := r.callMethod(host, &Entry{Kind: kindSession, Method: "com.atproto.server.createSession"}, "",
			object{"identifier": account.did, "password": password})
		if entry.Status != http.StatusOK {
			return false
		}
		account.mutex.Lock()
		defer account.mutex.Unlock()
		account.state.host, account.state.token = host, decodeObject(entry.Body).getText("accessJwt")
		return true
	})
}

// runCommand runs `mumble account` with the account's credentials.
func (r *Recorder) runCommand(account *account, arguments ...string) *Entry {
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	command := exec.CommandContext(ctx, r.config.Binary, append(append([]string{"account"}, arguments...), "--json")...)
	credentials := filepath.Join(r.config.WorkDirectory, fmt.Sprintf("account-%d-%d", r.config.Seed, account.index))
	command.Env = append(os.Environ(), "MUMBLE_PASSWORD="+password, "MUMBLE_CONFIG_DIR="+credentials)
	entry := &Entry{Kind: kindCommand, Method: arguments[0], DID: account.did, Start: r.getTime(), Status: http.StatusOK}
	output, err := command.Output()
	if entry.Body, entry.End = output, r.getTime(); err != nil {
		entry.Status, entry.Error = 0, err.Error()
		if exit, isExit := err.(*exec.ExitError); isExit {
			entry.Error = string(exit.Stderr)
		}
	}
	r.addEntry(entry)
	return entry
}

// changeEpochs alternates key rotations and migrations. As documented, it
// repeats an interrupted migration until that completes.
func (r *Recorder) changeEpochs(ctx context.Context, account *account) {
	hosts := r.config.Manifest.SelectServices(cluster.RoleHost)
	random := rand.New(rand.NewPCG(r.config.Seed, uint64(account.index)))
	pause := func() bool { return sleep(ctx, time.Duration(1000+random.IntN(4000))*time.Millisecond) }
	for moveCount := 1; pause(); moveCount++ {
		r.runCommand(account, "rotate-key")
		if !pause() {
			return
		}
		target := hosts[(account.index+moveCount)%len(hosts)]
		migrate := func() bool { return r.runCommand(account, "migrate", "--to", target.URL).Status == http.StatusOK }
		if !retryUntil(r.getDeadline(), migrate) || !r.signIn(account, target) {
			r.addEntry(&Entry{Kind: kindCommand, Method: methodAbandonedMigration, DID: account.did, Start: r.getTime()})
			return
		}
	}
}

const methodAbandonedMigration = "abandonedMigration"

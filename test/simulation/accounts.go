package simulation

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"time"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/testing/history"
)

const (
	initialAccountCount = 3
	maxAccountCount     = 5
)

// account is what one user knows.
type account struct {
	name, did   string
	rotationKey signing.PrivateKey
	host        *service
	// moveCount rises at the start and at the end of each move.
	moveCount int
	session   client.Session // Its tokens are empty if the host has refused them.
	// passwords holds each password that was ever sent to a host, with the one that last worked at the end.
	passwords map[*service][]string

	paths        []string // Records that may be deleted.
	writtenPaths []string
	rev          string // Of the last acknowledged write.
	hasProfile   bool
	finalExport  *history.FinalExport
	privateState
	// identityChanges are the periods in which a change may have waited for the directory.
	identityChanges []*period
}

func (a *account) isMoving() bool { return a.moveCount%2 == 1 }

func (a *account) getPassword(host *service) string {
	return a.passwords[host][len(a.passwords[host])-1]
}

func formatHandle(name string, host *service) string {
	return fmt.Sprintf("%s.localhost-%d.test", name, host.port)
}

// newValue returns a text that no other call returns.
func (w *world) newValue(prefix string) string {
	w.valueCount++
	return fmt.Sprint(prefix, w.valueCount)
}

func (w *world) createAccounts() bool {
	for index := range initialAccountCount {
		if w.signUp(w.hosts[index%len(w.hosts)]) == nil {
			return false
		}
	}
	return w.probeFreshness()
}

// signUp adds an account that the checker follows. It returns nil if the run has failed.
func (w *world) signUp(host *service) *account {
	a := w.createAccount(host)
	if a != nil {
		w.accounts = append(w.accounts, a)
		w.record(history.Event{Account: &history.Account{DID: a.did, Handle: a.session.Handle, Service: host.name}})
	}
	return a
}

// createAndDeleteAccount leaves a deleted account, which must stay so.
func (w *world) createAndDeleteAccount() {
	a := w.createAccount(drawElement(w, w.hosts...))
	if a == nil {
		return
	}
	w.sendAs(a, w.newCommit(a, w.newPost()))
	w.sleepUnlessStopping(w.drawDuration(5 * time.Second))
	r := w.send(w.newProcedure(a.host, "com.atproto.admin.deleteAccount", object{"did": a.did}).withToken(adminToken))
	if w.addResponse(a.getPasswordKey(a.host), "", r); r.status == http.StatusOK {
		w.deletedAccounts = append(w.deletedAccounts, a)
	}
}

// createAccount repeats its request until the account exists. It returns nil if the run has failed.
func (w *world) createAccount(host *service) *account {
	name, password := w.newValue("user"), w.newValue("password")
	a := &account{name: name, host: host, rotationKey: signing.DerivePrivateKey(signing.K256, []byte(name)), passwords: map[*service][]string{host: {password}}}
	input := client.SignUpInput{Handle: formatHandle(name, host), Password: password, RecoveryKey: a.rotationKey.Public().DIDKey()}
	interval := history.Interval{Sent: history.Now()}
	isCreated := w.waitUntil(name+" has signed up", func() error {
		err := w.send(w.newProcedure(host, "com.atproto.server.createAccount", input)).decode(&a.session)
		if err != nil && w.send(w.newProcedure(host, "com.atproto.server.createSession", object{"identifier": input.Handle, "password": password})).decode(&a.session) == nil {
			return nil
		}
		return err
	})
	if !isCreated {
		return nil
	}
	a.did, interval.Received = a.session.DID, history.Now()
	w.logf("client", "%s is %s", name, a.did)
	w.addWrite(a.getPasswordKey(host), password, interval, history.Acknowledged)
	w.addWrite(a.getKey("handle"), input.Handle, interval, history.Acknowledged)
	w.addWrite(a.getKey("host"), host.url, interval, history.Acknowledged)
	return a
}

func (a *account) getKey(name string) string           { return a.name + " " + name }
func (a *account) getPasswordKey(host *service) string { return a.getKey("password on " + host.name) }

// tryPassword signs in, which is a read of the password.
func (w *world) tryPassword(a *account, host *service, password string) (session client.Session, isRefused bool, err error) {
	r := w.send(w.newProcedure(host, "com.atproto.server.createSession", object{"identifier": a.did, "password": password, "allowTakendown": true}))
	isRefused = r.status == http.StatusUnauthorized
	if r.status == http.StatusOK || isRefused {
		w.addRead(a.getPasswordKey(host), r, password, isRefused)
	}
	return session, isRefused, r.decode(&session)
}

// signIn tries each password that the account may have on host.
func (w *world) signIn(a *account, host *service) (client.Session, error) {
	for _, password := range slices.Backward(slices.Clone(a.passwords[host])) {
		session, isRefused, err := w.tryPassword(a, host, password)
		if err == nil {
			a.selectPassword(host, password)
		}
		if !isRefused {
			return session, err
		}
	}
	return client.Session{}, errors.New("the host refuses every password that it was given")
}

func (a *account) selectPassword(host *service, password string) {
	a.passwords[host] = append(slices.DeleteFunc(a.passwords[host], func(other string) bool { return other == password }), password)
}

// sendAs sends r with the account's token. It signs in first if it has none.
func (w *world) sendAs(a *account, r request) *response {
	host := r.node.service
	token := a.session.AccessToken
	if token == "" {
		session, err := w.signIn(a, host)
		if err != nil {
			now := history.Now()
			return &response{request: r, Interval: history.Interval{Sent: now, Received: now}, transportErr: errNotSent}
		}
		if token = session.AccessToken; host == a.host {
			a.session = session
		}
	}
	result := w.send(r.withToken(token))
	if isRevoked := slices.Contains([]string{"ExpiredToken", "InvalidToken"}, result.failure.Error); isRevoked && a.session.AccessToken == token {
		a.session = client.Session{}
	}
	return result
}

// repeatUntilStopping runs step at random intervals with the given mean.
func (w *world) repeatUntilStopping(clients *taskGroup, meanInterval time.Duration, step func()) {
	w.spawn(clients, func() {
		for w.sleepUnlessStopping(w.drawDuration(2 * meanInterval)) {
			step()
		}
	})
}

func (w *world) startClients(clients *taskGroup) {
	w.accountChanges = skewWeights(w, w.listAccountChanges())
	startAccount := func(a *account) {
		w.repeatUntilStopping(clients, 1500*time.Millisecond, func() { w.writeRecords(a) })
		w.repeatUntilStopping(clients, 1500*time.Millisecond, func() { w.changeAccount(a) })
		w.repeatUntilStopping(clients, time.Second, func() { w.readAccount(a) })
	}
	for _, a := range w.accounts {
		startAccount(a)
	}
	w.repeatUntilStopping(clients, 12*time.Second, func() {
		if len(w.accounts) < maxAccountCount {
			if a := w.signUp(drawElement(w, w.hosts...)); a != nil {
				startAccount(a)
			}
		}
	})
	for _, s := range w.views {
		w.repeatUntilStopping(clients, 500*time.Millisecond, func() { w.readView(s) })
	}
	w.repeatUntilStopping(clients, time.Second, func() { w.readDirectory(drawElement(w, w.accounts...)) })
	w.repeatUntilStopping(clients, 2*time.Second, w.exercisePolicies)
	w.repeatUntilStopping(clients, 6*time.Second, w.saveBackup)
	w.repeatUntilStopping(clients, 12*time.Second, w.createAndDeleteAccount)
	w.startSubscribers()
}

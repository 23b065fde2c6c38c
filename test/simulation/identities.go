package simulation

import (
	"context"
	"errors"
	"net/http"
	"path/filepath"
	"slices"
	"time"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/cli/migration"
	"mumble.social/mumble/internal/testing/history"
)

const moveAttemptTimeout = 30 * time.Second

func (w *world) changeHandle(a *account) {
	handle := formatHandle(w.newValue(a.name+"x"), a.host)
	w.addResponse(a.getKey("handle"), handle, w.sendAs(a, w.newProcedure(a.host, "com.atproto.identity.updateHandle", object{"handle": handle})))
}

func (w *world) readHandle(a *account) {
	var output struct{ Handle string }
	if r := w.readOwnState(a, &output, func() *response { return w.sendAs(a, w.newQuery(a.host, "com.atproto.server.getSession")) }); r != nil {
		w.addRead(a.getKey("handle"), r, output.Handle, false)
	}
}

func (w *world) rotateKey(a *account) {
	endChange := startPeriod(&a.identityChanges, nil)
	r := w.sendAs(a, w.newProcedure(a.host, hostapi.MethodRotateSigningKey, nil))
	if r.status == http.StatusOK { // Otherwise the host may still be completing it.
		endChange()
	}
	var output struct{ SigningKey string }
	_ = r.decode(&output) // The outcome says so.
	w.count("key rotations " + string(r.getOutcome()))
	w.record(history.Event{DirectoryOperation: &history.DirectoryOperation{
		Interval: r.Interval, DID: a.did, Purpose: "rotateKey", Outcome: r.getOutcome(), SigningKey: output.SigningKey,
	}})
}

// moveAccount runs the migration command until it succeeds, while the account keeps writing.
func (w *world) moveAccount(a *account) {
	destination := w.hosts[1-slices.Index(w.hosts, a.host)]
	a.moveCount++
	defer func() { a.moveCount++ }()
	defer startPeriod(&a.identityChanges, nil)()
	w.logf("client", "%s moves to %s", a.name, destination.name)
	interval, handle := history.Interval{Sent: history.Now()}, formatHandle(w.newValue(a.name+"x"), destination)
	isFirstStay := len(a.passwords[destination]) == 0
	if isFirstStay {
		a.passwords[destination] = []string{w.newValue("password")}
		w.addWrite(a.getPasswordKey(destination), a.getPassword(destination), interval, history.Unknown)
	}
	config := migration.Config{
		DID: ids.DID(a.did), Directory: plc.Client{HTTP: w.client.HTTP(), BaseURL: w.plcDirectory.url}, HTTP: w.client.HTTP(),
		BackupDirectory: filepath.Join(w.directory, w.newValue("backup")), OtherCopyDirectory: filepath.Join(w.directory, w.newValue("copy")),
		RotationKey: a.rotationKey, Account: client.SignUpInput{Handle: handle},
		OnPublished: func(operation *plc.Operation, sentAt time.Time) {
			w.runLocked(func() { w.recordMove(a, operation, sentAt) })
		},
	}
	state := migration.NewState(destination.url)
	isMoved := w.waitUntil(a.name+" has moved to "+destination.name, func() error {
		if !isFirstStay {
			if _, err := w.signIn(a, destination); err != nil {
				return err
			}
		}
		config.Account.Password = a.getPassword(destination)
		return w.continueMove(a, destination, config, &state)
	})
	if !isMoved {
		return
	}
	interval.Received = history.Now()
	if isFirstStay {
		w.addWrite(a.getPasswordKey(destination), a.getPassword(destination), interval, history.Acknowledged)
	}
	for _, revoked := range a.appPasswords { // A move back revokes them.
		if revoked.host == destination {
			w.addWrite(a.getKey(revoked.name), flagUnset, interval, history.Acknowledged)
		}
	}
	w.addWrite(a.getKey("handle"), handle, interval, history.Acknowledged)
	w.addWrite(a.getKey("host"), destination.url, interval, history.Acknowledged)
	w.record(history.Event{DirectoryOperation: &history.DirectoryOperation{Interval: interval, DID: a.did, Purpose: "migrate", Outcome: history.Acknowledged, Host: destination.url}})
	w.count("moves")
	a.host, a.session, a.uploads = destination, state.Destination, nil
}

func (w *world) continueMove(a *account, destination *service, config migration.Config, state *migration.State) error {
	session, err := w.signIn(a, a.host)
	if err != nil {
		return err
	}
	session.Host = a.host.url
	if config.Source, err = client.Resume(session, client.Options{HTTPClient: config.HTTP}); err != nil {
		return err
	}
	w.withTimeout(moveAttemptTimeout, func(ctx context.Context) { *state, err = migration.Run(ctx, config, *state) })
	w.logf("client", "the move of %s is at step %v: %v", a.name, state.Step, err)
	if errors.Is(err, client.ErrSessionEnded) { // The command advises a sign-in at the new host.
		if session, err := w.signIn(a, destination); err == nil {
			session.Host = destination.url
			state.Destination = session
		}
	}
	return err
}

func (w *world) recordMove(a *account, operation *plc.Operation, sentAt time.Time) {
	w.plcDirectory.onAcknowledgement.call()
	w.record(history.Event{DirectoryOperation: &history.DirectoryOperation{
		Interval: history.Interval{Sent: history.TimeOf(sentAt), Received: history.Now()}, DID: a.did, Purpose: "migrate",
		Outcome: history.Acknowledged, SigningKey: operation.Data.SigningKey(), Host: operation.Data.Host(),
	}})
}

// directoryRead is one response with an account's audit log.
type directoryRead struct {
	*response
	links []string
}

// readDirectory checks that the directory never takes back an operation that it has served.
func (w *world) readDirectory(a *account) *response {
	moveCount := a.moveCount
	r := w.send(request{node: drawElement(w, w.plcDirectory.members...), method: http.MethodGet, path: "/" + a.did + "/log/audit", isSilent: true})
	var entries []struct {
		CID       string
		Operation struct {
			Services map[string]struct{ Endpoint string }
		}
	}
	if r.decode(&entries) != nil && r.status != http.StatusNotFound {
		return r
	}
	read, hostURL := directoryRead{response: r}, ""
	for _, entry := range entries {
		read.links, hostURL = append(read.links, entry.CID), entry.Operation.Services["atproto_pds"].Endpoint
	}
	w.logf("client", "%s (sent %s) has %d operations of %s", r.node.name, w.formatTime(r.Sent), len(entries), a.name)
	w.count("reads of the directory")
	if !a.isMoving() && a.moveCount == moveCount {
		w.addRead(a.getKey("host"), r, hostURL, false)
	}
	for _, earlier := range w.directoryReads[a] {
		commonLength := min(len(earlier.links), len(read.links))
		if !slices.Equal(earlier.links[:commonLength], read.links[:commonLength]) || earlier.Received < r.Sent && len(earlier.links) > commonLength {
			w.reportViolation("A2", "%s serves the operations %v of %s, after %s served %v at %s", r.node.name, read.links, a.name, earlier.node.name, earlier.links, w.formatTime(earlier.Received))
			break
		}
	}
	w.directoryReads[a] = append(w.directoryReads[a], read)
	return r
}

// Package loader creates a population on the network under test through the hosts' public interfaces, or resumes
// one that an earlier run created. It also lets the load generators of one run exchange data through that network.
// Its functions run their requests in parallel and return when all have ended.
package loader

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"strings"
	"time"

	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/population"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/transport"
)

const maxSignUpAttempts = 5

// Loader loads one share of a population.
type Loader struct {
	*session.Session
	RunID string
	// StatePath, if set, is the file from which the population is resumed, or to which it is saved.
	StatePath string
	// RecoveryKey is the did:key that migrating accounts register as their own rotation key.
	RecoveryKey string
	Rendezvous  *Rendezvous

	refreshTokens []string // By index within the share; kept only for the state file.
}

type credentials struct {
	DID        string `json:"did"`
	Handle     string `json:"handle"`
	AccessJwt  string `json:"accessJwt"`
	RefreshJwt string `json:"refreshJwt"`
}

// Load makes every account of the share exist with its bulk records, and sets its DID, session and head.
func (l *Loader) Load(ctx context.Context) error {
	if l.StatePath != "" {
		l.refreshTokens = make([]string, l.Population.OwnedCount())
	}
	if l.Population.Reused {
		return l.resume(ctx)
	}
	started := time.Now()
	if err := l.loadAccounts(ctx, started); err != nil {
		return err
	}
	l.Recorder.Raise("load_ms", float64(time.Since(started).Milliseconds()))
	return l.saveState()
}

// GetHandleDomain returns the suffix of the handles that a host offers, with its leading dot.
func GetHandleDomain(ctx context.Context, host *transport.Service) (string, error) {
	var description struct {
		AvailableUserDomains []string `json:"availableUserDomains"`
	}
	if err := host.Call(ctx, transport.Query("com.atproto.server.describeServer"), &description); err != nil {
		return "", err
	}
	if len(description.AvailableUserDomains) == 0 {
		return "", fmt.Errorf("%s lists no domain for handles", host.Name)
	}
	return description.AvailableUserDomains[0], nil
}

// loadAccounts first creates the accounts that records refer to. Each of the others is created just before its records
// are written, so that the directory and the views work at the same time.
func (l *Loader) loadAccounts(ctx context.Context, started time.Time) error {
	domains := make([]string, len(l.Network.Hosts))
	err := l.ForEach(ctx, "", len(domains), func(ctx context.Context, index int) (err error) {
		domains[index], err = GetHandleDomain(ctx, l.Network.Hosts[index])
		return err
	})
	if err != nil {
		return err
	}
	createAccount := func(ctx context.Context, id population.ID) error {
		return l.createAccount(ctx, id, domains[l.Population.Account(id).Host()])
	}
	referencedCount := l.Population.ReferencedCount()
	referenced := l.listOwned(0, referencedCount)
	if err := l.forEachPaced(ctx, "creating accounts", referenced, createAccount); err != nil {
		return err
	}
	if err := l.exchangeDIDs(ctx, referencedCount); err != nil {
		return err
	}
	err = l.loadInRounds(ctx, started, referenced, func(ctx context.Context, id population.ID) error {
		if int(id) >= referencedCount {
			if err := createAccount(ctx, id); err != nil {
				return err
			}
		}
		return l.loadRecords(ctx, id)
	})
	if err != nil || referencedCount == l.Population.Len() {
		return err
	}
	return l.exchangeDIDs(ctx, l.Population.Len())
}

// signUp creates an account whose handle is label and domain. If the response to an attempt was lost, that attempt
// may hold the handle, and its account is abandoned for one with another label.
func signUp(ctx context.Context, host *transport.Service, label, domain string, fields map[string]any) (credentials, history.Interval, error) {
	for attempt := 1; ; attempt++ {
		fields["handle"] = label + strings.Repeat("x", attempt-1) + domain
		exchange := transport.Procedure("com.atproto.server.createAccount").SetJSON(fields)
		host.DoPersistently(ctx, exchange)
		var created credentials
		err, interval := exchange.Decode(&created), exchange.Interval(time.Time{})
		mayHoldHandle := exchange.Retried && exchange.Status() == http.StatusBadRequest
		exchange.Release()
		if err == nil {
			return created, interval, nil
		}
		if !mayHoldHandle || attempt == maxSignUpAttempts {
			return created, interval, fmt.Errorf("create account %s: %w", fields["handle"], err)
		}
	}
}

func (l *Loader) createAccount(ctx context.Context, id population.ID, domain string) error {
	fields := map[string]any{}
	if l.Population.UsesP256(id) {
		fields["keyType"] = "p256"
	}
	if l.Workload.IsMigrated(l.Population.Class(id).Name) {
		fields["recoveryKey"] = l.RecoveryKey
	}
	if class := l.Population.Class(id).Name; l.Workload.IsFaultSubject(class) && !l.Workload.KeepsRecords(class) {
		fields["password"] = l.Password
	}
	created, interval, err := signUp(ctx, l.Host(id), population.HandleLabel(l.RunID, id), domain, fields)
	if err != nil {
		return err
	}
	if err := l.Population.SetDID(id, created.DID); err != nil {
		return err
	}
	l.setCredentials(id, created)
	if l.IsRecorded(id) {
		l.History.Record(history.Event{DirectoryOperation: &history.DirectoryOperation{
			Interval: interval, DID: created.DID, Purpose: "create", Outcome: history.Acknowledged,
		}})
	}
	return nil
}

func (l *Loader) setCredentials(id population.ID, issued credentials) {
	account := l.Population.Account(id)
	account.SetSession(account.Host(), issued.AccessJwt)
	if l.Workload.IsMigrated(l.Population.Class(id).Name) {
		l.MigratingRefreshTokens.Store(id, issued.RefreshJwt)
	}
	if l.refreshTokens != nil {
		l.refreshTokens[int(id)/l.Population.Share.Count] = issued.RefreshJwt
	}
	if l.IsRecorded(id) {
		l.History.Record(history.Event{Account: &history.Account{DID: issued.DID, Handle: issued.Handle, Service: l.Host(id).Name}})
	}
}

// exchangeDIDs publishes this share's DIDs among the first count accounts, and learns those of the other shares.
func (l *Loader) exchangeDIDs(ctx context.Context, count int) error {
	shares, err := l.Rendezvous.Exchange(ctx, fmt.Sprint("dids", count), l.Population.EncodeDIDs(l.Population.Share, count))
	if err != nil {
		return err
	}
	return l.Population.DecodeDIDs(shares, count)
}

func (l *Loader) loadRecords(ctx context.Context, id population.ID) error {
	account := l.Population.Account(id)
	batch := make([]population.Operation, 0, min(account.BulkTotal()+1, session.MaxOperationsPerCommit))
	remaining := account.BulkTotal() + 1
	for key, subject := range l.Population.BulkRecords(id) {
		batch = append(batch, population.Operation{Key: key, Subject: subject})
		if remaining--; len(batch) < cap(batch) && remaining > 0 {
			continue
		}
		if err := l.commitBatch(ctx, id, batch); err != nil {
			return fmt.Errorf("load the records of %s: %w", l.Population.DID(id), err)
		}
		batch = batch[:0]
	}
	account.LoadedRev = account.Head()
	return nil
}

func (l *Loader) commitBatch(ctx context.Context, id population.ID, batch []population.Operation) error {
	account := l.Population.Account(id)
	exchange := l.NewCommit(id, batch)
	defer exchange.Release()
	l.Host(id).DoPersistently(ctx, exchange)
	outcome, rev := l.FinishCommit(exchange, id, batch, time.Time{}, account.Head())
	if outcome == history.Acknowledged {
		account.AdvanceHead(rev)
		return ctx.Err()
	}
	// If an earlier attempt took effect, the repetition was refused because its records exist.
	if outcome == history.Unknown && l.Host(id).Call(ctx, l.NewGetRecord(id, batch[0].Key), nil) == nil {
		return l.readHead(ctx, id)
	}
	return errors.Join(errors.New("the commit was not acknowledged"), exchange.Failure())
}

func (l *Loader) readHead(ctx context.Context, id population.ID) error {
	_, rev, err := l.GetLatestCommit(ctx, id)
	l.Population.Account(id).AdvanceHead(rev)
	return err
}

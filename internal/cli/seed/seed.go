// Package seed fills a local network with demonstration accounts and light
// traffic, through the hosts' public API. A Population is not safe for concurrent use.
package seed

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"

	"golang.org/x/sync/errgroup"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// Password is that of every demonstration account.
const Password = "mumble-demo"

const (
	followsPerAccount = 10
	signupConcurrency = 8
)

type account struct {
	Handle string `json:"handle"`
	DID    string `json:"did"`
	Token  string `json:"accessJwt"`

	persona persona
	host    xrpc.Client
	isNew   bool
}

// Population is the demonstration accounts of one network.
type Population struct {
	accounts    []*account
	recentPosts []post // At most maxRecentPosts, oldest first.
	random      *rand.Rand
}

// Create signs in to accountCount accounts spread over the hosts, and creates
// those that do not exist yet with a profile, follows and a first post.
func Create(ctx context.Context, client *http.Client, hostURLs []string, accountCount int) (*Population, error) {
	population := &Population{random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64()))}
	signups, signupCtx := errgroup.WithContext(ctx)
	signups.SetLimit(signupConcurrency)
	for index := range accountCount {
		account := &account{persona: selectPersona(index), host: xrpc.Client{HTTP: client, BaseURL: hostURLs[index%len(hostURLs)]}}
		population.accounts = append(population.accounts, account)
		signups.Go(func() error { return account.signInOrSignUp(signupCtx) })
	}
	if err := signups.Wait(); err != nil {
		return nil, err
	}
	for _, account := range population.accounts {
		if !account.isNew {
			continue
		}
		if err := population.writeFirstRecords(ctx, account); err != nil {
			return nil, fmt.Errorf("writing the first records of %s: %w", account.Handle, err)
		}
	}
	return population, nil
}

// FirstHandle returns the handle of an account on the first host.
func (p *Population) FirstHandle() string { return p.accounts[0].Handle }

func (a *account) signInOrSignUp(ctx context.Context) error {
	server, err := hostapi.Client{XRPC: a.host}.DescribeServer(ctx)
	if err != nil {
		return err
	}
	if len(server.AvailableUserDomains) == 0 {
		return fmt.Errorf("host %s lists no domain for handles", a.host.BaseURL)
	}
	a.Handle = a.persona.name + server.AvailableUserDomains[0]
	signInError := a.signIn(ctx)
	if signInError == nil {
		return nil
	}
	if err := a.host.Procedure(ctx, "com.atproto.server.createAccount", map[string]string{"handle": a.Handle, "password": Password}, a); err != nil {
		return fmt.Errorf("demonstration account %s: %w", a.Handle, errors.Join(signInError, err))
	}
	a.isNew = true
	return nil
}

func (a *account) signIn(ctx context.Context) error {
	return a.host.Procedure(ctx, "com.atproto.server.createSession", map[string]string{"identifier": a.Handle, "password": Password}, a)
}

func (p *Population) writeFirstRecords(ctx context.Context, author *account) error {
	profile := record{"displayName": author.persona.displayName, "description": author.persona.description}
	if _, err := author.createRecord(ctx, "app.bsky.actor.profile", "self", profile); err != nil {
		return err
	}
	for _, index := range p.random.Perm(len(p.accounts))[:min(followsPerAccount, len(p.accounts))] {
		if subject := p.accounts[index]; subject != author {
			if _, err := author.createRecord(ctx, "app.bsky.graph.follow", "", record{"subject": subject.DID}); err != nil {
				return err
			}
		}
	}
	return p.createPost(ctx, author, nil)
}

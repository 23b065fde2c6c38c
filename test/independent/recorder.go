package independent

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"mumble.social/mumble/internal/cli/cluster"
)

const (
	requestTimeout = 10 * time.Second
	retryInterval  = 100 * time.Millisecond
	maxBodyBytes   = 16 << 20
	maxInFlight    = 4000 // For each kind of request; further arrivals are skipped.
)

var recordedHeaders = []string{"Mumble-Repo-Rev", "Atproto-Repo-Rev", "Mumble-Identity-Age-Ms", "Retry-After"}

// Config describes the load.
type Config struct {
	Manifest           cluster.Manifest
	Binary             string // The mumble program, for migrations.
	WorkDirectory      string // Receives the credentials of the moving accounts.
	Seed               uint64
	AccountCount       int
	MovingAccountCount int           // Of those, the accounts that rotate keys and migrate.
	WriteRate          int           // Per second. The other rates are multiples of it.
	ConvergenceTimeout time.Duration // Also bounds the creation of accounts.
}

// Recorder runs clients against a network and collects their exchanges.
type Recorder struct {
	config        Config
	client        *http.Client
	origin        time.Time
	accounts      []*account
	largeAccounts []*account
	isFinal       atomic.Bool
	markers       atomic.Int64
	exportSeq     atomic.Int64
	probes        sync.WaitGroup

	mutex      sync.Mutex
	entries    []*Entry
	frames     map[string]bool
	streamRevs map[[2]string]string // The highest revision, by node and DID.
	identities []*identity
}

// NewRecorder returns a recorder that has sent nothing yet.
func NewRecorder(config Config) *Recorder {
	transport := &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: 20 * time.Second}
	client := &http.Client{Transport: transport, Timeout: requestTimeout}
	return &Recorder{config: config, client: client, origin: time.Now(), frames: map[string]bool{}, streamRevs: map[[2]string]string{}}
}

// Run creates accounts, sends load until injectFaults returns, waits for the
// network to converge, reads its final state and returns the history.
func (r *Recorder) Run(injectFaults func()) ([]*Entry, error) {
	var observers, clients sync.WaitGroup
	observing, stopObserving := context.WithCancel(context.Background())
	defer stopObserving()
	for _, node := range r.config.Manifest.Nodes {
		observers.Go(func() { r.monitorHealth(observing, node) })
		if node.Role == cluster.RoleHost || node.Role == cluster.RoleRelay || node.Role == cluster.RoleMirror {
			observers.Go(func() { r.subscribe(observing, node) })
		}
	}
	if err := r.createAccounts(); err != nil {
		return nil, err
	}
	if err := r.createLargeAccounts(); err != nil {
		return nil, err
	}
	loading, stopLoading := context.WithCancel(context.Background())
	rate := r.config.WriteRate
	clients.Go(func() { r.sendAtRate(loading, 1, rate, r.sendWrite) })
	clients.Go(func() { r.sendAtRate(loading, 2, rate, r.sendHostRead) })
	clients.Go(func() { r.sendAtRate(loading, 3, 3*rate, r.sendViewRead) })
	clients.Go(func() { r.sendAtRate(loading, 4, rate/10+1, r.sendDirectoryOperation) })
	clients.Go(func() { r.sendAtRate(loading, 5, rate/2+1, r.sendDirectoryRead) })
	clients.Go(func() { r.sendAtRate(loading, 6, rate/10+1, r.sendLargeWrite) })
	clients.Go(func() { r.sendAtRate(loading, 7, rate/100+1, r.sendTraversal) })
	for _, account := range r.accounts[len(r.accounts)-r.config.MovingAccountCount:] {
		clients.Go(func() { r.changeEpochs(loading, account) })
	}
	injectFaults()
	stopLoading()
	clients.Wait()
	r.probes.Wait()
	r.readFinalState()
	stopObserving()
	observers.Wait()
	return r.entries, nil
}

// sendAtRate calls send in open loop, so that a blocked node does not reduce the load on the others.
func (r *Recorder) sendAtRate(ctx context.Context, stream uint64, rate int, send func(*rand.Rand)) {
	var requests sync.WaitGroup
	defer requests.Wait()
	arrivals := rand.New(rand.NewPCG(r.config.Seed, stream))
	slots := make(chan struct{}, maxInFlight)
	for next := time.Now(); sleep(ctx, time.Until(next)); {
		next = next.Add(time.Duration(arrivals.ExpFloat64() / float64(rate) * float64(time.Second)))
		random := rand.New(rand.NewPCG(arrivals.Uint64(), stream))
		select {
		case slots <- struct{}{}:
			requests.Go(func() { send(random); <-slots })
		default:
		}
	}
}

// sleep reports whether ctx is still active after the duration.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

// retryUntil reports whether attempt succeeded before the deadline. It makes at least one attempt.
func retryUntil(deadline time.Time, attempt func() bool) bool {
	for !attempt() {
		if time.Now().After(deadline) {
			return false
		}
		time.Sleep(retryInterval)
	}
	return true
}

func choose[T any](random *rand.Rand, values []T) T { return values[random.IntN(len(values))] }

func (r *Recorder) getTime() int64 { return r.origin.UnixNano() + int64(time.Since(r.origin)) }

func (r *Recorder) addEntry(entry *Entry) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	entry.Final = r.isFinal.Load()
	r.entries = append(r.entries, entry)
}

func (r *Recorder) selectMembers(role, service string) (members []cluster.Node) {
	for _, node := range r.config.Manifest.SelectRole(role) {
		if node.Service == service {
			members = append(members, node)
		}
	}
	return members
}

// callMethod sends the XRPC request that entry describes.
func (r *Recorder) callMethod(node cluster.Node, entry *Entry, token string, input any) *Entry {
	return r.sendRequest(node, "/xrpc/"+entry.Method, entry, token, input)
}

// sendRequest sends a GET, or a POST of input, and completes and records entry.
func (r *Recorder) sendRequest(node cluster.Node, path string, entry *Entry, token string, input any) *Entry {
	entry.Node, entry.Service, entry.Start = node.Name, node.Service, r.getTime()
	if err := r.exchange(node.URL+path+"?"+entry.Query, entry, token, input); err != nil {
		entry.Error = err.Error()
	}
	entry.End = r.getTime()
	if entry.Kind != kindSession {
		r.addEntry(entry)
	}
	return entry
}

func (r *Recorder) exchange(address string, entry *Entry, token string, input any) error {
	method, content := http.MethodGet, []byte(nil)
	if input != nil {
		var err error
		if content, err = json.Marshal(input); err != nil {
			return err
		}
		method = http.MethodPost
	}
	request, err := http.NewRequest(method, address, bytes.NewReader(content))
	if err != nil {
		return err
	}
	request.Header.Set("Content-Type", "application/json")
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	if len(entry.MinRevs) > 0 {
		var pairs []string
		for did, rev := range entry.MinRevs {
			pairs = append(pairs, did+"="+rev)
		}
		request.Header.Set("Mumble-Min-Rev", strings.Join(pairs, ", "))
	}
	response, err := r.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	body, err := io.ReadAll(io.LimitReader(response.Body, maxBodyBytes))
	if err != nil {
		return err
	}
	entry.Status, entry.Body, entry.Headers = response.StatusCode, bytes.Clone(body), map[string]string{}
	for _, name := range recordedHeaders {
		if value := response.Header.Get(name); value != "" {
			entry.Headers[name] = value
		}
	}
	return nil
}

// monitorHealth records when a node stops, hangs or shows another time, which
// confirms faults that were injected from outside.
func (r *Recorder) monitorHealth(ctx context.Context, node cluster.Node) {
	client := &http.Client{Transport: r.client.Transport, Timeout: time.Second}
	for previous := "up"; sleep(ctx, 2*retryInterval); {
		start, state := r.getTime(), "up"
		if response, err := client.Get(node.URL + "/healthz"); err == nil {
			response.Body.Close()
			if date, err := http.ParseTime(response.Header.Get("Date")); err == nil && time.Since(date).Abs() > 15*time.Second {
				state = fmt.Sprint("clock offset ", time.Until(date).Round(10*time.Second))
			}
		} else if r.getTime()-start >= int64(client.Timeout) {
			state = "unresponsive"
		} else {
			state = "down"
		}
		if state != previous {
			r.addEntry(&Entry{Kind: kindHealth, Method: state, Node: node.Name, Start: start, End: r.getTime()})
		}
		previous = state
	}
}

// object is a decoded JSON object whose absent fields read as zero values.
type object map[string]any

func decodeObject(content []byte) (decoded object) {
	_ = json.Unmarshal(content, &decoded) // A malformed body has no fields, which fails the checks.
	return decoded
}

func (o object) getText(name string) string { text, _ := o[name].(string); return text }

func (o object) getNumber(name string) int64 { number, _ := o[name].(float64); return int64(number) }

func (o object) getObject(name string) object { child, _ := o[name].(map[string]any); return child }

func (o object) getList(name string) (children []object) {
	values, _ := o[name].([]any)
	for _, value := range values {
		child, _ := value.(map[string]any)
		children = append(children, child)
	}
	return children
}

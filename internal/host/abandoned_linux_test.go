package host_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"mumble.social/mumble/internal/host/hosttest"
	"mumble.social/mumble/internal/platform/scheduler"
	"mumble.social/mumble/internal/sync/identity/identitytest"
)

// A member that resumes after a pause finds the request and the end of its connection together.
func TestWriteOfADisconnectedClientHasNoEffect(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t, directory: identitytest.Start(t)}
	_, members := startReplicatedHost(t, f.directory.URL)
	alice := members[0].CreateAccount("alice")
	f.writeItem(alice, "putRecord", "key", "later")
	body, err := json.Marshal(newItemWrite(alice, "key", ""))
	f.check(err)
	for _, member := range members {
		request, err := http.NewRequest(http.MethodPost, member.URL+"/xrpc/com.atproto.repo.deleteRecord", bytes.NewReader(body))
		f.check(err)
		request.Header = http.Header{"Authorization": {"Bearer " + alice.AccessToken}, "Content-Type": {"application/json"}}
		conn, err := net.Dial("tcp", request.URL.Host)
		f.check(err)
		defer conn.Close()
		raw, err := conn.(*net.TCPConn).SyscallConn()
		f.check(err)
		f.check(raw.Control(func(descriptor uintptr) {
			f.check(unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CORK, 1))
		}))
		f.check(request.Write(conn))
		f.check(conn.(*net.TCPConn).CloseWrite())
		response, err := io.ReadAll(conn)
		f.check(err)
		if _, records := f.verifyExport(alice); len(records) != 1 {
			t.Fatalf("the abandoned request deleted the record; response = %s", response)
		}
	}
}

// The context of a request on a connection that fastconn has adopted does not end with the connection.
func TestQueuedWriteOfADisconnectedClientIsNotCommitted(t *testing.T) {
	f := newFixture(t)
	f.checkQueuedWriteOfADisconnectedClient(f.host.URL)
}

// The leader cannot see the connection of a write that a follower has forwarded.
func TestForwardedWriteOfADisconnectedClientIsNotCommitted(t *testing.T) {
	t.Parallel()
	f := &fixture{TB: t, directory: identitytest.Start(t)}
	cluster, _ := startReplicatedHost(t, f.directory.URL)
	leader, followers := cluster.WaitForLeader()
	f.host = hosttest.Wrap(t, leader)
	f.alice = f.host.CreateAccount("alice")
	f.checkQueuedWriteOfADisconnectedClient(followers[0].URL)
}

// checkQueuedWriteOfADisconnectedClient sends the write to memberURL, while it occupies the processors of f.host.
func (f *fixture) checkQueuedWriteOfADisconnectedClient(memberURL string) {
	const adoptingWriteCount, queueDuration = 10, 200 * time.Millisecond
	conn, err := net.Dial("tcp", strings.TrimPrefix(memberURL, "http://"))
	f.check(err)
	defer conn.Close()
	responses := bufio.NewReader(conn)
	sendWrite := func(index int) {
		body, err := json.Marshal(newItemWrite(f.alice, fmt.Sprint("key", index), "text"))
		f.check(err)
		_, err = fmt.Fprintf(conn, "POST /xrpc/com.atproto.repo.putRecord HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer %s\r\n"+
			"Content-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", f.alice.AccessToken, len(body), body)
		f.check(err)
	}
	receiveResponse := func() {
		response, err := http.ReadResponse(responses, nil)
		f.check(err)
		_, err = io.Copy(io.Discard, response.Body)
		f.check(err)
	}
	for index := range adoptingWriteCount {
		sendWrite(index)
		receiveResponse()
	}

	// The account's earlier turns block, so each holds its processor for two ticks, and all of them for 3 s.
	var turns sync.WaitGroup
	defer turns.Wait()
	ctx, endTurns := context.WithCancel(f.Context())
	defer endTurns()
	var started sync.WaitGroup
	for range 300 * runtime.GOMAXPROCS(0) {
		started.Add(1)
		turns.Go(func() {
			ctx := awaitedContext{ctx, sync.OnceFunc(started.Done)}
			ticket, _ := f.host.Node.Scheduler.Acquire(ctx, scheduler.Key{Class: scheduler.Live, Account: string(f.alice.DID)})
			<-ctx.Done()
			ticket.Release()
		})
	}
	started.Wait()
	sendWrite(adoptingWriteCount)
	time.Sleep(queueDuration)
	f.check(conn.(*net.TCPConn).CloseWrite())
	receiveResponse()
	// A follower responds without waiting for the leader, which gets this request only after the cancellation.
	client := f.alice.Client
	client.BaseURL = memberURL
	f.expectError(f.call(client, "com.atproto.repo.putRecord", object{}), "InvalidRequest")
	endTurns()
	if _, records := f.verifyExport(f.alice); len(records) != adoptingWriteCount {
		f.Errorf("%d records were committed, expected the %d whose client waited", len(records), adoptingWriteCount)
	}
}

// awaitedContext reports each call of Done. Scheduler.Acquire makes it only once its caller is in the queue.
type awaitedContext struct {
	context.Context
	onWait func()
}

func (c awaitedContext) Done() <-chan struct{} {
	c.onWait()
	return c.Context.Done()
}

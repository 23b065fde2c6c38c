package host_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net"
	"net/http"
	"testing"

	"golang.org/x/sys/unix"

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

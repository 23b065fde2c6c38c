package plc

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"testing"
	"time"

	"github.com/gobwas/ws"
)

// scriptedConn reads from a script, and discards what is written.
type scriptedConn struct {
	net.Conn
	script io.Reader
}

func (c scriptedConn) Read(buffer []byte) (int, error) { return c.script.Read(buffer) }
func (scriptedConn) Write(data []byte) (int, error)    { return len(data), nil }
func (scriptedConn) SetDeadline(time.Time) error       { return nil }

func FuzzExportChannel(f *testing.F) {
	for _, message := range []string{"", "after=1&count=2&signed=true", "slots=0-1", `{"Mumble-Directory-Seq":["1"]}` + "\n{}", "null\n"} {
		f.Add(bytes.Repeat(ws.MustCompileFrame(ws.NewBinaryFrame([]byte(message))), 2))
	}
	f.Fuzz(func(t *testing.T, script []byte) {
		_ = serveChannel(t.Context(), scriptedConn{script: bytes.NewReader(script)}, func(_ context.Context, request ExportRequest) (ExportPage, error) {
			if request.Slots != nil || request.Count > MaxExportCount {
				t.Errorf("the server read %+v", request)
			}
			return ExportPage{}, nil
		})
		channel := &ExportChannel{conn: scriptedConn{}, reader: bufio.NewReader(bytes.NewReader(script))}
		for page, err := (ExportPage{}), error(nil); err == nil; page, err = channel.Export(t.Context(), ExportRequest{Count: 2}) {
			if len(page.Lines) > 2 {
				t.Errorf("the page has %d lines, expected at most 2", len(page.Lines))
			}
		}
	})
}

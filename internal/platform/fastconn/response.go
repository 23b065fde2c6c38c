package fastconn

import (
	"cmp"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

const (
	// maxCopiedBodyBytes is the size of the largest body that is sent in one write with its head.
	maxCopiedBodyBytes = 256 << 10
	// deadlineSlack is how much a deadline may fall short, which spares most requests a timer update.
	deadlineSlack = time.Second
)

// Fields is encoded header lines.
type Fields []byte

// Add appends a header. name must be in canonical form.
func (f Fields) Add(name, value string) Fields {
	if strings.IndexByte(value, '\n') >= 0 || strings.IndexByte(value, '\r') >= 0 {
		value = strings.NewReplacer("\r", " ", "\n", " ").Replace(value)
	}
	return append(f.Begin(name), value...).End()
}

// Begin starts a header, whose value the caller appends. That value must have no line break.
func (f Fields) Begin(name string) Fields { return append(append(f, name...), ": "...) }

// End follows the value of Begin.
func (f Fields) End() Fields { return append(f, lineEnd...) }

// Send writes a whole response, with fields in addition to w.Header, and gives the client timeout to receive it. fields
// must have Content-Type, and neither Content-Length nor Connection. On an adopted connection it allocates nothing.
// It reports no failure, because that means that the client is gone.
func Send(w http.ResponseWriter, status int, fields Fields, body []byte, timeout time.Duration) {
	if x, isAdopted := w.(*exchange); isAdopted {
		x.connection.writeResponse(status, x.responseHeader, fields, body, timeout)
		x.isSent, x.status = true, status
		return
	}
	header := w.Header()
	for line := range strings.Lines(string(fields)) {
		name, value, _ := strings.Cut(strings.TrimSuffix(line, lineEnd), ": ")
		header[name] = append(header[name], value)
	}
	header["Content-Length"] = []string{strconv.Itoa(len(body))}
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(timeout)) // The server clears it after the response.
	w.WriteHeader(status)
	_, _ = w.Write(body)
}

var outputPool = sync.Pool{New: func() any { return new(Fields) }}

// writeResponse takes Config.SendTimeout if timeout is zero.
func (c *connection) writeResponse(status int, header http.Header, fields Fields, body []byte, timeout time.Duration) {
	c.updateTimes(cmp.Or(timeout, c.server.config.SendTimeout))
	pooled := outputPool.Get().(*Fields)
	defer outputPool.Put(pooled)
	output := Fields(strconv.AppendInt(append((*pooled)[:0], "HTTP/1.1 "...), int64(status), 10))
	output = append(append(output, ' '), http.StatusText(status)...).End()
	for name, values := range header {
		switch name {
		case "Content-Length", "Transfer-Encoding", "Date":
		case "Connection":
			if len(values) > 0 && values[0] == "close" {
				c.mustClose.Store(true)
			}
		default:
			for _, value := range values {
				output = output.Add(name, value)
			}
		}
	}
	if output = append(append(output, fields...), c.dateField...); len(fields) == 0 && len(body) > 0 && header["Content-Type"] == nil {
		output = output.Add("Content-Type", "text/plain; charset=utf-8")
	}
	if status == http.StatusNoContent || status == http.StatusNotModified {
		body = nil
	} else {
		output = Fields(strconv.AppendInt(output.Begin("Content-Length"), int64(len(body)), 10)).End()
	}
	if c.mustClose.Load() {
		output = output.Add("Connection", "close")
	}
	copiedLength := min(len(body), maxCopiedBodyBytes)
	*pooled = append(output.End(), body[:copiedLength]...)
	_, err := c.socket.Write(*pooled)
	if err == nil && copiedLength < len(body) {
		_, err = c.socket.Write(body[copiedLength:])
	}
	if err != nil {
		c.mustClose.Store(true)
	}
}

// updateTimes can overwrite the deadline of requestClose, but serve checks mustClose afterwards.
func (c *connection) updateTimes(sendTimeout time.Duration) {
	now := time.Now()
	if now.Unix() != c.dateSecond {
		c.dateSecond, c.dateField = now.Unix(), Fields(now.UTC().AppendFormat(c.dateField[:0].Begin("Date"), http.TimeFormat)).End()
	}
	// Setting a deadline fails only if the socket is closed, and then so does the write.
	if deadline := now.Add(sendTimeout); deadline.Sub(c.writeDeadline).Abs() > max(deadlineSlack, sendTimeout/8) {
		c.writeDeadline = deadline
		_ = c.socket.SetWriteDeadline(deadline)
	}
	if deadline := now.Add(c.owner.IdleTimeout); c.owner.IdleTimeout > 0 && deadline.Sub(c.readDeadline) > max(deadlineSlack, c.owner.IdleTimeout/16) {
		c.readDeadline = deadline
		_ = c.socket.SetReadDeadline(deadline)
	}
}

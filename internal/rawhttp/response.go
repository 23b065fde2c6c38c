package rawhttp

import (
	"bytes"
	"cmp"
	"net/http"
	"strconv"
	"time"
)

// bufferedResponse is an http.ResponseWriter for a response with a body, which is sent in one write.
type bufferedResponse struct {
	header       http.Header
	status       int
	body, output bytes.Buffer
	date         string
	dateSeconds  int64
}

func (r *bufferedResponse) Header() http.Header { return r.header }

func (r *bufferedResponse) WriteHeader(status int) {
	if r.status == 0 && status >= http.StatusOK {
		r.status = status
	}
}

func (r *bufferedResponse) Write(data []byte) (int, error) { return r.body.Write(data) }

var generatedFields = map[string]bool{"Content-Length": true, "Transfer-Encoding": true, "Date": true}

// encode returns the whole response, which is valid until reset.
func (r *bufferedResponse) encode() []byte {
	if now := time.Now(); now.Unix() != r.dateSeconds {
		r.date, r.dateSeconds = now.UTC().Format(http.TimeFormat), now.Unix()
	}
	status := cmp.Or(r.status, http.StatusOK)
	head := strconv.AppendInt(append(r.output.AvailableBuffer(), "HTTP/1.1 "...), int64(status), 10)
	head = append(append(head, ' '), http.StatusText(status)...)
	head = append(append(head, "\r\nDate: "...), r.date...)
	head = strconv.AppendInt(append(head, "\r\nContent-Length: "...), int64(r.body.Len()), 10)
	r.output.Write(append(head, "\r\n"...))
	_ = r.header.WriteSubset(&r.output, generatedFields) // A bytes.Buffer does not fail.
	r.output.WriteString("\r\n")
	r.output.Write(r.body.Bytes())
	return r.output.Bytes()
}

func (r *bufferedResponse) reset() {
	clear(r.header)
	r.status = 0
	r.body.Reset()
	r.output.Reset()
}

package fastconn

import (
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"time"
)

const jsonContentType = "application/json; charset=utf-8"

func convertRequest(r *http.Request, headerNames []string) Request {
	client, err := netip.ParseAddrPort(r.RemoteAddr)
	request := Request{RawQuery: r.URL.RawQuery, IsLoopback: err == nil && client.Addr().IsLoopback()}
	for index, name := range headerNames {
		request.HeaderValues[index] = strings.Join(r.Header[name], ",")
	}
	return request
}

// standardWriter is the ResponseWriter of a connection that stays in net/http.
type standardWriter struct {
	response    http.ResponseWriter
	sendTimeout time.Duration
}

func (w standardWriter) SetHeader(name string, value []byte) {
	w.response.Header().Set(name, string(value))
}

func (w standardWriter) Send(status int, body []byte) {
	// The server clears the deadline after the response.
	_ = http.NewResponseController(w.response).SetWriteDeadline(time.Now().Add(w.sendTimeout))
	w.response.Header().Set("Content-Type", jsonContentType)
	w.response.Header().Set("Content-Length", strconv.Itoa(len(body)))
	w.response.WriteHeader(status)
	_, _ = w.response.Write(body)
}

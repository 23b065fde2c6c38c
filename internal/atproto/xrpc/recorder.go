package xrpc

import "net/http"

// HeaderRecorder is an http.ResponseWriter that keeps only the headers.
type HeaderRecorder http.Header

func (h HeaderRecorder) Header() http.Header            { return http.Header(h) }
func (h HeaderRecorder) WriteHeader(int)                {}
func (h HeaderRecorder) Write(body []byte) (int, error) { return len(body), nil }

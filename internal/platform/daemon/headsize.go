package daemon

import "net/http"

const (
	// maxHeadBytes bounds the request line and headers. net/http allows up to headSlackBytes more.
	maxHeadBytes   = 64 << 10
	headSlackBytes = 4 << 10
)

// LongRequests names one path whose request line and headers may have up to MaxBytes.
type LongRequests struct {
	Path     string
	MaxBytes int
}

// limitHeadSize applies maxHeadBytes to the other paths, since http.Server has one limit for all.
func (l LongRequests) limitHeadSize(next http.Handler) http.Handler {
	if l.MaxBytes <= maxHeadBytes {
		return next
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		headBytes := len(r.RequestURI) + len(r.Host)
		for name, values := range r.Header {
			for _, value := range values {
				headBytes += len(name) + len(value) + len(": \r\n")
			}
		}
		if headBytes > maxHeadBytes+headSlackBytes && r.URL.Path != l.Path {
			w.Header().Set("Connection", "close")
			w.WriteHeader(http.StatusRequestHeaderFieldsTooLarge)
			return
		}
		next.ServeHTTP(w, r)
	})
}

package pages

import (
	"bytes"
	"crypto/sha256"
	"io"
	"maps"
	"net/http"
	"regexp"
	"sync"
	"time"

	"mumble.social/mumble/internal/atproto/xrpc"
)

const (
	// replayLifetime is how long a form's page is returned to a second submission.
	replayLifetime     = 10 * time.Second
	maxSubmissionCount = 1024
)

// submission records the response to a form. Its fields may be read once done is closed.
type submission struct {
	done       chan struct{}
	header     http.Header
	status     int
	body       bytes.Buffer
	nextFormID string // That of the forms in body.
}

var formIDPattern = regexp.MustCompile(`action="[^"]*form_id=(\w+)`)

func (s *submission) Header() http.Header            { return s.header }
func (s *submission) WriteHeader(status int)         { s.status = status }
func (s *submission) Write(data []byte) (int, error) { return s.body.Write(data) }

func (s *submission) writeResponse(w http.ResponseWriter) {
	if maps.Copy(w.Header(), s.header.Clone()); s.status != 0 {
		w.WriteHeader(s.status)
		_, _ = w.Write(s.body.Bytes()) // A failure means that the client has disconnected.
	}
}

// ReplayDuplicates answers a form that has just succeeded with the same page again. A double click submits a form twice, and
// the browser shows only the second response. The query's form_id must be random in each rendered page.
func ReplayDuplicates(maxBodyBytes int64, handler xrpc.HandlerFunc) xrpc.HandlerFunc {
	var mutex sync.Mutex
	submissions := make(map[[sha256.Size]byte]*submission)
	return func(w http.ResponseWriter, r *http.Request) error {
		formID := r.URL.Query().Get("form_id")
		if formID == "" {
			return handler(w, r)
		}
		body, err := xrpc.ReadBody(r, maxBodyBytes)
		if err != nil {
			return err
		}
		r.Body = io.NopCloser(bytes.NewReader(body))
		key := sha256.Sum256(append([]byte(r.URL.RawQuery+"\n"), body...))
		own := &submission{done: make(chan struct{}), header: make(http.Header)}
		mutex.Lock()
		// Whoever submits a form of a response has seen that response, and repeats its request only on purpose.
		maps.DeleteFunc(submissions, func(_ [sha256.Size]byte, earlier *submission) bool { return earlier.nextFormID == formID })
		for first := submissions[key]; first != nil; first = submissions[key] {
			mutex.Unlock()
			if <-first.done; first.status == http.StatusOK {
				first.writeResponse(w)
				return nil
			}
			mutex.Lock()
		}
		if len(submissions) >= maxSubmissionCount {
			mutex.Unlock()
			return handler(w, r)
		}
		submissions[key] = own
		mutex.Unlock()
		removeSubmission := func() {
			mutex.Lock()
			defer mutex.Unlock()
			if submissions[key] == own {
				delete(submissions, key)
			}
		}
		defer func() {
			if match := formIDPattern.FindSubmatch(own.body.Bytes()); match != nil {
				mutex.Lock()
				own.nextFormID = string(match[1])
				mutex.Unlock()
			}
			if own.status == http.StatusOK {
				time.AfterFunc(replayLifetime, removeSubmission)
			} else {
				removeSubmission() // The next attempt of an overtaken form must be recorded too.
			}
			close(own.done)
		}()
		err = handler(own, r)
		own.writeResponse(w)
		return err
	}
}

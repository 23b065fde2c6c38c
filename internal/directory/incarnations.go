package directory

import (
	"net/http"
	"sync"

	"github.com/maypok86/otter/v2"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/xrpc"
)

// maxIncarnations bounds the table, to which anyone can add. A host whose entry is evicted announces it again.
const maxIncarnations = 50_000

// incarnationTable holds the restored hosts' incarnations, so that a group which a restore has replaced finds its
// successor's. It is only in the leader's memory, because each restored host checks its entry every second.
type incarnationTable struct {
	mutex   sync.Mutex // Held from the comparison with an entry until its replacement.
	entries *otter.Cache[incarnationKey, hostapi.Incarnation]
}

// incarnationKey includes the key that has signed, so that nobody else can replace a host's entry.
type incarnationKey struct{ hostURL, didKey string }

func (d *Directory) registerIncarnations(router *xrpc.Router) {
	table := &incarnationTable{entries: otter.Must(&otter.Options[incarnationKey, hostapi.Incarnation]{MaximumSize: maxIncarnations})}
	router.Query(hostapi.MethodGetIncarnation, d.ForwardToLeader(table.getIncarnation))
	router.Procedure(hostapi.MethodPutIncarnation, d.ForwardToLeader(table.putIncarnation))
}

func (t *incarnationTable) getIncarnation(w http.ResponseWriter, r *http.Request) error {
	query := r.URL.Query()
	incarnation, isKnown := t.entries.GetIfPresent(incarnationKey{query.Get("host"), query.Get("key")})
	if !isKnown {
		return xrpc.NewError(http.StatusNotFound, "HostNotFound", "host %.300q has announced no incarnation with key %.100q", query.Get("host"), query.Get("key"))
	}
	return xrpc.WriteJSON(w, incarnation)
}

func (t *incarnationTable) putIncarnation(w http.ResponseWriter, r *http.Request) error {
	const maxInputBytes = 1 << 10
	var input hostapi.HostIncarnation
	if err := xrpc.ReadJSON(r, maxInputBytes, &input); err != nil {
		return err
	}
	if !input.IsSignedBy(input.Key, input.HostURL) {
		return xrpc.InvalidRequest("the incarnation of host %q is not signed by its key", input.HostURL)
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	key := incarnationKey{input.HostURL, input.Key.DIDKey()}
	if stored, _ := t.entries.GetIfPresent(key); input.Number > stored.Number {
		t.entries.Set(key, input.Incarnation)
	}
	return xrpc.WriteJSON(w, struct{}{})
}

package identity

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/xrpc"
	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/durable"
)

// EvidenceFileName is the file in a data directory, and the path at a node's URL, that holds the first plc.Evidence
// against its directory.
const EvidenceFileName = "directory-evidence.json"

// reasonUnproven labels the alarm about a contradiction that a relay could have caused as well.
const reasonUnproven = "unproven"

// alarm reports a directory's misbehavior. One with evidence lasts until the file is deleted and the node restarts.
type alarm struct {
	node  *daemon.Node
	gauge *prometheus.GaugeVec

	mutex    sync.Mutex
	evidence []byte // As JSON.
}

func openAlarm(node *daemon.Node) (*alarm, error) {
	a := &alarm{node: node, gauge: promauto.With(node.Metrics).NewGaugeVec(prometheus.GaugeOpts{
		Name: "mumble_identity_directory_alarm", Help: "Above 0 if the directory's checkpoints contradict each other.",
	}, []string{"reason"})}
	for _, reason := range []string{plc.MisbehaviorFork, plc.MisbehaviorRollback, reasonUnproven} {
		a.gauge.WithLabelValues(reason)
	}
	node.Router.HandleFunc("GET /"+EvidenceFileName, a.serveEvidence)
	content, err := durable.ReadFile(node.FS, a.getPath())
	if errors.Is(err, fs.ErrNotExist) {
		return a, nil
	}
	var evidence plc.Evidence
	if err = errors.Join(err, json.Unmarshal(content, &evidence)); err == nil {
		err = a.raise(evidence)
	}
	if err != nil {
		return nil, fmt.Errorf("load %s: %w", a.getPath(), err)
	}
	return a, nil
}

func (a *alarm) getPath() string {
	return a.node.FS.PathJoin(a.node.DataDir, EvidenceFileName)
}

// raise fails only if evidence proves nothing.
func (a *alarm) raise(evidence plc.Evidence) error {
	misbehavior, err := evidence.Verify()
	if err != nil {
		return err
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.evidence == nil {
		a.evidence, _ = json.MarshalIndent(evidence, "", "  ") // Checkpoints and hashes always encode.
		writeErr := durable.WriteFile(a.node.FS, a.getPath(), a.evidence)
		a.node.Logger.Error("the directory has signed contradictory checkpoints; `mumble audit --evidence` verifies the file",
			"misbehavior", misbehavior, "file", a.getPath(), "writeError", writeErr)
	}
	a.gauge.WithLabelValues(misbehavior).Set(1)
	return nil
}

func (a *alarm) serveEvidence(w http.ResponseWriter, _ *http.Request) error {
	a.mutex.Lock()
	evidence := a.evidence
	a.mutex.Unlock()
	if evidence == nil {
		return xrpc.NewError(http.StatusNotFound, "NotFound", "this node has no evidence against its directory")
	}
	xrpc.WriteEncodedJSON(w, evidence)
	return nil
}

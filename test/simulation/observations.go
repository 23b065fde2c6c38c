package simulation

import (
	"context"
	"maps"
	"path/filepath"
	"slices"
	"strings"

	"mumble.social/mumble/internal/testing/checker"
	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/test/simulation/register"
)

// observations is what the clients have sent and received.
type observations struct {
	isBackfilled   bool // Every view has shown a post of every host.
	valueCount     int
	events         []history.Event
	registers      map[string]*register.Register
	posts          []postReference
	reports        map[*service][]string
	directoryReads map[*account][]directoryRead
	streams        map[*service]*eventStream
	subscribers    map[*service]*changeSubscriber
	missingBlobs   []missingBlob
	lossRecord
}

type missingBlob struct {
	blob
	response *response
}

func newObservations() observations {
	return observations{
		registers: make(map[string]*register.Register), reports: make(map[*service][]string), directoryReads: make(map[*account][]directoryRead),
		streams: make(map[*service]*eventStream), subscribers: make(map[*service]*changeSubscriber),
	}
}

func (w *world) record(event history.Event) { w.events = append(w.events, event) }

func (w *world) getRegister(key string) *register.Register {
	if w.registers[key] == nil {
		w.registers[key] = new(register.Register)
	}
	return w.registers[key]
}

func (w *world) addWrite(key, value string, interval history.Interval, outcome history.Outcome) *register.Write {
	write, target := &register.Write{Interval: interval, Value: value, Outcome: outcome}, w.getRegister(key)
	target.Writes = append(target.Writes, write)
	return write
}

// addResponse adds the write that r has asked for.
func (w *world) addResponse(key, value string, r *response) *register.Write {
	w.count(r.path[strings.LastIndex(r.path, ".")+1:] + " " + string(r.getOutcome()))
	return w.addWrite(key, value, r.Interval, r.getOutcome())
}

func (w *world) addRead(key string, r *response, value string, isNegated bool) {
	w.count("reads of private state")
	target := w.getRegister(key)
	target.Reads = append(target.Reads, register.Read{Interval: r.Interval, Node: r.node.name, Value: value, IsNegated: isNegated})
}

// checkRegisters checks everything that the history checker does not know of.
func (w *world) checkRegisters() {
	for _, key := range slices.Sorted(maps.Keys(w.registers)) {
		if read, err := w.registers[key].Check(); err != nil {
			relation := "is"
			if read.IsNegated {
				relation = "is not"
			}
			w.reportViolation("A2", "%s said at %s that %q %s %q, but %v", read.Node, w.formatTime(read.Received), key, relation, read.Value, err)
		}
	}
}

func (w *world) checkHistory() {
	w.recordRepeatedSignatures()
	w.applyLossLimit()
	for _, missing := range w.missingBlobs {
		if missing.post.Outcome == history.Acknowledged {
			w.reportViolation("A2", "%s said at %s that it lacks the blob %s of %s", missing.response.node.name, w.formatTime(missing.response.Received), missing.link, missing.post.DID)
		}
	}
	path := filepath.Join(w.directory, "history.zst")
	err := w.writeHistory(path)
	var report checker.Report
	if err == nil {
		report, err = checker.Check(context.Background(), checker.Options{FreshnessBound: checker.DefaultFreshnessBound}, path)
	}
	if err != nil {
		panic(err)
	}
	for _, violation := range report.Violations {
		var evidence strings.Builder
		for _, event := range violation.Evidence {
			evidence.WriteString("\n\t" + string(encodeJSON(event)))
		}
		w.reportViolation(violation.Promise, "%s: %s: %s%s", violation.Name, violation.DID, violation.Message, &evidence)
	}
	checked := report.Checked
	maps.Copy(w.result.Counts, map[string]int{
		"checked signed roots": checked.SignedRoots, "checked host reads": checked.HostReads, "checked view reads": checked.ViewReads, "checked messages": checked.Messages,
	})
}

func (w *world) writeHistory(path string) error {
	writer, err := history.Create(path)
	if err != nil {
		return err
	}
	header := &history.Header{Version: history.Version, Workload: "simulation", Started: history.TimeOf(w.startedAt), AccountSample: 1}
	for _, s := range w.views {
		header.Nodes = append(header.Nodes, history.Node{Name: s.name, Service: s.name, Role: s.role, URL: s.url})
	}
	writer.Record(history.Event{Header: header})
	for _, isDeclaration := range []bool{true, false} { // A subscriber also covers the accounts that were created after it.
		for _, event := range w.events {
			if (event.Account != nil) == isDeclaration {
				writer.Record(event)
			}
		}
	}
	writer.Record(history.Event{End: &history.End{Time: history.Now()}})
	return writer.Close()
}

package loader

import (
	"context"
	"slices"
	"strings"
	"sync"

	"mumble.social/mumble/internal/testing/history"
	"mumble.social/mumble/internal/testing/loadgen/session"
	"mumble.social/mumble/internal/testing/loadgen/transport"
)

// ExcludeLostViews removes from the network, in all shares alike, each view that one of them cannot reach. The run
// then fails, but still measures the others.
func (l *Loader) ExcludeLostViews(ctx context.Context) error {
	healthCtx, cancel := context.WithTimeout(ctx, l.Workload.RequestTimeout)
	defer cancel()
	var mutex sync.Mutex // Protects unreachable.
	var unreachable []string
	_ = session.ForEachView(l.Network.Views, func(view *transport.Service) error {
		if view.Call(healthCtx, transport.Get("/healthz"), nil) != nil {
			mutex.Lock()
			defer mutex.Unlock()
			unreachable = append(unreachable, view.Name)
		}
		return nil
	})
	lists, err := l.Rendezvous.Exchange(ctx, "lost", []byte(strings.Join(unreachable, " ")))
	if err != nil {
		return err
	}
	for _, list := range lists {
		for name := range strings.FieldsSeq(string(list)) {
			if slices.ContainsFunc(l.Network.Views, func(view *transport.Service) bool { return view.Name == name }) {
				l.Printf("%s is unreachable, and is left out", name)
				l.Recorder.RecordProblem("%s was unreachable after loading, and was left out of the run", name)
				l.History.Record(history.Event{LostView: &history.LostView{Service: name}})
				if err := l.Network.RemoveView(name); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

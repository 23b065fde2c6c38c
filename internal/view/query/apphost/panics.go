package apphost

import (
	"log/slog"
	"runtime/debug"
	"slices"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"mumble.social/mumble/app"
)

// ContainPanics returns a copy of the set for one node, in which a panic in a feed or a query is
// logged and counted, and fails only its request. The indexers do the same for Extract.
func (s *Set) ContainPanics(logger *slog.Logger, metrics prometheus.Registerer) *Set {
	if s == nil {
		return nil
	}
	reporter := &panicReporter{logger: logger, logs: rate.Sometimes{Interval: time.Second}}
	reporter.panics = promauto.With(metrics).NewCounterVec(prometheus.CounterOpts{Name: "query_app_panics_total", Help: "Panics of an app's feeds and queries."}, []string{"app"})
	contained := *s
	contained.apps = nil
	for _, original := range s.apps {
		hosted := *original
		hosted.Feeds, hosted.Queries = slices.Clone(hosted.Feeds), slices.Clone(hosted.Queries)
		for index, feed := range original.Feeds {
			hosted.Feeds[index] = reporter.wrapFeed(feed)
		}
		for index, query := range original.Queries {
			hosted.Queries[index].Handle = func(source app.Reader) (any, error) {
				defer reporter.recoverPanic(source)
				return query.Handle(source)
			}
		}
		contained.apps = append(contained.apps, &hosted)
	}
	return &contained
}

type panicReporter struct {
	logger *slog.Logger
	logs   rate.Sometimes
	panics *prometheus.CounterVec
}

func (p *panicReporter) wrapFeed(feed app.Feed) app.Feed {
	wrapped := feed
	if feed.Select != nil {
		wrapped.Select = func(source app.Reader) []app.List {
			defer p.recoverPanic(source)
			return feed.Select(source)
		}
	}
	if feed.GetPost != nil {
		wrapped.GetPost = func(source app.Reader, entry app.Entry) string {
			defer p.recoverPanic(source)
			return feed.GetPost(source, entry)
		}
	}
	if feed.Rank != nil {
		wrapped.Rank = func(source app.Reader, asOf time.Time) []string {
			defer p.recoverPanic(source)
			return feed.Rank(source, asOf)
		}
	}
	return wrapped
}

// recoverPanic must be deferred.
func (p *panicReporter) recoverPanic(source app.Reader) {
	cause := recover()
	if cause == nil {
		return
	}
	failed := source.(*reader)
	failed.failApp("panicked; the view's log has the cause")
	p.panics.WithLabelValues(failed.app.Name).Inc()
	p.logs.Do(func() {
		p.logger.Error("app panicked", "app", failed.app.Name, "error", cause, "stack", string(debug.Stack()))
	})
}

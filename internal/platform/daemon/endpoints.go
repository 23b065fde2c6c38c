package daemon

import (
	"net/http"
	"net/http/pprof"

	"github.com/prometheus/client_golang/prometheus/promhttp"

	"mumble.social/mumble/internal/atproto/xrpc"
)

// Readiness is the body of a successful /readyz response.
type Readiness struct {
	Ready  bool  `json:"ready"`
	Leader *bool `json:"leader,omitempty"` // Absent if the role is not replicated.
}

func registerEndpoints(node *Node, service Service) {
	version := Version()
	reportHealth := func(w http.ResponseWriter, _ *http.Request) error {
		return xrpc.WriteJSON(w, map[string]string{"status": "ok", "version": version})
	}
	node.Router.HandleFunc("GET /healthz", reportHealth)
	node.Router.Query("_health", reportHealth)
	node.Router.HandleFunc("GET /readyz", func(w http.ResponseWriter, _ *http.Request) error {
		return reportReadiness(w, service)
	})
	node.Router.Handle("GET /metrics", promhttp.HandlerFor(node.Metrics, promhttp.HandlerOpts{MaxRequestsInFlight: 16}))
	node.Router.HandleFunc("GET /debug/pprof/{profile}", node.RequireAdmin(serveProfile))
}

func reportReadiness(w http.ResponseWriter, service Service) error {
	readiness := Readiness{Ready: true}
	if member, ok := service.(Replicated); ok {
		readiness.Leader = new(member.IsLeader())
	}
	if err := service.Ready(); err != nil {
		notReady := xrpc.Unavailable("not ready: %v", err)
		notReady.Fields = map[string]any{"ready": false}
		if readiness.Leader != nil {
			notReady.Fields["leader"] = *readiness.Leader
		}
		return notReady
	}
	return xrpc.WriteJSON(w, readiness)
}

func serveProfile(w http.ResponseWriter, r *http.Request) error {
	switch name := r.PathValue("profile"); name {
	case "profile":
		pprof.Profile(w, r)
	case "trace":
		pprof.Trace(w, r)
	default:
		pprof.Handler(name).ServeHTTP(w, r)
	}
	return nil
}

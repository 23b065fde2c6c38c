package host_test

import (
	"net/http"
	"net/url"
	"sync/atomic"
	"testing"
)

func TestMigrationVersionIsReadableWithoutTheDirectory(t *testing.T) {
	const nsid = "com.atproto.server.checkAccountStatus"
	f := newFixture(t)
	var isFailing atomic.Bool
	gatewayURL := f.startDirectoryGateway(func(http.ResponseWriter, *http.Request) bool {
		if isFailing.Load() {
			panic(http.ErrAbortHandler)
		}
		return false
	})
	f.restartWith(func() { f.host.HostConfig.DirectoryURL = gatewayURL })
	expected := f.query(f.alice.Client, nsid, nil)["migrationVersion"]
	isFailing.Store(true)
	if actual := f.query(f.alice.Client, nsid, url.Values{"versionOnly": {"true"}})["migrationVersion"]; actual != expected {
		t.Errorf("migrationVersion = %v, expected %v", actual, expected)
	}
}

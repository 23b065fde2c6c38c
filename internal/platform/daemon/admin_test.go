package daemon_test

import (
	"net/http"
	"path/filepath"
	"testing"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestOnlyTheTokenOfTheCurrentGroupSecretIsValid(t *testing.T) {
	instance := daemontest.New(t, "test", openTestService)
	var tokens []string
	for _, secret := range []string{"", "the first secret of the group", "the second secret of the group"} {
		instance.Config.GroupSecret = secret
		instance.Restart()
		token, err := daemon.ReadSecretFile(filepath.Join(instance.Config.DataDir, daemon.AdminTokenFileName))
		if err != nil {
			t.Fatal(err)
		}
		tokens = append(tokens, token)
	}
	handler := instance.Node.RequireAdmin(func(http.ResponseWriter, *http.Request) error { return nil })
	for index, token := range append(tokens, "") {
		request := &http.Request{Header: http.Header{"Authorization": {"Bearer " + token}}}
		if err, isValid := handler(nil, request), index == 2; (err == nil) != isValid {
			t.Errorf("token %d: error %v, expected isValid=%t", index, err, isValid)
		}
	}
}

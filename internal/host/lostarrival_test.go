package host_test

import (
	"fmt"
	"testing"

	"mumble.social/mumble/internal/atproto/handover"
	"mumble.social/mumble/internal/host/hosttest"
)

// The directory names a host that has no import, as after a restore from before the move that no relay corrects.
func TestHostThatLacksTheImportOfAPublishedMoveRefusesAnotherMove(t *testing.T) {
	for _, isReturn := range []bool{false, true} {
		t.Run(fmt.Sprint("isReturn=", isReturn), func(t *testing.T) {
			f := newFixture(t)
			source, rotationKey := f.signUpWithKey("bob")
			f.post(source)
			destination := f.createIncomingAccount(source, hosttest.Start(t, f.directory.URL))
			if isReturn {
				f.check(f.importArchive(destination, f.export(source)))
				arrival{fixture: f, source: source, destination: destination, rotationKey: rotationKey}.publishOwnMove()
				f.check(f.call(destination.Client, activateAccount, nil))
				f.check(f.call(source.Client, "com.atproto.server.deactivateAccount", object{"onlyIfMoved": true}))
				source, destination = destination, source
			}
			expectLacksCommits := func(expected bool) {
				t.Helper()
				if status := f.query(destination.Client, "com.atproto.server.checkAccountStatus", nil); status["lacksCommits"] != expected {
					t.Errorf("status = %v, expected lacksCommits=%t", status, expected)
				}
			}
			f.post(source)
			expectLacksCommits(false)
			a := arrival{fixture: f, source: source, destination: destination, rotationKey: rotationKey}
			a.publishOwnMove()
			expectLacksCommits(true)
			input := arrival{fixture: f, source: destination, destination: source, rotationKey: rotationKey}.signOwnMove()
			input["did"] = source.DID
			f.expectError(f.call(destination.Client, handover.MethodFenceAccount, input), "RepoBehind")
			f.check(f.importArchive(destination, f.export(source)))
			expectLacksCommits(false)
			a.expectActivation(nil, 2)
		})
	}
}

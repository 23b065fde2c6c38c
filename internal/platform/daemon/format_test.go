package daemon_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"mumble.social/mumble/internal/platform/daemon"
	"mumble.social/mumble/internal/platform/daemon/daemontest"
)

func TestInterruptedMigrationResumesAndLaterVersionIsRefused(t *testing.T) {
	instance := daemontest.New(t, "test", openTestService)
	start := func(migrations ...daemon.Migration) error {
		instance.Open = func(node *daemon.Node) (*testService, error) {
			if err := node.MigrateFormat("heads", migrations...); err != nil {
				return nil, err
			}
			return openTestService(node)
		}
		return errors.Join(instance.TryStart(), instance.Stop())
	}
	var calls []int
	newMigration := func(version int, err error) daemon.Migration {
		return func() error {
			calls = append(calls, version)
			return err
		}
	}
	errInterrupted := errors.New("interrupted")
	if err := start(newMigration(3, nil), newMigration(4, errInterrupted)); !errors.Is(err, errInterrupted) {
		t.Fatalf("start returned %v, expected the migration's error", err)
	}
	for range 2 {
		if err := start(newMigration(3, nil), newMigration(4, nil), nil); err != nil || !slices.Equal(calls, []int{3, 4, 4}) {
			t.Fatalf("migrations to versions %v ran, error %v, expected [3 4 4]", calls, err)
		}
	}
	if err := start(nil, nil); err == nil || !strings.Contains(err.Error(), "heads format version 5 is unknown") {
		t.Fatalf("a release with version 4 got %v", err)
	}
	err := daemon.Run(t.Context(), instance.Config, func(node *daemon.Node) (daemon.Service, error) { return openTestService(node) })
	if err == nil || !strings.Contains(err.Error(), "heads format version 5 is unknown") {
		t.Fatalf("a release without that part got %v", err)
	}
}

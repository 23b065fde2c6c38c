package host_test

import "testing"

func TestRenewalOfTheLeaseThatOutlivesTheHostDoesNotReadItsStore(t *testing.T) {
	f := newRestoreFixture(t, 1)
	client := f.host.Service.GetBackend().Client
	f.check(f.host.Stop())
	if err := client.ReadRelayCopies(t.Context()); err == nil {
		t.Error("ReadRelayCopies() = nil after the shutdown, expected an error")
	}
}

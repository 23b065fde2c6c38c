package host_test

import (
	"testing"

	"mumble.social/mumble/internal/host/moderation"
)

// Until a term has an event, each change of an account needs a second attempt.
func TestBatchSucceedsBeforeTheFirstEventOfATerm(t *testing.T) {
	f := newFixture(t)
	batch := moderation.Batch{Accounts: []string{f.alice.Handle, f.host.CreateAccount("bob").Handle, f.host.FormatHandle("absent")}}
	f.restartWith(func() {})
	var output moderation.BatchOutput
	f.check(f.host.NewAdminClient().Procedure(t.Context(), moderation.MethodTakeDownAccounts, batch, &output))
	for index, result := range output.Results {
		if exists := index < 2; result.IsChanged != exists || result.IsTransient {
			t.Errorf("the result for %s is %+v, expected changed=%t and no transient error", batch.Accounts[index], result, exists)
		}
	}
}

package host_test

import (
	"fmt"
	"net/http"
	"testing"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/ids"
	"mumble.social/mumble/internal/atproto/plc"
	"mumble.social/mumble/internal/atproto/signing"
	"mumble.social/mumble/internal/cli/backup"
	"mumble.social/mumble/internal/testing/knownissue"
)

// activateRepeatedly returns the revision of a post, after more activations than a head has lost ranges.
func activateRepeatedly(t *testing.T, postsInEachStay bool) (keptRev ids.TID, lostRevs []hostapi.RevRange) {
	f := newFixture(t)
	m := &webMove{fixture: f, source: f.createWebAccount()}
	m.check(m.call(m.source.Client, activateAccount, nil))
	m.post(m.source.Account)
	keptRev = m.fetchHead(m.host).Rev
	for range hostapi.MaxLostRevRanges + 2 {
		if m.check(m.call(m.source.Client, activateAccount, nil)); postsInEachStay {
			m.post(m.source.Account)
		}
	}
	return keptRev, m.fetchHead(m.host).ListLostRevs()
}

func TestManyActivationsOfAWebAccountKeepTheRevisionOfItsLastWrite(t *testing.T) {
	if keptRev, lostRevs := activateRepeatedly(t, false); hostapi.ContainsRev(lostRevs, keptRev) || !hostapi.ContainsRev(lostRevs, keptRev+1) {
		t.Errorf("lost revisions = %v, expected those after the kept revision %s, but not that one", lostRevs, keptRev)
	}
}

func TestKnownIssueManyActivationsOfAWebAccountReportAKeptRevisionAsLost(t *testing.T) {
	var violation error
	if keptRev, lostRevs := activateRepeatedly(t, true); hostapi.ContainsRev(lostRevs, keptRev) {
		violation = fmt.Errorf("the host reports the kept revision %s as lost", keptRev)
	}
	knownissue.ExpectFailure(t, violation)
}

func TestBackupOfAReactivatedWebAccountDoesNotWarnAboutReplacedPreferences(t *testing.T) {
	f := newFixture(t)
	account := f.createWebAccount()
	var credentials plc.Data
	f.check(account.Client.Query(t.Context(), getCredentials, nil, &credentials))
	key, err := signing.ParseDIDKey(credentials.SigningKey())
	f.check(err)
	session, err := client.Resume(client.Session{
		DID: string(account.DID), Handle: account.Handle, Host: f.host.URL, AccessToken: account.AccessToken, RefreshToken: account.RefreshToken,
	}, client.Options{})
	f.check(err)
	target := backup.Backup{
		Directory: t.TempDir(), Keys: []signing.PublicKey{key}, HTTP: http.DefaultClient, ReportProgress: func(string) {},
		ReportWarning: func(warning string) { t.Errorf("the backup warns: %s", warning) },
	}
	for _, tag := range []string{"first", "second"} {
		preference := map[string]any{"$type": "app.bsky.actor.defs#interestsPref", "tags": []string{tag}}
		f.check(f.call(account.Client, "app.bsky.actor.putPreferences", map[string]any{"preferences": []any{preference}}))
		_, err := target.Update(t.Context(), session)
		f.check(err)
		f.check(f.call(account.Client, activateAccount, nil))
	}
}

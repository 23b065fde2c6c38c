package host_test

import "testing"

func TestRefreshTokenAuthorizesNoIrreversibleOperation(t *testing.T) {
	f := newFixture(t)
	for name, method := range map[string]string{"signer": signOperation, "deleter": deleteAccount} {
		for _, tokenState := range []string{"current", "replaced"} {
			account, _ := f.signUpWithKey(tokenState + "-" + name)
			if tokenState == "replaced" {
				refreshClient := account.Client
				refreshClient.Token = account.RefreshToken
				f.check(f.call(refreshClient, "com.atproto.server.refreshSession", nil))
			}
			if f.call(account.Client, method, object{"did": account.DID, "token": account.RefreshToken, "password": account.RefreshToken}) == nil {
				t.Errorf("%s accepted a %s refresh token", method, tokenState)
				continue
			}
			f.check(f.call(account.Client, method, object{"did": account.DID, "token": testPassword, "password": testPassword}))
		}
	}
}

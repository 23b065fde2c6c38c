package hostapi_test

import (
	"testing"
	"time"

	"mumble.social/mumble/internal/atproto/hostapi"
	"mumble.social/mumble/internal/atproto/signing"
)

func FuzzCheckHostToken(f *testing.F) {
	const hostURL = "https://host.test"
	key, now := signing.GenerateK256(), time.Unix(1_800_000_000, 0)
	token, err := hostapi.NewHostToken(hostapi.MethodListSeals, hostURL, now, key)
	if err == nil {
		err = hostapi.CheckHostToken(token, hostapi.MethodListSeals, hostURL, now.Add(time.Minute), key.Public())
	}
	if err != nil {
		f.Fatal(err)
	}
	for _, seed := range []string{token, "", ".", "1800000000.", "-9223372036854775808.AA", token[:len(token)-1]} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, candidate string) {
		for name, err := range map[string]error{
			"method": hostapi.CheckHostToken(candidate, hostapi.MethodGetIncarnation, hostURL, now, key.Public()),
			"host":   hostapi.CheckHostToken(candidate, hostapi.MethodListSeals, "https://other.test", now, key.Public()),
			"time":   hostapi.CheckHostToken(candidate, hostapi.MethodListSeals, hostURL, now.Add(time.Hour), key.Public()),
		} {
			if err == nil {
				t.Errorf("the token %q is accepted for another %s", candidate, name)
			}
		}
	})
}

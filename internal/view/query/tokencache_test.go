package query

import (
	"strconv"
	"testing"

	"mumble.social/mumble/internal/view/query/cache"
)

func TestSingleUseAndExpiredTokensDoNotDisplaceReusedOnes(t *testing.T) {
	tokens := newTokenCache(0)
	addToken := func(number int, expiresAt, now int64) {
		tokens.addToken(cachedToken{headerHash: cache.HashString(strconv.Itoa(number)), expiresAt: expiresAt}, now)
	}
	expectCached := func(first, count int, expected bool) {
		t.Helper()
		for number := first; number < first+count; number++ {
			if _, isCached := tokens.findToken(cache.HashString(strconv.Itoa(number))); isCached != expected {
				t.Errorf("token %d is cached: %t, expected %t", number, isCached, expected)
			}
		}
	}
	const reusedCount = tokensPerBucket - 1
	for number := range reusedCount {
		addToken(number, 60, 0)
	}
	expectCached(0, reusedCount, true)
	for number := 100; number < 200; number++ {
		addToken(number, 90, 30)
	}
	expectCached(0, reusedCount, true)
	for number := 200; number < 200+reusedCount; number++ {
		addToken(number, 120, 60)
	}
	expectCached(200, reusedCount, true)
	tokens.removeToken(cache.HashString("200"))
	expectCached(200, 1, false)
}

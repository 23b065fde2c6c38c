package plc

import (
	"math/rand/v2"
	"slices"
	"testing"

	"mumble.social/mumble/internal/atproto/ids"
)

func TestLostRevsSurviveAnOperation(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 500 {
		var ranges []RevRange
		rev := ids.TID(1)
		for range random.IntN(2 * maxLostRanges) {
			first := rev + 1 + ids.TID(random.IntN(5))
			rev = first + ids.TID(random.IntN(5))
			ranges = append(ranges, RevRange{first, rev})
		}
		data := Data{Services: map[string]Service{}}.WithKeptRev(rev + 1).WithLostRevs(append(slices.Clone(ranges), RevRange{rev + 2, rev + 3}))
		listed := data.ListLostRevs()
		for _, revs := range ranges {
			if !slices.ContainsFunc(listed, func(other RevRange) bool { return other.First <= revs.First && revs.Last <= other.Last }) {
				t.Fatalf("listed = %v, which lacks %v", listed, revs)
			}
		}
		if len(ranges) <= maxLostRanges && !slices.Equal(listed, ranges) || data.WithKeptRev(rev+9).ListLostRevs() != nil {
			t.Fatalf("listed = %v, expected %v, and none after the next move", listed, ranges)
		}
		if service, hasService := data.Services[lostRevsServiceID]; hasService {
			service.Endpoint = service.Endpoint[:random.IntN(len(service.Endpoint))]
			if data.Services[lostRevsServiceID] = service; !slices.Equal(data.ListLostRevs(), listed[:len(data.ListLostRevs())]) {
				t.Fatalf("the truncated endpoint %q gives %v", service.Endpoint, data.ListLostRevs())
			}
		}
	}
}

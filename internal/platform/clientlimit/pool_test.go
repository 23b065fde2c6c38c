package clientlimit

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
)

func TestPoolStaysWithinItsCapacityAndAdmitsAClientThatHoldsNothing(t *testing.T) {
	const capacity, maxAmount, clientCount = 1000, 50, 12
	for seed := range uint64(20) {
		random, pool := rand.New(rand.NewPCG(seed, 0)), NewPool(capacity)
		var held [clientCount][]*reservation
		for range 2000 {
			client, amount := random.IntN(1+random.IntN(clientCount)), 1+random.Int64N(maxAmount)
			if len(held[client]) > 0 && random.IntN(8) == 0 {
				pool.release(held[client][0])
				held[client] = held[client][1:]
				continue
			}
			var acquired *reservation
			acquired = pool.tryAcquire(amount, func() {
				if held[client] = slices.DeleteFunc(held[client], func(other *reservation) bool { return other == acquired }); len(held[client]) == 0 {
					t.Fatalf("seed %d: client %d has lost its only reservation", seed, client)
				}
			}, strconv.Itoa(client))
			if acquired != nil {
				held[client] = append(held[client], acquired)
			} else if len(held[client]) == 0 {
				t.Fatalf("seed %d: client %d holds nothing, and was refused %d", seed, client, amount)
			}
			var total int64
			for _, reservations := range held {
				var clientTotal int64
				for _, next := range reservations {
					clientTotal += next.amount
				}
				if total += clientTotal; clientTotal > capacity/2+maxAmount {
					t.Fatalf("seed %d: one client holds %d of %d", seed, clientTotal, capacity)
				}
			}
			if total > capacity || total != pool.usedAmount {
				t.Fatalf("seed %d: the clients hold %d of %d, and the pool counts %d", seed, total, capacity, pool.usedAmount)
			}
		}
	}
}

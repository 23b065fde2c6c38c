package scheduler

import (
	"strconv"
	"testing"
	"testing/synctest"
)

func takeAll(budget *Budget, tenantCount int) int64 {
	for tenant := range tenantCount {
		for budget.TryAcquire(strconv.Itoa(tenant), 1) {
		}
	}
	return budget.Used()
}

func TestShareLeavesHalfOfWhatIsFreeHoweverManyTenantsItHas(t *testing.T) {
	root := NewBudget(1200)
	first, second := root.NewShare(), root.NewShare()
	actual := [...]int64{takeAll(first, 1), takeAll(first, 1000), takeAll(second, 1000), root.Used()}
	if expected := [...]int64{400, 600, 300, 900}; actual != expected {
		t.Errorf("one tenant, the first share, the second and the root hold %v, expected %v", actual, expected)
	}
}

func TestReleaseInOneShareWakesAWaiterOfAnother(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		root := NewBudget(1200)
		first, second, third := root.NewShare(), root.NewShare(), root.NewShare()
		takeAll(first, 1000)
		takeAll(second, 1000)
		acquired := make(chan error, 1)
		go func() { acquired <- third.Acquire(t.Context(), "tenant", 400) }()
		if synctest.Wait(); len(acquired) > 0 {
			t.Fatal("400 were granted while 300 were free")
		}
		first.ReleaseAll()
		if err := <-acquired; err != nil || root.Used() != 700 {
			t.Errorf("error = %v with %d used, expected 700", err, root.Used())
		}
	})
}

package cluster

import "testing"

func TestComputeProcessorLimit(t *testing.T) {
	for _, test := range []struct {
		role                                string
		nodeCount, processorCount, expected int
	}{
		{RoleHost, 1, 32, 32},
		{RoleHost, 16, 32, 6},
		{RoleHost, 48, 32, 2},
		{RoleView, 48, 32, 12},
		{RoleView, 48, 2, 2},
	} {
		if actual := computeProcessorLimit(test.role, test.nodeCount, test.processorCount); actual != test.expected {
			t.Errorf("%+v: the limit is %d", test, actual)
		}
	}
}

package hostpolicy

import (
	"fmt"
	"slices"
	"testing"

	"mumble.social/mumble/internal/platform/netclient"
)

func TestCheckTarget(t *testing.T) {
	knownURLs := []string{"https://big.club.test", "https://port.test:8443", "https://parent.test", "https://child.parent.test"}
	for hostname, isAccepted := range map[string]bool{
		"big.club.test": true, "new.test": true, "lub.test": true, "parent.test": true, "https://club.test": true, "[::1]:80": true, "my_host.test": true,
		"*.club.test": false, "https://*.club.test": false, ".club.test": false, "big*": false, "a.test,b.test": false,
		"club.test": false, "big.club.test.": false, "port.test": false,
	} {
		hostURL, err := netclient.NormalizeURL(hostname)
		if err != nil {
			t.Fatal(err)
		}
		if err := CheckTarget(hostname, hostURL, slices.Values(knownURLs)); (err == nil) != isAccepted {
			t.Errorf("CheckTarget(%q) error = %v, expected acceptance: %t", hostname, err, isAccepted)
		}
	}
}

func TestCheckTargetAllocatesNothingForOtherDomains(t *testing.T) {
	const hostCount, maxAllocationCount = 10_000, 100
	var knownURLs []string
	for index := range hostCount {
		knownURLs = append(knownURLs, fmt.Sprintf("https://host%d.test", index))
	}
	allocationCount := testing.AllocsPerRun(10, func() {
		if err := CheckTarget("new.test", "https://new.test", slices.Values(knownURLs)); err != nil {
			t.Error(err)
		}
	})
	if allocationCount > maxAllocationCount {
		t.Errorf("allocations = %.0f for %d hosts, expected at most %d", allocationCount, hostCount, maxAllocationCount)
	}
}

package workloads_test

import (
	"flag"
	"log"
	"runtime"
	"strconv"
	"testing"
)

// processorsPerNetwork leaves room for other packages. The traffic is open-loop, so networks that saturate the machine
// make each other's requests time out.
const processorsPerNetwork = 6

// TestMain sets the default of -parallel.
func TestMain(m *testing.M) {
	if err := flag.Set("test.parallel", strconv.Itoa(max(1, runtime.GOMAXPROCS(0)/processorsPerNetwork))); err != nil {
		log.Fatal(err)
	}
	m.Run()
}

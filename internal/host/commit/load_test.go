package commit

import (
	"math"
	"testing"
	"time"
)

func TestWriteLoadDecays(t *testing.T) {
	var load writeLoad
	now := time.Now()
	load.add(100, now)
	if actual, expected := load.add(1, now.Add(loadTimeConstant)), 100/math.E+1; math.Abs(actual-expected) > 1e-6 {
		t.Errorf("load = %v, expected %v", actual, expected)
	}
}

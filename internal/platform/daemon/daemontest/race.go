//go:build race

package daemontest

// slowdownFactor is below the race detector's, which makes a step that is bound by computation about ten times as long.
const slowdownFactor = 4

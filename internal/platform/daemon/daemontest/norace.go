//go:build !race

package daemontest

const slowdownFactor = 1

//go:build !amd64

package k256lanes

// Supported reports whether the CPU has AVX2 or AVX-512 IFMA.
func Supported() bool { return false }

// MinGroupSize returns the number of signatures from which one group of lanes is faster than libsecp256k1.
func MinGroupSize() int { return LaneCount }

func verifyItems([]Item) { panic("k256lanes: unsupported architecture") }

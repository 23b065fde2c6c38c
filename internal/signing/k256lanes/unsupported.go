//go:build !amd64

package k256lanes

// Supported reports whether the CPU has AVX-512 IFMA.
func Supported() bool { return false }

func verifyItems([]Item) { panic("k256lanes: unsupported architecture") }

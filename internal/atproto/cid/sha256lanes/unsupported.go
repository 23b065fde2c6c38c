//go:build !amd64

package sha256lanes

const isSupported = false

func hashMessages([][]byte, []Digest) { panic("sha256lanes: unsupported architecture") }

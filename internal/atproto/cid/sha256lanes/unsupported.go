//go:build !amd64

package sha256lanes

const isSupported = false

type laneSet struct{}

func (*laneSet) hashShortMessages([][]byte, []Digest) { panic("sha256lanes: unsupported architecture") }

//go:build !amd64

package jsondeflate

var hasVectors = false

func (s *codeSet) writeVectorTokens(_, _ []byte) (bitWriter, bool) { return bitWriter{}, false }

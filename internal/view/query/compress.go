package query

import (
	"fmt"
	"net/http"
	"net/netip"
	"slices"
	"strings"
)

// minCompressedBytes is the size below which a response fits in a few packets either way.
const minCompressedBytes = 4096

// The cache of compressed segments takes this fraction of Config.CacheBytes, up to maxSegmentCacheBytes.
const (
	segmentCacheDivisor  = 32
	maxSegmentCacheBytes = 64 << 20
)

// Compression selects the clients whose large responses are compressed, if they accept gzip. That
// makes a timeline 4 times smaller, for 0.7 to 1.4 µs of CPU time per KB. See journal/decisions/response-compression.md.
type Compression uint8

// The values of Compression.
const (
	// CompressRemote, the default, excludes clients on loopback, where bytes cost almost nothing.
	CompressRemote Compression = iota
	// CompressAll suits a node behind a local proxy that does not compress.
	CompressAll
	// CompressNone suits a node whose network is much cheaper than its processors.
	CompressNone
)

// ParseCompression parses "remote", "all" or "none".
func ParseCompression(text string) (Compression, error) {
	if index := slices.Index([]string{CompressRemote: "remote", CompressAll: "all", CompressNone: "none"}, text); index >= 0 {
		return Compression(index), nil
	}
	return 0, fmt.Errorf("unknown value %q, expected remote, all or none", text)
}

func (c Compression) appliesTo(request *http.Request) bool {
	peer, _ := netip.ParseAddrPort(request.RemoteAddr) // A peer without an IP address counts as remote.
	return c == CompressAll || (c == CompressRemote && !peer.Addr().IsLoopback())
}

// acceptsGzip reports whether an Accept-Encoding header lists gzip without a weight of zero.
func acceptsGzip(header string) bool {
	for element := range strings.SplitSeq(header, ",") {
		if coding, weight, hasWeight := strings.Cut(element, ";"); strings.EqualFold(strings.TrimSpace(coding), "gzip") {
			return !hasWeight || strings.ContainsAny(weight, "123456789")
		}
	}
	return false
}

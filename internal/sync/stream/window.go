package stream

import (
	"fmt"
	"net/http"
	"strconv"
)

const (
	windowHeader    = "Mumble-Stream-Window"
	windowFormat    = "%d-%d"
	maxIssuedHeader = "Mumble-Max-Issued-Seq"
)

// Window is the range of events that a server had when a subscription began:
// those above TrimmedSeq, up to and including LastSeq. It is empty if they are equal.
type Window struct {
	TrimmedSeq, LastSeq int64
	// MaxIssuedSeq is the result of Config.GetMaxIssuedSeq if that is above LastSeq, and otherwise zero.
	MaxIssuedSeq int64
}

// String returns the value of the handshake header.
func (w Window) String() string { return fmt.Sprintf(windowFormat, w.TrimmedSeq, w.LastSeq) }

func parseWindow(header http.Header) *Window {
	window := new(Window)
	if _, err := fmt.Sscanf(header.Get(windowHeader), windowFormat, &window.TrimmedSeq, &window.LastSeq); err != nil {
		return nil
	}
	window.MaxIssuedSeq, _ = strconv.ParseInt(header.Get(maxIssuedHeader), 10, 64) // The header is optional.
	return window
}

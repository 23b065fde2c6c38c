package stream

import "fmt"

const (
	windowHeader = "Mumble-Stream-Window"
	windowFormat = "%d-%d"
)

// Window is the range of events that a server had when a subscription began:
// those above TrimmedSeq, up to and including LastSeq. It is empty if they are equal.
type Window struct {
	TrimmedSeq, LastSeq int64
}

// String returns the value of the handshake header.
func (w Window) String() string { return fmt.Sprintf(windowFormat, w.TrimmedSeq, w.LastSeq) }

func parseWindow(text string) *Window {
	window := new(Window)
	if _, err := fmt.Sscanf(text, windowFormat, &window.TrimmedSeq, &window.LastSeq); err != nil {
		return nil
	}
	return window
}

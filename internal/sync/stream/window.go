package stream

import (
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"strings"
)

const (
	windowHeader    = "Mumble-Stream-Window"
	windowFormat    = "%d-%d"
	maxIssuedHeader = "Mumble-Max-Issued-Seq"
	reusedHeader    = "Mumble-Reused-Seqs"
)

// SeqRange is the sequence numbers above AfterSeq, up to and including LastSeq.
type SeqRange struct{ AfterSeq, LastSeq int64 }

// Window is the range of events that a server had when a subscription began:
// those above TrimmedSeq, up to and including LastSeq. It is empty if they are equal.
type Window struct {
	TrimmedSeq, LastSeq int64
	// MaxIssuedSeq is the result of Config.GetMaxIssuedSeq if that is above LastSeq, and otherwise zero.
	MaxIssuedSeq int64
	ReusedSeqs   []SeqRange // The result of Config.ListReusedSeqs.
}

func (w Window) isReusedSeq(seq int64) bool {
	return slices.ContainsFunc(w.ReusedSeqs, func(reused SeqRange) bool { return reused.AfterSeq < seq && seq <= reused.LastSeq })
}

func formatSeqRanges(ranges []SeqRange) string {
	texts := make([]string, len(ranges))
	for index, next := range ranges {
		texts[index] = fmt.Sprintf(windowFormat, next.AfterSeq, next.LastSeq)
	}
	return strings.Join(texts, ",")
}

// String returns the value of the handshake header.
func (w Window) String() string { return fmt.Sprintf(windowFormat, w.TrimmedSeq, w.LastSeq) }

func parseWindow(header http.Header) *Window {
	window := new(Window)
	if _, err := fmt.Sscanf(header.Get(windowHeader), windowFormat, &window.TrimmedSeq, &window.LastSeq); err != nil {
		return nil
	}
	window.MaxIssuedSeq, _ = strconv.ParseInt(header.Get(maxIssuedHeader), 10, 64) // The header is optional.
	for text := range strings.SplitSeq(header.Get(reusedHeader), ",") {
		var reused SeqRange
		if _, err := fmt.Sscanf(text, windowFormat, &reused.AfterSeq, &reused.LastSeq); err == nil {
			window.ReusedSeqs = append(window.ReusedSeqs, reused)
		}
	}
	return window
}

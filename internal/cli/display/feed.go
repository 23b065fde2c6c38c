// Package display formats feeds and stream events for a terminal. All text
// from the network is escaped. It has no shared state.
package display

import (
	"cmp"
	"fmt"
	"io"
	"strings"

	"mumble.social/mumble/client"
	"mumble.social/mumble/internal/cli/terminal"
)

// WriteFeed prints a page of a feed. Every line of a post's text is prefixed,
// so that the text cannot pass for another post's heading.
func WriteFeed(output io.Writer, feed client.Feed) error {
	var text strings.Builder
	for _, item := range feed.Items {
		post := item.Post
		heading := formatAccount(post.Author) + "  " + post.Record.CreatedAt
		if post.Record.Reply != nil {
			heading += "  (reply)"
		}
		if item.Reason.By.DID != "" {
			heading += "  (reposted by " + formatAccount(item.Reason.By) + ")"
		}
		fmt.Fprintln(&text, terminal.EscapeLine(heading))
		for line := range strings.SplitSeq(post.Record.Text, "\n") {
			fmt.Fprintln(&text, "  |", terminal.Escape(strings.TrimSuffix(line, "\r")))
		}
		counts := fmt.Sprintf("replies %d, reposts %d, likes %d", post.ReplyCount, post.RepostCount, post.LikeCount)
		if post.LacksCounts {
			counts = "counts unavailable"
		}
		fmt.Fprintf(&text, "  %s  %s\n\n", counts, terminal.EscapeLine(post.URI))
	}
	_, err := io.WriteString(output, text.String())
	return err
}

func formatAccount(profile client.Profile) string {
	if profile.Handle == "handle.invalid" {
		return profile.DID
	}
	return "@" + cmp.Or(profile.Handle, profile.DID)
}

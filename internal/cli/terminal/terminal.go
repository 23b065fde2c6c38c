// Package terminal writes untrusted text to a terminal safely, reports
// progress, and reads passwords. A Progress belongs to one goroutine at a time.
package terminal

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"
	"unicode"

	"golang.org/x/term"

	"mumble.social/mumble/internal/platform/textfile"
)

// Escape replaces each character that a terminal could interpret, other than a
// line feed, with its \uXXXX form. It keeps encoded JSON valid and equivalent.
func Escape(text string) string {
	var escaped strings.Builder
	for _, character := range text { // Invalid UTF-8 becomes U+FFFD.
		isUnsafe := unicode.IsControl(character) || unicode.In(character, unicode.Bidi_Control, unicode.Zl, unicode.Zp)
		if isUnsafe && character != '\n' {
			fmt.Fprintf(&escaped, `\u%04x`, character)
		} else {
			escaped.WriteRune(character)
		}
	}
	return escaped.String()
}

// EscapeLine is Escape for text that must stay on one line.
func EscapeLine(text string) string {
	return strings.ReplaceAll(Escape(text), "\n", `\n`)
}

// Progress prints one line per activity, and at most one update of it per second.
type Progress struct {
	Output io.Writer

	activity  string
	printedAt time.Time
}

// Report takes a status of the form "activity" or "activity: detail".
func (p *Progress) Report(status string) {
	activity, _, _ := strings.Cut(status, ": ")
	if activity != p.activity || time.Since(p.printedAt) >= time.Second {
		p.activity, p.printedAt = activity, time.Now()
		fmt.Fprintln(p.Output, EscapeLine(status))
	}
}

// ReadPassword prompts without echo if input is a terminal, and otherwise reads its first line.
func ReadPassword(ctx context.Context, input io.Reader, promptOutput io.Writer, prompt string) (string, error) {
	if file, ok := input.(*os.File); ok && term.IsTerminal(int(file.Fd())) {
		fmt.Fprint(promptOutput, prompt)
		defer fmt.Fprintln(promptOutput)
		return readWithoutEcho(ctx, int(file.Fd()))
	}
	line, _, err := bufio.NewReader(input).ReadLine()
	if errors.Is(err, io.EOF) {
		return "", nil
	}
	return string(textfile.Decode(line)), err
}

// readWithoutEcho restores the terminal if ctx is canceled. The read cannot be
// interrupted, so its goroutine then lasts until the process exits.
func readWithoutEcho(ctx context.Context, descriptor int) (string, error) {
	state, err := term.GetState(descriptor)
	if err != nil {
		return "", err
	}
	var password []byte
	finished := make(chan error, 1)
	go func() {
		var err error
		password, err = term.ReadPassword(descriptor)
		finished <- err
	}()
	select {
	case err := <-finished:
		return string(password), err
	case <-ctx.Done():
		return "", errors.Join(ctx.Err(), term.Restore(descriptor, state))
	}
}

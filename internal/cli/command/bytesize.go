package command

import (
	"fmt"

	"github.com/dustin/go-humanize"
	"github.com/urfave/cli/v3"
)

// newByteSizeFlag returns a flag that takes a size such as 512MiB, 2GB or a
// number of bytes. Read it with getByteSize.
func newByteSizeFlag(name, usage, defaultSize string) *cli.StringFlag {
	return &cli.StringFlag{Name: name, Usage: usage, Value: defaultSize, Validator: func(text string) error {
		if _, err := humanize.ParseBytes(text); err != nil {
			return fmt.Errorf("got %q, expected a size such as 512MiB, below 16EiB", text)
		}
		return nil
	}}
}

func getByteSize(command *cli.Command, name string) int64 {
	size, _ := humanize.ParseBytes(command.String(name)) // Validated during parsing.
	return int64(min(size, 1<<62))
}

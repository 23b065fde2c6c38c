// Package fatal ends the process after an error from which a goroutine cannot return.
package fatal

import (
	"context"
	"log/slog"
	"os"
)

// Level marks the last record of a process. A handler that queues records must write this one before it returns.
const Level = slog.LevelError + 4

// Exit logs message at Level, and exits with status 1.
func Exit(logger *slog.Logger, message string, arguments ...any) {
	logger.Log(context.Background(), Level, message, arguments...)
	os.Exit(1)
}

// Package notice logs the few lines that no --log-level may hide, because a safe restore depends on them. It is apart
// from package logs so that a core may import it.
package notice

import (
	"context"
	"log/slog"
)

// Level lies above every level that --log-level takes. Package logs prints it as NOTICE, since nothing is wrong.
const Level = slog.LevelError + 4

// Log logs a line at Level.
func Log(log *slog.Logger, message string, args ...any) {
	log.Log(context.Background(), Level, message, args...)
}

package node

import (
	"io"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/bivane/fabric/internal/node/config"
	"github.com/bivane/fabric/internal/node/logging"
)

func newLogger(output io.Writer, settings *config.Config) *logging.Logger {
	// Otherwise the Go runtime ends the process when it writes to a standard error that nobody reads.
	signal.Ignore(syscall.SIGPIPE)
	var level slog.Level
	// config.Load has validated the level.
	_ = level.UnmarshalText([]byte(settings.LogLevel))
	options := &slog.HandlerOptions{Level: level}
	return logging.New(output, func(queue io.Writer) slog.Handler {
		if settings.LogFormat == "text" {
			return slog.NewTextHandler(queue, options)
		}
		return slog.NewJSONHandler(queue, options)
	})
}

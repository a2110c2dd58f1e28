package node

import (
	"io"
	"log/slog"
	"os/signal"
	"syscall"

	"github.com/bivane/fabric/internal/node/config"
	"github.com/bivane/fabric/internal/node/logging"
)

func newLogger(output io.Writer, settings *config.Config, level *slog.LevelVar) *logging.Logger {
	// Otherwise the Go runtime ends the process when it writes to a standard error that nobody reads.
	signal.Ignore(syscall.SIGPIPE)
	_ = level.UnmarshalText([]byte(settings.LogLevel)) // config.Load has validated the level.
	options := &slog.HandlerOptions{Level: level}
	return logging.New(output, func(queue io.Writer) slog.Handler {
		if settings.LogFormat == "text" {
			return slog.NewTextHandler(queue, options)
		}
		return slog.NewJSONHandler(queue, options)
	})
}

// reloadLogLevel applies the log_level that the configuration has now. Every other key needs a restart.
func (n *node) reloadLogLevel() {
	if n.config.Reload == nil {
		return
	}
	reloaded, err := n.config.Reload()
	if err != nil {
		n.logger.Error("reloading the configuration failed; log_level is unchanged", "error", err)
		return
	}
	_ = n.logLevel.UnmarshalText([]byte(reloaded.LogLevel)) // Reload has validated the level.
	settings := n.config.ListSharedSettings()
	settings["log_level"] = reloaded.LogLevel
	n.loop.Post(func() { n.fabric.Operations().SetSettings(settings) })
}

package cli

import (
	"io"
	"log/slog"
	"os/signal"
	"syscall"

	"kestrelsound.coop/islandline/internal/sys/logqueue"
)

// serviceLog returns the log of a command that runs until it is stopped. From then on the command
// outlives a reader of its standard error that stalls or ends, and can still exit.
func (s *session) serviceLog(level slog.Level, asJSON bool) *slog.Logger {
	logTo := func(to io.Writer) *slog.Logger {
		options := &slog.HandlerOptions{Level: level}
		if asJSON {
			return slog.New(slog.NewJSONHandler(to, options))
		}
		return slog.New(slog.NewTextHandler(to, options))
	}
	signal.Ignore(syscall.SIGPIPE)
	direct := logTo(s.Stderr)
	queue := logqueue.New(s.Stderr, func(lines uint64) { direct.Warn("the log was not being read, so lines were dropped", "lines", lines) })
	s.Stderr = queue
	s.AtClose(queue.Flush)
	return logTo(queue)
}

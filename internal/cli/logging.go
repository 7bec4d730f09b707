package cli

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"os"

	"github.com/coreos/go-systemd/v22/journal"
)

// setLogger sends the log to standard error, in the format that newHandler writes.
func setLogger[H slog.Handler](newHandler func(io.Writer, *slog.HandlerOptions) H) {
	format := func(w io.Writer) slog.Handler { return newHandler(w, nil) }
	handler := format(os.Stderr)
	if underSystemd, _ := journal.StderrIsJournalStream(); underSystemd { // a variable that can't be read is not systemd's
		handler = newJournalHandler(os.Stderr, format)
	}
	slog.SetDefault(slog.New(handler))
}

// journalHandler begins each line with its priority. systemd's journal takes every other line for mere information.
type journalHandler map[journal.Priority]slog.Handler

func newJournalHandler(w io.Writer, format func(io.Writer) slog.Handler) journalHandler {
	h := journalHandler{}
	for _, p := range []journal.Priority{journal.PriErr, journal.PriWarning, journal.PriInfo} {
		h[p] = format(priorityWriter{w, p})
	}
	return h
}

func (h journalHandler) of(level slog.Level) slog.Handler {
	switch {
	case level >= slog.LevelError:
		return h[journal.PriErr]
	case level >= slog.LevelWarn:
		return h[journal.PriWarning]
	}
	return h[journal.PriInfo]
}

func (h journalHandler) Enabled(ctx context.Context, level slog.Level) bool {
	return h.of(level).Enabled(ctx, level)
}

func (h journalHandler) Handle(ctx context.Context, r slog.Record) error {
	return h.of(r.Level).Handle(ctx, r)
}

func (h journalHandler) WithAttrs(attrs []slog.Attr) slog.Handler {
	return h.each(func(one slog.Handler) slog.Handler { return one.WithAttrs(attrs) })
}

func (h journalHandler) WithGroup(name string) slog.Handler {
	return h.each(func(one slog.Handler) slog.Handler { return one.WithGroup(name) })
}

func (h journalHandler) each(change func(slog.Handler) slog.Handler) journalHandler {
	changed := journalHandler{}
	for p, one := range h {
		changed[p] = change(one)
	}
	return changed
}

// priorityWriter relies on slog's handlers, which write each line in one call.
type priorityWriter struct {
	to       io.Writer
	priority journal.Priority
}

func (w priorityWriter) Write(line []byte) (int, error) {
	_, err := fmt.Fprintf(w.to, "<%d>%s", w.priority, line)
	return len(line), err
}

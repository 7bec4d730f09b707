package cli

import (
	"fmt"
	"io"
	"time"

	"requorum/client"
	"requorum/internal/wire/api"
)

// copiesShown keeps the status to one screen.
const copiesShown = 5

var copyHeadings = []any{"COPY TO", "ON", "FROM", "COPIED", "RATE", "TIME LEFT"}

// copyRows has the cells of the first few copies, for the terminal and for the console.
func copyRows(copies []client.Copy, most int) (rows [][]any) {
	for _, c := range firstOf(copies, most) {
		source, rate, left := c.Source, inBytes(c.BytesPerSecond)+"/s", (time.Duration(c.SecondsLeft) * time.Second).String()
		if c.Source == "" {
			source = "the backup store"
		} else if c.SourceMachine != "" {
			source += " on " + c.SourceMachine
		}
		if c.Installing || c.Bytes >= c.TotalBytes {
			rate, left = "-", "installing"
		} else if c.BytesPerSecond == 0 {
			rate, left = "-", "waiting"
		}
		rows = append(rows, []any{c.Volume, c.Machine, source, partOf(c.Bytes, c.TotalBytes), rate, left})
	}
	return rows
}

func showCopies(w io.Writer, copies []client.Copy, most int) {
	table := newColumns(w, copyHeadings...)
	for _, cells := range copyRows(copies, most) {
		table.row(cells...)
	}
	table.flush()
	if hidden := len(copies) - most; hidden > 0 {
		fmt.Fprintf(w, "%d more, with less time left, are shown by -o json.\n", hidden)
	}
}

// leftToCopy is empty unless an incident has something to copy.
func leftToCopy(s api.Status) string {
	i := s.Incident
	switch {
	case i == nil || i.BytesLeft == 0:
		return ""
	case i.BytesPerSecond == 0:
		return "up to " + inBytes(i.BytesLeft)
	}
	return fmt.Sprintf("up to %s, at %s/s", inBytes(i.BytesLeft), inBytes(i.BytesPerSecond))
}

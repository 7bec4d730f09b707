package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/mattn/go-isatty"

	"requorum/internal/core/fleet"
	"requorum/internal/core/message"
)

func onTerminal(w io.Writer) bool {
	if checked, ok := w.(*checkedWriter); ok {
		w = checked.to
	}
	file, ok := w.(*os.File)
	return ok && isatty.IsTerminal(file.Fd())
}

// columns is a table whose rows stay one line each, so that it can be piped to grep and awk.
type columns struct{ out *tabwriter.Writer }

func newColumns(w io.Writer, header ...any) columns {
	c := columns{tabwriter.NewWriter(w, 0, 0, 2, ' ', 0)}
	if len(header) > 0 {
		c.row(header...)
	}
	return c
}

func (c columns) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = oneLine(fmt.Sprint(cell))
	}
	fmt.Fprintln(c.out, strings.Join(texts, "\t"))
}

func (c columns) flush() { _ = c.out.Flush() }

// oneLine keeps text that came from a disk or a person from moving the terminal's cursor.
func oneLine(s string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, s)
}

// orDash prints a dash for a zero value, so that no cell is empty.
func orDash[T comparable](v T) string {
	var zero T
	if v == zero {
		return "-"
	}
	return fmt.Sprint(v)
}

// counted prints "1 cluster" or "2 clusters".
func counted[N ~int | ~int64 | ~uint64](n N, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	if stem, ok := strings.CutSuffix(noun, "y"); ok && !strings.HasSuffix(stem, "e") {
		noun = stem + "ie"
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

// firstFew lists at most n items, and counts the rest.
func firstFew[T ~string](items []T, n int) string {
	var texts []string
	for _, item := range items[:min(n, len(items))] {
		texts = append(texts, string(item))
	}
	if len(items) > n {
		return fmt.Sprintf("%s and %d more", strings.Join(texts, ", "), len(items)-n)
	}
	return strings.Join(texts, ", ")
}

func rounded(d time.Duration) string {
	if d < 10*time.Second {
		return fmt.Sprintf("%.1fs", max(0, d).Seconds())
	}
	return d.Round(time.Second).String()
}

func timestamp(t time.Time) string { return t.UTC().Format("2006-01-02 15:04:05Z") }

func describePause(p fleet.Pause) string {
	return fmt.Sprintf("by %s until %s: %s", p.By, timestamp(p.Until), p.Reason)
}

// sortedByName puts shop-2 before shop-10.
func sortedByName(clusters []message.Summary) []message.Summary {
	stem := func(c message.Summary) string { return strings.TrimRight(string(c.Name), "0123456789") }
	slices.SortFunc(clusters, func(a, b message.Summary) int {
		return cmp.Or(cmp.Compare(stem(a), stem(b)), cmp.Compare(len(a.Name), len(b.Name)), cmp.Compare(a.Name, b.Name))
	})
	return clusters
}

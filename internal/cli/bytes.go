package cli

import (
	"fmt"
	"io"

	"github.com/dustin/go-humanize"
)

func inBytes(n int64) string { return humanize.IBytes(uint64(n)) }

// partOf is a dash if the whole is not known.
func partOf(part, whole int64) string {
	if whole == 0 {
		return "-"
	}
	return inBytes(part) + " of " + inBytes(whole)
}

func showNeed(w io.Writer, of string, need, spare int64) {
	if need == 0 {
		return
	}
	fmt.Fprintf(w, "They would need %s of %s, and the other machines can spare %s", inBytes(need), of, inBytes(spare))
	if need > spare {
		fmt.Fprintf(w, ": %s too little", inBytes(need-spare))
	}
	fmt.Fprintln(w, ".")
}

package cli

import (
	"io"
	"os"

	"github.com/spf13/cobra"

	"requorum/internal/core/fleet"
	"requorum/internal/wire/pki"
)

// intermediateFlags name a company's own authority.
type intermediateFlags struct{ cert, key string }

func (f *intermediateFlags) add(cmd *cobra.Command) {
	cmd.Flags().StringVar(&f.cert, "authority-cert", "", "your company's intermediate certificate for this fleet, as a PEM `FILE`, with any others between it and the root")
	cmd.Flags().StringVar(&f.key, "authority-key", "", "its private key, as a PEM `FILE`")
	cmd.MarkFlagsRequiredTogether("authority-cert", "authority-key")
}

func (f *intermediateFlags) set() bool { return f.cert != "" || f.key != "" }

// read returns the zero value if none is named.
func (f *intermediateFlags) read() (none pki.Intermediate, _ error) {
	if !f.set() {
		return none, nil
	}
	var texts [2][]byte
	for i, path := range []string{f.cert, f.key} {
		file, err := os.Open(path)
		if err == nil {
			texts[i], err = io.ReadAll(io.LimitReader(file, pki.MaxIntermediateBytes+1))
			_ = file.Close() // it was only read
		}
		if err != nil {
			return none, fleet.Refuse(fleet.Invalid, "the authority can't be read: %v", err)
		}
	}
	return pki.ReadIntermediate(texts[0], texts[1])
}

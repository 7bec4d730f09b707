package relay

import (
	"os"
	"path/filepath"

	"requorum/internal/durable"
	"requorum/internal/wire/api"
)

// A copy's members keep the way to an old cluster that needs its seats for a quorum, since the ledger may be lost before the copy opens.
const dismissedFile = "dismissed.json"

var dismissedEnvelope = durable.Envelope{Version: 1, Owner: dismissedFile}

func writeDismissed(volume string, old api.Dismissed) error {
	text, err := dismissedEnvelope.Wrap(old)
	if err != nil {
		return err
	}
	return durable.WriteFile(filepath.Join(volume, dismissedFile), text, 0o600)
}

// ReadDismissed returns zero if there is no sound note. Another member may have one.
func ReadDismissed(volume string) (old api.Dismissed) {
	if text, err := os.ReadFile(filepath.Join(volume, dismissedFile)); err != nil || dismissedEnvelope.Open(text, &old) != nil {
		return api.Dismissed{}
	}
	return old
}

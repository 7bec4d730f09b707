package cli

import (
	"io"
	"log/slog"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEachLineForTheJournalBeginsWithItsPriority(t *testing.T) {
	var out strings.Builder
	log := slog.New(newJournalHandler(&out, func(w io.Writer) slog.Handler { return slog.NewTextHandler(w, nil) })).With("cluster", "shop")
	log.Debug("hidden")
	log.Info("calm")
	log.Warn("worried")
	log.Error("failed")
	require.Regexp(t, `^<6>time=.*calm cluster=shop\n<4>time=.*worried cluster=shop\n<3>time=.*failed cluster=shop\n$`, out.String())
}

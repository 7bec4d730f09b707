package member

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/message"
)

func TestOnlyACertificateThatIsStillShownIsReported(t *testing.T) {
	var e endingCertificate
	day := func(n int) time.Time { return time.Date(2027, 1, n, 0, 0, 0, 0, time.UTC) }
	require.Equal(t, day(76).Sub(day(0)), e.note(day(90), day(0)))
	require.Zero(t, e.end(day(80)), "its holder may have renewed it since")

	require.Equal(t, showEvery, e.note(day(90), day(80)))
	e.note(day(92), day(80))
	e.note(day(170), day(80))
	require.Equal(t, message.StampOf(day(90)), e.end(day(81)))
	require.Zero(t, e.end(day(82)))
	e.note(day(92), day(82))
	require.Equal(t, message.StampOf(day(92)), e.end(day(82)))
}

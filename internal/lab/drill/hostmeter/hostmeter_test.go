package hostmeter

import (
	"bytes"
	"context"
	"encoding/json"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestWhatIsRecordedCanBeReadBackThoughItsLastLineWasCutShort(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var file bytes.Buffer
	began, lines := time.Now(), 0
	require.NoError(t, Record(ctx, func(s Sample) error {
		if lines++; lines == 5 {
			stop()
		}
		return json.NewEncoder(&file).Encode(s)
	}))
	file.Truncate(file.Len() - 20)
	samples, err := Read(&file, began, time.Now())
	require.NoError(t, err)
	require.Len(t, samples, lines-1)

	require.Nil(t, Around(samples, began.Add(-time.Hour), samples[2].At), "it began too late")
	require.Nil(t, Around(samples, samples[0].At, time.Now()), "it ended too soon")
	pair := Around(samples, samples[0].At.Add(time.Microsecond), samples[2].At.Add(time.Microsecond))
	require.Equal(t, []Sample{samples[0], samples[3]}, pair)
	u, moved := Between(pair[0], pair[1])
	require.True(t, moved)
	require.InDelta(t, 1, u.Computing+u.Kernel+u.Network+u.Withheld+u.Disk+u.Idle, 1e-6)
}

func TestAnotherKindOfFileIsRefused(t *testing.T) {
	for _, text := range []string{"words", `{"version": 1}`} {
		_, err := Read(strings.NewReader(text), time.Time{}, time.Now())
		require.Error(t, err, text)
	}
}

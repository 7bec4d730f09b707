package fleetfile

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/fleet"
)

func TestAWrittenClusterIsReadBackTheSame(t *testing.T) {
	spec := fleet.Spec{
		Name: "a", Members: 3, Priority: -4, Labels: fleet.Labels{"Team": "007", "team": "null"}, Layout: []string{"a", "b", "c"}, Mirror: fleet.MirrorAll, Retention: 90 * time.Minute,
		Tuning: fleet.Tuning{QuotaBytes: 1_500_000_001, RequestBytes: 1536 << 10, TxnOps: 7, Compaction: 10*time.Hour + 10*time.Second, WatchProgress: 100 * time.Millisecond, LogLevel: "warn", Retry: true},
	}
	text, err := json.MarshalIndent(Written(spec), "", "\t")
	require.NoError(t, err)
	read, err := ParseCluster("a", text)
	require.NoError(t, err)
	require.Equal(t, spec, read)
}

func TestAWrongClusterIsRefusedWithItsCause(t *testing.T) {
	for text, want := range map[string]string{
		`{"name": "b"}`: "no other name", `{"count": 2}`: "no count", `{"size": 3}`: `no field "size"`, `{"layout": ["a"]}`: "1 places for 3",
		`{"labels": {"a": "b,c"}}`: `"a=b,c"`, `{"labels": ["a"]}`: "must be a mapping", ``: "empty",
	} {
		_, err := ParseCluster("a", []byte(text))
		require.ErrorContains(t, err, want, text)
	}
}

package api

import (
	"encoding/base64"
	"encoding/hex"
	"encoding/json"
	"testing"
	"testing/quick"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/protowire"

	"requorum/internal/core/fleet"
)

// Every field is drawn at random, so one that is added and not packed fails here.
func TestHintsSurvivePacking(t *testing.T) {
	require.NoError(t, quick.Check(func(a, b VolumeHint) bool {
		sent, got := Report{Volumes: VolumeHints{a, {}, b}}, Report{}
		text, err := json.Marshal(sent)
		require.NoError(t, err)
		require.NoError(t, json.Unmarshal(text, &got))
		require.Equal(t, sent, got)
		return true
	}, nil))
}

func TestAHintThatIsCutShortIsRefused(t *testing.T) {
	text, err := VolumeHints{{Volume: "shop.1", Member: 1 << 32}}.MarshalText()
	require.NoError(t, err)
	for n := 1; n < len(text); n++ {
		require.Error(t, new(VolumeHints).UnmarshalText(text[:n]), n)
	}
}

// A later agent may send fields that this operator has never heard of, between the known ones or after them.
func TestFieldsOfALaterDayAreSkipped(t *testing.T) {
	hint := func(parts ...func(*fields)) []byte {
		var f fields
		for _, part := range parts {
			part(&f)
		}
		return f.data
	}
	number := func(n protowire.Number, v uint64) func(*fields) { return func(f *fields) { numberField(f, n, &v) } }
	text := func(n protowire.Number, v string) func(*fields) { return func(f *fields) { textField(f, n, &v) } }
	var frame fields
	frame.add(hintField, hint(number(4, 70), number(15, 9), text(16, "shop.1"), number(22, 1), text(900, "later")))
	frame.add(hintField, hint(number(earlierField, 1), number(4, 5), number(15, 9)))
	frame.add(900, []byte("later"))

	got, err := new(ReportReader).Read(frame.data, nil)
	require.NoError(t, err)
	at := func(i fleet.Index) VolumeHint {
		return VolumeHint{Volume: "shop.1", Running: true, Floor: fleet.Floor{Commit: fleet.Position{Index: i}}}
	}
	require.Equal(t, VolumeHints{at(70), at(75)}, got.Volumes)
}

// Floors never fall, so an operator that read one field for another would condemn sound volumes.
func TestEachFieldKeepsItsNumber(t *testing.T) {
	packed, err := hex.DecodeString("1a3c100118022003280430053806820103612e318a0101759001079a0105656d707479a00108a80109b00101b80101c00101c80101d00101d80101e00101")
	require.NoError(t, err)
	var got VolumeHints
	require.NoError(t, got.UnmarshalText(base64.RawStdEncoding.AppendEncode(nil, packed)))
	require.Equal(t, VolumeHints{{
		Floor: fleet.Floor{Starts: 1, Commit: fleet.Position{Term: 2, Index: 3}, Revision: 4}, Bytes: 5, Latency: 6,
		Volume: "a.1", UID: "u", Member: 7, Fault: fleet.Empty, Tuning: fleet.Tuning{QuotaBytes: 8, Compaction: 9},
		Running: true, Serving: true, Leads: true, Sealed: true, NoSpace: true, Lagging: true, Barred: true,
	}}, got)
}

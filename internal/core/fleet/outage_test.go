package fleet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// span takes seconds, and zero for a time that is not known.
func span(from, to int64) (s Span) {
	if from != 0 {
		s.From = time.Unix(from, 0)
	}
	if to != 0 {
		s.To = time.Unix(to, 0)
	}
	return s
}

func TestAnOutageIsWhenNoVoterServed(t *testing.T) {
	for name, c := range map[string]struct {
		voters []Span
		want   Span
	}{
		"a new cluster":                        {[]Span{span(0, 10), span(0, 10), span(0, 11)}, Span{}},
		"one member was away":                  {[]Span{span(100, 200), span(0, 10), span(0, 10)}, Span{}},
		"and the others were since replaced":   {[]Span{span(100, 200), span(0, 500), span(0, 600)}, Span{}},
		"two ran out of lease, and one died":   {[]Span{span(160, 370), span(159, 371), span(100, 0)}, span(160, 370)},
		"a survivor, and a volume that moved":  {[]Span{span(101, 371), span(0, 370)}, span(101, 370)},
		"two died, and the third is still out": {[]Span{span(100, 0), span(100, 0), span(102, 0)}, span(102, 0)},
		"they came back one after another":     {[]Span{span(100, 260), span(101, 280), span(100, 0)}, span(101, 260)},
		"one came back, and two are unheard":   {[]Span{span(100, 260), span(101, 0), span(100, 0)}, Span{}},
		"one died after an old outage":         {[]Span{span(100, 200), span(100, 200), span(900, 0)}, Span{}},
	} {
		require.Equal(t, c.want, CommonSpan(c.voters, nil), name)
	}
}

func TestEachOutageIsRecordedOnce(t *testing.T) {
	c := Cluster{State: State{Opened: 2}}
	for _, s := range []Span{{}, span(10, 0), span(10, 12), span(100, 200), span(101, 202), span(300, 310)} {
		c.NoteOutage(s)
	}
	require.Equal(t, []Outage{{span(100, 200), 2}, {span(300, 310), 2}}, c.Outages)
}

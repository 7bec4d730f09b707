package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var now = time.Unix(1e9, 0)

func request(class Class, priority int, trouble, queued time.Duration) Request {
	return Request{Class: class, Priority: priority, Since: now.Add(-trouble), Queued: now.Add(-queued)}
}

func TestClassThenPriorityThenAge(t *testing.T) {
	want := []Request{
		request(Down, 9, time.Second, 0),
		request(Down, 0, time.Minute, 0),
		request(Down, 0, time.Second, time.Second),
		request(Down, -1, time.Hour, 0),
		request(Hedge, 100, time.Hour, 0),
		request(NoSpare, 100, time.Hour, 0),
		request(Repair, 100, time.Hour, 0),
		request(Background, 100, time.Hour, 0),
	}
	got := slices.Clone(want)
	slices.Reverse(got)
	slices.SortFunc(got, func(a, b Request) int { return a.Compare(b, now) })
	require.Equal(t, want, got)
}

func TestNothingStarves(t *testing.T) {
	urgent := request(Down, 1_000_000, time.Hour, 0)
	for class := Down; class <= Background; class++ {
		climb := time.Duration(class) * ageing
		require.Positive(t, request(class, -5, climb, climb-time.Second).Compare(urgent, now), "%v, too soon", class)
		require.Negative(t, request(class, -5, climb, climb).Compare(urgent, now), "%v, in time", class)
	}
}

func TestALongQueueKeepsItsOrderOfPriority(t *testing.T) {
	older, dearer := request(Down, 0, time.Hour, 3*ageing+time.Second), request(Down, 1, time.Minute, 3*ageing)
	require.Negative(t, dearer.Compare(older, now))
}

func TestAdmits(t *testing.T) {
	first := request(NoSpare, 1, 0, 0)
	for name, c := range map[string]struct {
		resource Resource
		want     bool
	}{
		"the zero value grants nothing":     {Resource{}, false},
		"room":                              {Resource{InUse: 1, Limit: 2}, true},
		"full":                              {Resource{InUse: 2, Limit: 2}, false},
		"a rival of a better class":         {Resource{Limit: 2, Rivals: []Rank{{Repair, 0}, {Down, 0}}}, false},
		"a rival of a higher priority":      {Resource{Limit: 2, Rivals: []Rank{{NoSpare, 2}}}, false},
		"equal rivals must not both wait":   {Resource{Limit: 2, Rivals: []Rank{{NoSpare, 1}}}, true},
		"priority does not outrank a class": {Resource{Limit: 2, Rivals: []Rank{{Repair, 99}}}, true},
	} {
		require.Equal(t, c.want, c.resource.Admits(first, now), name)
	}
}

func TestWindowFollowsTheSchedulersRate(t *testing.T) {
	require.Equal(t, 1, Window(0), "an idle queue must be able to start")
	for rate := 1; rate <= 1000; rate++ {
		require.GreaterOrEqual(t, Window(rate), Window(rate-1))
		require.LessOrEqual(t, time.Duration(Window(rate)-1)*time.Second/time.Duration(rate), queueTarget)
	}
	require.Greater(t, Window(500), Window(5))
}

func TestAHeadStartOrdersOneFaultAndReversesItsHedges(t *testing.T) {
	for class, sign := range map[Class]int{Down: -1, Hedge: 1} {
		ahead, other := request(class, 0, time.Second, 0), request(class, 0, 2*time.Second, 0)
		ahead.HeadStart = 2 * time.Second
		require.Equal(t, sign, ahead.Compare(other, now), class)
		require.Equal(t, -sign, ahead.Compare(request(class, 0, time.Minute, 0), now), "an earlier fault")
	}
}

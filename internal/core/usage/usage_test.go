package usage

import (
	"encoding/json"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/activity"
	"requorum/internal/core/fleet"
)

var noon = time.Date(2027, 1, 10, 12, 0, 0, 0, time.UTC)

func at(minutes float64) time.Time { return noon.Add(time.Duration(minutes * float64(time.Minute))) }

// accounts is a book that is stored and read again for each entry.
type accounts struct {
	*testing.T
	stored []byte
	closed []Period
}

func (a *accounts) book() (b Book) {
	if a.stored != nil {
		require.NoError(a, json.Unmarshal(a.stored, &b))
	}
	return b
}

func (a *accounts) enter(minute float64, shop *Sight, readings ...*activity.Reading) {
	b, sights := a.book(), map[fleet.ClusterUID]Sight{}
	if shop != nil {
		sights["u"] = *shop
	}
	if closed := b.Enter(at(minute), sights, readings); closed != nil {
		a.closed = append(a.closed, *closed)
	}
	var err error
	a.stored, err = json.Marshal(b)
	require.NoError(a, err)
}

func (a *accounts) sum(from, to float64) Period {
	var periods []Period
	for _, p := range append(a.closed, a.book().Hour) {
		if !p.From.Before(at(from)) {
			periods = append(periods, p)
		}
	}
	return Sum(periods, Span{at(from), at(to)})
}

func wrote(began float64, writes int64) *activity.Reading {
	return &activity.Reading{Run: activity.Run{UID: "u", Began: at(began).UnixNano()}, Cluster: "shop", Tally: activity.Tally{Counts: activity.Counts{Writes: writes}}}
}

func TestEachCallAndSecondIsCountedOnceWhoeverKeepsTheBook(t *testing.T) {
	for seed := range uint64(20) {
		a, draw, shop := accounts{T: t}, rand.New(rand.NewPCG(seed, 0)), &Sight{Name: "shop", Bytes: 10}
		a.enter(0, shop)
		// A member restarts every 50 minutes, and takes a write a minute. Operators have stale readings, none, or a clock that is behind.
		readings := func(minute int) (all []*activity.Reading) {
			for began := 0; began < minute; began += 50 {
				all = append(all, wrote(float64(began), int64(min(minute-began, 50))))
			}
			return all
		}
		for minute := 1; minute < 200; minute += 1 + draw.IntN(3) {
			a.enter(float64(minute)-draw.Float64()*2, shop, readings(minute-draw.IntN(5))...)
			a.enter(float64(minute), shop)
		}
		a.enter(200, shop, readings(200)...)
		whole := a.sum(0, 200).Rows["u"]
		require.Equal(t, Row{Name: "shop", Existed: Span{at(0), at(200)}, ByteSeconds: 10 * 200 * 60, Counts: activity.Counts{Writes: 200}}, whole)
		first, rest := a.sum(0, 60).Rows["u"], a.sum(60, 200).Rows["u"]
		require.EqualValues(t, 10*3600, first.ByteSeconds)
		require.Equal(t, whole.Counts, first.Plus(rest.Counts))
	}
}

func TestARunThatMayHaveBeenCountedIsNotCountedAgain(t *testing.T) {
	a, shop := accounts{T: t}, &Sight{Name: "shop"}
	a.enter(0, shop, wrote(-600, 1000)) // from before the book
	a.enter(1, shop, wrote(-600, 1001), wrote(0.5, 10))
	for minute := 2.0; minute < 70; minute++ { // their machine is cut off for longer than runs are remembered
		a.enter(minute, shop)
	}
	require.Empty(t, a.book().Runs)
	a.enter(70, shop, wrote(0.5, 15), wrote(69, 100))
	a.enter(71, shop, wrote(0.5, 17), wrote(69, 100))
	require.EqualValues(t, 1+10+2+100, a.sum(0, 71).Rows["u"].Writes)
	require.True(t, a.sum(60, 71).Rows["u"].SomeUncounted)
}

func TestAGapIsNamedAndAddsNoByteHours(t *testing.T) {
	a, shop := accounts{T: t}, &Sight{Name: "shop", Bytes: 1}
	a.enter(0, shop)
	a.enter(1, &Sight{Name: "shop", Bytes: 1})
	a.enter(2, &Sight{Name: "shop"}) // its size is as it was
	a.enter(130, shop, wrote(5, 7))
	all := a.sum(0, 130)
	require.Equal(t, []Span{{at(2), at(130)}}, all.Gaps)
	require.Equal(t, Row{Name: "shop", Existed: Span{at(0), at(130)}, ByteSeconds: 120, Counts: activity.Counts{Writes: 7}}, all.Rows["u"])
	within := a.sum(60, 120)
	require.Equal(t, []Span{{at(60), at(120)}}, within.Gaps)
	require.Equal(t, Row{Name: "shop", Existed: Span{at(60), at(120)}}, within.Rows["u"])
}

func TestAnOutageCountsOnceInTheHoursThatItWasIn(t *testing.T) {
	a := accounts{T: t}
	first, second := fleet.Span{From: at(58.5), To: at(61.5)}, fleet.Span{From: at(118), To: at(119)}
	for minute := 0.0; minute <= 125; minute++ {
		shop := Sight{Name: "shop"}
		switch {
		case minute >= 123: // the agents tell of it late
			shop.Mark, shop.Outages = Mark{Recovered: 1, LastEnd: 1}, []fleet.Span{first, second}
		case minute >= 62:
			shop.Mark, shop.Outages = Mark{Recovered: 1}, []fleet.Span{first}
		case minute >= 59:
			shop.Mark, shop.Outages = Mark{Unwell: true}, []fleet.Span{{From: first.From}}
		}
		if a.enter(minute, &shop); minute == 61 {
			require.Equal(t, 150*time.Second, a.sum(0, 61).Rows["u"].Downtime(), "it still lasts")
		}
	}
	a.enter(126, nil) // it has been deleted
	require.Empty(t, a.book().Tenants)
	require.Equal(t, 90*time.Second, a.sum(0, 60).Rows["u"].Downtime())
	require.Equal(t, 150*time.Second, a.sum(60, 120).Rows["u"].Downtime())
	require.Zero(t, a.sum(120, 126).Rows["u"].Downtime())
	require.Equal(t, Row{Name: "shop", Existed: Span{at(0), at(125)}, Down: []Span{{first.From, first.To}, {second.From, second.To}}}, a.sum(0, 126).Rows["u"])
}

func TestAnHourHasTheSameCallsWheneverItIsClosed(t *testing.T) {
	a, shop := accounts{T: t}, &Sight{Name: "shop"}
	a.enter(58, shop)
	a.enter(59.5, shop, wrote(59, 10))
	reported := a // a report brings a copy of the book up to date, and writes nothing
	reported.enter(60.1, shop, wrote(59, 20))
	a.enter(60.9, shop, wrote(59, 30))
	require.EqualValues(t, 30, reported.sum(0, 60).Rows["u"].Writes+a.sum(60, 61).Rows["u"].Writes)
}

func TestADatabaseIsTakenToGrowEvenly(t *testing.T) {
	a := accounts{T: t}
	a.enter(0, nil)
	a.enter(1, &Sight{Name: "shop", Opened: at(0.5), Bytes: 100})
	a.enter(2, &Sight{Name: "shop", Opened: at(0.5), Bytes: 300})
	require.EqualValues(t, 30*50+60*200, a.sum(0, 2).Rows["u"].ByteSeconds)
}

package detect

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestPatienceGrowsWithTheWaitsOfLateAndFades(t *testing.T) {
	now := time.Unix(1e9, 0)
	var h Habit
	assert.Equal(t, SaveWait, h.ForSave(0, now))
	assert.Equal(t, SaveWait, h.With(Unusual-1, now).ForSave(0, now))
	assert.InDelta(t, SaveWait+time.Second, h.ForSave(saveBytesPerSecond, now), float64(AnswerWait), "a large save has longer")

	h = h.With(400*time.Millisecond, now).With(60*time.Millisecond, now)
	assert.Equal(t, 800*time.Millisecond, h.ForSave(0, now))
	assert.Equal(t, 400*time.Millisecond, h.ForSave(0, now.Add(habitHalfLife)))
	assert.Equal(t, SaveWait, h.ForSave(0, now.Add(time.Minute)))
	assert.Equal(t, 2*Timeout, h.With(time.Hour, now).ForSave(0, now), "one outage does not blunt it for long")
}

func TestAStopwatchLeavesOutItsOwnersPause(t *testing.T) {
	now := time.Unix(1e9, 0)
	s := StartStopwatch(now)
	assert.Equal(t, StopwatchEvery, s.Read(now.Add(StopwatchEvery)))
	assert.Less(t, s.Read(now.Add(time.Second)), Unusual)
}

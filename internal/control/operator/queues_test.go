package operator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"requorum/internal/core/admission"
)

// line is a set of queues whose steps only note that they started.
type line struct {
	*queues
	rivals   []admission.Rank
	started  []string
	releases []func()
}

func newLine(unlimited bool) *line {
	l := &line{}
	l.queues = newQueues(func(string) []admission.Rank { return l.rivals }, unlimited)
	return l
}

func (l *line) join(name string, r resource, class admission.Class, priority int) *ticket {
	t := &ticket{Request: admission.Request{Class: class, Priority: priority, Queued: time.Now()}, resource: r}
	t.start = func(release func()) { l.started, l.releases = append(l.started, name), append(l.releases, release) }
	l.add(t)
	return t
}

func (l *line) drain() {
	for i := 0; i < len(l.releases); i++ { //nolint:intrange // each release may append another
		l.releases[i]()
	}
}

var detach = resource{Name: "detach"}

func TestDownClustersOvertakeTheRest(t *testing.T) {
	l := newLine(false)
	l.join("first", detach, admission.Background, 0)
	l.join("repair", detach, admission.Repair, 9)
	l.join("down", detach, admission.Down, 0)
	l.join("also down", detach, admission.Down, 0)
	important := l.join("important", detach, admission.Down, 5)
	require.Equal(t, []string{"first"}, l.started)
	require.Equal(t, 1, l.place(important))
	l.drain()
	require.Equal(t, []string{"first", "important", "down", "also down", "repair"}, l.started)
}

func TestAStepWaitsForAnotherOperatorsMoreUrgentOne(t *testing.T) {
	l := newLine(false)
	l.rivals = []admission.Rank{{Class: admission.Down}}
	l.join("repair", detach, admission.Repair, 0)
	l.join("boot", resource{Name: "boot", Machine: "m", Limit: 1}, admission.Repair, 0)
	require.Equal(t, []string{"boot"}, l.started)
	l.rivals = nil
	l.dispatchShared()
	require.Equal(t, []string{"boot", "repair"}, l.started)
}

func TestAWithdrawnStepNeverStarts(t *testing.T) {
	l := newLine(false)
	running, waiting := l.join("running", detach, admission.Down, 0), l.join("waiting", detach, admission.Down, 0)
	require.False(t, l.withdraw(running))
	require.True(t, l.withdraw(waiting))
	l.drain()
	require.Equal(t, []string{"running"}, l.started)
	require.Empty(t, l.summary())
}

func TestReleasingTwiceFreesOneSlot(t *testing.T) {
	l, boots := newLine(false), resource{Name: "boot", Machine: "m", Limit: 1}
	for _, name := range []string{"a", "b", "c"} {
		l.join(name, boots, admission.Down, 0)
	}
	l.releases[0]()
	l.releases[0]()
	require.Equal(t, []string{"a", "b"}, l.started)
}

func TestARefusalPausesTheQueue(t *testing.T) {
	l := newLine(false)
	l.join("refused", detach, admission.Down, 0)
	l.join("next", detach, admission.Down, 0)
	l.backOff(detach, time.Hour)
	l.drain()
	require.Equal(t, []string{"refused"}, l.started)
	require.Equal(t, 1, l.summary()["detach"].Length)
}

func TestWithoutAdmissionEverythingGoesAtOnce(t *testing.T) {
	l := newLine(true)
	l.rivals = []admission.Rank{{Class: admission.Down}}
	l.join("a", detach, admission.Background, 0)
	l.join("b", detach, admission.Background, 0)
	require.Equal(t, []string{"a", "b"}, l.started)
}

package fleet

// Clocks says what the machines' clocks do while a machine is paused. Any value but ClocksRun is
// taken for ClocksMayStop.
type Clocks string

const (
	// ClocksRun go on through a pause, so a lease runs out on time.
	ClocksRun Clocks = "run"
	// ClocksMayStop stand still, as a paused VM's do. A member then wakes with its lease as it left it.
	ClocksMayStop Clocks = "may-stop"
)

package reporting

import (
	"time"

	"requorum/internal/wire/api"
)

// grid is the spacing of the moments at which agents beat. Waking costs an operator more than reading a
// report does, so agents whose clocks agree report in small crowds. Nothing is lost if they don't.
const grid = api.ReportEvery / 5

// NewBeat returns a ticker for an agent's reports, after a wait of under a fifth of its period.
func NewBeat() *time.Ticker {
	time.Sleep(time.Until(time.Now().Truncate(grid).Add(grid)))
	return time.NewTicker(api.ReportEvery)
}

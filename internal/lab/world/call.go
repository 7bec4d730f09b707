package world

import (
	"context"

	"requorum/internal/core/scheduling"
	"requorum/internal/platform/orchestrator"
)

// Regardless makes a call on a volume as it is now, for a script or a test that keeps no record of it.
func Regardless(ctx context.Context, s orchestrator.Scheduler, call scheduling.Call, begun func()) (scheduling.Volume, error) {
	if call.Verb != scheduling.Create {
		now, err := s.Volume(ctx, call.Volume)
		if err != nil {
			return now, err
		}
		call.Version = now.Version
	}
	return s.Do(ctx, call, begun)
}

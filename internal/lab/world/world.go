// Package world holds the limits and delays that the simulation enforces.
package world

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"time"

	"requorum/internal/core/fleet"
	"requorum/internal/core/scheduling"
	"requorum/internal/wire/fleetfile"
)

// What holds in every preset.
const (
	// QueueWorth is a queue's length, as the time that its bucket takes to drain it.
	QueueWorth = 20 * time.Second
	// RefusalCost is the part of a token that a refused call uses up.
	RefusalCost   = 0.1
	NotReadyAfter = 50 * time.Second
	PageSize      = 500
)

// Limits are a preset's values. The zero value has no limits or delays.
type Limits struct {
	OpsPerSecond float64 `json:"opsPerSecond,omitempty"`
	Burst        int     `json:"burst,omitempty"`
	// Delays is set if calls take the time that Latency draws.
	Delays         bool          `json:"delays,omitempty"`
	ReadsPerSecond float64       `json:"readsPerSecond,omitempty"`
	ReadAge        time.Duration `json:"readAge,omitempty"`
	// ColdCache is set if a volume leaves the page cache when it is detached.
	ColdCache bool `json:"coldCache,omitempty"`
	// The rest are in bytes a second. CopyRate is for each machine, each way.
	CopyRate        float64 `json:"copyRate,omitempty"`
	VolumeRate      float64 `json:"volumeRate,omitempty"`
	StoreStreamRate float64 `json:"storeStreamRate,omitempty"`
	StoreRate       float64 `json:"storeRate,omitempty"`
}

// Of returns the limits that a fleet file asks for.
func Of(w fleetfile.World) Limits {
	var l Limits
	if w.Preset == fleetfile.Reference {
		l = Limits{
			OpsPerSecond: 50, Burst: 100, Delays: true, ReadsPerSecond: 100, ReadAge: time.Second, ColdCache: true,
			CopyRate: 125e6, VolumeRate: 125e6, StoreStreamRate: 85e6, StoreRate: 1.25e9,
		}
	}
	l.OpsPerSecond = cmp.Or(w.OpsPerSecond, l.OpsPerSecond)
	l.Burst = cmp.Or(w.Burst, l.Burst, int(math.Ceil(l.OpsPerSecond)))
	return l
}

// Latency draws the time that a call takes once it has left the queue. It depends on nothing but
// its arguments, so every contender meets the same delays, in whatever order it calls.
func Latency(seed uint64, volume fleet.VolumeID, verb scheduling.Verb, attempt int) time.Duration {
	const z99 = 2.3263478740408408 // the 99th percentile of the standard normal distribution
	random := rand.New(rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d/%s/%s/%d", seed, volume.Short(), verb, attempt))))
	logNormal := func(median, p99 float64) float64 { return median * math.Pow(p99/median, random.NormFloat64()/z99) }
	var seconds float64
	switch {
	case verb == scheduling.Create:
		seconds = logNormal(1.5, 4)
	case verb == scheduling.Start:
		seconds = logNormal(1.5, 5)
	case random.Float64() < 0.002:
		seconds = 30
	default:
		seconds = 1 + 3*random.Float64()
	}
	return time.Duration(seconds * float64(time.Second))
}

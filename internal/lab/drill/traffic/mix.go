// Package traffic drives real etcd clients against a cluster, and records all that they see.
package traffic

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"strconv"
	"sync"
	"time"

	"requorum/internal/lab/drill/history"
)

// The shape of the traffic. It is the same in every scenario, so that figures can be compared.
const (
	// Timeout is how long a client waits. After that the result is unknown.
	Timeout          = 2 * time.Second
	maxClusterWrites = 500.0
	keyCount         = 1000
	keySkew          = 0.99
	swapShare        = 0.9
	readsPerWrite    = 0.5
	pinnedShare      = 0.1
	smallValue       = 512
	largeValue       = 32 << 10
)

// ProbeEvery is the time between a cluster's probes in a fleet of the given size.
func ProbeEvery(clusters int) time.Duration {
	if clusters > 1000 {
		return time.Second
	}
	return 250 * time.Millisecond
}

// Rates shares a fleet's writes a second among its clusters by Zipf's law, in an order drawn from
// the seed. Probes count toward the total and the cap, and are left out of the result.
func Rates(total float64, clusters int, seed uint64) []float64 {
	probes := 1 / ProbeEvery(clusters).Seconds()
	left, weight := max(total-probes*float64(clusters), 0), 0.0
	for rank := range clusters {
		weight += 1 / float64(rank+1)
	}
	rates := make([]float64, clusters)
	for rank, i := range Busiest(clusters, seed) {
		share := 1 / float64(rank+1)
		rates[i] = min(left*share/weight, maxClusterWrites-probes)
		left, weight = left-rates[i], weight-share
	}
	return rates
}

// Busiest returns the clusters' positions in the fleet, in the order of their rates.
func Busiest(clusters int, seed uint64) []int { return Random(seed, "ranks").Perm(clusters) }

// Random returns the stream that a seed gives to one use.
func Random(seed uint64, use string) *rand.Rand { return rand.New(stream(seed, use)) }

func stream(seed uint64, use string) *rand.ChaCha8 {
	return rand.NewChaCha8(sha256.Sum256(fmt.Appendf(nil, "%d/%s", seed, use)))
}

// keyWeights is cumulative. The standard library's Zipf needs an exponent above 1.
var keyWeights = sync.OnceValue(func() []float64 {
	weights, sum := make([]float64, keyCount), 0.0
	for i := range weights {
		sum += math.Pow(float64(i+1), -keySkew)
		weights[i] = sum
	}
	return weights
})

func pickKey(r *rand.Rand) int {
	weights := keyWeights()
	return sort.SearchFloat64s(weights, r.Float64()*weights[keyCount-1])
}

func pickSize(r *rand.Rand) int {
	switch p := r.IntN(100); {
	case p < 60:
		return smallValue
	case p < 95:
		return 4 << 10
	}
	return largeValue
}

// A value is its token and length in hexadecimal, then a slice of noise that the token picks. So
// a reader can check every byte without keeping any.
const (
	headerBytes = 20
	noiseBits   = 20
)

var noise = sync.OnceValue(func() []byte {
	b := make([]byte, 1<<noiseBits+largeValue)
	_, _ = stream(0, "noise").Read(b) // never fails
	return b
})

func filler(t history.Token, size int) []byte {
	at := uint64(t) * 0x9e3779b97f4a7c15 >> (64 - noiseBits)
	return noise()[at:][:size-headerBytes]
}

func encode(t history.Token, size int) string {
	return fmt.Sprintf("%016x%04x%s", uint64(t), size, filler(t, size))
}

func decode(value []byte) history.Token {
	if len(value) < headerBytes || len(value) > largeValue {
		return history.Garbled
	}
	t, err := strconv.ParseUint(string(value[:16]), 16, 64)
	if err != nil || string(value[16:headerBytes]) != fmt.Sprintf("%04x", len(value)) ||
		!bytes.Equal(value[headerBytes:], filler(history.Token(t), len(value))) {
		return history.Garbled
	}
	return history.Token(t)
}

package rollout

import (
	"cmp"
	"fmt"
	"slices"

	"requorum/internal/core/fleet"
)

// largestWave bounds the record. Smaller ones are as large as all before them together, and the first has one cluster.
const largestWave = 500

// View is what an operator knows when it steers.
type View struct {
	// Clusters are in the order of their names.
	Clusters []Standing
	// Crashed are the clusters whose restarts have failed, as detect.Rollout finds.
	Crashed []fleet.ClusterName
	// Figures are those of the last full watch throughout which the wave had Arrived. They are nil until there has been one.
	Figures map[fleet.ClusterName]Figures
}

func (v View) of(name fleet.ClusterName) (Standing, bool) {
	i, found := slices.BinarySearchFunc(v.Clusters, name, func(s Standing, name fleet.ClusterName) int { return cmp.Compare(s.Name, name) })
	if !found {
		return Standing{}, false
	}
	return v.Clusters[i], !v.Clusters[i].Resting
}

// Arrived reports whether the whole wave serves on the new release. A cluster that is paused or deleted holds up no other.
func (r Rollout) Arrived(v View) bool {
	return !slices.ContainsFunc(r.Wave, func(t Trial) bool {
		s, counts := v.of(t.Cluster)
		return counts && !s.arrived()
	})
}

// Steer returns the rollout's next state: stopped, on to its next wave, or as it was.
func (r Rollout) Steer(v View) (next Rollout, changed bool) {
	if r.State != Moving {
		return r, false
	}
	if name, why := r.harm(v); why != "" {
		r.State, r.Why = Stopped, fmt.Sprintf("%s: %s", name, why)
		r.Wave = slices.DeleteFunc(slices.Clone(r.Wave), func(t Trial) bool { return t.Cluster == name }) // to resume is to accept it
		return r, true
	}
	if v.Figures == nil || !r.Arrived(v) {
		return r, false
	}
	passed, size, left := len(r.Wave) > 0, min(max(len(r.Moved), 1), largestWave), false
	r.Wave, r.Moved = nil, slices.Clone(r.Moved)
	var names []fleet.ClusterName
	for _, s := range v.Clusters {
		if !r.Holds(s.Name) || !r.Chooses(s.Labels) {
			continue
		}
		left = true
		if len(r.Wave) < size && s.Whole && s.Offered && !s.Resting {
			r.Wave, names = append(r.Wave, Trial{s.Name, v.Figures[s.Name]}), append(names, s.Name)
		}
	}
	r.Moved = append(r.Moved, names...)
	slices.Sort(r.Moved)
	if !left && r.choosesAll() && !r.Everyone {
		r.Everyone, r.Moved = true, nil // so that a new cluster begins on the new release
		return r, true
	}
	return r, passed || len(r.Wave) > 0
}

// harm names the first cluster that the release has made worse.
func (r Rollout) harm(v View) (_ fleet.ClusterName, why string) {
	for _, name := range v.Crashed {
		if !r.Holds(name) {
			return name, "a member keeps crashing on the new release, or did not come back"
		}
	}
	for _, t := range r.Wave {
		s, counts := v.of(t.Cluster)
		if !counts {
			continue
		}
		if s.Unwell != "" {
			return t.Cluster, fmt.Sprintf("its member %s was of no use, and is being replaced", s.Unwell)
		}
		if why := v.Figures[t.Cluster].WorseThan(t.Before); why != "" {
			return t.Cluster, why
		}
	}
	return "", ""
}

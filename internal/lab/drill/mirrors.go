package drill

import "fmt"

// mirrorWait has the clusters that have been seen with their mirrors in place during one wait, at a look at which all else was well.
type mirrorWait map[*cluster]bool

// stillDue takes in such a look, and returns the clusters that have yet to be seen so. All must be seen so at one look,
// unless the drill is one of several shards. Mirrors and wills leave machines that turn slow, so a fleet of that size
// on uneven hosts is always moving a few.
func (seen mirrorWait) stillDue(clusters []*cluster, shards int) (due []*cluster) {
	if shards <= 1 {
		clear(seen)
	}
	for _, c := range clusters {
		if seen[c] = seen[c] || !c.view.MirrorsDue; !seen[c] {
			due = append(due, c)
		}
	}
	return due
}

func (c *cluster) lacksMirrors() error {
	return fmt.Errorf("%s is at full size, and lacks its mirrors", c.spec.Name)
}

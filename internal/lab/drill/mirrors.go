package drill

import "fmt"

// mirrorWait has the clusters that have been seen with their mirrors in place during one wait. Each must be seen so at a
// look at which all else is well, but not all at the same look. Mirrors and wills leave machines that turn slow, so a
// large fleet on uneven hosts is always moving a few.
type mirrorWait map[*cluster]bool

// stillDue takes in such a look, and returns the clusters that have yet to be seen so.
func (seen mirrorWait) stillDue(clusters []*cluster) (due []*cluster) {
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

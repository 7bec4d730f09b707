package fleet

import "strings"

// Pool is a set of machines, and the clusters that run on them. Each machine and each cluster is in exactly one. The
// zero value is the shared pool, of all that name none.
type Pool string

// MaxPoolLength leaves room in the names of Kubernetes.
const MaxPoolLength = 20

// Check refuses what can't name a pool.
func (p Pool) Check() error {
	wrong := strings.ContainsFunc(string(p), func(r rune) bool { return (r < 'a' || r > 'z') && (r < '0' || r > '9') && r != '-' })
	if wrong || len(p) > MaxPoolLength || strings.Trim(string(p), "-") != string(p) {
		return Refuse(Invalid, "a pool's name has up to %d lower-case letters, digits and inner hyphens, and %.80q does not", MaxPoolLength, string(p))
	}
	return nil
}

// Phrase names it in a sentence.
func (p Pool) Phrase() string {
	if p == "" {
		return "the shared pool"
	}
	return "the pool " + string(p)
}
